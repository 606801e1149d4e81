//! Operations on sites and nodes.

use std::net::SocketAddr;

use super::*;
use crate::operation::{AddNode, UpdateNode};

impl Snapshot {
    fn edit_topology(&mut self) -> &mut Topology {
        let topology = Arc::make_mut(&mut self.topology);
        topology.revision = self.revision;
        topology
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
        self.edit_topology().sites.insert(id, Site { id, name });
        Ok(())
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
