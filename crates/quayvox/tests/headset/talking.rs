//! Push-to-talk, channel selection, buttons, the control socket and the radio check.

use std::io::{BufRead, BufReader, Write};
use std::os::unix::net::UnixStream;

use crate::fixtures::*;

#[test]
fn a_burst_keeps_its_channel_and_a_move_ends_it() {
    let (cluster, [anna, ben]) = start_crew(1, ["anna", "ben"]);
    run_ctl(&cluster, "channel add yard");
    run_ctl(&cluster, "join anna yard");
    let crew_listener = HeadsetProcess::start(&ben, "none", "--no-cues");
    let yard_listener =
        HeadsetProcess::start(&cluster.add_member("carl", "yard"), "none", "--no-cues");
    let mut talker = HeadsetProcess::start_with_tone(&anna, 400, "--channel YARD");
    talker.send_command("press\nnext-channel");
    yard_listener.wait_for_tone(400, 1.0);
    run_ctl(&cluster, "leave anna yard");
    talker.wait_for_event(json!({"event": "burst_ended", "channel": "yard", "reason": "moved"}));
    yard_listener.assert_silence();
    assert!(is_silent(&crew_listener.get_samples()));

    talker.send_command("release\npress");
    crew_listener.wait_for_tone(400, 1.0);
    talker.send_command("release");
    crew_listener.assert_silence();
}

#[test]
fn a_release_sends_all_audio_up_to_it() {
    let (_cluster, [anna, ben]) = start_crew(2, ["anna", "ben"]);
    let mut listener = HeadsetProcess::start(&ben, "none", "--site site-1 --no-cues");
    let mut talker = HeadsetProcess::start_with_tone(&anna, 400, "--site site-0");
    wait_until("a burst is heard for its whole duration", || {
        let start_index = listener.get_samples().len();
        let [start_ms, end_ms] =
            [("press", "burst_started"), ("release", "burst_ended")].map(|(command, event)| {
                talker.send_command(command);
                listener.record_audio(310);
                talker.wait_for_event(json!({"event": event}))["unix_ms"].as_i64().unwrap()
            });
        listener.wait_for_event(json!({"event": "talker_stopped"}));
        let samples = listener.get_samples().split_off(start_index);
        let heard_ms = 2 * samples
            .chunks(96)
            .filter(|block| block.iter().any(|sample| sample.abs() > 0.05))
            .count();
        println!("measured: heard {heard_ms} ms of a {} ms burst", end_ms - start_ms);
        heard_ms as i64 >= end_ms - start_ms
    });
}

#[test]
fn a_button_talks_until_a_release_an_event_overflow_or_unplugging() {
    let (cluster, [anna, ben]) = start_crew(1, ["anna", "ben"]);
    let mut button = TalkButton::create(&cluster, "event0");
    let listener = HeadsetProcess::start(&ben, "none", "--no-cues");
    let mut talker = HeadsetProcess::start_with_tone(&anna, 400, &button.get_option());
    for _ in 0..2 {
        button.set_connected(true);
        button.send_key(true);
        listener.wait_for_tone(400, 1.0);
        talker.wait_for_event(json!({"event": "burst_started"}));
        for end_burst in [|button: &TalkButton| button.send_key(false), TalkButton::send_overflow] {
            end_burst(&button);
            talker.wait_for_event(json!({"event": "burst_ended"}));
            button.send_key(true);
            talker.wait_for_event(json!({"event": "burst_started"}));
        }
        button.set_connected(false);
        talker.wait_for_event(json!({"event": "device_lost", "role": "button"}));
        listener.assert_silence();
    }
}

#[test]
fn the_control_socket_answers_each_line_and_survives_bad_ones() {
    let (cluster, [anna]) = start_crew(1, ["anna"]);
    let socket_path = cluster.get_path("headset.socket");
    let mut headset = HeadsetProcess::start(
        &anna,
        "none",
        &format!("--control-socket {}", socket_path.display()),
    );
    let socket = UnixStream::connect(&socket_path).unwrap();
    let mut replies = BufReader::new(&socket).lines();
    for (command, expected_text) in [
        (&b"\n  STATUS \r"[..], r#""user":"anna""#),
        (b"\xff\x00", "unknown command"),
        (&[b'x'; 5000], "shorter than 1024 bytes"),
        (b"channel gate", "no speak right"),
        (b"acknowledge-emergency", "only a dispatcher"),
        (b"press", r#""event":"done""#),
    ] {
        (&socket).write_all(&[command, b"\n"].concat()).unwrap();
        let reply = replies.next().unwrap().unwrap();
        assert!(reply.contains(expected_text), "{reply}");
    }
    headset.wait_for_cue("no_listeners");
    headset.send_command("quit");
    assert!(headset.child.0.wait().unwrap().success() && !socket_path.exists());
}

#[test]
fn a_radio_check_returns_the_voice_unless_the_user_is_muted() {
    let (cluster, [anna, ben]) = start_crew(1, ["anna", "ben"]);
    run_ctl(&cluster, "mute ben");
    let [mut headset, mut muted_headset] = [anna, ben].map(|credentials| {
        let mut headset = HeadsetProcess::start_with_tone(&credentials, 400, "--no-cues");
        headset.send_command("radio-check");
        headset
    });
    let result = headset.wait_for_event(json!({"event": "radio_check"}));
    println!("measured: {result}");
    assert!(
        result["returned_frame_count"].as_u64() > Some(0)
            && result["delay_ms"].as_f64() > Some(26.0)
    );
    assert!(measure_tone_gain(&headset.get_samples(), 400) > 0.1);

    let result =
        muted_headset.wait_for_event(json!({"event": "radio_check", "returned_frame_count": 0}));
    assert!(result["link"]["round_trip_ms"].is_number());
    assert!(is_silent(&muted_headset.get_samples()));
    muted_headset.send_command("press");
    muted_headset.wait_for_cue("talking_while_muted");
}

#[test]
#[ignore = "takes over a minute"]
fn a_stuck_button_ends_the_burst_except_on_a_safety_critical_channel() {
    let (cluster, [anna]) = start_crew(1, ["anna"]);
    run_ctl(&cluster, "channel add crane --safety-critical");
    let [mut signaller, mut lasher] =
        [cluster.add_member("sam", "crane"), anna].map(|credentials| {
            let mut headset = HeadsetProcess::start_with_tone(&credentials, 400, "");
            headset.send_command("press");
            headset
        });
    let start_unix_ms = get_unix_ms();
    print_latency("stuck button warning", start_unix_ms, &lasher.wait_for_cue("stuck_button"));
    print_latency(
        "stuck button release",
        start_unix_ms,
        &lasher.wait_for_event(json!({"reason": "stuck_button"})),
    );
    signaller.wait_for_cue("stuck_button");
    assert_eq!(signaller.get_status()["is_talking"], true);
}
