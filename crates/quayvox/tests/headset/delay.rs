//! The delay of tones from input to output, timed from the PCM, on the reference link.

use std::io::{Read, Write};
use std::process::{Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use crate::fixtures::*;

const TONE_COUNT: usize = 60;
/// 405 ms, so that the tones start at each quarter of a frame.
const PERIOD_LENGTH: usize = 19_440;
const BLOCK_LENGTH: usize = 240;
const MAX_DELAY_MS: f64 = 60.0;

/// Each period ends with 100 ms of tone.
fn generate_tones() -> impl Iterator<Item = f32> {
    let samples = generate_tone(1000).take(TONE_COUNT * PERIOD_LENGTH).enumerate();
    samples.map(|(index, sample)| sample * f32::from(index % PERIOD_LENGTH >= PERIOD_LENGTH - 4800))
}

fn find_onsets(samples: impl Iterator<Item = f32>) -> Vec<usize> {
    let loud_indexes = samples.enumerate().filter(|(_, sample)| sample.abs() > 0.05);
    let indexes: Vec<_> = [0].into_iter().chain(loud_indexes.map(|(index, _)| index)).collect();
    indexes.windows(2).filter(|pair| pair[1] - pair[0] > 7200).map(|pair| pair[1]).collect()
}

fn decode_samples(bytes: &[u8]) -> impl Iterator<Item = f32> {
    bytes.as_chunks().0.iter().map(|bytes| f32::from(i16::from_le_bytes(*bytes)) / 32768.0)
}

/// Takes onset times in ms. A tone that was lost counts with the delay of the next one.
fn check_delays(description: &str, percentile: usize, input_times: &[f64], output_times: &[f64]) {
    assert_eq!(input_times.len(), TONE_COUNT);
    let find_delay = |start: &f64| {
        output_times.iter().find(|end| *end > start).unwrap_or(&f64::INFINITY) - start
    };
    let mut delays: Vec<_> = input_times.iter().map(find_delay).collect();
    for (index, delay) in delays.iter().enumerate().filter(|(_, delay)| **delay > MAX_DELAY_MS) {
        println!("measured: tone {index} through {description}: {delay:.1} ms");
    }
    delays.sort_by(f64::total_cmp);
    let [median, tail, max] =
        [50, percentile, 100].map(|percent| delays[TONE_COUNT * percent / 100 - 1]);
    println!(
        "measured: tone delay through {description}: median {median:.1} ms, p{percentile} {tail:.1} ms, max {max:.1} ms"
    );
    assert!(tail <= MAX_DELAY_MS);
}

/// A block is written when its last sample is captured, and starts to play when it is read.
#[test]
#[ignore = "needs an idle machine"]
fn measures_the_tone_delay_through_pipes() {
    let (_cluster, [anna, ben]) = start_crew(1, ["anna", "ben"]);
    let _proxies = [WifiProxy::start(&anna, 1), WifiProxy::start(&ben, 2)];
    let mut listener = HeadsetProcess::create_command(&ben, "none", "--no-cues");
    let mut listener = ChildGuard::spawn(listener.stdout(Stdio::piped()).stderr(Stdio::null()));
    let (mut output, origin) = (listener.0.stdout.take().unwrap(), Instant::now());
    let get_millis = move || origin.elapsed().as_secs_f64() * 1e3;
    let reader = thread::spawn(move || {
        let (mut block, mut bytes, mut times) = ([0; 2 * BLOCK_LENGTH], Vec::new(), Vec::new());
        while output.read_exact(&mut block).is_ok() {
            times.push(get_millis());
            bytes.extend(block);
        }
        let get_time =
            |index: usize| times[index / BLOCK_LENGTH] + (index % BLOCK_LENGTH) as f64 / 48.0;
        find_onsets(decode_samples(&bytes)).into_iter().map(get_time).collect::<Vec<_>>()
    });
    let bytes = encode_samples(generate_tones());
    thread::sleep(Duration::from_secs(1));
    let mut talker = HeadsetProcess::start(&anna, "-", "--talk open --output none");
    let (start, start_ms) = (Instant::now(), get_millis());
    for (block, number) in bytes.chunks(2 * BLOCK_LENGTH).zip(1..) {
        thread::sleep(start + Duration::from_millis(5 * number) - Instant::now());
        talker.child.0.stdin.as_mut().unwrap().write_all(block).unwrap();
    }
    listener.stop_with_signal(libc::SIGTERM);
    let onsets = find_onsets(generate_tones()).into_iter();
    let input_times: Vec<_> = onsets.map(|index| start_ms + index as f64 / 48.0).collect();
    check_delays("pipes", 90, &input_times, &reader.join().unwrap());
}

#[test]
#[ignore = "needs an idle machine"]
fn measures_the_tone_delay_through_pulseaudio() {
    // A null sink's monitor delivers a period before it sounds, which a microphone cannot.
    measure_server_delay("PulseAudio", SoundServer::start, 5.0);
}

#[test]
#[ignore = "needs an idle machine"]
fn measures_the_tone_delay_through_pipewire() {
    measure_server_delay("PipeWire", SoundServer::start_pipewire, 0.0);
}

/// The microphone and the earpiece are the two channels of one recording.
fn measure_server_delay(
    name: &str,
    start_server: fn(&DevCluster) -> SoundServer,
    monitor_lead_ms: f64,
) {
    let (cluster, [anna, ben]) = start_crew(1, ["anna", "ben"]);
    let _proxies = [WifiProxy::start(&anna, 1), WifiProxy::start(&ben, 2)];
    let server = start_server(&cluster);
    for module in [
        "null-sink sink_name=card rate=48000 channels=2 norewinds=1",
        "remap-source source_name=left master=card.monitor channels=1 channel_map=mono master_channel_map=front-left remix=no",
        "remap-sink sink_name=right master=card channels=1 channel_map=mono master_channel_map=front-right remix=no",
    ] {
        server.run_pactl(&format!("load-module module-{module}"));
    }
    wait_until("the devices exist", || server.run_pactl("list short sinks").contains("right"));
    let mut listener = server.start_headset(&ben, "none", "--no-cues --output pulse:right");
    let mut talker = server.start_headset(&anna, "pulse:left", "--talk open --output none");
    let [input_path, output_path] = ["input.raw", "output.raw"].map(|name| cluster.get_path(name));
    std::fs::write(&input_path, encode_samples(generate_tones().flat_map(|sample| [sample, 0.0])))
        .unwrap();
    let create_command = |program: &str, device: &str, path: &std::path::Path| {
        let mut command = Command::new(program);
        server
            .configure_command(&mut command)
            .args(["--rate=48000", "--latency-msec=200", "--device", device])
            .arg(path);
        command
    };
    let mut recorder =
        ChildGuard::spawn(&mut create_command("parec", "card.monitor", &output_path));
    thread::sleep(Duration::from_secs(1));
    expect_success(create_command("pacat", "card", &input_path).output().unwrap());
    thread::sleep(Duration::from_millis(500));
    recorder.stop_with_signal(libc::SIGTERM);
    let delays =
        [&mut talker, &mut listener].map(|headset| headset.get_status()["device_delay_ms"].clone());
    println!(
        "measured: device delays on {name}: talker {} ms, listener {} ms",
        delays[0], delays[1]
    );
    let bytes = std::fs::read(output_path).unwrap();
    let [input_times, output_times] =
        [(0, 0.0), (1, monitor_lead_ms)].map(|(channel, offset_ms)| {
            let onsets = find_onsets(decode_samples(&bytes).skip(channel).step_by(2));
            onsets.into_iter().map(|index| index as f64 / 48.0 + offset_ms).collect::<Vec<_>>()
        });
    check_delays(name, 95, &input_times, &output_times);
}

#[test]
#[ignore = "needs an idle machine"]
fn the_first_word_of_a_live_writer_of_large_chunks_is_heard_whole() {
    const WORD_MS: usize = 500;
    let (_cluster, [anna, ben]) = start_crew(1, ["anna", "ben"]);
    let _proxies = [WifiProxy::start(&anna, 1), WifiProxy::start(&ben, 2)];
    let heard_durations = [10, 20, 40, 60, 100, 125, 250].map(|chunk_ms| {
        let mut listener = HeadsetProcess::start(&ben, "none", "--no-cues");
        let mut talker = HeadsetProcess::start(&anna, "-", "--talk vox --output none");
        let silence = std::iter::repeat_n(0.0, 96_000);
        let word = generate_tone(1000).take(48 * WORD_MS);
        let bytes = encode_samples(silence.clone().chain(word).chain(silence.take(24_000)));
        let start = Instant::now();
        for (chunk, number) in bytes.chunks(96 * chunk_ms).zip(1..) {
            thread::sleep(start + Duration::from_millis(chunk_ms as u64 * number) - Instant::now());
            talker.child.0.stdin.as_mut().unwrap().write_all(chunk).unwrap();
        }
        let is_audible = |block: &&[f32]| block.iter().any(|sample| *sample > 0.05);
        let heard_ms = listener.get_samples().chunks(48).filter(is_audible).count();
        let counters = &listener.get_status()["counters"];
        let [played_count, concealed_count, total_micros] = ["played_frame_count", "concealed_frame_count", "total_delay_micros"].map(|name| counters[name].as_u64().unwrap());
        let delay_ms = total_micros / played_count.max(1) / 1000;
        println!("measured: chunks of {chunk_ms} ms: {heard_ms} ms heard after {delay_ms} ms, {played_count} frames played, {concealed_count} concealed");
        heard_ms
    });
    assert!(heard_durations.iter().all(|heard_ms| *heard_ms >= WORD_MS - 10));
}
