//! Devices that are present and carry no speech: each gives its user a cue, and the lift an alarm.

use crate::fixtures::*;

/// Returns the driver of a safety-critical channel, and the credentials of its signaller.
fn start_lift() -> (DevCluster, HeadsetProcess, std::path::PathBuf) {
    let (cluster, []) = start_crew(1, []);
    run_ctl(&cluster, "channel add crane --safety-critical");
    let [anna, sam] = ["anna", "sam"].map(|user| cluster.add_member(user, "crane"));
    let driver = HeadsetProcess::start(&anna, "none", "--no-cues");
    (cluster, driver, sam)
}

#[track_caller]
fn wait_for_alarm(headset: &mut HeadsetProcess, alarm: &str) {
    wait_until(&format!("the alarm {alarm} is active"), || {
        headset.get_status()["alarms"].as_array().unwrap().contains(&json!(alarm))
    });
}

#[track_caller]
fn wait_for_no_alarm(headsets: [&mut HeadsetProcess; 2]) {
    for headset in headsets {
        wait_until("no alarm is active", || headset.get_status()["alarms"] == json!([]));
    }
}

#[test]
fn a_muted_device_or_stream_or_an_all_zero_microphone_sounds_both_alarms() {
    let (cluster, mut driver, sam) = start_lift();
    let server = SoundServer::start(&cluster);
    let mut signaller = server.start_headset(
        &sam,
        "pulse:microphone.monitor",
        "--output pulse:earpiece --period-ms 20",
    );
    // Sink input 0 is the microphone's signal. The client's streams are the newest: a stall reopens them.
    for (alarm, command, [faulty_value, normal_value]) in [
        ("microphone_lost", "set-source-mute microphone.monitor", ["1", "0"]),
        ("microphone_lost", "set-source-output-mute INPUT", ["1", "0"]),
        ("microphone_lost", "set-sink-input-mute 0", ["1", "0"]),
        ("earpiece_lost", "set-sink-mute earpiece", ["1", "0"]),
        // A volume of 15% is audible alone, but not together with the stream's.
        ("earpiece_lost", "set-sink-volume earpiece", ["0%", "15%"]),
        ("earpiece_lost", "set-sink-input-mute OUTPUT", ["1", "0"]),
        ("earpiece_lost", "set-sink-input-volume OUTPUT", ["15%", "100%"]),
    ] {
        let [input, output] = ["source-outputs", "sink-inputs"].map(|kind| {
            wait_for_value("the client has its stream", || {
                let list = server.run_pactl(&format!("list short {kind}"));
                let line = list.lines().rfind(|line| line.contains("protocol-native"))?;
                line.split_whitespace().next().map(String::from)
            })
        });
        let command = command.replace("INPUT", &input).replace("OUTPUT", &output);
        server.run_pactl(&format!("{command} {faulty_value}"));
        wait_for_alarm(&mut signaller, alarm);
        wait_for_alarm(&mut driver, "member_dropped");
        server.run_pactl(&format!("{command} {normal_value}"));
        wait_for_no_alarm([&mut signaller, &mut driver]);
    }
}

#[test]
fn unplugging_the_last_talk_button_sounds_both_alarms() {
    let (cluster, mut driver, sam) = start_lift();
    let [mut belt, mut pedal] = ["belt", "pedal"].map(|name| TalkButton::create(&cluster, name));
    let options = belt.get_option() + &pedal.get_option();
    let mut signaller = HeadsetProcess::start_with_tone(&sam, 400, &options);
    for button in [&mut belt, &mut pedal] {
        button.set_connected(true);
        button.send_key(true);
    }
    driver.wait_for_tone(400, 1.0);
    belt.set_connected(false);
    signaller.wait_for_event(json!({"event": "device_lost", "role": "button"}));
    driver.record_audio(100);
    let status = signaller.get_status();
    assert!(status["is_talking"] == true && status["is_talk_control_lost"] == false);

    pedal.set_connected(false);
    wait_for_alarm(&mut signaller, "talk_control_lost");
    wait_for_alarm(&mut driver, "member_dropped");
    belt.set_connected(true);
    wait_for_no_alarm([&mut signaller, &mut driver]);
}

#[test]
fn a_server_without_a_sound_card_is_a_fault_until_a_card_appears() {
    let (cluster, mut driver, sam) = start_lift();
    let server = SoundServer::start(&cluster);
    server.run_pactl("unload-module module-null-sink");
    server.run_pactl("load-module module-always-sink");
    let mut signaller = server.start_headset(&sam, "default", "--output default --period-ms 20");
    wait_for_alarm(&mut signaller, "microphone_lost");
    wait_for_alarm(&mut signaller, "earpiece_lost");
    wait_for_alarm(&mut driver, "member_dropped");

    server.add_device("card");
    server.run_pactl("load-module module-sine sink=card");
    server.add_default_source("boom", "card");
    signaller.wait_for_event(json!({"event": "device_restored", "device": "pulse:card"}));
    wait_for_no_alarm([&mut signaller, &mut driver]);
}

