//! Emergency voice, calls, patches, the evacuation call and pooled devices, judged from the PCM.

use std::path::PathBuf;

use quayvox_routing::Role;

use crate::fixtures::*;

fn kill_control_group(cluster: &DevCluster) {
    cluster.list_node_names(Role::Control).iter().for_each(|name| cluster.kill_node(name));
}

fn kill_primary(cluster: &DevCluster, headset: &mut HeadsetProcess) {
    cluster.kill_node(headset.get_status()["primary"].as_str().unwrap());
}

/// Returns the greatest gain of `frequency` in any 100 ms of the output so far.
fn measure_max_gain(headset: &HeadsetProcess, frequency: usize) -> f32 {
    headset
        .get_samples()
        .chunks_exact(4800)
        .map(|block| measure_tone_gain(block, frequency))
        .fold(0.0, f32::max)
}

/// Anna and Ben are in `crew`. Dora is a dispatcher, alone in `desk`.
fn start_port(site_count: usize) -> (DevCluster, [PathBuf; 3]) {
    let (cluster, [anna, ben]) = start_crew(site_count, ["anna", "ben"]);
    run_ctl(&cluster, "channel add desk");
    let dora = cluster.add_member("dora", "desk");
    run_ctl(&cluster, "user update dora --dispatcher true");
    (cluster, [anna, ben, dora])
}

#[test]
fn emergency_voice_passes_both_ways_between_sites_without_control_and_one_relay() {
    let (cluster, [anna, ben, dora]) = start_port(2);
    let outsider = HeadsetProcess::start(&cluster.add_member("otto", "desk"), "none", "--no-cues");
    let mut anna = HeadsetProcess::start_with_tone(&anna, 400, "--no-cues --site site-0");
    let ben = HeadsetProcess::start(&ben, "none", "--no-cues");
    let mut dora = HeadsetProcess::start_with_tone(&dora, 700, "--no-cues --site site-1");
    kill_control_group(&cluster);
    let pressed_at = get_unix_ms();
    anna.send_command("emergency");
    let event = dora.wait_for_event(json!({"event": "talker_started", "talker": "anna"}));
    print_latency("emergency button to voice", pressed_at, &event);
    dora.send_command("answer\npress");
    for listener in [&dora, &ben] {
        listener.wait_for_tone(400, 1.0);
    }
    kill_primary(&cluster, &mut anna);
    dora.wait_for_tone(400, 1.0);
    anna.wait_for_cue("microphone_closed");
    dora.assert_silence();
    anna.wait_for_tone(700, 1.0);
    assert!(is_silent(&outsider.get_samples()));
}

#[test]
fn a_call_survives_crashes_and_is_left_without_control() {
    let (cluster, [anna, ben, dora]) = start_port(1);
    run_ctl(&cluster, "channel update crew --safety-critical true");
    let mut anna = HeadsetProcess::start_with_tone(&anna, 400, "--no-cues");
    let ben = HeadsetProcess::start_with_tone(&ben, 1000, "--no-cues --talk open");
    let mut dora = HeadsetProcess::start_with_tone(&dora, 700, "--no-cues");
    dora.send_command("call Anna\npress");
    anna.wait_for_event(json!({"event": "call_changed", "user": "dora", "state": "ringing"}));
    anna.send_command("press");
    ben.wait_for_tone(400, 1.0);
    assert!(is_silent(&dora.get_samples()));
    anna.send_command("release\nanswer\npress");
    dora.wait_for_event(json!({"event": "call_changed", "state": "active"}));
    kill_control_group(&cluster);
    kill_primary(&cluster, &mut anna);
    ben.assert_silence();
    dora.wait_for_tone(400, 1.0);
    anna.wait_for_tone(700, 1.0);
    anna.wait_for_tone(1000, 1.0);

    anna.send_command("hang-up\npress");
    ben.wait_for_tone(400, 1.0);
    anna.wait_for_tone(700, 0.0);
    dora.assert_silence();
    anna.send_command("release\ncall dora");
    anna.wait_for_event(json!({"event": "request_refused", "request": "start_call"}));
    assert!(measure_max_gain(&ben, 700) < 0.1);
}

#[test]
fn a_patch_joins_channels_and_an_evacuation_call_is_louder_than_both() {
    let (cluster, [anna, ben, dora]) = start_port(1);
    run_ctl(&cluster, "channel add evacuation --evacuation");
    run_ctl(&cluster, "join anna evacuation --listen-only");
    run_ctl(&cluster, "join ben evacuation");
    let mut anna = HeadsetProcess::start(&anna, "none", "--no-cues");
    let mut dora = HeadsetProcess::start_with_tone(&dora, 700, "--no-cues --talk open");
    run_ctl(&cluster, "patch add crew desk");
    dora.wait_for_cue("patched");
    anna.wait_for_tone(700, 1.0);
    run_ctl(&cluster, "channel update desk --recorded true");
    anna.wait_for_event(json!({"event": "view_applied", "recorded": ["crew"]}));
    let ben = HeadsetProcess::start_with_tone(&ben, 400, "--talk open --channel evacuation");
    anna.wait_for_tone(400, 3.6);
    anna.wait_for_tone(700, 0.23);
    drop(ben);
    run_ctl(&cluster, "patch remove desk");
    anna.wait_for_cue("unpatched");
    anna.assert_silence();
}

