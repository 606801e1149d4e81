//! A browser headset's key and certificate.

use std::cell::OnceCell;
use std::sync::Arc;

use quayvox_routing::{Profile, SiteId, Topology};
use quayvox_transport::Credentials;
use quayvox_transport::external_key::ExternalKey;
use quayvox_transport::pki::{SigningRequest, TlsCredentials};
use serde::{Deserialize, Serialize};
use wasm_bindgen::prelude::*;

use crate::CallResult;

#[wasm_bindgen]
extern "C" {
    /// Holds a key that no script can read.
    pub type Signer;

    /// Blocks. Returns the 64 bytes of an ECDSA signature, or none after a failure.
    #[wasm_bindgen(method, js_name = signMessage)]
    fn sign_message(this: &Signer, message: Vec<u8>) -> Vec<u8>;
}

thread_local! {
    static SIGNER: OnceCell<Signer> = const { OnceCell::new() };
}

#[wasm_bindgen]
pub struct DeviceKey(SigningRequest);

#[wasm_bindgen]
impl DeviceKey {
    /// Creates a key that never leaves the module's memory, and ends with it.
    #[wasm_bindgen(constructor)]
    pub fn generate() -> CallResult<Self> {
        Ok(Self(SigningRequest::generate()?))
    }

    /// Uses the P-256 key of `signer`, whose uncompressed point is `public_key`. It works once.
    #[wasm_bindgen(js_name = fromSigner)]
    pub fn from_signer(public_key: Vec<u8>, signer: Signer) -> CallResult<Self> {
        let sign_message = |message: &[u8]| {
            SIGNER.with(|cell| cell.get()?.sign_message(message.into()).try_into().ok())
        };
        let key = ExternalKey { public_key, sign_message }.install()?;
        SIGNER.with(|cell| drop(cell.set(signer)));
        Ok(Self(SigningRequest {
            private_key: String::new(),
            request: key.build_signing_request()?,
        }))
    }

    #[wasm_bindgen(js_name = getCertificateRequest)]
    pub fn get_certificate_request(&self) -> String {
        self.0.request.clone()
    }
}

/// The answer of `POST /v1/voice`, or of a page's enrolment.
#[derive(Serialize, Deserialize)]
pub(crate) struct Grant {
    user_name: String,
    pub site: SiteId,
    pub topology: Arc<Topology>,
    pub ca_certificate: String,
    pub certificate: String,
    /// The console's grant has none.
    #[serde(default)]
    pub profile: Profile,
    #[serde(flatten)]
    other_fields: serde_json::Map<String, serde_json::Value>,
}

impl Grant {
    pub fn build_credentials(&self, key: &DeviceKey) -> Credentials {
        let tls = TlsCredentials {
            ca_certificate: self.ca_certificate.clone(),
            certificate: self.certificate.clone(),
            private_key: key.0.private_key.clone(),
        };
        Credentials::new(&self.user_name, self.site, self.topology.clone(), tls)
    }
}
