//! One method per commonly used endpoint.

use std::time::Duration;

use quayvox_routing::{Snapshot, Version};

use super::{Client, Request, RequestError, generate_key};
use crate::types::*;

/// The limit for a call whose size grows with the number of users.
const BULK_TIMEOUT: Duration = Duration::from_secs(30);

impl Client {
    /// `Ok` means acknowledged.
    pub async fn submit_change(
        &self,
        request: &ChangeRequest,
    ) -> Result<Acknowledgement, RequestError> {
        self.fetch_json(Request::post_json("/v1/changes", request)).await
    }

    /// Returns once `version` is in effect, or with the headsets that lag after `timeout`.
    pub async fn wait_for_effect(
        &self,
        version: Version,
        timeout: Duration,
    ) -> Result<Effect, RequestError> {
        let deadline = tokio::time::Instant::now() + timeout;
        loop {
            let remaining = deadline - tokio::time::Instant::now();
            let query = EffectQuery { wait_ms: remaining.min(self.timeout / 9).as_millis() as u64 };
            let request = Request::get(&format!("/v1/changes/{version}/effect"));
            let effect: Effect = self.fetch_json(request.with_query(&query)).await?;
            if effect.in_effect || query.wait_ms == 0 {
                return Ok(effect);
            }
        }
    }

    /// Answers without a majority too. It also opens the connection that later calls use.
    pub async fn get_status(&self) -> Result<ClusterStatus, RequestError> {
        self.fetch_json(Request::get("/v1/status").allow_stale(true)).await
    }

    pub async fn get_user(&self, name: &str) -> Result<UserDetails, RequestError> {
        self.fetch_json(Request::get("/v1/user").with_query(&[("name", name)])).await
    }

    /// A linearizable read of all routes.
    pub async fn get_snapshot(&self) -> Result<Snapshot, RequestError> {
        let body = self.send_request(Request::get("/v1/snapshot")).await?;
        Snapshot::decode(&body)
            .map_err(|error| RequestError::Unknown(format!("cannot decode the snapshot: {error}")))
    }

    pub async fn search_audit(&self, query: &AuditQuery) -> Result<AuditPage, RequestError> {
        self.fetch_json(Request::get("/v1/changes").with_query(query)).await
    }

    /// A linearizable read of every committed change after version `after`, in version order.
    pub async fn list_changes(&self, after: Version) -> Result<Vec<AuditRecord>, RequestError> {
        let client = self.with_timeout(self.timeout.max(BULK_TIMEOUT));
        let mut records: Vec<AuditRecord> = Vec::new();
        loop {
            let after = Some(records.last().map_or(after, |record| record.version));
            let query = AuditQuery { after, limit: Some(10_000), ..AuditQuery::default() };
            let page = client.search_audit(&query).await?;
            records.extend(page.records);
            if !page.has_more {
                return Ok(records);
            }
        }
    }

    /// Enrols one headset per entry of `users`, with one change per [`MAX_CREDENTIALS_COUNT`].
    pub async fn issue_credentials(
        &self,
        users: &[String],
    ) -> Result<IssuedCredentials, RequestError> {
        let client = &self.with_timeout(self.timeout.max(BULK_TIMEOUT));
        let issue_chunk = async |users: &[String]| {
            let body = CredentialsRequest { key: generate_key(), users: users.to_vec() };
            let request = Request::post_json("/v1/credentials", &body);
            client.fetch_json::<IssuedCredentials>(request).await
        };
        let mut chunks = users.chunks(MAX_CREDENTIALS_COUNT);
        let mut issued = issue_chunk(chunks.next().unwrap_or_default()).await?;
        for chunk in chunks {
            let next = issue_chunk(chunk).await?;
            issued.version = next.version;
            issued.headsets.extend(next.headsets);
        }
        Ok(issued)
    }

    /// Returns a new certificate, in PEM, for the client's `identity`.
    pub async fn renew_certificate(
        &self,
        certificate_request: &str,
    ) -> Result<String, RequestError> {
        let body = RenewalRequest { certificate_request: certificate_request.into() };
        let request = Request::post_json("/v1/certificates/renew", &body).mark_read_only();
        Ok(self.fetch_json::<RenewedCertificate>(request).await?.certificate)
    }
}
