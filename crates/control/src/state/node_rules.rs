//! The changes to nodes that a cluster can survive.

use quayvox_routing::{Node, Role, Topology};

use super::validation::reject_as_invalid;
use crate::{Availability, Rejection};

/// `availability` is `None` in entries of earlier formats, which replay without the later rules.
pub(super) fn check_nodes(
    before: &Topology,
    after: &Topology,
    availability: Option<&Availability>,
) -> Result<(), Rejection> {
    if before.revision == after.revision {
        return Ok(());
    }
    let (retained, removed): (Vec<_>, Vec<_>) =
        before.iter_nodes(Role::Control).partition(|node| after.nodes.contains_key(&node.id));
    if retained.is_empty() {
        let message = "the change removes every control node; add and start another first";
        return Err(reject_as_invalid(message));
    }
    let Some(Availability { available_nodes, unavailable_voters }) = availability else {
        return Ok(());
    };
    after.check_new_addresses(before).map_err(reject_as_invalid)?;
    // A node is unreachable from the change of its address until its restart, or for good if that is wrong.
    let (unmoved, moved): (Vec<&&Node>, Vec<_>) = (retained.iter())
        .filter(|node| available_nodes.contains(&node.id.0))
        .partition(|node| after.nodes[&node.id].address == node.address);
    if !moved.is_empty() && retained.len() > 1 && unmoved.len() * 2 <= retained.len() {
        return Err(reject_as_invalid(format!(
            "while {:?} moves, the other control nodes would have no majority; move one at a time, \
             while the others run",
            moved[0].name
        )));
    }
    let available_count =
        retained.iter().filter(|node| available_nodes.contains(&node.id.0)).count();
    let unavailable = retained.iter().filter(|node| unavailable_voters.contains(&node.id.0));
    if removed.is_empty() || available_count > unavailable.count() {
        return Ok(());
    }
    let missing = retained.iter().filter(|node| !available_nodes.contains(&node.id.0));
    Err(reject_as_invalid(format!(
        "without {:?}, the control nodes would have no majority; first start, remove or replace {}",
        removed[0].name,
        Vec::from_iter(missing.map(|node| &*node.name)).join(", ")
    )))
}
