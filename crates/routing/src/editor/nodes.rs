//! Operations on sites and nodes.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use super::*;
use crate::active_relays::compute_active_relay_count;
use crate::operation::{
    AddNode, RotateAuthority, SetEscalationTimeout, SetNodeHost, SetNodeRoom, SizeSite, UpdateNode,
    UpdateSite,
};

/// Sizing visits every user, so additions and removals cause it once per this many users.
const SIZING_USER_INTERVAL: usize = 128;
const MAX_HOST_LENGTH: usize = 253;

impl Operation {
    pub(crate) fn affects_site_sizes(&self) -> bool {
        self.changes_topology() || matches!(self, Self::UpdateUser(update) if update.site.is_some())
    }
}

impl Snapshot {
    fn edit_topology(&mut self) -> &mut Topology {
        let topology = Arc::make_mut(&mut self.topology);
        topology.revision = self.revision;
        topology
    }

    /// Returns whether `node` was in the topology, and no longer is.
    pub fn has_removed_node(&self, node: NodeId) -> bool {
        node.0 <= self.created.node_count && !self.topology.nodes.contains_key(&node)
    }

    fn resolve_site(&self, name: &str) -> EditResult<SiteId> {
        Ok(require_entity(self.topology.find_site(name), EntityKind::Site, name)?.id)
    }

    /// An absent or empty `name` means no site.
    pub(super) fn resolve_optional_site(&self, name: Option<&str>) -> EditResult<Option<SiteId>> {
        name.filter(|name| !name.is_empty()).map(|name| self.resolve_site(name)).transpose()
    }

    fn resolve_node(&self, name: &str) -> EditResult<&Node> {
        require_entity(self.topology.find_node(name), EntityKind::Node, name)
    }

    pub(super) fn add_site(&mut self, name: &str) -> EditResult {
        let is_used = self.topology.find_site(name).is_some();
        let name = require_unused_name(is_used, EntityKind::Site, name)?;
        let id = SiteId(self.created.site_count);
        self.created.site_count += 1;
        self.edit_topology().sites.insert(id, Site { id, name, ..Site::default() });
        Ok(())
    }

    pub(super) fn update_site(&mut self, operation: &UpdateSite) -> EditResult {
        let mut site = self.topology.sites[&self.resolve_site(&operation.site)?].clone();
        site.has_fixed_relay_count = operation.active_relays > 0;
        site.active_relay_count = site.has_fixed_relay_count.then_some(operation.active_relays);
        self.edit_topology().sites.insert(site.id, site);
        Ok(())
    }

    pub(super) fn size_site(&mut self, operation: &SizeSite) -> EditResult {
        let mut site = self.topology.sites[&self.resolve_site(&operation.site)?].clone();
        site.measured_relay_count = Some(operation.relay_count.max(MIN_ACTIVE_RELAY_COUNT as u32));
        self.edit_topology().sites.insert(site.id, site);
        Ok(())
    }

    pub(super) fn set_escalation_timeout(
        &mut self,
        operation: &SetEscalationTimeout,
    ) -> EditResult {
        if !(1..=crate::MAX_ESCALATION_TIMEOUT_S).contains(&operation.timeout_s) {
            return Err(OperationError::InvalidEscalationTimeout(operation.timeout_s));
        }
        let mut site = self.topology.sites[&self.resolve_site(&operation.site)?].clone();
        site.escalation_timeout_s = Some(operation.timeout_s);
        self.edit_topology().sites.insert(site.id, site);
        Ok(())
    }

    /// Updates the automatic `active_relay_count` of each site, after `operations` have applied.
    pub(crate) fn size_sites(
        &mut self,
        operation_count: usize,
        has_site_edit: bool,
        previous_user_count: usize,
    ) {
        if self.users.len() / SIZING_USER_INTERVAL == previous_user_count / SIZING_USER_INTERVAL
            && operation_count < SIZING_USER_INTERVAL
            && !has_site_edit
        {
            return;
        }
        self.update_active_relay_counts();
    }

    /// Sets the automatic `active_relay_count` of each site from its load or, until that has been
    /// measured, from its users.
    pub fn update_active_relay_counts(&mut self) {
        let (topology, mut user_counts) = (self.topology.clone(), BTreeMap::<_, usize>::new());
        let may_have_spares =
            |site: &SiteId| topology.iter_site_relays(*site).count() > MIN_ACTIVE_RELAY_COUNT;
        let needs_counts = topology.sites.keys().any(may_have_spares);
        self.iter_users(UserKind::Person)
            .take_while(|_| needs_counts)
            .for_each(|user| *user_counts.entry(user.site).or_default() += 1);
        let count_users = |site| user_counts.get(&site).copied().unwrap_or(0);
        for site in topology.sites.values().filter(|site| !site.has_fixed_relay_count) {
            let user_count = count_users(Some(site.id)) + count_users(None) / topology.sites.len();
            let count = (site.measured_relay_count)
                .map_or(compute_active_relay_count(user_count), |count| count as usize);
            let active_relay_count =
                (count < topology.iter_site_relays(site.id).count()).then_some(count as u32);
            if active_relay_count != site.active_relay_count {
                self.edit_topology()
                    .sites
                    .insert(site.id, Site { active_relay_count, ..site.clone() });
            }
        }
    }

