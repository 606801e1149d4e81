//! Long real-time runs, for a release build on an idle machine.

use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;
use std::{env, fs, thread};

use quayvox_routing::Role;

use crate::fixtures::*;

/// `tools/measure_speech_quality.py` sets `QUAYVOX_SPEECH` and `QUAYVOX_SEED`, and scores the
/// recordings, which are written beside that speech file.
fn prepare_speech_run(cluster: &DevCluster, credentials: &[PathBuf]) -> (PathBuf, Vec<WifiProxy>) {
    let speech_path =
        env::var_os("QUAYVOX_SPEECH").map_or_else(|| cluster.get_path("speech.wav"), PathBuf::from);
    if !speech_path.exists() {
        fs::copy(SPEECH_PATH, &speech_path).unwrap();
    }
    let seed: u64 = env::var("QUAYVOX_SEED").map_or(1, |seed| seed.parse().unwrap());
    let proxies = credentials
        .iter()
        .zip(3 * seed..)
        .map(|(path, seed)| WifiProxy::start(path, seed))
        .collect();
    (speech_path, proxies)
}

#[test]
#[ignore = "needs an idle machine"]
fn speech_survives_the_reference_link_and_a_relay_crash() {
    let (cluster, credentials) = start_crew(2, ["anna", "ben", "carl"]);
    let (speech_path, _proxies) = prepare_speech_run(&cluster, &credentials);
    let mut listeners = [0, 1].map(|site| {
        let output_path = speech_path.with_file_name(format!("site-{site}.wav"));
        HeadsetProcess::start(
            &credentials[site + 1],
            "none",
            &format!("--site site-{site} --output {}", output_path.display()),
        )
    });
    let mut talker =
        HeadsetProcess::start(&credentials[0], &speech_path, "--site site-0 --talk open");
    thread::sleep(Duration::from_secs(4));
    cluster.kill_node(listeners[0].get_status()["primary"].as_str().unwrap());
    talker.wait_for_event(json!({"event": "input_ended"}));
    talker.send_command("mode off");
    talker.assert_silence();
    let captured_count = talker.get_status()["counters"]["captured_frame_count"].as_f64().unwrap();
    for listener in &mut listeners {
        let counters = &listener.get_status()["counters"];
        println!("measured: {captured_count} frames captured; {counters}");
        assert!(listener.child.stop_with_signal(libc::SIGTERM).success());
        assert!(counters["played_frame_count"].as_f64() > Some(0.99 * captured_count));
        assert_eq!(listener.count_events(json!({"event": "cue"})), 0);
    }
}

#[test]
#[ignore = "needs an idle machine"]
fn speech_survives_the_reference_link_and_a_sound_server() {
    let (cluster, credentials) = start_crew(1, ["anna", "ben"]);
    let (speech_path, _proxies) = prepare_speech_run(&cluster, &credentials);
    let output_path = speech_path.with_file_name("sound-server.wav");
    let server = SoundServer::start(&cluster);
    let mut listener = server.start_headset(&credentials[1], "none", "--output pulse:earpiece");
    let _talker = server.start_headset(&credentials[0], "pulse:microphone.monitor", "--talk open");
    let mut recorder = ChildGuard::spawn(
        server
            .configure_command(&mut Command::new("parecord"))
            .args([
                "--device=earpiece.monitor",
                "--channels=1",
                "--rate=48000",
                "--latency-msec=100",
            ])
            .arg(&output_path),
    );
    thread::sleep(Duration::from_secs(1));
    let mut player = Command::new("paplay");
    server.configure_command(&mut player).arg("--device=microphone").arg(speech_path);
    expect_success(player.output().unwrap());
    thread::sleep(Duration::from_secs(1));
    recorder.stop_with_signal(libc::SIGTERM);
    let status = listener.get_status();
    println!("measured: {} dropouts; {}", status["output_dropout_count"], status["counters"]);
    assert!(correlate_with_speech(&read_wav(output_path)) > 0.9);
}

/// Returns the CPU seconds and the scheduled time slices of all threads, with child processes.
fn read_scheduler_totals(pid: u32) -> [f64; 2] {
    let mut totals = [0.0; 2];
    for path in list_task_paths(pid) {
        let text = fs::read_to_string(path.join("schedstat")).unwrap();
        let fields: Vec<f64> =
            text.split_whitespace().map(|field| field.parse().unwrap()).collect();
        totals = [totals[0] + fields[0] / 1e9, totals[1] + fields[2]];
    }
    totals
}

