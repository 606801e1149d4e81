//! Old and empty disks: each execution in which a simpler recovery rule fails.

use quayvox_protocol::storage::Entries;
use quayvox_routing::NodeId;
use quayvox_routing::operation::UpdateNode;
use raft::eraftpb::MessageType::{self, *};

use super::cluster::{Cluster, build_request};
use crate::wire::PeerMessage;
use crate::{Outcome, Refusal};

fn has_type(message: &PeerMessage, kind: MessageType) -> bool {
    matches!(message, PeerMessage::Raft(message) if message.kind == kind as i32)
}

/// Commits `anna` on the first two of the returned nodes only.
fn start_with_lagging_node() -> (Cluster, [u32; 3]) {
    let mut cluster = Cluster::start(3, 1);
    let [leader, follower, lagging] = cluster.get_roles();
    cluster.crash_node(lagging);
    cluster.add_user(leader, "anna");
    (cluster, [leader, follower, lagging])
}

#[track_caller]
fn assert_all_have_user(cluster: &mut Cluster, name: &str) {
    let nodes = cluster.wait_until_converged();
    assert!(cluster.has_user(nodes[0], name), "{name} was lost");
    cluster.add_user(nodes[0], &format!("after {name}"));
}

#[test]
fn empty_disks_never_start_a_cluster() {
    let mut cluster = Cluster::start(3, 1);
    (1..=3).for_each(|node| cluster.replace_disk(node, Entries::new()));
    cluster.advance_ms(5000);
    assert_eq!(
        cluster.execute_request(1, build_request("anna")),
        Outcome::Refused(Refusal::Recovering)
    );
}

#[test]
fn disks_seeded_from_a_backup_yield_to_a_surviving_disk() {
    for has_survivor in [false, true] {
        let mut cluster = Cluster::start(3, 1);
        cluster.add_user(1, "anna");
        let mut seeded = Entries::new();
        crate::create_genesis_from_backup(cluster.get_node(1).get_state().clone(), &[])
            .apply_to(&mut seeded);
        cluster.add_user(3, "bo");
        (1..=2).for_each(|node| cluster.replace_disk(node, seeded.clone()));
        cluster.replace_disk(3, if has_survivor { cluster.copy_disk(3) } else { Entries::new() });
        cluster.wait_until_converged();
        assert_eq!(["anna", "bo"].map(|name| cluster.has_user(1, name)), [true, has_survivor]);
    }
}

#[test]
fn process_restart_needs_only_a_majority() {
    let (mut cluster, [leader, follower, _]) = start_with_lagging_node();
    [leader, follower].into_iter().for_each(|node| cluster.start_node(node));
    assert_all_have_user(&mut cluster, "anna");
}

#[test]
fn crash_during_recovery_restarts_as_recovering() {
    let (mut cluster, [leader, follower, lagging]) = start_with_lagging_node();
    let term = cluster.get_node(leader).get_status().term;
    cluster.hold = Some(Box::new(|_, _, message| matches!(message, PeerMessage::Raft(_))));
    [leader, lagging].into_iter().for_each(|node| cluster.start_node(node));
    cluster.replace_disk(follower, cluster.copy_disk(lagging));
    cluster.wait_until(|cluster| cluster.get_node(follower).get_status().term > term);
    cluster.advance_ms(100);

    cluster.crash_node(leader);
    cluster.start_node(follower);
    cluster.hold = None;
    cluster.advance_ms(5000);
    let status = cluster.get_node(follower).get_status();
    assert!(status.is_recovering && status.term > term);
    assert_eq!((status.leader, status.awaited_nodes), (None, vec![NodeId(leader)]));
    cluster.start_node(leader);
    assert_all_have_user(&mut cluster, "anna");
}

#[test]
fn leader_that_commits_and_rolls_back_does_not_vote() {
    let mut cluster = Cluster::start(3, 1);
    let [leader, follower, lagging] = cluster.get_roles();
    let old_disk = cluster.copy_disk(leader);
    cluster.crash_node(lagging);
    // The leader's own append must update the runtime record, though it answers no message.
    cluster.get_host(leader).disk.is_current = false;
    cluster.add_user(leader, "anna");
    assert!(cluster.get_host(leader).disk.is_current);

    cluster.crash_node(follower);
    cluster.replace_disk(leader, old_disk);
    cluster.start_node(lagging);
    cluster.advance_ms(5000);
    assert_eq!(cluster.get_node(lagging).get_leader(), None);
    cluster.start_node(follower);
    assert_all_have_user(&mut cluster, "anna");
}

