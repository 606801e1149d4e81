//! One wrong or delayed clock neither deletes nor misdates a recording.

use std::thread::sleep;
use std::time::Duration;

use super::*;

/// `offset` is in libfaketime's format.
fn restart_with_clock(cluster: &mut DevCluster, name: &str, offset: &str) {
    let prefix = [
        "env",
        "LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1",
        "FAKETIME_DONT_FAKE_MONOTONIC=1",
        &format!("FAKETIME={offset}"),
    ];
    let node = cluster.file.nodes.iter_mut().find(|node| node.name == name).unwrap();
    node.command.splice(..0, prefix.map(String::from));
    cluster.kill_node(name);
    cluster.restart_node(name);
}

#[test]
fn a_control_node_that_starts_alone_with_a_fast_clock_deletes_and_dates_nothing() {
    let (mut cluster, [anna]) = start_recorded_crew(1, ["anna"]);
    let interval = record_tone(&cluster, "crew", &anna);
    let peers = ["control-1", "control-2"];
    peers.iter().for_each(|name| cluster.signal_node(name, libc::SIGSTOP));
    restart_with_clock(&mut cluster, "control-0", "+40d");
    let mute = spawn_mute(&cluster, "control-0", TIMEOUT);
    sleep(Duration::from_secs(6));
    peers.iter().for_each(|name| cluster.signal_node(name, libc::SIGCONT));
    mute.join().unwrap();
    let audit = run_ctl(&cluster, "audit --search mute");
    let time: Timestamp = audit["records"][0]["time"].as_str().unwrap().parse().unwrap();
    assert!(time.as_millisecond() < get_unix_ms() + 10_000, "{time}");
    assert!(count_tone_frames(&export_crew(&cluster, "recorder-0", &interval).1, 400) > 10);
}

#[test]
fn a_paused_recorder_and_one_with_a_wrong_clock_misdate_no_burst() {
    let (mut cluster, [anna]) = start_recorded_crew(2, ["anna"]);
    record_tone(&cluster, "crew", &anna);
    let mut talker = HeadsetProcess::start_with_tone(&anna, 400, "");
    let mut check_bursts = |cluster: &DevCluster| {
        for interval in
            [(); 4].map(|()| send_burst(&mut talker, || sleep(Duration::from_millis(200))))
        {
            wait_until("the burst is stored at its time", || {
                let events = fetch_timeline(cluster, "crew", &interval).events;
                events.iter().flat_map(|event| &event.burst).any(|burst| burst.has_audio)
            });
        }
    };
    cluster.signal_node("recorder-0", libc::SIGSTOP);
    sleep(Duration::from_secs(8));
    cluster.signal_node("recorder-0", libc::SIGCONT);
    check_bursts(&cluster);
    restart_with_clock(&mut cluster, "recorder-0", "-3650d");
    check_bursts(&cluster);
}
