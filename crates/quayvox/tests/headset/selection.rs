//! Speech goes only to the channel that its talker selected.

use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;
use std::path::PathBuf;

use crate::fixtures::*;

/// Returns the credentials of a member of both `crew` and `yard`, and a listener on each.
fn start_two_crews() -> (DevCluster, PathBuf, [HeadsetProcess; 2]) {
    let (cluster, [anna, ben]) = start_crew(1, ["anna", "ben"]);
    run_ctl(&cluster, "channel add yard");
    run_ctl(&cluster, "join anna yard");
    let listeners = [ben, cluster.add_member("carl", "yard")]
        .map(|credentials| HeadsetProcess::start(&credentials, "none", "--no-cues"));
    (cluster, anna, listeners)
}

#[test]
fn a_selection_survives_a_crash_and_a_damaged_or_unwritable_state_selects_nothing() {
    let (cluster, anna, [crew_listener, yard_listener]) = start_two_crews();
    let state_path = anna.with_added_extension("state");
    let mut talker = HeadsetProcess::start_with_tone(&anna, 400, "");
    let first_state = wait_for_value("the state is stored", || std::fs::read(&state_path).ok());
    talker.send_command("channel yard");
    talker.wait_for_event(json!({"event": "done"}));
    wait_until("the selection is stored", || std::fs::read(&state_path).unwrap() != first_state);
    talker.child.stop_with_signal(libc::SIGKILL);
    let talker = HeadsetProcess::start_with_tone(&anna, 400, "--talk open");
    yard_listener.wait_for_tone(400, 1.0);
    drop(talker);

    std::fs::write(&state_path, &first_state[1..]).unwrap();
    let unwritable_option = format!("--state-file {}", cluster.get_path("missing/state").display());
    for (options, expected_text) in [("", "is damaged"), (&unwritable_option, "cannot store")] {
        let mut talker = HeadsetProcess::start_with_tone(&anna, 400, options);
        let error = talker.wait_for_event(json!({"event": "error"}));
        assert!(error["message"].as_str().unwrap().contains(expected_text), "{error}");
        talker.wait_for_cue("no_talk_channel");
        talker.send_command("press");
        talker.wait_for_event(json!({"event": "error"}));
    }
    assert!(is_silent(&crew_listener.get_samples()));
}

#[test]
fn commands_apply_at_their_position_in_a_pipe() {
    let (cluster, anna, [mut crew_listener, mut yard_listener]) = start_two_crews();
    let socket_path = cluster.get_path("headset.socket");
    let options = format!("--no-gain-control --control-socket {}", socket_path.display());
    let mut talker = HeadsetProcess::start(&anna, "-", &options);
    talker.wait_for_cue("microphone_lost");
    let socket = UnixStream::connect(socket_path).unwrap();
    let mut replies = BufReader::new(&socket).lines();
    let mut run_command = |command: &str| -> serde_json::Value {
        writeln!(&socket, "{command}").unwrap();
        serde_json::from_str(&replies.next().unwrap().unwrap()).unwrap()
    };
    let mut expected_frame_count = 0;
    // The second word ends within a block.
    for sample_count in [4800, 24_100] {
        run_command("channel crew");
        run_command("press");
        let word = encode_samples(generate_tone(400).take(sample_count));
        talker.child.0.stdin.as_mut().unwrap().write_all(&word).unwrap();
        for command in ["release", "channel yard", "press"] {
            assert_eq!(run_command(command)["event"], "done");
        }
        talker.wait_for_event(json!({"event": "burst_started", "channel": "yard"}));
        expected_frame_count += sample_count as u64 / 960;
        let frame_count = run_command("status")["counters"]["captured_frame_count"].as_u64();
        assert!(frame_count > Some(expected_frame_count));
        yard_listener.wait_for_event(json!({"event": "talker_started"}));
        run_command("release");
        yard_listener.wait_for_event(json!({"event": "talker_stopped"}));
    }
    crew_listener.wait_for_event(json!({"event": "talker_stopped"}));
    assert!(crew_listener.get_samples().iter().any(|sample| *sample > 0.1));
    assert!(yard_listener.get_samples().iter().all(|sample| sample.abs() < 0.001));
}

#[test]
fn three_taps_on_a_talk_button_select_a_channel_when_there_is_none() {
    let (cluster, anna, [_, yard_listener]) = start_two_crews();
    let mut button = TalkButton::create(&cluster, "event0");
    let mut talker = HeadsetProcess::start_with_tone(&anna, 400, &button.get_option());
    button.set_connected(true);
    run_ctl(&cluster, "leave anna crew");
    talker.wait_for_cue("no_talk_channel");
    [true, false].repeat(3).into_iter().for_each(|is_down| button.send_key(is_down));
    talker.wait_for_event(json!({"event": "channel_selected", "channel": "yard"}));
    assert_eq!(talker.count_events(json!({"event": "burst_started"})), 0);
    button.send_key(true);
    yard_listener.wait_for_tone(400, 1.0);
}

#[test]
fn three_taps_select_a_channel_while_presses_wait_for_the_microphone() {
    let (cluster, anna, _listeners) = start_two_crews();
    let mut button = TalkButton::create(&cluster, "event0");
    let mut talker = HeadsetProcess::start(&anna, "-", &button.get_option());
    button.set_connected(true);
    run_ctl(&cluster, "leave anna crew");
    wait_until("the talker has no channel, and no audio", || {
        ["no_talk_channel", "microphone_lost"]
            .iter()
            .all(|cue| talker.count_events(json!({"cue": cue})) > 0)
    });
    let audio = encode_samples(generate_tone(400).take(3 * 48_000));
    talker.child.0.stdin.as_mut().unwrap().write_all(&audio).unwrap();
    [true, false].repeat(3).into_iter().for_each(|is_down| button.send_key(is_down));
    talker.wait_for_event(json!({"event": "channel_selected", "channel": "yard"}));
}

#[test]
fn a_channel_option_without_a_speak_right_selects_nothing_and_keeps_the_emergency_microphone() {
    let (_cluster, [anna, ben]) = start_crew(1, ["anna", "ben"]);
    let mut listener = HeadsetProcess::start(&ben, "none", "--no-cues");
    let mut talker = HeadsetProcess::start_with_tone(&anna, 400, "--channel yard --talk open");
    talker.wait_for_cue("no_talk_channel");
    assert_eq!(talker.get_status()["channels"][0]["is_selected"], false);
    assert_eq!(talker.count_events(json!({"event": "burst_started"})), 0);
    talker.send_command("emergency");
    listener.wait_for_event(json!({"event": "talker_started"}));
}

#[test]
fn the_commands_before_quit_apply_and_are_answered() {
    let (_cluster, anna, _listeners) = start_two_crews();
    let mut talker = HeadsetProcess::start_with_tone(&anna, 400, "");
    talker.child.0.stdin.as_mut().unwrap().write_all(b"channel yard\nquit\n").unwrap();
    wait_until("the headset stops", || talker.count_events(json!({"event": "stopped"})) == 1);
    assert_eq!(talker.count_events(json!({"event": "done"})), 2);
    let mut talker = HeadsetProcess::start(&anna, "none", "");
    assert_eq!(talker.wait_for_event(json!({"event": "channel_selected"}))["channel"], "yard");
}