#[test]
fn node_below_its_bound_neither_campaigns_nor_votes_for_a_shorter_log() {
    let (mut cluster, [leader, follower, lagging]) = start_with_lagging_node();
    let term = cluster.get_node(leader).get_status().term;
    [leader, lagging].into_iter().for_each(|node| cluster.start_node(node));
    cluster.replace_disk(follower, cluster.copy_disk(lagging));
    cluster.wait_until(|cluster| cluster.get_node(follower).get_status().term > term);

    cluster.get_host(leader).is_paused = true;
    cluster.advance_ms(5000);
    assert_eq!([follower, lagging].map(|node| cluster.get_node(node).get_leader()), [None; 2]);
    cluster.get_host(leader).is_paused = false;
    assert_all_have_user(&mut cluster, "anna");
}

#[test]
fn paused_leader_of_an_older_term_is_not_acknowledged() {
    let mut cluster = Cluster::start(3, 1);
    let [old_leader, ..] = cluster.get_roles::<3>();
    let old_disk = cluster.copy_disk(old_leader);
    cluster.get_host(old_leader).is_paused = true;
    let [new_leader, follower] = cluster.get_roles();
    cluster.add_user(new_leader, "anna");

    // After this much silence, the old leader reconnects as soon as it resumes.
    cluster.advance_ms(1000);
    cluster.isolated = [new_leader].into();
    cluster.drop_messages(follower, old_leader);
    cluster.replace_disk(follower, old_disk);
    cluster.get_host(old_leader).is_paused = false;
    assert!(cluster.get_node(old_leader).is_leader());
    assert_eq!(
        cluster.execute_request(old_leader, build_request("bo")),
        Outcome::Refused(Refusal::NoMajority)
    );
    cluster.isolated.clear();
    assert_all_have_user(&mut cluster, "anna");
    assert!(!cluster.has_user(old_leader, "bo"));
}

/// An entry is on the leader and on `wiped`, which then loses it. It reaches `late` after the first
/// poll, and commits with the acknowledgement of the earlier incarnation of `wiped`.
#[test]
fn entry_that_arrives_after_the_first_poll_is_kept() {
    let mut cluster = Cluster::start(5, 1);
    let [leader, first, second, late, wiped] = cluster.get_roles();
    cluster.submit_request(leader, build_request("anna"));
    cluster.hold =
        Some(Box::new(move |_, to, message| to != wiped && has_type(message, MsgAppend)));
    cluster.advance_ms(10);
    // The pause keeps the leader's quorum check from running while `wiped` reconnects and polls.
    cluster.get_host(leader).is_paused = true;
    cluster.discard = Some(Box::new(|_, _, message| has_type(message, MsgRequestPreVote)));
    cluster.replace_disk(wiped, Entries::new());
    cluster.advance_ms(1500);

    cluster.hold = Some(Box::new(move |from, to, _| from == leader && to != late));
    cluster.get_host(leader).is_paused = false;
    cluster.wait_until(|cluster| cluster.has_user(leader, "anna"));
    cluster.replace_disk(leader, Entries::new());
    [first, second].into_iter().for_each(|node| cluster.drop_messages(leader, node));
    cluster.hold = None;
    cluster.wait_until(|cluster| cluster.get_node(wiped).get_status().term > 0);

    (cluster.isolated, cluster.discard) = ([leader, late].into(), None);
    cluster.advance_ms(5000);
    assert_eq!(cluster.get_node(first).get_leader(), None);
    cluster.isolated.clear();
    assert_all_have_user(&mut cluster, "anna");
}

