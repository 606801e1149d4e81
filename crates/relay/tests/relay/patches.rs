//! Patches and private calls.

use quayvox_protocol::datagram::Stamp;
use quayvox_routing::Operation;
use quayvox_routing::operation::{AddPatch, EndCall, RemovePatch, StartCall};

use crate::support::Cluster;

/// No relay has a headset of both "a" and "b".
fn start_cluster() -> Cluster {
    Cluster::start(2, 4, &[("a", &[1, 2]), ("a", &[1, 2]), ("b", &[3, 4]), ("c", &[7, 8])])
}

#[test]
fn only_bursts_that_began_under_a_patch_reach_its_present_members() {
    let mut cluster = start_cluster();
    let earlier = cluster.headsets[0].create_stamp();
    cluster.commit_operation(AddPatch { channels: vec!["a".into(), "b".into()] });
    cluster.send_frame(0, earlier);
    cluster.send_nack(2, 3, earlier.get_id());
    assert_eq!(cluster.take_frame_counts(), [0, 1, 0, 0]);
    cluster.send_frames(0, 2);
    assert_eq!(cluster.take_frame_counts(), [0, 2, 2, 0]);

    // Until they expire, the joiner's site would request the earlier frames as repairs.
    cluster.run_for_ms(400);
    cluster.commit_operation(Operation::move_user("user3", "c", "b"));
    cluster.send_frames(0, 2);
    cluster.send_frames(3, 1);
    assert_eq!(cluster.take_frame_counts(), [1, 3, 3, 2]);
    let patched = cluster.headsets[0].create_stamp();
    cluster.commit_operation(RemovePatch { channel: "b".into(), companions: Vec::new() });
    cluster.send_frame(0, patched);
    assert_eq!(cluster.take_frame_counts(), [0, 1, 0, 0]);
}

#[test]
fn a_call_reaches_only_its_other_party_at_another_site() {
    let mut cluster = start_cluster();
    cluster.commit_operation(StartCall { caller: "user0".into(), callee: "user3".into() });
    let view = cluster.headsets[0].view.clone().unwrap();
    let route = view.get_talk_route(view.user.call.unwrap()).unwrap();
    let [first, second] = [(); 2].map(|()| Stamp { route, ..cluster.headsets[0].create_stamp() });
    cluster.send_frame(0, first);
    assert_eq!(cluster.take_frame_counts(), [0, 0, 0, 1]);
    cluster.commit_operation(EndCall { user: "user3".into() });
    cluster.send_frame(0, second);
    assert_eq!(cluster.take_frame_counts(), [0; 4]);
}