    pub(super) fn remove_site(&mut self, name: &str) -> EditResult {
        let id = self.resolve_site(name)?;
        if self.topology.nodes.values().any(|node| node.site == id)
            || self.users.values().any(|user| user.site == Some(id))
            || self.channels.values().any(|channel| channel.site == Some(id))
        {
            return Err(OperationError::SiteInUse(name.into()));
        }
        self.edit_topology().sites.remove(&id);
        Ok(())
    }

    pub(super) fn add_node(&mut self, operation: &AddNode) -> EditResult {
        let is_used = self.topology.find_node(&operation.name).is_some();
        self.created.node_count += 1;
        let node = Node {
            id: NodeId(self.created.node_count),
            name: require_unused_name(is_used, EntityKind::Node, &operation.name)?,
            role: operation.role(),
            site: self.resolve_site(&operation.site)?,
            address: parse_address("address", &operation.address)?,
            api_address: parse_api_address(operation.api_address.as_deref())?,
            draining: false,
            host: None,
            room: None,
        };
        self.edit_topology().nodes.insert(node.id, node);
        Ok(())
    }

    pub(super) fn update_node(&mut self, operation: &UpdateNode) -> EditResult {
        let mut node = self.resolve_node(&operation.node)?.clone();
        if let Some(address) = &operation.address {
            node.address = parse_address("address", address)?;
        }
        node.api_address =
            parse_api_address(operation.api_address.as_deref())?.or(node.api_address);
        node.draining = operation.draining.unwrap_or(node.draining);
        self.edit_topology().nodes.insert(node.id, node);
        Ok(())
    }

    pub(super) fn set_node_host(&mut self, SetNodeHost { node, host }: &SetNodeHost) -> EditResult {
        let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"-._".contains(&byte);
        if host.len() > MAX_HOST_LENGTH || !host.bytes().all(is_allowed) {
            return Err(OperationError::InvalidHost(host.chars().take(MAX_HOST_LENGTH).collect()));
        }
        let host = (!host.is_empty()).then(|| host.as_str().into());
        let node = Node { host, ..self.resolve_node(node)?.clone() };
        self.edit_topology().nodes.insert(node.id, node);
        Ok(())
    }

    pub(super) fn set_node_room(&mut self, SetNodeRoom { node, room }: &SetNodeRoom) -> EditResult {
        let normalized = (!room.is_empty()).then(|| normalize_name(EntityKind::Node, room));
        let room = normalized.transpose().map_err(|_| {
            OperationError::InvalidRoom(room.chars().take(MAX_NAME_LENGTH).collect())
        })?;
        let node = Node { room, ..self.resolve_node(node)?.clone() };
        if node.room.is_some() && node.role != Role::Relay {
            let (node, role) = (node.name.to_string(), node.role);
            return Err(OperationError::UnexpectedRoom { node, role });
        }
        self.edit_topology().nodes.insert(node.id, node);
        Ok(())
    }

    pub(super) fn rotate_authority(&mut self, next: &RotateAuthority) -> EditResult {
        let current = self.topology.rotation.as_ref();
        let is_expected = match next.phase() {
            // Devices may already depend on the CA that this would replace.
            crate::RotationPhase::AddingTrust => current.is_none_or(|current| {
                current.phase == next.phase
                    || current.previous_certificate != next.previous_certificate
            }),
            phase => current.is_some_and(|current| {
                current.authority == next.authority && current.phase().get_next() == Some(phase)
            }),
        };
        if !is_expected {
            return Err(OperationError::UnexpectedPhase(next.phase()));
        }
        self.edit_topology().rotation = Some(next.clone());
        Ok(())
    }

    pub(super) fn remove_node(&mut self, name: &str) -> EditResult {
        let id = self.resolve_node(name)?.id;
        self.edit_topology().nodes.remove(&id);
        Ok(())
    }
}

fn parse_address(field: &'static str, value: &str) -> EditResult<SocketAddr> {
    value.parse().map_err(|_| OperationError::InvalidAddress { field, value: value.into() })
}

fn parse_api_address(value: Option<&str>) -> EditResult<Option<SocketAddr>> {
    value.map(|value| parse_address("api_address", value)).transpose()
}
