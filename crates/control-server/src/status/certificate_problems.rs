//! Certificates that will expire, and a rotation of the CA that has not finished.

use jiff::SignedDuration;
use quayvox_api::types::{Problem, ProblemKind};
use quayvox_protocol::transport::Identity;
use quayvox_routing::RotationPhase;

use crate::analysis::to_timestamp;
use crate::state::NodeState;

/// A running device renews when 182 days remain.
const WARNING_PERIOD: SignedDuration = SignedDuration::from_hours(90 * 24);

pub(super) fn check_certificates(state: &NodeState, problems: &mut Vec<Problem>) {
    let limit_ms = state.clock.get_time().as_millisecond() + WARNING_PERIOD.as_millis() as i64;
    let format_date = |time_ms| to_timestamp(time_ms).strftime("%F").to_string();
    let mut headset_expiries = Vec::new();
    for record in
        state.certificates.records.values().filter(|record| record.expires_at_ms < limit_ms)
    {
        match record.device.find_identity(&state.snapshot) {
            Some(Identity::Headset { .. }) => headset_expiries.push(record.expires_at_ms),
            Some(
                Identity::Control(node)
                | Identity::Relay(node)
                | Identity::Recorder(node)
                | Identity::Bridge(node),
            ) => {
                let (name, date) = (state.get_node_name(node), format_date(record.expires_at_ms));
                let message = format!(
                    "The certificate of {name} is valid only until {date}. Check that it runs, and reaches the API."
                );
                problems.push(Problem::new(ProblemKind::CertificateExpiring, &name, message));
            }
            None => {}
        }
    }
    if let Some(&earliest) = headset_expiries.iter().min() {
        let message = format!(
            "Headsets have not renewed their certificates: {}, the first valid only until {}. Switch \
             them on, or revoke them; `quayvox ctl ca certificates` lists them.",
            headset_expiries.len(),
            format_date(earliest)
        );
        problems.push(Problem::new(ProblemKind::CertificateExpiring, "headsets", message));
    }
    if state
        .snapshot
        .topology
        .rotation
        .iter()
        .any(|rotation| rotation.phase() != RotationPhase::Finished)
    {
        let message =
            "The previous CA is still trusted. `quayvox ctl ca rotate` continues its rotation.";
        problems.push(Problem::new(ProblemKind::RotationUnfinished, "cluster", message.into()));
    }
}
