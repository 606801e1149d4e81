//! Prints the CPU time of each stage of a call, in microseconds for 20 ms of speech.
//!
//! Usage: codec_cost SPEECH_FILE, a mono WAV file with 16-bit samples at 16 kHz.

use std::hint::black_box;
use std::time::Instant;

use quayvox_audio::{
    AudioSource, CodecMode, Decoder, Encoder, EncoderConfig, FRAME_DURATION, FrameSamples,
    VoiceDetector,
};
use quayvox_protocol::time::LocalTime;
use quayvox_telephony::{
    Codec, PayloadFormat, RtpReceiver, RtpSender, SourceFilter, SrtpKey, SrtpSuite,
};

const FRAME_COUNT: usize = 5000;

fn print_cost(stage: &str, mut process_frame: impl FnMut(usize)) {
    let start = Instant::now();
    (0..FRAME_COUNT).for_each(&mut process_frame);
    println!("{stage}: {:.1}", start.elapsed().as_secs_f64() * 1e6 / FRAME_COUNT as f64);
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let bytes = std::fs::read(std::env::args().nth(1).ok_or("SPEECH_FILE is missing")?)?;
    let values = bytes.as_chunks().0.iter().skip(22).map(|bytes| i16::from_le_bytes(*bytes));
    let samples: Vec<f32> = values.flat_map(|value| [f32::from(value) / 32768.0; 3]).collect();
    let frames: Vec<&FrameSamples> =
        samples.as_chunks().0.iter().cycle().take(FRAME_COUNT).collect();
    let mut output = [0.0; 960];

    let mut detector = VoiceDetector::default();
    print_cost("detect voice", |index| _ = black_box(detector.process_frame(frames[index])));
    for source in [AudioSource::Microphone, AudioSource::WidebandCall, AudioSource::NarrowbandCall]
    {
        let config = EncoderConfig::from_source(source, CodecMode::Silk);
        let (mut encoder, mut decoder, mut payloads) =
            (Encoder::new(config)?, Decoder::new()?, vec![]);
        print_cost(&format!("{source:?} encode"), |index| {
            payloads.extend(encoder.encode_frame(frames[index]))
        });
        print_cost(&format!("{source:?} decode"), |index| {
            _ = decoder.decode_frame(payloads[index].as_bytes(), &mut output)
        });
    }
    let key = SrtpKey { suite: SrtpSuite::AesCm128HmacSha1_80, material: [1; 30] };
    for (codec, key) in
        [(Codec::Pcmu, None), (Codec::Pcmu, Some(&key)), (Codec::G722, None), (Codec::Opus, None)]
    {
        let (format, name) =
            (PayloadFormat::new(codec), format!("{codec:?}{}", key.map_or("", |_| " SRTP")));
        let (mut sender, mut packets) = (RtpSender::new(format, 1, key)?, vec![]);
        let mut receiver = RtpReceiver::new(format, SourceFilter::Any, key)?;
        print_cost(&format!("{name} send"), |index| {
            sender.write_samples(frames[index], |packet| packets.push(packet.to_vec()))
        });
        print_cost(&format!("{name} send silence"), |_| sender.write_samples(&[0.0; 960], |_| ()));
        print_cost(&format!("{name} receive"), |index| {
            let now = LocalTime::MIN_START + FRAME_DURATION * index as u32;
            let _ = receiver.handle_datagram(now, ([127, 0, 0, 1], 1).into(), &packets[index]);
            receiver.read_samples(now, &mut output);
        });
    }
    Ok(())
}