#[test]
fn a_stereo_microphone_with_opposite_polarity_keeps_its_level() {
    let (cluster, driver, sam) = start_lift();
    let server = SoundServer::start(&cluster);
    server.run_pactl(
        "load-module module-null-sink sink_name=stereo rate=48000 channels=2 norewinds=1",
    );
    let [tone_path, stereo_path] = ["tone.wav", "stereo.raw"].map(|name| cluster.get_path(name));
    write_tone(&tone_path, 400);
    let samples = read_wav(tone_path).into_iter().flat_map(|sample| [sample, -sample]);
    std::fs::write(&stereo_path, encode_samples(samples)).unwrap();
    let mut player = std::process::Command::new("pacat");
    player.args(["--device=stereo", "--rate=8000", "--channels=2"]).arg(stereo_path);
    let _signaller =
        server.start_headset(&sam, "pulse:stereo.monitor", "--talk open --no-gain-control");
    let _player = ChildGuard::spawn(server.configure_command(&mut player));
    driver.wait_for_tone(400, 1.0);
}

#[test]
fn an_unplugged_pipewire_device_stays_lost_beside_a_built_in_one() {
    let (cluster, mut driver, sam) = start_lift();
    let server = SoundServer::start_pipewire(&cluster);
    server.add_device("built-in");
    let module_index = server.add_device("usb");
    let mut signaller = server.start_headset(&sam, "none", "--output pulse:usb --period-ms 20");
    server.run_pactl("set-sink-mute usb 1");
    wait_for_alarm(&mut signaller, "earpiece_lost");
    server.run_pactl("set-sink-mute usb 0");
    wait_for_no_alarm([&mut signaller, &mut driver]);

    server.run_pactl(&format!("unload-module {module_index}"));
    wait_for_alarm(&mut driver, "member_dropped");
    driver.record_audio(1500);
    assert_eq!(signaller.get_status()["is_earpiece_lost"], true);
    assert_eq!(server.run_pactl("list short sink-inputs"), "");
    server.add_device("usb");
    wait_for_no_alarm([&mut signaller, &mut driver]);
}

#[test]
fn an_output_pipe_that_takes_a_quarter_of_the_speech_alarms_the_talker() {
    use std::io::Read;
    use std::process::Stdio;

    let (cluster, []) = start_crew(1, []);
    run_ctl(&cluster, "channel add crane --safety-critical");
    let [anna, sam] = ["anna", "sam"].map(|user| cluster.add_member(user, "crane"));
    let mut command = HeadsetProcess::create_command(&anna, "none", "--no-cues");
    let mut driver = ChildGuard::spawn(command.stdin(Stdio::piped()).stdout(Stdio::piped()));
    let mut output = driver.0.stdout.take().unwrap();
    std::thread::spawn(move || {
        // 5 ms of audio in each 20 ms.
        while output.read_exact(&mut [0; 480]).is_ok() {
            std::thread::sleep(std::time::Duration::from_millis(20));
        }
    });
    let mut signaller = HeadsetProcess::start_with_tone(&sam, 400, "--talk open");
    wait_for_alarm(&mut signaller, "member_dropped");
    assert!(driver.0.try_wait().unwrap().is_none());
}

#[test]
fn the_default_microphone_is_never_the_monitor_of_an_output() {
    let (cluster, _driver, sam) = start_lift();
    let server = SoundServer::start(&cluster);
    let mut signaller = server.start_headset(&sam, "default", "--period-ms 20");
    signaller.wait_for_event(json!({"event": "device_lost", "device": "default"}));
    server.add_default_source("boom", "microphone");
    signaller.wait_for_event(json!({"event": "device_restored", "device": "pulse:boom"}));
}

#[test]
fn an_earpiece_that_is_muted_in_the_alsa_mixer_sounds_both_alarms() {
    let (cluster, mut driver, sam) = start_lift();
    let server = SoundServer::start(&cluster);
    let mut signaller = server.start_headset(&sam, "none", "--output earpiece --period-ms 20");
    for (command, [faulty_value, normal_value]) in
        [("set-sink-mute", ["1", "0"]), ("set-sink-volume", ["0%", "100%"])]
    {
        wait_for_no_alarm([&mut signaller, &mut driver]);
        server.run_pactl(&format!("{command} earpiece {faulty_value}"));
        wait_for_alarm(&mut signaller, "earpiece_lost");
        wait_for_alarm(&mut driver, "member_dropped");
        server.run_pactl(&format!("{command} earpiece {normal_value}"));
    }
}

