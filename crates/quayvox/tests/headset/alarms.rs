//! Link and member alarms, emergencies, and fallback to another site.

use quayvox_routing::Role;

use crate::fixtures::*;

#[test]
fn the_link_alarm_sounds_for_either_direction_until_acknowledged() {
    let (_cluster, [anna]) = start_crew(1, ["anna"]);
    let wifi = WifiProxy::start(&anna, 1);
    let mut headset = HeadsetProcess::start(&anna, "none", "");
    for (direction, uplink_loss, downlink_loss) in
        [("uplink", 100.0, 5.0), ("downlink", 5.0, 100.0)]
    {
        wifi.set_loss_percent(uplink_loss, downlink_loss);
        print_latency(
            &format!("{direction} alarm"),
            get_unix_ms(),
            &headset.wait_for_cue("link_lost"),
        );
        headset.wait_for_cue("link_lost");
        assert!(!is_silent(&headset.get_samples()));
        if direction == "uplink" {
            headset.send_command("acknowledge");
            wait_until("the alarm stops", || is_silent(&headset.record_audio(3500)));
            assert_eq!(headset.get_status()["alarms"], json!(["link_lost"]));
        }
        wifi.set_loss_percent(5.0, 5.0);
        print_latency(
            &format!("{direction} recovery"),
            get_unix_ms(),
            &headset.wait_for_cue("link_restored"),
        );
    }
}

#[test]
fn a_safety_critical_channel_warns_when_a_member_drops_out() {
    let (cluster, []) = start_crew(2, []);
    run_ctl(&cluster, "channel add crane --safety-critical");
    let mut driver =
        HeadsetProcess::start(&cluster.add_member("anna", "crane"), "none", "--site site-0");
    for (user, site) in [("sam", "site-0"), ("tom", "site-1")] {
        let mut signaller = HeadsetProcess::start(
            &cluster.add_member(user, "crane"),
            "none",
            &format!("--site {site}"),
        );
        signaller.assert_silence();
        let start_unix_ms = get_unix_ms();
        signaller.child.stop_with_signal(libc::SIGKILL);
        let event = driver
            .wait_for_event(json!({"event": "member_dropped", "user": user, "channel": "crane"}));
        print_latency(&format!("dropout warning from {site}"), start_unix_ms, &event);
        driver.wait_for_cue("member_dropped");
    }
}

#[test]
fn a_muted_users_emergency_survives_the_loss_of_control_and_of_a_relay() {
    let (cluster, [anna, ben]) = start_crew(1, ["anna", "ben"]);
    let dora = cluster.get_path("dora.json");
    run_ctl(&cluster, "user add dora --dispatcher --site site-0");
    run_ctl(&cluster, &format!("user credentials dora --output {}", dora.display()));
    let [mut lasher, mut crew_member, mut dispatcher] =
        [anna, ben, dora].map(|path| HeadsetProcess::start(&path, "none", ""));
    run_ctl(&cluster, "mute anna --wait");
    cluster.list_node_names(Role::Control).iter().for_each(|name| cluster.kill_node(name));
    cluster.signal_node(lasher.get_status()["primary"].as_str().unwrap(), libc::SIGKILL);

    let start_unix_ms = get_unix_ms();
    lasher.send_command("emergency");
    for recipient in [&mut crew_member, &mut dispatcher] {
        print_latency(
            "emergency",
            start_unix_ms,
            &recipient.wait_for_event(json!({"event": "emergency", "user": "anna"})),
        );
        wait_until("the alert repeats", || {
            recipient.count_events(json!({"cue": "emergency"})) >= 2
        });
    }
    dispatcher.send_command("acknowledge-emergency Anna");
    for recipient in [&mut lasher, &mut crew_member, &mut dispatcher] {
        recipient.wait_for_event(
            json!({"event": "emergency_acknowledged", "user": "anna", "dispatcher": "dora"}),
        );
        assert_eq!(recipient.get_status()["emergencies"], json!([]));
    }
}

#[test]
fn a_headset_falls_back_to_another_site_and_returns() {
    let (mut cluster, [anna, ben]) = start_crew(2, ["anna", "ben"]);
    let mut listener = HeadsetProcess::start(&ben, "none", "--site site-0");
    let _talker = HeadsetProcess::start_with_tone(&anna, 400, "--site site-1 --talk open");
    listener.wait_for_tone(400, 1.0);
    let start_unix_ms = get_unix_ms();
    let relay_names = kill_relays(&cluster, &mut listener);
    let event = listener
        .wait_for_event(json!({"event": "site_changed", "site": "site-1", "is_fallback": true}));
    print_latency("site fallback", start_unix_ms, &event);
    listener.wait_for_tone(400, 1.0);
    assert!(listener.count_events(json!({"cue": "site_fallback"})) > 0);
    relay_names.iter().for_each(|name| cluster.restart_node(name));
    listener
        .wait_for_event(json!({"event": "site_changed", "site": "site-0", "is_fallback": false}));
    listener.wait_for_tone(400, 1.0);
}

