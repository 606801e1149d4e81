//! The rules under which a node writes during a rolling upgrade from the previous release.
//!
//! A node of that release would skip a command, an operation or a field that it does not know, and
//! so compute another state. Requests therefore keep the previous rules, and those that need the
//! newest are refused, until one entry is written while every node reports the newest.

use std::collections::BTreeSet;

use quayvox_protocol::time::LocalTime;
use quayvox_routing::{Change, Operation, Role};

use super::Control;
use crate::{ChangeCommand, Command, RULES_VERSION, Request};

pub(super) const PREVIOUS_RULES_VERSION: u32 = RULES_VERSION - 1;

impl Control {
    /// Returns whether every control node and relay implements the newest rules.
    pub fn is_upgrade_complete(&self, now: LocalTime) -> bool {
        let store = self.consensus.get_store();
        if store.state.rules_version >= RULES_VERSION {
            return true;
        }
        let mut upgraded = BTreeSet::from([self.consensus.get_node()]);
        let reports = self.relays.iter_reports(now);
        upgraded.extend(
            reports.filter(|(_, report)| report.rules_version >= RULES_VERSION).map(|(id, _)| id),
        );
        let mut relays = store.state.snapshot.topology.iter_nodes(Role::Relay);
        // A recovering node's disk may list too few nodes.
        !self.is_recovering()
            && relays.all(|relay| upgraded.contains(&relay.id) || store.state.is_unenrolled(relay))
            && store.iter_listed_nodes().filter(|node| !upgraded.contains(node)).all(|node| {
                let heartbeat = self.peers.get_heartbeat(now, node);
                heartbeat.is_some_and(|peer| peer.rules_version >= RULES_VERSION)
            })
    }
}

/// Removes the checks that a node of the previous release would not make.
pub(super) fn use_previous_rules(request: &mut Request) {
    request.rules_version = request.rules_version.min(PREVIOUS_RULES_VERSION);
    if let Some(Command::SetRecordingRight(right)) = &mut request.command {
        right.base_version = None;
    }
    if let Some(Command::RecordAlerts(alerts)) = &mut request.command {
        for record in &mut alerts.records {
            (record.alert.location, record.alert.is_escalated) = (None, false);
        }
    }
}

/// Returns whether `request` has anything that the previous release does not know.
pub(super) fn needs_newest_rules(request: &Request) -> bool {
    match &request.command {
        Some(Command::Change(command)) => is_new_change(command),
        Some(Command::RunScheduled(run)) => run.change.as_ref().is_some_and(is_new_change),
        Some(Command::Schedule(schedule)) => schedule.has_roster_options,
        Some(Command::Provision(_)) => true,
        Some(Command::RecordEvacuations(_) | Command::EditSiteAssets(_)) => true,
        Some(Command::AddEnrolmentToken(token)) => token.rack.is_some() || token.is_for_page,
        Some(Command::AddGuest(_)) => true,
        Some(Command::Headset(command)) => command.is_dispatch_call(),
        Some(Command::PutProviderSession(_) | Command::ImportPlaces(_)) => true,
        Some(Command::AddWebhook(_) | Command::RemoveWebhook(_)) => true,
        _ => false,
    }
}

fn is_new_change(command: &ChangeCommand) -> bool {
    command.restore.is_some()
        || Change::decode(&command.change)
            .is_ok_and(|change| change.operations.iter().any(is_new_operation))
}

fn is_new_operation(operation: &Operation) -> bool {
    matches!(operation, Operation::SetNodeRoom(_) | Operation::SetEscalationTimeout(_))
        || matches!(operation, Operation::SizeSite(_))
        || operation.get_requested_id().is_some()
        || matches!(operation, Operation::SetLine(_) | Operation::SetLineCall(_))
        || matches!(operation, Operation::AddNode(add) if add.role() == Role::Bridge)
        || matches!(
            operation,
            Operation::AddExternalUser(_)
                | Operation::SetHeadsetProfile(_)
                | Operation::AllowPages(_)
        )
        // The previous release would not check the device against the actor's sites.
        || matches!(operation, Operation::SignIn(_))
        || matches!(operation, Operation::RemovePatch(removal) if !removal.companions.is_empty())
}
