//! The credentials file of a control node, relay or headset.

use std::path::Path;
use std::sync::Arc;

use quayvox_protocol::transport::Identity;
use quayvox_routing::{SiteId, Topology};
use serde::{Deserialize, Serialize};

use crate::files::{FileError, parse_file, write_private_file};
use crate::pki::{PkiError, TlsCredentials};

pub const FORMAT_VERSION: u32 = 1;

#[derive(Debug, thiserror::Error)]
pub enum ParseCredentialsError {
    #[error(transparent)]
    Syntax(#[from] serde_json::Error),
    #[error("format_version must be {FORMAT_VERSION}, got {0}; upgrade quayvox")]
    UnsupportedVersion(u32),
    #[error(transparent)]
    Certificate(#[from] PkiError),
}

/// Everything that a node or headset needs to reach its cluster. Stored as JSON.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Credentials {
    format_version: u32,
    /// The name of the node, or of the headset's user.
    pub name: String,
    pub site: SiteId,
    /// The sites and nodes at the time of issue, used until the cluster supplies newer ones.
    pub topology: Arc<Topology>,
    pub tls: TlsCredentials,
    /// The private key of the first certificate, once `tls` has another.
    #[serde(default)]
    device_key: Option<DeviceKey>,
}

#[derive(Clone, Serialize, Deserialize)]
struct DeviceKey(String);

impl std::fmt::Debug for DeviceKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("DeviceKey(redacted)")
    }
}

impl Credentials {
    pub fn new(name: &str, site: SiteId, topology: Arc<Topology>, tls: TlsCredentials) -> Self {
        Self {
            format_version: FORMAT_VERSION,
            name: name.into(),
            site,
            topology,
            tls,
            device_key: None,
        }
    }

    /// Returns the private key whose hash the control group has recorded. It never changes, so
    /// neither a lost answer nor a restored backup can separate a device from its record.
    pub fn get_device_key(&self) -> &str {
        self.device_key.as_ref().map_or(&self.tls.private_key, |key| &key.0)
    }

    pub fn replace_tls(&mut self, tls: TlsCredentials) {
        let previous = std::mem::replace(&mut self.tls, tls);
        self.device_key.get_or_insert(DeviceKey(previous.private_key));
    }

    pub fn parse_identity(&self) -> Result<Identity, PkiError> {
        Ok(self.tls.parse_subject()?.identity)
    }

    pub fn from_json(text: &str) -> Result<Self, ParseCredentialsError> {
        #[derive(Deserialize)]
        struct Header {
            format_version: u32,
        }
        let Header { format_version } = serde_json::from_str(text)?;
        if format_version != FORMAT_VERSION {
            return Err(ParseCredentialsError::UnsupportedVersion(format_version));
        }
        let credentials: Self = serde_json::from_str(text)?;
        credentials.parse_identity()?;
        credentials.tls.verify_signatures()?;
        Ok(credentials)
    }

    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(self).expect("credentials have only JSON-compatible fields")
    }

    pub fn load(path: &Path) -> Result<Self, FileError> {
        parse_file(path, "credentials file", Self::from_json)
    }

    /// Replaces `path` atomically, with mode 0600.
    pub fn save(&self, path: &Path) -> Result<(), FileError> {
        write_private_file(path, self.to_json().as_bytes())
    }
}
