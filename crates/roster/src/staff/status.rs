//! The meaning of an HR export's Status column.

use quayvox_routing::transliterate_name;

/// Someone who is on leave, or has been given notice, is still employed.
const ACTIVE_VALUES: &str = "active a employed current new yes y true 1 onleave leave sickleave \
    parentalleave notice aktiv ansat ny ja j sand orlov barsel syg sygemeldt opsagt";
const LEAVER_VALUES: &str = "inactive i terminated t left leaver former resigned retired \
    dismissed ended withdrawn disabled deceased no n false 0 inaktiv fratraadt ophoert stoppet \
    afskediget pensioneret nej falsk";

/// The port's own values, which take precedence over the built-in ones.
#[derive(Clone, Debug, Default)]
pub struct StatusValues {
    pub active: Vec<String>,
    pub leaver: Vec<String>,
}

/// Ignores letter case, spaces, punctuation and the spelling of Danish letters.
fn fold_status(status: &str) -> String {
    transliterate_name(status).replace(|character: char| !character.is_alphanumeric(), "")
}

impl StatusValues {
    /// Returns whether `status` is that of an employee. An unknown one is never guessed.
    pub(super) fn parse_status(&self, status: &str) -> Result<bool, String> {
        let key = fold_status(status);
        let is_own = |values: &[String]| values.iter().any(|value| fold_status(value) == key);
        let is_built_in = |values: &str| values.split(' ').any(|value| value == key);
        match (is_own(&self.active), is_own(&self.leaver)) {
            (true, true) => Err(format!("status {status:?} is both an active and a leaver status")),
            (is_active, is_leaver) if is_active || is_leaver => Ok(is_active),
            _ if key.is_empty() || is_built_in(ACTIVE_VALUES) => Ok(true),
            _ if is_built_in(LEAVER_VALUES) => Ok(false),
            _ => Err(format!(
                "status {status:?} is unknown; change it to Active or Terminated, or declare it with --active-status or --leaver-status"
            )),
        }
    }
}
