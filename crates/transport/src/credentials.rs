//! The credentials file of a control node, relay or headset.

use std::path::Path;
use std::sync::Arc;

use quayvox_protocol::transport::Identity;
use quayvox_routing::{SiteId, Topology};
use serde::{Deserialize, Serialize};

use crate::files::{FileError, parse_file, write_private_file};
use crate::pki::{PkiError, TlsCredentials};

pub const FORMAT_VERSION: u32 = 1;
/// The other fields are covered by signatures, or parsed strictly.
const CHECKSUM_FIELDS: [&str; 4] = ["name", "site", "topology", "device_key"];

#[derive(Debug, thiserror::Error)]
pub enum ParseCredentialsError {
    #[error(transparent)]
    Syntax(#[from] serde_json::Error),
    #[error("format_version must be {FORMAT_VERSION}, got {0}; upgrade quayvox")]
    UnsupportedVersion(u32),
    #[error(transparent)]
    Certificate(#[from] PkiError),
    #[error(
        "the file is damaged: checksum does not match; issue it again, or delete checksum if you edited it"
    )]
    Checksum,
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

/// Ignores spacing and the order of fields.
fn compute_checksum(file: &serde_json::Value) -> String {
    let mut fields = serde_json::json!(CHECKSUM_FIELDS.map(|name| &file[name]));
    fields.sort_all_objects();
    let hash = ring::digest::digest(&ring::digest::SHA256, fields.to_string().as_bytes());
    hash.as_ref()[..8].iter().map(|byte| format!("{byte:02x}")).collect()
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
            /// Version 0.2.0 wrote none.
            checksum: Option<String>,
        }
        let Header { format_version, checksum } = serde_json::from_str(text)?;
        if format_version != FORMAT_VERSION {
            return Err(ParseCredentialsError::UnsupportedVersion(format_version));
        }
        let credentials: Self = serde_json::from_str(text)?;
        credentials.parse_identity()?;
        credentials.tls.verify_signatures()?;
        if let Some(checksum) = checksum
            && checksum != compute_checksum(&serde_json::from_str(text)?)
        {
            return Err(ParseCredentialsError::Checksum);
        }
        Ok(credentials)
    }

    pub fn to_json(&self) -> String {
        #[derive(Serialize)]
        struct Contents<'a> {
            #[serde(flatten)]
            credentials: &'a Credentials,
            checksum: String,
        }
        let contents =
            Contents { credentials: self, checksum: compute_checksum(&serde_json::json!(self)) };
        serde_json::to_string_pretty(&contents)
            .expect("credentials have only JSON-compatible fields")
    }

    pub fn load(path: &Path) -> Result<Self, FileError> {
        parse_file(path, "credentials file", Self::from_json)
    }

    /// Replaces `path` atomically, with mode 0600.
    pub fn save(&self, path: &Path) -> Result<(), FileError> {
        write_private_file(path, self.to_json().as_bytes())
    }
}

#[test]
fn damaged_name_site_or_topology_is_detected_unless_the_file_has_no_checksum() {
    use crate::pki::{CertificateAuthority, Subject};
    let subject = Subject::new(Identity::Relay(quayvox_routing::NodeId(1)));
    let tls = CertificateAuthority::generate().unwrap().issue_credentials(&subject).unwrap();
    let text = Credentials::new("relay", SiteId(0), Arc::default(), tls).to_json();
    let intact: serde_json::Value = serde_json::from_str(&text).unwrap();
    assert!(Credentials::from_json(&intact.to_string()).is_ok());
    for (pointer, value) in
        [("/name", "selay".into()), ("/site", 1.into()), ("/topology/revision/version", 1.into())]
    {
        let mut file = intact.clone();
        *file.pointer_mut(pointer).unwrap() = value;
        let result = Credentials::from_json(&file.to_string());
        assert!(matches!(result, Err(ParseCredentialsError::Checksum)), "{pointer}");
        file.as_object_mut().unwrap().remove("checksum");
        assert!(Credentials::from_json(&file.to_string()).is_ok());
    }
}
