//! Runs one stage of audio processing from standard input to standard output, both mono f32le at
//! 48 kHz unless stated. `tools/compare_audio_options.py` scores the results.

use std::error::Error;
use std::io::{self, Read, Write};

use clap::Parser;
use quayvox_audio::*;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

const FULL_SCALE: f32 = 32768.0;

#[derive(Parser)]
enum Stage {
    /// Encodes, loses packets independently, and decodes
    Codec(CodecOptions),
    /// Writes 1 for each sample that voice activation sends, and 0 for the others
    VoiceActivation {
        pre_roll_frame_count: usize,
    },
    GainControl,
    /// Writes 1 for each sample of a frame with speech, -1 for an idle one, and 0 for the others
    Activity,
    /// The mixer's limiter, in 2.5 ms blocks
    Limiter,
    Rnnoise,
    /// WebRTC's noise suppressor, at 16 kHz
    Webrtc,
}

#[derive(clap::Args)]
struct CodecOptions {
    #[arg(long)]
    celt: bool,
    #[arg(long)]
    narrowband: bool,
    #[arg(long, default_value_t = EncoderConfig::default().bits_per_second)]
    bits_per_second: u32,
    #[arg(long, default_value_t = EncoderConfig::default().complexity)]
    complexity: u8,
    #[arg(long, default_value_t = 0.0)]
    loss_percent: f64,
    /// Recovers a lost frame from the next packet's in-band FEC
    #[arg(long)]
    fec: bool,
    /// Recovers a lost frame from a whole copy in the next packet
    #[arg(long)]
    redundancy: bool,
}

fn run_codec(options: &CodecOptions, frames: &mut [FrameSamples]) -> Result<(), CodecError> {
    let mut encoder = Encoder::new(EncoderConfig {
        mode: if options.celt { CodecMode::Celt } else { CodecMode::Silk },
        bits_per_second: options.bits_per_second,
        is_narrowband: options.narrowband,
        complexity: options.complexity,
        fec_loss_percent: if options.fec { 10 } else { 0 },
    })?;
    let payloads =
        frames.iter().map(|frame| encoder.encode_frame(frame)).collect::<Result<Vec<_>, _>>()?;
    let byte_count: usize = payloads.iter().map(|payload| payload.as_bytes().len()).sum();
    eprintln!(
        "{} bytes per packet",
        byte_count * (1 + usize::from(options.redundancy)) / frames.len().max(1)
    );

    let mut rng = StdRng::seed_from_u64(1);
    let packets: Vec<_> = payloads
        .iter()
        .map(|payload| (rng.random::<f64>() * 100.0 >= options.loss_percent).then_some(payload))
        .collect();
    let mut decoder = Decoder::new()?;
    for (index, frame) in frames.iter_mut().enumerate() {
        match (packets[index], packets.get(index + 1).copied().flatten()) {
            (Some(payload), _) => decoder.decode_frame(payload.as_bytes(), frame)?,
            (None, Some(_)) if options.redundancy => {
                decoder.decode_frame(payloads[index].as_bytes(), frame)?
            }
            (None, Some(next)) if options.fec => decoder.decode_fec(next.as_bytes(), frame)?,
            (None, _) => decoder.decode_frame(&[], frame)?,
        }
    }
    Ok(())
}

/// Applies `process_chunk` to each chunk of `samples`, scaled to the range of `i16`.
fn process_scaled_chunks<const LENGTH: usize>(
    samples: &mut [f32],
    mut process_chunk: impl FnMut(&mut [f32; LENGTH]),
) {
    for chunk in samples.as_chunks_mut().0 {
        let mut scaled_chunk = chunk.map(|sample| sample * FULL_SCALE);
        process_chunk(&mut scaled_chunk);
        *chunk = scaled_chunk.map(|sample| sample / FULL_SCALE);
    }
}

fn main() -> Result<(), Box<dyn Error>> {
    let stage = Stage::parse();
    let mut bytes = Vec::new();
    io::stdin().read_to_end(&mut bytes)?;
    let mut samples: Vec<f32> =
        bytes.as_chunks().0.iter().copied().map(f32::from_le_bytes).collect();
    let frames: &mut [FrameSamples] = samples.as_chunks_mut().0;
    match stage {
        Stage::Codec(options) => run_codec(&options, frames)?,
        Stage::VoiceActivation { pre_roll_frame_count } => {
            let mut detector = VoiceDetector::default();
            for index in 0..frames.len() {
                if detector.process_frame(&frames[index]) {
                    frames[index.saturating_sub(pre_roll_frame_count)..=index].fill([1.0; _]);
                } else {
                    frames[index].fill(0.0);
                }
            }
        }
        Stage::GainControl => {
            let (mut detector, mut gain_control) =
                (VoiceDetector::default(), GainControl::default());
            for frame in frames {
                detector.process_frame(frame);
                gain_control.process_frame(frame, detector.get_score());
            }
        }
        Stage::Activity => {
            let (mut detector, mut attenuator) =
                (VoiceDetector::default(), IdleAttenuator::default());
            for frame in frames {
                let is_speech = detector.process_frame(frame);
                let is_idle = attenuator.detect_idle_frame(measure_rms(frame), &detector);
                frame.fill(f32::from(is_speech) - f32::from(is_idle));
            }
        }
        Stage::Limiter => {
            let mut mixer = Mixer::default();
            for block in samples.chunks_mut(120) {
                mixer.begin_block(block.len());
                mixer.get_bus(Bus::Normal).copy_from_slice(block);
                mixer.finish_block(block);
            }
        }
        Stage::Rnnoise => {
            let mut suppressor = nnnoiseless::DenoiseState::new();
            process_scaled_chunks(&mut samples, |chunk: &mut [f32; 480]| {
                let input = *chunk;
                suppressor.process_frame(chunk, &input);
            });
        }
        Stage::Webrtc => {
            let mut suppressor =
                sonora_ns::noise_suppressor::NoiseSuppressor::new(Default::default());
            process_scaled_chunks(&mut samples, |chunk| {
                suppressor.analyze(chunk);
                suppressor.process(chunk);
            });
        }
    }
    let bytes: Vec<u8> = samples.into_iter().flat_map(f32::to_le_bytes).collect();
    Ok(io::stdout().write_all(&bytes)?)
}
