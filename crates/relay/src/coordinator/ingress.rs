//! Chooses the relays of a remote site to which a relay sends.
//!
//! For each two sites, both order their relays by one hash with alternating rooms, and group them in pairs. The relays of
//! pair `i` at one site are the ingresses of pair `i` at the other, so both directions share their
//! trunks, and each relay has about two per remote site. Unless the remote site has fewer relays,
//! each sender has an exclusive ingress, at its own index, and normally sends on that trunk alone.
//! See `journal/relay-scale.md`.

use std::cmp::Reverse;

use quayvox_routing::{Node, NodeId, alternate_rooms, compute_rendezvous_score};

use crate::worker::{INGRESS_COUNT, IngressRank};

/// Returns `remote_relays` in the order in which `sender` prefers them, and then `remote_spares`.
/// Among `own_relays`, the active relays of its site, either each sender's first ingress is
/// exclusive, or no sender's first ingress is another's second.
pub(super) fn rank_ingresses(
    sender: &Node,
    own_relays: &[&Node],
    remote_relays: &[&Node],
    remote_spares: &[&Node],
) -> Vec<(NodeId, IngressRank)> {
    let Some(remote) = remote_relays.first() else { return Vec::new() };
    let key = u64::from(sender.site.0) + u64::from(remote.site.0);
    let compute_score = |node: NodeId| Reverse(compute_rendezvous_score(key, node));
    let [own_order, mut ranking] = [own_relays, remote_relays].map(|relays| {
        let mut relays = relays.to_vec();
        relays.sort_by_key(|node| compute_score(node.id));
        alternate_rooms(&mut relays);
        relays
    });
    let own_index = own_order.iter().position(|node| node.id == sender.id);
    let is_active = own_index.is_some();
    let sender_index = own_index.unwrap_or_else(|| {
        own_relays.iter().filter(|node| compute_score(node.id) < compute_score(sender.id)).count()
    });
    let exclusive = (ranking.get(sender_index).map(|node| node.id))
        .filter(|_| is_active && own_relays.len() <= ranking.len());
    let pair_count = (ranking.len() / INGRESS_COUNT).max(1);
    ranking.rotate_left(sender_index / INGRESS_COUNT % pair_count * INGRESS_COUNT);
    if exclusive.is_some() {
        ranking.sort_by_key(|node| Some(node.id) != exclusive);
        alternate_rooms(&mut ranking);
    }
    let create_rank = |(index, node): (usize, &Node)| {
        (node.id, IngressRank { index, is_exclusive: Some(node.id) == exclusive })
    };
    ranking.extend(remote_spares);
    // A spare may share an ingress with its partner. With substitutes' indices, it sends to both.
    let first_index = if is_active { 0 } else { INGRESS_COUNT };
    (first_index..).zip(ranking).map(create_rank).collect()
}
