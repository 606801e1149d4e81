//! Large requests, which are staged and prepared ahead of their log entry.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use quayvox_routing::{Change, Operation};

use super::cluster::{Cluster, build_request};
use crate::wire::PeerMessage;
use crate::{Outcome, Request};

fn build_large_change() -> Change {
    (0..2000).map(|index| Operation::add_user(&format!("docker {index}"))).collect()
}

fn get_version(outcome: Outcome) -> u64 {
    let Outcome::Acknowledged(revision) = outcome else { panic!("got {outcome:?}") };
    revision.version.0
}

#[test]
fn a_small_change_overtakes_a_large_one_that_a_slow_node_still_prepares() {
    let mut cluster = Cluster::start(3, 1);
    let [leader, origin, slow] = cluster.get_roles();
    cluster.get_host(slow).job_duration = Duration::from_millis(400);
    let large = cluster.submit_request(origin, Request::new("large", &build_large_change()));
    cluster.advance_ms(300);
    let version = get_version(cluster.execute_request(leader, build_request("anna")));
    assert!(!cluster.has_user(leader, "docker 0"));
    assert_eq!(get_version(cluster.wait_for_outcome(large)), version + 1);
    cluster.wait_until(|cluster| cluster.has_user(slow, "docker 1999"));
}

#[test]
fn no_raft_message_repeats_a_staged_request() {
    let mut cluster = Cluster::start(5, 2);
    let [_, origin, ..] = cluster.get_roles::<5>();
    let count = Rc::new(Cell::new(0));
    let counter = count.clone();
    cluster.discard = Some(Box::new(move |_, _, message| {
        let is_large = matches!(message, PeerMessage::Raft(_) | PeerMessage::Forward(_))
            && message.encoded_len() > 4096;
        counter.set(counter.get() + usize::from(is_large));
        false
    }));
    get_version(cluster.execute_request(origin, Request::new("large", &build_large_change())));
    cluster.wait_until_converged();
    assert_eq!(count.get(), 0);

    // A mute must not wait for the slowest node.
    let operations = (0..2000).map(|index| Operation::mute_user(&format!("docker {index}")));
    get_version(
        cluster.execute_request(origin, Request::new("mutes", &Change::from_iter(operations))),
    );
    assert!(count.get() > 0);
}

#[test]
fn a_large_request_applies_once_whenever_the_leader_crashes() {
    for delay_ms in (0..60).step_by(4) {
        let mut cluster = Cluster::start(3, delay_ms);
        let [leader, origin, other] = cluster.get_roles();
        cluster.hosts.values_mut().for_each(|host| host.job_duration = Duration::from_millis(5));
        let request = Request::new("large", &build_large_change());
        let ids = [origin, other].map(|node| cluster.submit_request(node, request.clone()));
        cluster.advance_ms(delay_ms);
        cluster.crash_node(leader);
        let [first, second] = ids.map(|id| get_version(cluster.wait_for_outcome(id)));
        assert_eq!(first, second);
        cluster.start_node(leader);
        cluster.wait_until_converged();
        assert!(cluster.has_user(leader, "docker 1999"));
    }
}

#[test]
fn a_paused_node_delays_a_large_request_by_about_a_second() {
    let mut cluster = Cluster::start(3, 3);
    let [leader, _, paused] = cluster.get_roles();
    cluster.get_host(paused).is_paused = true;
    let start = cluster.now;
    get_version(cluster.execute_request(leader, Request::new("large", &build_large_change())));
    assert!(cluster.now - start < Duration::from_millis(1500));
    cluster.get_host(paused).is_paused = false;
    cluster.wait_until(|cluster| cluster.has_user(paused, "docker 1999"));
}
