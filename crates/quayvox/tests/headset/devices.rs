//! Sound devices, through ALSA and a real sound server.

use crate::fixtures::*;

/// Anna's tone plays on Ben's earpiece, which Carl captures and sends to Dora in another channel.
#[test]
fn audio_passes_through_devices_at_other_rates_and_after_the_server_restarts() {
    let (cluster, [anna, ben]) = start_crew(1, ["anna", "ben"]);
    run_ctl(&cluster, "channel add yard");
    let server = SoundServer::start(&cluster);
    let listing = expect_success(
        server.configure_command(&mut create_command(&["headset", "devices"])).output().unwrap(),
    );
    assert!(listing.contains("Test earpiece"), "{listing}");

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
