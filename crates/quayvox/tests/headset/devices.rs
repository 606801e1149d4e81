//! Sound devices, on a real sound server, natively and through ALSA.

use crate::fixtures::*;

#[test]
fn a_safety_critical_channel_is_warned_of_a_lost_or_stalled_device() {
    let (cluster, []) = start_crew(2, []);
    run_ctl(&cluster, "channel add crane --safety-critical");
    let [anna, sam] = ["anna", "sam"].map(|user| cluster.add_member(user, "crane"));
    let _proxies = [WifiProxy::start(&anna, 1), WifiProxy::start(&sam, 2)];
    for (fault, input, output, signal) in [
        ("is_microphone_lost", "microphone", "none", libc::SIGKILL),
        ("is_microphone_lost", "pulse:microphone.monitor", "none", libc::SIGSTOP),
        ("is_earpiece_lost", "none", "pulse:earpiece", libc::SIGSTOP),
        ("is_microphone_lost", "microphone", "none", libc::SIGSTOP),
        ("is_earpiece_lost", "none", "earpiece", libc::SIGKILL),
        ("is_earpiece_lost", "none", "earpiece", libc::SIGSTOP),
    ] {
        let server = SoundServer::start(&cluster);
        let mut signaller = server.start_headset(
            &sam,
            input,
            &format!("--site site-1 --period-ms 20 --output {output}"),
        );
        let mut driver = HeadsetProcess::start(&anna, "none", "--site site-0");
        driver.assert_silence();
        assert_eq!(signaller.get_status()[fault], false);
        let start_unix_ms = get_unix_ms();
        server.send_signal(signal);
        let event = driver.wait_for_event(json!({"event": "member_dropped", "user": "sam"}));
        print_latency(
            &format!("warning of {input} or {output}, signal {signal}"),
            start_unix_ms,
            &event,
        );
        assert_eq!(signaller.get_status()[fault], true);

        server.send_signal(libc::SIGKILL);
        drop(server);
        let _server = SoundServer::start(&cluster);
        wait_until("the alarm clears", || driver.get_status()["alarms"] == json!([]));
    }
}

#[test]
fn a_member_whose_input_pipe_has_stalled_warns_a_safety_critical_channel_on_joining() {
    let (cluster, [sam]) = start_crew(1, ["sam"]);
    run_ctl(&cluster, "channel add crane --safety-critical");
    let mut driver = HeadsetProcess::start(&cluster.add_member("anna", "crane"), "none", "");
    let mut signaller = HeadsetProcess::start(&sam, "-", "");
    signaller.wait_for_cue("microphone_lost");
    let start_unix_ms = get_unix_ms();
    run_ctl(&cluster, "join sam crane");
    let event = driver.wait_for_event(json!({"event": "member_dropped", "user": "sam"}));
    print_latency("warning after a join", start_unix_ms, &event);
}

#[test]
fn an_unplugged_default_device_is_reported_and_not_replaced_by_another() {
    let (cluster, [anna, ben]) = start_crew(1, ["anna", "ben"]);
    run_ctl(&cluster, "channel add yard");
    let server = SoundServer::start(&cluster);
    server.run_pactl("set-default-sink earpiece");
    server.add_default_source("boom", "earpiece");
    let _talker = HeadsetProcess::start_with_tone(&anna, 400, "--talk open");
    let mut player = server.start_headset(&ben, "none", "--output default --period-ms 20");
    let mut capturer = server.start_headset(
        &cluster.add_member("carl", "yard"),
        "default",
        "--talk open --no-gain-control",
    );
    let listener = HeadsetProcess::start(&cluster.add_member("dora", "yard"), "none", "--no-cues");
    listener.wait_for_tone(400, 1.0);

    server.run_pactl("unload-module module-remap-source");
    server.run_pactl("unload-module 0");
    server.add_default_source("other", "microphone");
    player.wait_for_event(json!({"event": "device_lost", "device": "pulse:earpiece"}));
    capturer.wait_for_cue("microphone_lost");
    capturer.wait_for_cue("microphone_lost");
    assert_eq!(player.get_status()["is_earpiece_lost"], true);

    server.add_device("earpiece");
    server.add_default_source("boom", "earpiece");
    for headset in [&mut player, &mut capturer] {
        headset.wait_for_event(json!({"event": "device_restored"}));
    }
    listener.wait_for_tone(400, 1.0);
}

