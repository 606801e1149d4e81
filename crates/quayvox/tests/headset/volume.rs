//! The master and channel volumes.

use crate::fixtures::*;

#[test]
fn volumes_multiply_survive_a_restart_and_never_silence_a_lift_or_a_cue() {
    let (cluster, [anna, ben]) = start_crew(1, ["anna", "ben"]);
    run_ctl(&cluster, "channel add crane --safety-critical");
    run_ctl(&cluster, "join ben crane");
    let talkers = [(anna, 400), (cluster.add_member("sam", "crane"), 700)]
        .map(|(path, frequency)| HeadsetProcess::start_with_tone(&path, frequency, "--talk open"));
    let mut listener = HeadsetProcess::start(&ben, "none", "--no-cues");
    listener.send_command("volume 140\nvolume 50% CREW");
    listener.wait_for_tone(400, 0.49);
    listener.wait_for_tone(700, 1.96);
    listener.send_command("volume 201\nvolume 10\nvolume down\nvolume 0 crane");
    listener.wait_for_event(json!({"event": "error"}));
    assert_eq!(listener.get_status()["volume_percent"], 0);
    assert!(listener.child.stop_with_signal(libc::SIGTERM).success());

    let listener = HeadsetProcess::start(&ben, "none", "");
    listener.wait_for_tone(700, 0.25);
    listener.wait_for_tone(400, 0.0);
    drop(talkers);
    wait_until("the lift is silent", || is_silent(&listener.record_audio(100)));
    wait_until("the alarm is audible", || {
        listener.record_audio(500).iter().any(|sample| *sample > 0.06)
    });
}
