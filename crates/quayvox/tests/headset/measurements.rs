//! Long real-time runs, for a release build on an idle machine.

use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{env, fs, thread};

use crate::fixtures::*;

/// `tools/measure_speech_quality.py` sets `QUAYVOX_SPEECH` and `QUAYVOX_SEED`, and scores the
/// recordings, which are written beside that speech file.
#[test]
#[ignore = "needs an idle machine"]
fn speech_survives_the_reference_link_and_a_relay_crash() {
    let (cluster, credentials) = start_crew(2, ["anna", "ben", "carl"]);
    let speech_path =
        env::var_os("QUAYVOX_SPEECH").map_or_else(|| cluster.get_path("speech.wav"), PathBuf::from);
    if !speech_path.exists() {
        fs::copy(SPEECH_PATH, &speech_path).unwrap();
    }
    let seed: u64 = env::var("QUAYVOX_SEED").map_or(1, |seed| seed.parse().unwrap());
    let _proxies: Vec<_> = credentials
        .iter()
        .zip(3 * seed..)
        .map(|(path, seed)| WifiProxy::start(path, seed))
        .collect();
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

fn read_cpu_time(process_directory: &Path) -> Duration {
    let read_thread_time = |entry: std::io::Result<fs::DirEntry>| {
        let statistics = fs::read_to_string(entry.unwrap().path().join("schedstat")).unwrap();
        Duration::from_nanos(statistics.split(' ').next().unwrap().parse().unwrap())
    };
    fs::read_dir(process_directory.join("task")).unwrap().map(read_thread_time).sum()
}

#[test]
#[ignore = "needs an idle machine"]
fn measures_a_client_that_talks_and_hears_three_talkers() {
    const INTERVAL: Duration = Duration::from_secs(5);
    let (cluster, [anna, feeder, talkers @ ..]) =
        start_crew(1, ["anna", "feeder", "ben", "carl", "dora"]);
    let server = SoundServer::start(&cluster);
    let _wifi = WifiProxy::start(&anna, 1);
    let _feeder = server.start_headset(&feeder, "none", "--output microphone");
    for (input, options) in [
        (SPEECH_PATH, "--output none"),
        (SPEECH_PATH, "--output -"),
        ("microphone", "--output earpiece"),
        ("microphone", "--output earpiece --period-ms 10"),
    ] {
        let _talkers =
            talkers.each_ref().map(|path| HeadsetProcess::start(path, SPEECH_PATH, "--talk open"));
        let mut headset = server.start_headset(&anna, input, &format!("--talk open {options}"));
        let process_directory = PathBuf::from(format!("/proc/{}", headset.child.0.id()));
        let start_time = read_cpu_time(&process_directory);
        thread::sleep(INTERVAL);
        let cpu_percent =
            100.0 * (read_cpu_time(&process_directory) - start_time).div_duration_f64(INTERVAL);
        let process_status = fs::read_to_string(process_directory.join("status")).unwrap();
        let peak_memory = process_status.lines().find(|line| line.starts_with("VmHWM")).unwrap();
        let status = headset.get_status();
        let talkers = &status["channels"][0]["talkers"];
        println!(
            "measured: {options}: {cpu_percent:.1}% of a core, {peak_memory}, device delay {} ms, {} dropouts, {talkers}",
            status["device_delay_ms"], status["output_dropout_count"]
        );
        assert!(status["is_talking"] == true && talkers.as_array().unwrap().len() == 3);
    }
}
