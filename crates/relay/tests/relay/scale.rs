use crate::support::Cluster;

#[test]
fn a_relay_has_two_trunks_per_remote_site() {
    let mut cluster = Cluster::start(4, 8, &[("a", &[1, 2]), ("a", &[31, 32])]);
    for port in 1..=32 {
        assert_eq!(cluster.get_relay(port).get_status().trunk_connection_count, 7 + 3 * 2);
    }
    cluster.send_frames(0, 5);
    assert_eq!(cluster.take_frame_counts(), [0, 5]);
}

#[test]
fn no_frame_is_lost_when_the_ingresses_of_a_large_site_crash_in_turn() {
    for standby in 2..=8 {
        let mut cluster = Cluster::start(2, 8, &[("a", &[1, standby]), ("a", &[15, 16])]);
        for port in 9..=14 {
            cluster.get_host(port).relay = None;
            // Each substitute that has crashed earlier is tried for 5 s.
            cluster.send_frames(0, 1600);
            assert_eq!(cluster.take_frame_counts(), [0, 1600], "standby {standby}, port {port}");
        }
    }
}
