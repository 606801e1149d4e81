//! `[control.openid]`: the provider through which people sign in to the console.

use std::path::PathBuf;

use serde::{Deserialize, Serialize};

/// It must be the same on every control node.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OpenIdSection {
    /// The label of the sign-in button.
    #[serde(default = "get_default_name")]
    pub name: String,
    pub issuer: String,
    pub client_id: String,
    /// A file of its own, so that no configuration error quotes the secret.
    pub client_secret_file: PathBuf,
    /// The PEM certificates that vouch for the provider; the default is the system's.
    pub ca_certificate: Option<PathBuf>,
    #[serde(default = "get_default_scopes")]
    pub scopes: Vec<String>,
    #[serde(default = "get_default_groups_claim")]
    pub groups_claim: String,
    /// The default, `login`, keeps the next shift at a shared desk out of the previous one's account.
    #[serde(default = "get_default_prompt")]
    pub prompt: String,
    /// The time between two checks of a session with the provider.
    #[serde(default = "get_default_check_interval_s")]
    pub check_interval_s: u64,
    pub groups: Vec<OpenIdGroup>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OpenIdGroup {
    /// Exactly as in the groups claim.
    pub name: String,
    pub role: OpenIdRole,
    /// The names of a dispatcher's sites; empty means all.
    #[serde(default)]
    pub sites: Vec<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum OpenIdRole {
    Viewer,
    Dispatcher,
    Admin,
}

impl OpenIdSection {
    pub(crate) fn iter_paths(&mut self) -> impl Iterator<Item = &mut PathBuf> {
        std::iter::once(&mut self.client_secret_file).chain(&mut self.ca_certificate)
    }
}

fn get_default_name() -> String {
    "single sign-on".into()
}

fn get_default_scopes() -> Vec<String> {
    ["profile", "email", "offline_access"].map(String::from).into()
}

fn get_default_groups_claim() -> String {
    "groups".into()
}

fn get_default_prompt() -> String {
    "login".into()
}

fn get_default_check_interval_s() -> u64 {
    60
}
