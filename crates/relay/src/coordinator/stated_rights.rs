//! Users' rights that are newer than this relay's routes, from the signed statements that their
//! headsets present. See `journal/relay-rollback.md`.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use quayvox_protocol::signing::{Keyring, SignedRights};
use quayvox_protocol::time::LocalTime;
use quayvox_protocol::transport::ConnectionId;
use quayvox_routing::{Affected, Revision, Snapshot, UserId, UserRights};

use super::peers::Scope;

/// An unused statement is kept this long, in case the control group has only just failed.
const UNUSED_RETENTION: Duration = Duration::from_secs(10);

struct Statement {
    signed: SignedRights,
    rights: UserRights,
    /// That of the peer who sent it; `None` for one of this relay's headsets.
    source: Option<Scope>,
    received_at: LocalTime,
}

pub(super) struct StatedRights {
    keyring: Arc<dyn Keyring>,
    statements: BTreeMap<UserId, Statement>,
    /// False while a control majority can supply the routes, so that no relay can then override them.
    is_enabled: bool,
    has_changed: bool,
    /// The sessions whose `requested_rights` this relay's routes have yet to reach.
    pub newer_sessions: BTreeSet<ConnectionId>,
}

/// A statement goes to each peer of its headset's relay, and from another site to the whole mesh.
pub(super) fn is_recipient(source: Option<Scope>, peer: Option<Scope>) -> bool {
    source.is_none() || (source == Some(Scope::Remote) && peer == Some(Scope::Mesh))
}

impl StatedRights {
    pub fn new(keyring: Arc<dyn Keyring>) -> Self {
        Self {
            keyring,
            statements: BTreeMap::new(),
            is_enabled: true,
            has_changed: false,
            newer_sessions: BTreeSet::new(),
        }
    }

    /// Returns whether `signed` is valid, and newer than `snapshot` and any other for its user.
    pub fn add_statement(
        &mut self,
        now: LocalTime,
        signed: &SignedRights,
        source: Option<Scope>,
        snapshot: &Snapshot,
    ) -> bool {
        let Some(rights) = signed.decode_rights() else { return false };
        let known = self.statements.get(&rights.get_user());
        let is_accepted = rights.follows_revision(snapshot.revision)
            && known.is_none_or(|known| rights.get_revision() > known.rights.get_revision())
            && signed
                .find_signing_relay(&*self.keyring)
                .is_some_and(|relay| snapshot.topology.nodes.contains_key(&relay));
        if is_accepted {
            let statement = Statement { signed: signed.clone(), rights, source, received_at: now };
            self.statements.insert(statement.rights.get_user(), statement);
            self.has_changed |= self.is_enabled;
        }
        is_accepted
    }

    pub fn is_enabled(&self) -> bool {
        self.is_enabled
    }

    pub fn set_enabled(&mut self, now: LocalTime, is_enabled: bool) {
        self.has_changed |= self.is_enabled != is_enabled && !self.statements.is_empty();
        self.is_enabled = is_enabled;
        if !is_enabled {
            self.statements.retain(|_, statement| now - statement.received_at < UNUSED_RETENTION);
        }
    }

    /// Returns whether [`Self::apply_statements`] would now give another result.
    pub fn has_changed(&self) -> bool {
        self.has_changed
    }

    /// Returns the routes by which to forward, and their difference from `previous` if statements
    /// bear on either. Drops the statements that `snapshot` has reached.
    pub fn apply_statements(
        &mut self,
        snapshot: &Snapshot,
        previous: Option<&Snapshot>,
    ) -> (Snapshot, Option<Affected>) {
        let previous = previous.filter(|_| self.has_changed || !self.statements.is_empty());
        self.statements.retain(|_, statement| statement.rights.follows_revision(snapshot.revision));
        self.has_changed = false;
        let mut routes = snapshot.clone();
        for statement in self.statements.values().filter(|_| self.is_enabled) {
            routes.override_rights(&statement.rights);
        }
        let mut affected = previous.map(|previous| routes.diff(previous));
        // Only `previous` has the alert channels, which `AlertRoutes` maintains.
        for Affected { channels, slices, .. } in affected.iter_mut() {
            [channels, slices].into_iter().for_each(|ids| ids.retain(|id| !id.is_alert()));
        }
        (routes, affected)
    }

    /// Returns those for a newly connected peer of `scope`, which holds `revision`.
    pub fn iter_for_peer(
        &self,
        scope: Option<Scope>,
        revision: Option<Revision>,
    ) -> impl Iterator<Item = &SignedRights> {
        let statements = self.statements.values().filter(move |statement| {
            is_recipient(statement.source, scope)
                && Some(statement.rights.get_revision()) > revision
        });
        statements.map(|statement| &statement.signed)
    }
}