#[test]
fn an_alsa_name_or_pulse_source_selects_a_native_device() {
    let (cluster, [anna]) = start_crew(1, ["anna"]);
    let server = SoundServer::start(&cluster);
    server.run_pactl("set-default-source earpiece.monitor");
    let mut command = HeadsetProcess::create_command(&anna, "default", "--output direct-earpiece");
    let mut headset = HeadsetProcess::spawn(
        server.configure_command(&mut command).env("PULSE_SOURCE", "microphone.monitor"),
    );
    for (index, device) in ["pulse:earpiece", "pulse:microphone.monitor"].iter().enumerate() {
        server.run_pactl(&format!("unload-module {index}"));
        headset.wait_for_event(json!({"event": "device_lost", "device": device}));
    }
}

/// Anna's tone plays on Ben's earpiece, which Carl captures and sends to Dora in another channel.
#[test]
fn audio_passes_through_devices_at_other_rates_and_after_the_server_restarts() {
    let (cluster, [anna, ben]) = start_crew(1, ["anna", "ben"]);
    run_ctl(&cluster, "channel add yard");
    let server = SoundServer::start(&cluster);
    let listing = expect_success(
        server.configure_command(&mut create_command(&["headset", "devices"])).output().unwrap(),
    );
    assert!(listing.contains("Test earpiece") && listing.contains("pulse:earpiece"), "{listing}");

    let _talker = HeadsetProcess::start_with_tone(&anna, 400, "--talk open");
    let mut player =
        server.start_headset(&ben, "none", "--output earpiece --sample-rate 44100 --period-ms 20");
    let options = "--talk open --no-gain-control --sample-rate 16000 --period-ms 20";
    let mut capturer =
        server.start_headset(&cluster.add_member("carl", "yard"), "earpiece", options);
    let listener = HeadsetProcess::start(&cluster.add_member("dora", "yard"), "none", "--no-cues");
    listener.wait_for_tone(400, 1.0);
    assert!(player.get_status()["device_delay_ms"].as_f64() > Some(20.0));

    drop(server);
    player.wait_for_event(json!({"event": "device_lost", "role": "output"}));
    capturer.wait_for_event(json!({"event": "device_lost", "role": "input"}));
    wait_until("the microphone alarm sounds", || !is_silent(&capturer.get_samples()));
    listener.wait_for_tone(400, 0.0);

    let _server = SoundServer::start(&cluster);
    let start_unix_ms = get_unix_ms();
    for headset in [&mut player, &mut capturer] {
        print_latency(
            "device recovery",
            start_unix_ms,
            &headset.wait_for_event(json!({"event": "device_restored"})),
        );
    }
    listener.wait_for_tone(400, 1.0);
}

/// As with stock ALSA's `dmix`, the period of 5 ms is supported only at other rates.
#[test]
fn an_alsa_device_whose_shortest_period_is_too_long_opens_with_that_period() {
    let (cluster, [anna]) = start_crew(1, ["anna"]);
    let server = SoundServer::start(&cluster);
    let path = cluster.get_path("sound").join("alsa.conf");
    let definition = "pcm.slow { type plug hint.description Slow \
        slave { pcm earpiece rate 8000 channels 1 format S16_LE } }";
    std::fs::write(&path, std::fs::read_to_string(&path).unwrap() + definition).unwrap();
    let mut headset = server.start_headset(&anna, "none", "--output slow");
    wait_until("the device plays, with periods of 8 ms", || {
        headset.get_status()["device_delay_ms"].as_f64() > Some(8.0)
    });
}