#[test]
fn an_alsa_plugin_that_blocks_leaks_no_threads_or_processes() {
    let (cluster, [anna]) = start_crew(1, ["anna"]);
    // The plugin's writes block once this FIFO is full.
    let [fifo_path, config_path] = ["fifo", "alsa.conf"].map(|name| cluster.get_path(name));
    expect_success(std::process::Command::new("mkfifo").arg(&fifo_path).output().unwrap());
    let _fifo = std::fs::File::options().read(true).write(true).open(&fifo_path).unwrap();
    let config = format!(
        "pcm.blocked {{ type file hint.description Blocked slave.pcm {{ type null }} file {fifo_path:?} }}"
    );
    std::fs::write(&config_path, config).unwrap();
    let mut command = HeadsetProcess::create_command(&anna, "none", "--output blocked");
    let mut headset = HeadsetProcess::spawn(command.env("ALSA_CONFIG_PATH", config_path));
    let pid = headset.child.0.id();
    let counts = [(); 6].map(|()| {
        headset.wait_for_event(json!({"event": "device_restored"}));
        list_task_paths(pid).len()
    });
    assert!(counts[5] <= counts[0] + 2, "the thread counts are {counts:?}");
    let paths = list_task_paths(pid);
    headset.child.stop_with_signal(libc::SIGKILL);
    let is_running = |path: &std::path::PathBuf| {
        std::fs::read_to_string(path.join("stat")).is_ok_and(|stat| !stat.contains(") Z "))
    };
    wait_until("the stream's process has ended too", || !paths.iter().any(is_running));
}

/// Runs each step's `pactl` command on `server`, and checks whether the earpiece `filter` is lost then.
fn check_earpiece_steps(
    server: &SoundServer,
    credentials: &std::path::Path,
    steps: &[(&str, bool)],
) {
    let mut headset =
        server.start_headset(credentials, "none", "--output pulse:filter --period-ms 20");
    let mut was_lost = false;
    for &(command, is_lost) in steps {
        server.run_pactl(command);
        if !was_lost && !is_lost {
            // Four polls of the volumes.
            std::thread::sleep(std::time::Duration::from_millis(600));
        }
        wait_until(&format!("is_earpiece_lost is {is_lost} after {command}"), || {
            headset.get_status()["is_earpiece_lost"] == is_lost
        });
        was_lost = is_lost;
    }
}

#[test]
fn each_volume_between_the_client_and_the_card_counts_once() {
    let (cluster, [anna]) = start_crew(1, ["anna"]);
    for has_flat_volumes in [false, true] {
        let configuration = format!("flat-volumes = {has_flat_volumes}");
        let server = SoundServer::start_with_configuration(&cluster, &configuration);
        for (module, target) in [
            ("null-sink", "filter"),
            ("remap-sink master=earpiece", "filter"),
            ("remap-sink master=earpiece", "earpiece"),
            ("virtual-sink master=earpiece use_volume_sharing=yes", "earpiece"),
            ("virtual-sink master=earpiece use_volume_sharing=no", "filter"),
        ] {
            println!("{configuration}, {module}, {target}");
            let index = server.run_pactl(&format!("load-module module-{module} sink_name=filter"));
            // 20% is -42 dB, and 5% is -78 dB.
            let steps = [
                (&*format!("set-sink-volume {target} 20%"), false),
                (&*format!("set-sink-volume {target} 5%"), true),
                (&*format!("set-sink-volume {target} 100%"), false),
                (&*format!("set-sink-mute {target} 1"), true),
                (&*format!("set-sink-mute {target} 0"), false),
            ];
            check_earpiece_steps(&server, &anna, &steps);
            server.run_pactl(&format!("unload-module {index}"));
        }
    }
}

#[test]
fn a_muted_card_behind_a_pipewire_filter_is_a_fault() {
    let (cluster, [anna]) = start_crew(1, ["anna"]);
    let server = SoundServer::start_pipewire(&cluster);
    server.add_device("card");
    server.run_pactl("load-module module-remap-sink master=card sink_name=filter");
    wait_until("the filter exists", || server.run_pactl("list short sinks").contains("filter"));
    let steps = [
        ("set-sink-volume card 20%", false),
        ("set-sink-volume filter 20%", true),
        ("set-sink-volume card 100%", false),
        ("set-sink-mute card 1", true),
    ];
    check_earpiece_steps(&server, &anna, &steps);
}