#[test]
#[ignore = "needs an idle machine"]
fn measures_a_client_that_talks_and_hears_three_talkers() {
    const INTERVAL: Duration = Duration::from_secs(5);
    let (cluster, [anna, feeder, talkers @ ..]) =
        start_crew(1, ["anna", "feeder", "ben", "carl", "dora"]);
    let server = SoundServer::start(&cluster);
    let _wifi = WifiProxy::start(&anna, 1);
    let _feeder = server.start_headset(&feeder, "none", "--output pulse:microphone --period-ms 20");
    for (input, options) in [
        (SPEECH_PATH, "--output none"),
        (SPEECH_PATH, "--output -"),
        ("pulse:microphone.monitor", "--output pulse:earpiece"),
        ("pulse:microphone.monitor", "--output pulse:earpiece --period-ms 10"),
        ("direct-microphone", "--output direct-earpiece"),
        ("microphone", "--output earpiece"),
    ] {
        let _talkers =
            talkers.each_ref().map(|path| HeadsetProcess::start(path, SPEECH_PATH, "--talk open"));
        let mut headset = server.start_headset(&anna, input, &format!("--talk open {options}"));
        let pids = [headset.child.0.id(), server.process.0.id()];
        let start_totals = pids.map(|pid| (pid, read_scheduler_totals(pid)));
        thread::sleep(INTERVAL);
        let [client_load, server_load] = start_totals.map(|(pid, start)| {
            let end = read_scheduler_totals(pid);
            let [cpu_share, slice_rate] =
                [0, 1].map(|index| (end[index] - start[index]) / INTERVAL.as_secs_f64());
            format!("{:.1}% of a core, {slice_rate:.0} wake-ups/s", 100.0 * cpu_share)
        });
        let process_status = fs::read_to_string(format!("/proc/{}/status", pids[0])).unwrap();
        let peak_memory = process_status.lines().find(|line| line.starts_with("VmHWM")).unwrap();
        let status = headset.get_status();
        let talkers = &status["channels"][0]["talkers"];
        println!(
            "measured: {options}: {client_load} (sound server {server_load}), {peak_memory}, device delay {} ms, {} dropouts, {talkers}",
            status["device_delay_ms"], status["output_dropout_count"]
        );
        assert!(status["is_talking"] == true && talkers.as_array().unwrap().len() == 3);
    }
}

/// Ben's earpiece is Anna's microphone, so a sound echoes at the true mouth-to-ear delay, less the
/// period by which a null sink's monitor leads a real microphone.
#[test]
#[ignore = "needs an idle machine"]
fn the_reported_delay_matches_an_echo_through_the_sound_server() {
    const PERIOD_MS: f64 = 5.0;
    let (cluster, [anna, ben, carl]) = start_crew(1, ["anna", "ben", "carl"]);
    let server = SoundServer::start(&cluster);
    let _talker =
        server.start_headset(&anna, "pulse:earpiece.monitor", "--talk open --no-gain-control");
    server.run_pactl("set-source-volume earpiece.monitor 0.5");
    let mut listener = server.start_headset(&ben, "none", "--no-cues --output pulse:earpiece");
    run_ctl(&cluster, "channel add yard");
    run_ctl(&cluster, "join ben yard");
    let noise_path = cluster.get_path("noise.wav");
    write_wav(&noise_path, 8000, generate_noise(0.1).take(80_000));
    let _source =
        HeadsetProcess::start(&cluster.add_member("dora", "yard"), noise_path, "--talk open");
    let recorder = HeadsetProcess::start(&carl, "none", "--no-cues");
    thread::sleep(Duration::from_secs(6));
    let samples = recorder.record_audio(300);
    let status = listener.get_status();
    let correlate =
        |lag: &usize| samples.iter().zip(&samples[*lag..]).map(|(a, b)| a * b).sum::<f32>();
    let lag = (960..9600).max_by(|a, b| correlate(a).total_cmp(&correlate(b))).unwrap();
    let actual_ms = lag as f64 / 48.0 + PERIOD_MS;
    let reported_ms = status["channels"][0]["talkers"][0]["delay_ms"].as_f64().unwrap();
    println!("measured: delay {actual_ms:.1} ms, reported {reported_ms} ms");
    assert!((actual_ms - reported_ms).abs() < 3.0);
}

#[test]
#[ignore = "needs an idle machine"]
fn measures_emergencies_on_the_reference_link_without_control_and_through_relay_crashes() {
    for seed in 0..10 {
        let (cluster, [anna, dora]) = start_crew(1, ["anna", "dora"]);
        let _proxies = [WifiProxy::start(&anna, 2 * seed), WifiProxy::start(&dora, 2 * seed + 1)];
        let [mut lasher, mut crew_member] =
            [anna, dora].map(|path| HeadsetProcess::start(&path, "none", ""));
        cluster.list_node_names(Role::Control).iter().for_each(|name| cluster.kill_node(name));
        cluster.signal_node(lasher.get_status()["primary"].as_str().unwrap(), libc::SIGKILL);
        let start_unix_ms = get_unix_ms();
        lasher.send_command("emergency");
        let event = crew_member.wait_for_event(json!({"event": "emergency", "user": "anna"}));
        print_latency("emergency", start_unix_ms, &event);
    }
}
