//! Connects telephone calls to the headsets of their lines.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::thread::JoinHandle;

use crate::lines::Lines;

/// `config` is the `bridge.sip` section. The thread ends its calls and exits once `shutdown` is set.
pub fn spawn_telephony(
    _config: &toml::Table,
    lines: Arc<Lines>,
    _shutdown: Arc<AtomicBool>,
) -> anyhow::Result<JoinHandle<()>> {
    lines.set_trunk_problem(Some("this build has no SIP".into()));
    Ok(std::thread::spawn(|| {}))
}
