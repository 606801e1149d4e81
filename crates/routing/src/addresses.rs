//! Node addresses that can work together.

use std::net::SocketAddr;
use std::sync::Arc;

use crate::{Node, Topology};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AddressError {
    #[error("{field} {address} of node {node:?} is already that of node {other:?}")]
    Duplicate { field: &'static str, address: SocketAddr, node: Arc<str>, other: Arc<str> },
    #[error("address of node {node:?} must have the IP version of {expected}, got {address}")]
    OtherFamily { address: SocketAddr, node: Arc<str>, expected: SocketAddr },
}

impl Topology {
    /// Checks the nodes whose addresses differ from those in `before`.
    pub fn check_new_addresses(&self, before: &Self) -> Result<(), AddressError> {
        let get_addresses = |node: &Node| (node.address, node.api_address);
        let (mut accepted, changed): (Vec<_>, Vec<_>) = self.nodes.values().partition(|node| {
            before.nodes.get(&node.id).map(get_addresses) == Some(get_addresses(node))
        });
        for new in changed {
            let (node, address) = (new.name.clone(), new.address);
            for old in &accepted {
                let shared_api_address =
                    new.api_address.filter(|_| new.api_address == old.api_address);
                let shared = (address == old.address)
                    .then_some(("address", address))
                    .or(Some("api_address").zip(shared_api_address));
                if let Some((field, address)) = shared {
                    return Err(AddressError::Duplicate {
                        field,
                        address,
                        node,
                        other: old.name.clone(),
                    });
                }
            }
            // A node has one socket, so it reaches only the nodes of its own address family.
            if let Some(first) =
                accepted.first().filter(|old| old.address.is_ipv4() != address.is_ipv4())
            {
                return Err(AddressError::OtherFamily { address, node, expected: first.address });
            }
            accepted.push(new);
        }
        Ok(())
    }
}