#[test]
fn a_pooled_device_follows_its_badges_and_keeps_its_holder_and_lock_without_control() {
    let (cluster, [anna, _, dora]) = start_port(1);
    let _talkers = [(anna, 400), (dora, 700)]
        .map(|(path, frequency)| HeadsetProcess::start_with_tone(&path, frequency, "--talk open"));
    run_ctl(&cluster, "user update ben --badge 1234567");
    run_ctl(&cluster, "user add eva --badge 7654321");
    run_ctl(&cluster, "join eva desk");
    run_ctl(&cluster, "device add unit-1");
    let path = cluster.get_path("unit.json");
    run_ctl(&cluster, &format!("device credentials unit-1 --output {}", path.display()));
    let mut reader = TalkButton::create(&cluster, "reader");
    let mut unit = HeadsetProcess::start(
        &path,
        "none",
        &format!("--no-cues --badge-reader {}", reader.path.display()),
    );
    reader.set_connected(true);
    unit.wait_for_event(json!({"event": "signed_out"}));
    unit.assert_silence();
    let read_at = get_unix_ms();
    reader.type_digits("1234567");
    print_latency(
        "badge to audio",
        read_at,
        &unit.wait_for_event(json!({"event": "talker_started"})),
    );
    unit.wait_for_tone(400, 1.0);
    unit.send_command("battery 41");
    wait_until("the battery level is listed", || {
        run_ctl(&cluster, "device list").to_string().contains(r#""battery_percent":41"#)
    });
    kill_primary(&cluster, &mut unit);
    unit.send_command("sign-in 7654321");
    unit.wait_for_event(json!({"event": "signed_in", "user": "eva"}));
    unit.wait_for_tone(700, 1.0);
    assert!(measure_tone_gain(&unit.record_audio(500), 400) < 0.02);

    kill_control_group(&cluster);
    drop(unit);
    let mut unit = HeadsetProcess::start(&path, "none", "--no-cues");
    unit.wait_for_tone(700, 1.0);
    unit.send_command("sign-in 1234567");
    unit.wait_for_cue("request_refused");
    unit.assert_silence();
    drop(unit);
    let unit = HeadsetProcess::start(&path, "none", "--no-cues");
    unit.record_audio(1000);
    assert!(is_silent(&unit.get_samples()));
    let state = std::fs::read(path.with_added_extension("state")).unwrap();
    assert!(
        !state.windows(7).any(|bytes| [b"1234567", b"7654321"].iter().any(|badge| bytes == *badge))
    );
}

#[test]
fn an_emergency_is_sent_at_once_and_confirmed_only_if_it_is_stored() {
    let (cluster, [anna, ben]) = start_crew(1, ["anna", "ben"]);
    let mut ben = HeadsetProcess::start(&ben, "none", "");
    let options = format!("--state-file {}", cluster.get_path("missing/state").display());
    let mut anna = HeadsetProcess::start(&anna, "none", &options);
    anna.send_command("fall\nemergency");
    anna.get_status();
    assert_eq!(anna.count_events(json!({"event": "done"})), 0);
    ben.wait_for_event(json!({"event": "emergency", "user": "anna"}));
    ben.send_command("fall");
    ben.wait_for_event(json!({"event": "done"}));
}

#[test]
fn a_dispatcher_acknowledges_the_answered_emergency_and_answers_an_open_one() {
    let (cluster, [anna, ben, dora]) = start_crew(1, ["anna", "ben", "dora"]);
    run_ctl(&cluster, "user update dora --dispatcher true");
    run_ctl(&cluster, "user update anna --number 4711");
    let mut dora = HeadsetProcess::start(&dora, "none", "");
    let _senders = [(anna, 2), (ben, 3)].map(|(credentials, channel_count)| {
        let mut sender = HeadsetProcess::start(&credentials, "none", "");
        sender.send_command("emergency");
        wait_until("the dispatcher has the emergency's channel", || {
            dora.get_status()["channels"].as_array().unwrap().len() == channel_count
        });
        sender
    });
    dora.send_command("answer\nacknowledge-emergency");
    assert_eq!(dora.wait_for_event(json!({"event": "emergency_acknowledged"}))["user"], "ben");
    dora.send_command("acknowledge-emergency");
    dora.wait_for_event(json!({"event": "error"}));
    for (command, expected) in
        [("answer", "anna"), ("answer-emergency ben", "ben"), ("answer-emergency 4711", "anna")]
    {
        dora.send_command(command);
        let selection = dora.wait_for_event(json!({"event": "channel_selected"}));
        assert!(selection["channel"].as_str().unwrap().contains(expected), "{selection}");
    }
    run_ctl(&cluster, "user add anna --number 4712");
    wait_until("the sender is renamed", || dora.get_status().to_string().contains("anna (4711)"));
    dora.send_command("hang-up emergency\nanswer-emergency anna");
    dora.wait_for_event(
        json!({"event": "channel_selected", "channel": "emergency of anna (4711)"}),
    );
    dora.send_command("acknowledge-emergency 4711");
    dora.wait_for_event(json!({"event": "emergency_acknowledged", "user": "anna"}));
}
