//! Speech reaches the routed listeners, and no one else.

use std::f32::consts::TAU;
use std::io::Write;

use crate::fixtures::*;

#[test]
fn recorded_speech_crosses_sites_and_another_channel_stays_silent() {
    let (cluster, [anna, ben]) = start_crew(2, ["anna", "ben"]);
    run_ctl(&cluster, "channel add yard");
    let carl = cluster.add_member("carl", "yard");
    let outsider = HeadsetProcess::start(&carl, "none", "--site site-1");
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

/// A 100 ms whistle at 5 kHz stands in for an "s", 20 dB below the hum of an engine.
#[test]
fn voice_activation_keeps_a_first_consonant_under_engine_noise() {
    let (cluster, [anna, ben]) = start_crew(2, ["anna", "ben"]);
    let path = cluster.get_path("onsets.wav");
    let samples = (0..1_600_000).map(|index: usize| {
        let get_sine = |frequency| (TAU * (index * frequency % 16_000) as f32 / 16_000.0).sin();
        let is_consonant = index % 24_100 >= 22_500;
        0.2 * get_sine(100) + 0.02 * f32::from(is_consonant) * get_sine(5000)
    });
    write_wav(&path, 16_000, samples);
    let listener = HeadsetProcess::start(&ben, "none", "--site site-1 --no-cues");
    let mut talker = HeadsetProcess::start(&anna, path, "--talk vox --no-gain-control");
    talker.wait_for_event(json!({"event": "burst_ended"}));
    let duration_ms = wait_for_value("a whole consonant is heard", || {
        let samples = listener.record_audio(2000);
        let is_heard: Vec<_> = samples
            .chunks(96)
            .map(|block| {
                measure_tone_gain(
                    &block.windows(2).map(|pair| pair[1] - pair[0]).collect::<Vec<_>>(),
                    5000,
                ) > 0.02
            })
            .collect();
        let block_count = is_heard.split(|is_heard| !is_heard).map(<[bool]>::len).max()?;
        Some(2 * block_count).filter(|duration_ms| *duration_ms >= 96)
    });
    println!("measured: heard {duration_ms} ms of a 100 ms consonant");
}

#[test]
#[ignore = "runs 19 headsets"]
fn a_priority_talker_is_mixed_beyond_the_limit_of_16_talkers() {
    let (cluster, [ben]) = start_crew(1, ["ben"]);
    run_ctl(&cluster, "channel add dispatch --priority");
    run_ctl(&cluster, "join ben dispatch --listen-only");
    let _talkers: Vec<_> = (0..17)
        .map(|index| cluster.add_member(&format!("lasher-{index}"), "crew"))
        .map(|path| HeadsetProcess::start(&path, "none", "--talk open --output none"))
        .collect();
    let mut listener = HeadsetProcess::start(&ben, "none", "--no-cues");
    let mut wait_for_talker_counts = |expected: [usize; 2]| {
        wait_until(&format!("the channels have {expected:?} talkers"), || {
            let channels = &listener.get_status()["channels"];
            [0, 1].map(|index| channels[index]["talkers"].as_array().unwrap().len()) == expected
        });
    };
    wait_for_talker_counts([16, 0]);
    let _dispatcher = HeadsetProcess::start_with_tone(
        &cluster.add_member("dora", "dispatch"),
        700,
        "--talk open",
    );
    wait_for_talker_counts([15, 1]);
    listener.wait_for_tone(700, 1.0);
}

#[test]
fn an_idle_open_microphone_is_lowered_during_speech_except_on_a_lift_and_push_to_talk_is_not() {
    let (cluster, [anna, ben]) = start_crew(1, ["anna", "ben"]);
    run_ctl(&cluster, "channel add yard");
    run_ctl(&cluster, "join anna yard --listen-only");
    let [noise_path, speech_path] = ["noise.wav", "speech.wav"].map(|name| cluster.get_path(name));
    write_wav(&noise_path, 16_000, generate_noise(0.02).take(1_600_000));
    write_wav(&speech_path, 16_000, read_wav(SPEECH_PATH).into_iter().cycle().take(1_600_000));
    // Ben hears Anna's noise, and not the speech that she hears.
    let listener = HeadsetProcess::start(&ben, "none", "--no-cues");
    let mut idle_headset = HeadsetProcess::start(&anna, noise_path, "--talk open");
    let wait_for_level = |expected_dbfs: std::ops::Range<f32>| {
        wait_until(&format!("the level is in {expected_dbfs:?} dBFS"), || {
            let samples = listener.record_audio(500);
            let energy: f32 = samples.iter().map(|sample| sample * sample).sum();
            expected_dbfs.contains(&(10.0 * (energy / samples.len() as f32).log10()))
        });
    };
    wait_for_level(-46.0..-37.0);
    let _talker =
        HeadsetProcess::start(&cluster.add_member("carl", "yard"), speech_path, "--talk open");
    wait_for_level(-64.0..-55.0);
    run_ctl(&cluster, "channel update crew --safety-critical true");
    wait_for_level(-46.0..-37.0);
    run_ctl(&cluster, "channel update crew --safety-critical false --confirm");
    wait_for_level(-64.0..-55.0);
    idle_headset.send_command("mode ptt");
    idle_headset.send_command("press");
    wait_for_level(-46.0..-37.0);
}