#[test]
fn a_headset_that_is_carried_to_another_site_finds_its_relays() {
    let (_cluster, [anna]) = start_crew(2, ["anna"]);
    let _wifi = WifiProxy::start_with_wan(&anna, 1, Some("site-0"));
    let start_unix_ms = get_unix_ms();
    let mut headset = HeadsetProcess::start(&anna, "none", "--site site-0");
    let event = headset
        .wait_for_event(json!({"event": "site_changed", "site": "site-1", "is_fallback": false}));
    print_latency("site discovery", start_unix_ms, &event);
}

#[test]
fn losing_a_site_warns_that_its_members_are_unreachable() {
    let (cluster, [anna, ben]) = start_crew(2, ["anna", "ben"]);
    let mut listener = HeadsetProcess::start(&ben, "none", "--site site-0");
    let mut talker = HeadsetProcess::start_with_tone(&anna, 400, "--site site-1 --talk open");
    listener.wait_for_tone(400, 1.0);
    kill_relays(&cluster, &mut talker);
    drop(talker);
    print_latency(
        "members unreachable",
        get_unix_ms(),
        &listener.wait_for_cue("members_unreachable"),
    );
}

#[test]
fn headsets_leave_removed_relays_that_keep_running() {
    let (cluster, [anna, ben, carl]) = start_crew(2, ["anna", "ben", "carl"]);
    let running = HeadsetProcess::start(&ben, "none", "--site site-0");
    let _talker = HeadsetProcess::start_with_tone(&anna, 400, "--site site-1 --talk open");
    run_ctl(&cluster, "node remove relay-0-0 --confirm");
    run_ctl(&cluster, "node remove relay-0-1 --confirm");
    for mut listener in [running, HeadsetProcess::start(&carl, "none", "--site site-0")] {
        listener.wait_for_event(json!({"event": "site_changed", "site": "site-1"}));
        listener.wait_for_tone(400, 1.0);
    }
}

#[test]
fn a_listeners_power_off_gives_a_cue_and_a_talkers_mute_the_alarm() {
    let (cluster, []) = start_crew(1, []);
    run_ctl(&cluster, "channel add crane --safety-critical");
    let [anna, sam, finn] = ["anna", "sam", "finn"].map(|user| cluster.add_member(user, "crane"));
    run_ctl(&cluster, "join finn crane --listen-only");
    let [mut foreman, mut driver] =
        [finn, anna].map(|path| HeadsetProcess::start(&path, "none", ""));
    let _signaller = HeadsetProcess::start_with_tone(&sam, 400, "--talk open");
    driver.wait_for_tone(400, 1.0);
    driver.record_audio(1000);
    foreman.child.stop_with_signal(libc::SIGTERM);
    driver.wait_for_event(json!({"event": "member_left", "user": "finn", "channel": "crane"}));
    run_ctl(&cluster, "mute sam --confirm");
    driver.wait_for_event(json!({"event": "member_dropped", "user": "sam", "channel": "crane"}));
    assert_eq!(driver.get_status()["lost_members"], json!(["sam"]));
}

#[test]
fn a_client_on_copied_credentials_replaces_the_running_one() {
    let (cluster, [anna, ben]) = start_crew(1, ["anna", "ben"]);
    let copy = cluster.get_path("copy.json");
    std::fs::copy(&ben, &copy).unwrap();
    let _talker = HeadsetProcess::start_with_tone(&anna, 400, "--talk open");
    let mut first = HeadsetProcess::start(&ben, "none", "");
    first.record_audio(1000);
    let second = HeadsetProcess::start(&copy, "none", "");
    first.wait_for_event(json!({"event": "replaced"}));
    first.wait_for_cue("link_lost");
    first.wait_for_cue("link_lost");
    assert_eq!(first.get_status()["is_replaced"], true);
    second.wait_for_tone(400, 1.0);
}

fn kill_relays(cluster: &DevCluster, headset: &mut HeadsetProcess) -> [String; 2] {
    let status = headset.get_status();
    let names = ["primary", "standby"].map(|role| status[role].as_str().unwrap().to_owned());
    names.iter().for_each(|name| cluster.kill_node(name));
    names
}
