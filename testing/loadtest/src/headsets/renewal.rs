//! Lets a headset follow a rotation of the CA, with the real client's renewal.

use std::sync::Arc;

use quayvox_node::{Credentials, Renewal};
use quayvox_routing::Topology;
use tempfile::TempPath;

use super::HeadsetSpec;

pub(super) struct DeviceRenewal {
    pub handle: Renewal,
    pub credentials_path: TempPath,
}

impl DeviceRenewal {
    pub fn spawn(spec: &HeadsetSpec, topology: Arc<Topology>) -> anyhow::Result<Self> {
        let credentials = Credentials::new("headset", spec.site, topology, spec.tls.clone());
        let credentials_path = tempfile::NamedTempFile::new()?.into_temp_path();
        // `Credentials::save` would block the shard's thread in `fsync`.
        std::fs::write(&credentials_path, serde_json::to_vec(&credentials)?)?;
        let handle = Renewal::spawn(credentials_path.to_path_buf(), credentials, None, None)?;
        Ok(Self { handle, credentials_path })
    }
}
