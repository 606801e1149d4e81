//! Renews the certificate of a page, whose key is a `Signer`'s. The host carries the messages.

use std::sync::Arc;

use anyhow::Context as _;
use quayvox_protocol::renewal::CredentialsUpdate;
use quayvox_routing::Topology;
use quayvox_transport::external_key::ExternalKey;
use quayvox_transport::renewal::{build_external_check, build_updated_credentials};
use wasm_bindgen::prelude::*;

use crate::credentials::DeviceKey;
use crate::{BrowserHeadset, CallResult};

#[wasm_bindgen]
impl BrowserHeadset {
    /// Returns the body of a relay's `POST /check`.
    #[wasm_bindgen(js_name = startCheck)]
    pub fn start_check(&mut self, key: &DeviceKey) -> CallResult<String> {
        let tls = self.grant.build_credentials(key).tls;
        let check = self.check.insert(build_external_check(&tls, ExternalKey::get_installed()?)?);
        Ok(serde_json::json!({ "check": check, "site": self.grant.site }).to_string())
    }

    /// Takes the answer to the last check. Returns whether the certificates have changed.
    #[wasm_bindgen(js_name = finishCheck)]
    pub fn finish_check(
        &mut self,
        now_ms: f64,
        key: &DeviceKey,
        answer_json: &str,
    ) -> CallResult<bool> {
        #[derive(serde::Deserialize)]
        struct Answer {
            update: CredentialsUpdate,
            topology: Arc<Topology>,
        }
        let Answer { update, topology } = serde_json::from_str(answer_json)?;
        let check = self.check.take().context("no check is pending")?;
        let previous = self.grant.build_credentials(key).tls;
        let tls = build_updated_credentials(&previous, &check, "", &update)
            .map_err(anyhow::Error::from_boxed)?;
        let has_changed = tls != previous;
        if has_changed {
            self.client.core.stack.transport.set_credentials(&tls)?;
            (self.grant.ca_certificate, self.grant.certificate) =
                (tls.ca_certificate, tls.certificate);
            self.publish_grant()?;
        }
        self.call_client(now_ms, |client| {
            // A relay that serves this headset sends the slice that suits it.
            if !client.core.stack.engine.is_link_up(client.now) {
                client.core.stack.engine.update_topology(client.now, topology);
            }
            Ok(())
        })?;
        Ok(has_changed)
    }
}
