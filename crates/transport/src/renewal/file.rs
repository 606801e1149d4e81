//! The credentials file, and the updates that it accepts.

use std::path::PathBuf;
use std::sync::Arc;

use quayvox_protocol::renewal::{CredentialsCheck, CredentialsUpdate};
use quayvox_routing::Topology;

use super::proof::{build_check, build_updated_credentials};
use super::{Error, KeyHolder};
use crate::Credentials;
use crate::pki::{PkiError, SigningRequest};

pub(super) struct PendingCheck {
    pub check: CredentialsCheck,
    /// The key of the check's signing request.
    private_key: String,
}

pub(super) struct CredentialsFile {
    path: PathBuf,
    pub credentials: Credentials,
    key_holder: Option<Arc<dyn KeyHolder>>,
    pub is_saved: bool,
}

impl CredentialsFile {
    pub fn new(
        path: PathBuf,
        credentials: Credentials,
        key_holder: Option<Arc<dyn KeyHolder>>,
    ) -> Self {
        Self { path, credentials, key_holder, is_saved: true }
    }

    pub fn set_topology(&mut self, topology: Arc<Topology>) {
        (self.credentials.topology, self.is_saved) = (topology, false);
    }

    pub fn start_check(&self) -> Result<PendingCheck, PkiError> {
        let SigningRequest { private_key, request } = SigningRequest::generate()?;
        Ok(PendingCheck { check: build_check(&self.credentials, &request)?, private_key })
    }

    /// Returns whether the TLS credentials have changed.
    pub fn apply_update(
        &mut self,
        pending: &PendingCheck,
        update: CredentialsUpdate,
    ) -> Result<bool, Error> {
        let previous = &self.credentials.tls;
        let tls =
            build_updated_credentials(previous, &pending.check, &pending.private_key, &update)?;
        if tls == *previous {
            return Ok(false);
        }
        if let Some(holder) = &self.key_holder {
            holder.adopt_credentials(&tls, update.ca_private_key.as_deref())?;
        }
        self.credentials.replace_tls(tls);
        self.is_saved = false;
        Ok(true)
    }

    pub fn save_changes(&mut self) -> Result<(), Error> {
        if !self.is_saved {
            self.credentials.save(&self.path)?;
            self.key_holder.iter().try_for_each(|holder| holder.delete_retired_keys())?;
            self.is_saved = true;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use quayvox_protocol::transport::Identity;
    use quayvox_routing::{NodeId, SiteId};

    use super::*;
    use crate::pki::{CertificateAuthority, Subject};
    use crate::renewal::{sign_update, verify_check};
    use crate::trust::TrustBundle;

    fn create_file(authority: &CertificateAuthority, path: PathBuf) -> CredentialsFile {
        let tls = authority.issue_credentials(&Subject::new(Identity::Relay(NodeId(1)))).unwrap();
        CredentialsFile::new(path, Credentials::new("relay", SiteId(0), Arc::default(), tls), None)
    }

    #[test]
    fn accepts_only_its_own_authoritys_answer_and_retries_a_failed_write() {
        let [own, foreign] = &[(); 2].map(|()| CertificateAuthority::generate().unwrap());
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("missing/credentials.json");
        let mut file = create_file(own, path.clone());
        let (original, pending) = (file.credentials.tls.clone(), file.start_check().unwrap());
        let build_update = |node, [trusted, issuer, signer]: [&CertificateAuthority; 3]| {
            let subject = Subject::new(Identity::Relay(NodeId(node)));
            let mut update = CredentialsUpdate {
                ca_certificate: trusted.get_certificate().into(),
                certificate: issuer.sign_request(&pending.check.certificate_request, &subject).ok(),
                ca_private_key: None,
                signature: Vec::new(),
            };
            sign_update(&mut update, &pending.check, signer).unwrap();
            update
        };
        let mut extended = build_update(1, [own; 3]);
        extended.ca_certificate += foreign.get_certificate();
        for update in [
            build_update(2, [own; 3]),
            build_update(1, [own, foreign, own]),
            build_update(1, [foreign; 3]),
            extended,
        ] {
            assert!(file.apply_update(&pending, update).is_err());
        }
        let other_check = file.start_check().unwrap();
        assert!(file.apply_update(&other_check, build_update(1, [own; 3])).is_err());
        assert_eq!(file.credentials.tls, original);

        assert!(file.apply_update(&pending, build_update(1, [own; 3])).unwrap());
        assert!(file.save_changes().is_err());
        std::fs::create_dir(path.parent().unwrap()).unwrap();
        file.save_changes().unwrap();
        let saved = Credentials::load(&path).unwrap();
        assert_eq!(saved.tls, file.credentials.tls);
        assert_ne!(saved.tls.private_key, original.private_key);
        assert_eq!(saved.get_device_key(), original.private_key);
    }

    #[test]
    fn a_check_needs_both_private_keys() {
        let authority = CertificateAuthority::generate().unwrap();
        let trusted = TrustBundle::from_pem(authority.get_certificate()).unwrap();
        let [own, other] = [(); 2].map(|()| create_file(&authority, PathBuf::new()));
        let check = own.start_check().unwrap().check;
        assert!(verify_check(&check, &trusted).is_ok());
        let device_signature = other.start_check().unwrap().check.device_signature;
        assert!(verify_check(&CredentialsCheck { device_signature, ..check }, &trusted).is_err());
        let mut copy = other;
        copy.credentials.tls.certificate = own.credentials.tls.certificate;
        assert!(verify_check(&copy.start_check().unwrap().check, &trusted).is_err());
    }
}
