//! Resamples, normalizes and encodes a decoded track.

use bytes::Bytes;
use quayvox_audio::{
    Encoder, EncoderConfig, FRAME_SAMPLE_COUNT, SAMPLE_RATE, measure_peak, measure_rms,
};
use rubato::audioadapter_buffers::direct::InterleavedSlice;
use rubato::{Async, FixedAsync, Resampler, SincInterpolationParameters, WindowFunction};

use crate::TranscodeError;
use crate::decoding::MonoTrack;

/// -18 dBFS, within the range that the microphone's gain control leaves unchanged.
const TARGET_RMS: f32 = 0.125;
const MAX_PEAK: f32 = 0.9;
/// -60 dBFS.
const MIN_AUDIBLE_PEAK: f32 = 0.001;
/// A frame 20 dB below the loudest one is a pause, and does not count toward the level.
const PAUSE_RMS_RATIO: f32 = 0.1;
const FILTER_LENGTH: usize = 128;
const RESAMPLER_CHUNK_LENGTH: usize = 1024;

pub fn encode_track(track: MonoTrack, bits_per_second: u32) -> Result<Vec<Bytes>, TranscodeError> {
    if measure_peak(&track.samples) < MIN_AUDIBLE_PEAK {
        return Err(TranscodeError::Silent);
    }
    let mut samples = resample_track(track);
    samples.resize(samples.len().next_multiple_of(FRAME_SAMPLE_COUNT), 0.0);
    let gain = compute_gain(&samples);
    let config = EncoderConfig { bits_per_second, ..EncoderConfig::default() };
    let mut encoder = Encoder::new(config).expect("libopus accepts any positive bitrate");
    let frames = samples.as_chunks::<FRAME_SAMPLE_COUNT>().0.iter().map(|frame| {
        let payload = encoder.encode_frame(&frame.map(|sample| sample * gain));
        let payload = payload.map_err(|error| TranscodeError::Damaged(error.to_string()))?;
        Ok(Bytes::copy_from_slice(payload.as_bytes()))
    });
    frames.collect()
}

fn resample_track(MonoTrack { samples, sample_rate }: MonoTrack) -> Vec<f32> {
    if sample_rate == SAMPLE_RATE {
        return samples;
    }
    let parameters = SincInterpolationParameters::new(FILTER_LENGTH, WindowFunction::Hann2);
    let ratio = f64::from(SAMPLE_RATE) / f64::from(sample_rate);
    let mut resampler =
        Async::new_sinc(ratio, 1.0, &parameters, RESAMPLER_CHUNK_LENGTH, 1, FixedAsync::Input)
            .expect("the decoder has checked sample_rate");
    let input = InterleavedSlice::new(&samples, 1, samples.len()).expect("it has one channel");
    resampler.process_all(&input, samples.len(), None).expect("it has one channel").take_data()
}

fn compute_gain(samples: &[f32]) -> f32 {
    let mut levels = Vec::from_iter(samples.chunks(FRAME_SAMPLE_COUNT).map(measure_rms));
    let threshold = PAUSE_RMS_RATIO * measure_peak(&levels);
    levels.retain(|level| *level >= threshold);
    let gain = (TARGET_RMS / measure_rms(&levels)).min(MAX_PEAK / measure_peak(samples));
    gain.min(MAX_PEAK / MIN_AUDIBLE_PEAK)
}
