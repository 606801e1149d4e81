//! Routing changes: preconditions, site limits and the audit record.

use bytes::Bytes;
use quayvox_routing::{Applied, Change, Role, SiteId, Snapshot};

use super::apply::reject_as_invalid;
use super::inverse::build_inverse;
use super::merge::merge_change;
use crate::*;

impl State {
    pub(super) fn execute_change(
        &mut self,
        request: &Request,
        command: &ChangeCommand,
    ) -> Result<(), Rejection> {
        let before = &self.snapshot;
        let change = Change::decode(&command.change).map_err(reject_as_invalid)?;
        let change = resolve_conflicts(before, command, change)?;
        let ends_schedule = matches!(request.command, Some(Command::RunScheduled(_)));
        let recovery = Some(self.build_recovery_update(request, ends_schedule));
        let applied = before
            .apply_requested_change(&change, recovery, request.rules_version >= 2)
            .map_err(reject_as_invalid)?;
        check_sites(request, before, &applied)?;
        check_control_nodes(before, &applied.snapshot)?;
        self.install_change(request, applied);
        Ok(())
    }

    pub(super) fn install_change(&mut self, request: &Request, applied: Applied) {
        let before = &self.snapshot;
        let inverse = build_inverse(before, &applied).map(|inverse| inverse.encode().into());
        if applied.affected.topology {
            let nodes = before.topology.nodes.keys().copied();
            self.removed_nodes
                .extend(nodes.filter(|id| !applied.snapshot.topology.nodes.contains_key(id)));
        }
        self.snapshot = applied.snapshot;
        self.append_audit_record(AuditRecord {
            delta: applied.delta,
            hash: Bytes::copy_from_slice(&self.snapshot.hash.0),
            key: request.key.clone(),
            actor: request.actor.clone(),
            time_ms: request.time_ms,
            inverse,
        });
    }
}

fn resolve_conflicts(
    snapshot: &Snapshot,
    command: &ChangeCommand,
    change: Change,
) -> Result<Change, Rejection> {
    let current = snapshot.revision.version.0;
    if let Some(expected) = command.expected_version.filter(|expected| *expected != current) {
        let message =
            format!("expected_version is {expected}, but the current version is {current}");
        return Err(RejectionKind::Conflict.with_message(message));
    }
    match command.base_version.filter(|base| *base < current) {
        Some(base) => merge_change(snapshot, change, base, command.conflict_rule()),
        None => Ok(change),
    }
}

/// An entity with no site belongs to all sites, so only an actor with no site limit may change it.
pub(super) fn check_site(
    request: &Request,
    kind: &str,
    name: &str,
    site: Option<SiteId>,
) -> Result<(), Rejection> {
    if request.sites.is_empty() || site.is_some_and(|site| request.sites.contains(&site.0)) {
        return Ok(());
    }
    let message =
        format!("{kind} {name:?} is outside the sites that {:?} may change", request.actor);
    Err(RejectionKind::Forbidden.with_message(message))
}

/// Checks the change's effect instead of its operations, which can rename what they refer to.
fn check_sites(request: &Request, before: &Snapshot, applied: &Applied) -> Result<(), Rejection> {
    if request.sites.is_empty() {
        return Ok(());
    }
    if applied.affected.topology {
        let message =
            format!("{:?} is limited to sites, and may not change sites or nodes", request.actor);
        return Err(RejectionKind::Forbidden.with_message(message));
    }
    let sides = [before, &applied.snapshot];
    for id in &applied.affected.users {
        for user in sides.iter().filter_map(|side| side.users.get(id)) {
            check_site(request, "user", &user.name, user.site)?;
        }
    }
    for id in &applied.affected.channels {
        let [old, new] = sides.map(|side| {
            let channel = side.channels.get(id)?;
            Some((&channel.name, channel.site, channel.priority, channel.safety_critical))
        });
        // A permitted user may join and leave a channel that has no site.
        for (name, site, ..) in old.iter().chain(&new) {
            if site.is_some() || old != new {
                check_site(request, "channel", name, *site)?;
            }
        }
    }
    Ok(())
}

fn check_control_nodes(before: &Snapshot, after: &Snapshot) -> Result<(), Rejection> {
    if before.topology.revision == after.topology.revision {
        return Ok(());
    }
    let mut old_nodes = before.topology.iter_nodes(Role::Control);
    if old_nodes.any(|node| after.topology.nodes.contains_key(&node.id)) {
        return Ok(());
    }
    Err(reject_as_invalid("the change removes every control node; add and start another first"))
}