#[test]
fn bound_is_replaced_when_the_longest_uncommitted_tail_is_lost() {
    let mut cluster = Cluster::start(3, 1);
    let [leader, first, second] = cluster.get_roles();
    cluster.add_user(leader, "anna");
    cluster.advance_ms(100);
    let term = cluster.get_node(leader).get_status().term;
    cluster.discard = Some(Box::new(|_, _, message| has_type(message, MsgAppend)));
    cluster.submit_request(leader, build_request("uncommitted"));
    cluster.advance_ms(20);

    (1..=3).for_each(|node| cluster.reboot_node(node));
    cluster
        .wait_until(|cluster| (1..=3).all(|node| cluster.get_node(node).get_status().term > term));
    assert!([first, second].iter().all(|node| cluster.get_node(*node).is_recovering()));
    cluster.replace_disk(leader, Entries::new());
    cluster.discard = None;
    assert_all_have_user(&mut cluster, "anna");
    assert!(!cluster.has_user(leader, "uncommitted"));
}

#[test]
fn follower_wiped_under_the_same_leader_replicates_again() {
    let mut cluster = Cluster::start(3, 1);
    let [leader, wiped, other] = cluster.get_roles();
    cluster.add_user(leader, "anna");
    let term = cluster.get_node(leader).get_status().term;
    cluster.replace_disk(wiped, Entries::new());
    assert_all_have_user(&mut cluster, "anna");
    cluster.crash_node(other);
    cluster.add_user(leader, "bo");
    assert_eq!(cluster.get_node(leader).get_status().term, term);
}

#[test]
fn node_excluded_from_a_forced_recovery_discards_its_log() {
    let (mut cluster, [leader, follower, lagging]) = start_with_lagging_node();
    (0..10).for_each(|index| cluster.add_user(leader, &format!("lost{index}")));
    cluster.crash_node(leader);
    cluster.replace_disk(follower, Entries::new());
    cluster.reboot_node(lagging);
    cluster.advance_ms(3000);
    cluster.force_recovery();
    cluster.wait_until_converged();
    cluster.add_user(lagging, "bo");

    cluster.start_node(leader);
    assert_all_have_user(&mut cluster, "bo");
    assert!(!cluster.has_user(leader, "anna"));
}

#[test]
fn best_log_is_elected_without_a_timeout_after_all_nodes_reboot() {
    for seed in 1..=20 {
        let mut cluster = Cluster::start(5, seed);
        let [leader, follower, lagging @ ..] = cluster.get_roles::<5>();
        lagging.into_iter().take(2).for_each(|node| cluster.crash_node(node));
        cluster.add_user(leader, "anna");
        (1..=5).for_each(|node| cluster.reboot_node(node));
        // The shortest election timeout is 400 ms.
        cluster.advance_ms(350);
        assert!(cluster.get_node(follower).is_ready(), "seed {seed}");
        assert_all_have_user(&mut cluster, "anna");
    }
}

#[test]
fn early_campaign_waits_for_a_voter_that_is_still_polling() {
    let mut cluster = Cluster::start(3, 1);
    cluster.discard =
        Some(Box::new(|_, to, message| to == 3 && matches!(message, PeerMessage::PollReply(_))));
    (1..=3).for_each(|node| cluster.reboot_node(node));
    cluster.advance_ms(350);
    assert!(!cluster.get_node(1).is_recovering() && !cluster.get_node(1).is_leader());
    cluster.wait_until_converged();
}

#[test]
fn node_that_missed_a_peers_move_is_dialled_by_that_peer() {
    let mut cluster = Cluster::start(5, 1);
    cluster.crash_node(5);
    let address = "192.0.2.99:7400";
    let update =
        UpdateNode { node: "node1".into(), address: Some(address.into()), ..Default::default() };
    cluster.commit_operation(2, update);
    cluster.get_host(1).address = address.parse().ok();
    assert!(cluster.get_node(1).is_leader());
    cluster.start_node(5);
    cluster.wait_until_converged();
    cluster.add_user(5, "anna");
}

#[test]
fn terms_that_polls_raised_do_not_slow_the_election() {
    let (mut cluster, [leader, follower, lagging]) = start_with_lagging_node();
    cluster.discard = Some(Box::new(|_, _, message| matches!(message, PeerMessage::Raft(_))));
    cluster.start_node(leader);
    cluster.replace_disk(follower, cluster.copy_disk(lagging));
    for _ in 0..10 {
        [follower, lagging].into_iter().for_each(|node| cluster.reboot_node(node));
        cluster.advance_ms(500);
    }
    cluster.discard = None;
    // Two election timeouts: the first pre-vote only learns the term.
    cluster.advance_ms(2000);
    assert!(cluster.get_node(leader).is_leader());
}
