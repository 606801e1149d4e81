//! Speech reaches the routed listeners, and no one else.

use std::io::Write;

use crate::fixtures::*;

#[test]
fn recorded_speech_crosses_sites_and_another_channel_stays_silent() {
    let (cluster, [anna, ben]) = start_crew(2, ["anna", "ben"]);
    run_ctl(&cluster, "channel add yard");
    let outsider =
        HeadsetProcess::start(&cluster.add_member("carl", "yard"), "none", "--site site-1");
    let output_path = cluster.get_path("heard.wav");
    let mut listener = HeadsetProcess::start(
        &ben,
        "none",
        &format!("--site site-1 --output {}", output_path.display()),
    );
    let mut talker =
        HeadsetProcess::start(&anna, SPEECH_PATH, "--site site-0 --talk open --bind 127.0.0.1:0");
    talker.wait_for_event(json!({"event": "input_ended", "error": null}));
    talker.assert_silence();
    assert_eq!(
        [&talker.get_status()["site"], &listener.get_status()["site"]],
        ["site-0", "site-1"]
    );
    assert!(listener.child.stop_with_signal(libc::SIGTERM).success());

    let correlation = correlate_with_speech(&read_wav(output_path));
    println!("measured: envelope correlation: {correlation}");
    assert!(correlation > 0.7);
    assert!(is_silent(&outsider.get_samples()));
}

#[test]
fn a_mute_and_a_move_stop_the_audio() {
    let (cluster, [anna, ben]) = start_crew(2, ["anna", "ben"]);
    run_ctl(&cluster, "channel add yard");
    let mut listener = HeadsetProcess::start(&ben, "none", "--site site-1 --no-cues");
    let mut talker = HeadsetProcess::start_with_tone(&anna, 400, "--site site-0 --talk open");
    let check_change = |listener: &HeadsetProcess, change: &str| {
        listener.wait_for_tone(400, 1.0);
        let start_unix_ms = get_unix_ms();
        run_ctl(&cluster, change);
        listener.assert_silence();
        println!(
            "measured: from starting `ctl {change}` to silence: {} ms",
            listener.get_last_sound_unix_ms() - start_unix_ms
        );
    };
    check_change(&listener, "mute anna");
    talker.wait_for_cue("muted");
    run_ctl(&cluster, "unmute anna");
    check_change(&listener, "move ben --from crew --to yard");
    listener.wait_for_cue("moved");
    run_ctl(&cluster, "move anna --from crew --to yard");
    listener
        .wait_for_event(json!({"event": "talker_started", "talker": "anna", "channel": "yard"}));
    listener.wait_for_tone(400, 1.0);
}

#[test]
fn a_priority_channel_lowers_the_crew_and_does_not_silence_it() {
    let (cluster, [anna, ben]) = start_crew(1, ["anna", "ben"]);
    run_ctl(&cluster, "channel add dispatch --priority");
    run_ctl(&cluster, "join ben dispatch --listen-only");
    let listener = HeadsetProcess::start(&ben, "none", "--no-cues");
    let _talker = HeadsetProcess::start_with_tone(&anna, 400, "--talk open");
    let mut dispatcher =
        HeadsetProcess::start_with_tone(&cluster.add_member("dora", "dispatch"), 700, "");
    listener.wait_for_tone(400, 1.0);
    dispatcher.send_command("press");
    listener.wait_for_tone(700, 1.0);
    listener.wait_for_tone(400, 0.25);
    dispatcher.send_command("release");
    listener.wait_for_tone(400, 1.0);
}

#[test]
fn voice_activation_sends_speech_from_a_pipe_and_not_silence() {
    let (_cluster, [anna, ben]) = start_crew(1, ["anna", "ben"]);
    let mut listener = HeadsetProcess::start(&ben, "none", "--no-cues");
    let mut talker = HeadsetProcess::start(&anna, "-", "--talk vox");
    listener.assert_silence();
    assert_eq!(talker.count_events(json!({"event": "burst_started"})), 0);
    let samples = read_wav(SPEECH_PATH)
        .into_iter()
        .take(32_000)
        .flat_map(|sample| [(sample * 32768.0) as i16; 3]);
    let bytes: Vec<u8> = samples.flat_map(i16::to_le_bytes).collect();
    talker.child.0.stdin.as_mut().unwrap().write_all(&bytes).unwrap();
    talker.wait_for_event(json!({"event": "burst_ended", "reason": "released"}));
    listener.wait_for_event(json!({"event": "talker_stopped", "talker": "anna"}));
    assert!(listener.get_samples().iter().any(|sample| sample.abs() > 0.05));
}
