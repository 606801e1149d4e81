//! A cabin whose microphone picks up its loudspeaker.

use std::io::{Read, Write};
use std::process::Stdio;
use std::thread;

use crate::fixtures::*;

/// Returns the energy that the far end gets back of 4 s of its own speech.
fn measure_returned_energy(options: &str) -> f32 {
    let (_cluster, [cabin, far_end]) = start_crew(1, ["cabin", "anna"]);
    let mut command = HeadsetProcess::create_command(
        &cabin,
        "-",
        &format!("--talk open --no-cues --no-gain-control {options}"),
    );
    let mut cabin = ChildGuard::spawn(
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null()),
    );
    let (mut microphone, mut loudspeaker) =
        (cabin.0.stdin.take().unwrap(), cabin.0.stdout.take().unwrap());
    thread::spawn(move || {
        // The echo has the full level, and a delay of 30 ms.
        let mut blocks = [[0; 480]; 6];
        while microphone
            .write_all(&blocks[0])
            .and_then(|()| loudspeaker.read_exact(&mut blocks[0]))
            .is_ok()
        {
            blocks.rotate_left(1);
        }
    });
    let mut far_end = HeadsetProcess::start(&far_end, SPEECH_PATH, "--talk open --no-cues");
    far_end.wait_for_event(json!({"event": "talker_started"}));
    far_end.record_audio(2000);
    far_end.record_audio(4000).iter().map(|sample| sample * sample).sum()
}

#[test]
fn the_far_end_gets_40_db_less_of_its_own_speech_back() {
    let [plain, cancelled] = thread::scope(|scope| {
        let runs = ["", "--echo-cancellation"]
            .map(|options| scope.spawn(move || measure_returned_energy(options)));
        runs.map(|run| run.join().unwrap())
    });
    let attenuation_db = 10.0 * (plain / cancelled).log10();
    println!("measured: echo attenuation: {attenuation_db:.1} dB");
    assert!(plain > 100.0 && attenuation_db >= 40.0, "{plain} {attenuation_db}");
}
