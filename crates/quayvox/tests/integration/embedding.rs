//! Runs the example of `docs/development/engine.md` against a real cluster.

use std::time::Instant;

use crate::announcer::{Client, announce_tone};
use crate::support::{DevCluster, TIMEOUT};

#[test]
fn a_listener_hears_the_embedded_announcer() {
    let cluster = DevCluster::start(&["--control-nodes", "1"]);
    cluster.run_ctl_json(&["channel", "add", "crew"]);
    let [alice, bob] = ["alice", "bob"].map(|user| cluster.add_member(user, "crew"));
    let mut listener = Client::connect(&bob).unwrap();
    let announcer = std::thread::spawn(move || announce_tone(&alice));

    let deadline = Instant::now() + TIMEOUT;
    while listener.exchange_block(&[0.0; _]).unwrap().iter().all(|sample| sample.abs() < 0.05) {
        assert!(Instant::now() < deadline, "the listener heard no tone");
    }
    announcer.join().unwrap().unwrap();
}
