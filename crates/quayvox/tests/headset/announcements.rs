//! What a headset with no screen says.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use crate::fixtures::*;

#[track_caller]
fn wait_for_words(headset: &mut HeadsetProcess, text: &str) {
    headset.wait_for_event(json!({"event": "announcement", "text": text}));
}

fn write_script(path: &Path, script: &str) {
    fs::write(path, format!("#!/bin/sh\nPATH=/usr/bin:/bin\n{script}\n")).unwrap();
    fs::set_permissions(path, fs::Permissions::from_mode(0o755)).unwrap();
}

/// Starts a headset whose `espeak-ng` is the shell script `script`, or is missing.
fn start_with_synthesizer(credentials: &Path, script: Option<&str>) -> HeadsetProcess {
    let directory = credentials.with_extension("bin");
    fs::create_dir(&directory).unwrap();
    if let Some(script) = script {
        write_script(&directory.join("espeak-ng"), script);
    }
    HeadsetProcess::spawn(
        HeadsetProcess::create_command(credentials, "none", "").env("PATH", directory),
    )
}

#[test]
fn says_its_channel_and_who_calls_is_lost_or_needs_help_even_with_no_control_node() {
    let cluster = DevCluster::start(&["--control-nodes", "1"]);
    run_ctl(&cluster, "channel add Crane --safety-critical");
    run_ctl(&cluster, "channel add Yard");
    let [anna, ben] = ["Anna", "Ben"].map(|user| cluster.add_member(user, "Yard"));
    run_ctl(&cluster, "user update Ben --dispatcher true");
    let [mut anna, mut ben] = [(anna, ""), (ben, "--announcements da")]
        .map(|(path, options)| HeadsetProcess::start(&path, "none", options));
    anna.assert_silence();
    anna.send_command("say-channel");
    wait_for_words(&mut anna, "Channel Yard.");
    wait_until("the words play", || {
        anna.get_samples().iter().filter(|sample| sample.abs() > 0.05).count() > 10_000
    });
    run_ctl(&cluster, "mute Anna --wait");
    anna.send_command("say-channel");
    wait_for_words(&mut anna, "Channel Yard. You are muted.");
    run_ctl(&cluster, "unmute Anna --wait");

    wait_until("the control node knows that Ben is online", || {
        run_ctl(&cluster, "user show Ben")["online"] == true
    });
    anna.send_command("call-dispatch");
    wait_for_words(&mut anna, "Calling Ben.");
    wait_for_words(&mut ben, "Opkald fra Anna.");
    anna.send_command("hang-up");
    wait_for_words(&mut anna, "Channel Yard.");
    run_ctl(&cluster, "move Anna --from Yard --to Crane");
    wait_for_words(&mut anna, "Channel Crane.");
    run_ctl(&cluster, "join Anna Yard");
    run_ctl(&cluster, "move Ben --from Yard --to Crane --wait");
    wait_for_words(&mut ben, "Kanal Crane.");

    cluster.kill_node("control-0");
    anna.send_command("call-dispatch");
    wait_for_words(&mut anna, "The call failed. In danger, use the emergency button.");
    for channel in ["Yard", "Crane"] {
        anna.send_command(&format!("channel {channel}"));
        wait_for_words(&mut anna, &format!("Channel {channel}."));
    }
    anna.send_command("emergency");
    wait_for_words(&mut ben, "Nødkald fra Anna.");
    ben.send_command("emergency");
    wait_for_words(&mut anna, "Emergency from Ben.");
    ben.send_command("acknowledge-emergency Anna");
    wait_for_words(&mut anna, "Ben has your emergency.");
    ben.send_command("acknowledge-emergency Ben");
    wait_for_words(&mut anna, "Emergency acknowledged by Ben.");
    ben.send_command("start-drill");
    wait_for_words(&mut anna, "Drill.");
    ben.send_command("end-evacuation");
    wait_for_words(&mut anna, "All clear.");
    drop(ben);
    wait_for_words(&mut anna, "Lost contact with Ben.");
    assert_eq!(anna.count_events(json!({"event": "log"})), 0);
}

#[test]
fn a_name_reaches_the_synthesizer_only_as_words_on_its_standard_input() {
    let (cluster, [anna]) = start_crew(1, ["anna"]);
    let name = "--name=-w x <break time='9s'/> [[a]] $(id)";
    cluster.run_ctl_json(&["channel", "update", "crew", name, "--wait"]);
    let path = cluster.get_path("received");
    let script = format!("(echo \"$@\"; cat) >{0}.partial; mv {0}.partial {0}", path.display());
    let mut headset = start_with_synthesizer(&anna, Some(&script));
    headset.send_command("say-channel");
    wait_until("the synthesizer has run", || path.exists());
    let received = fs::read_to_string(path).unwrap();
    assert!(
        received.ends_with("--stdin --stdout\nChannel w x break time '9s' a id.\n"),
        "{received}"
    );
}

#[test]
fn a_missing_hung_or_faulty_synthesizer_costs_only_the_words() {
    let (_cluster, [talker, paths @ ..]) = start_crew(1, ["anna", "ben", "carl", "dora"]);
    let _talker = HeadsetProcess::start_with_tone(&talker, 400, "--no-cues --talk open");
    let cases = [
        (None, "cannot start"),
        (Some("sleep 600"), "did not finish"),
        (Some("cat; exec yes"), "no WAV audio"),
    ];
    for (path, (script, cause)) in paths.iter().zip(cases) {
        let mut headset = start_with_synthesizer(path, script);
        headset.send_command("say-channel");
        wait_for_words(&mut headset, "Channel crew.");
        headset.wait_for_tone(400, 1.0);
        let log = headset.wait_for_event(json!({"event": "log"}));
        assert!(log["message"].as_str().unwrap().contains(cause), "{log}");
        headset.send_command("fall");
        headset.wait_for_cue("emergency_warning");
        wait_until("the tone plays", || measure_tone_gain(&headset.record_audio(100), 1250) > 0.3);
        headset.send_command("acknowledge\nquit");
        headset.wait_for_event(json!({"event": "stopped"}));
    }
}

#[test]
fn an_operators_synthesizer_gets_the_language_and_the_text_and_is_heard() {
    let (cluster, [anna]) = start_crew(1, ["anna"]);
    let [program, audio] = ["speak", "words.wav"].map(|name| cluster.get_path(name));
    write_wav(&audio, 48_000, generate_tone(3000).take(5 * 48_000));
    write_script(
        &program,
        &format!(r#"[ "$1 $(cat)" = "da Kanal crew." ] && cat {}"#, audio.display()),
    );
    let options = format!("--announcements da --synthesizer {}", program.display());
    let mut headset = HeadsetProcess::start(&anna, "none", &options);
    headset.send_command("say-channel");
    headset.wait_for_tone(3000, 0.7);
}
