//! Opus encoding of 20 ms mono frames.

use std::time::Duration;

use opusic_c::{
    Application, Bandwidth, Bitrate, Channels, ErrorCode, InbandFec, SampleRate, Signal,
};

use crate::synthesizer::RESAMPLER_DELAY_SAMPLES;
use crate::{FRAME_SAMPLE_COUNT, FrameSamples, convert_samples_to_duration};

/// The largest encoded frame, in bytes. The mean at the default bitrate is under half of it.
pub const MAX_ENCODED_FRAME_SIZE: usize = 120;

#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum CodecError {
    #[error("libopus failed: {0}")]
    Library(&'static str),
    #[error("payload size must be at most {MAX_ENCODED_FRAME_SIZE} bytes, got {0}")]
    PayloadSize(usize),
    #[error("a frame must have {FRAME_SAMPLE_COUNT} samples, got {0}")]
    SampleCount(usize),
}

impl From<ErrorCode> for CodecError {
    fn from(code: ErrorCode) -> Self {
        Self::Library(code.message())
    }
}

/// One encoded frame, stored inline.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Payload {
    length: u8,
    bytes: [u8; MAX_ENCODED_FRAME_SIZE],
}

impl Payload {
    /// Decodes as concealment.
    pub const EMPTY: Self = Self { length: 0, bytes: [0; MAX_ENCODED_FRAME_SIZE] };

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, CodecError> {
        let mut payload = Self { length: bytes.len() as u8, ..Self::EMPTY };
        let prefix = payload.bytes.get_mut(..bytes.len());
        prefix.ok_or(CodecError::PayloadSize(bytes.len()))?.copy_from_slice(bytes);
        Ok(payload)
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes[..usize::from(self.length)]
    }
}

/// The Opus layer, which sets the lookahead. Each payload names its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum CodecMode {
    #[default]
    Silk,
    /// Saves 4 ms of lookahead, and needs a third more bytes for nearly the same quality. A talker
    /// uses it while time is short. See `journal/slow-devices.md`.
    Celt,
}

impl CodecMode {
    /// Reads the table-of-contents byte (RFC 6716, section 3.1), whose configurations from 16 are CELT.
    pub fn from_payload(payload: &[u8]) -> Self {
        if payload.first().is_some_and(|byte| byte >> 3 >= 16) { Self::Celt } else { Self::Silk }
    }

    /// Returns the number of samples by which decoded audio lags the encoder's input.
    pub const fn get_lookahead_sample_count(self) -> usize {
        match self {
            Self::Silk => 312,
            Self::Celt => 120,
        }
    }

    /// Returns the time from the start of a frame's decoding until its first captured sample
    /// leaves the mixer: the codec's lookahead plus the resampler's delay.
    pub const fn get_pipeline_delay(self) -> Duration {
        convert_samples_to_duration(self.get_lookahead_sample_count() + RESAMPLER_DELAY_SAMPLES)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EncoderConfig {
    pub mode: CodecMode,
    pub bits_per_second: u32,
    /// Encodes only up to 4 kHz.
    pub is_narrowband: bool,
    /// libopus complexity, in `0..=10`.
    pub complexity: u8,
    /// If not 0, adds in-band FEC sized for this loss. Off because a listener can use it only
    /// after the next frame arrives, and it lowers the quality of every other frame; it is for
    /// comparisons with per-hop redundancy. See `journal/codec.md`.
    pub fec_loss_percent: u8,
}

impl From<CodecMode> for EncoderConfig {
    fn from(mode: CodecMode) -> Self {
        let bits_per_second = match mode {
            CodecMode::Silk => 24_000,
            CodecMode::Celt => 32_000,
        };
        Self { mode, bits_per_second, is_narrowband: false, complexity: 5, fec_loss_percent: 0 }
    }
}

/// Where a talker's audio comes from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum AudioSource {
    #[default]
    Microphone,
    WidebandCall,
    /// It has nothing above 4 kHz.
    NarrowbandCall,
}

impl EncoderConfig {
    /// One core encodes many calls, so they get a low complexity. See `journal/telephone-calls.md`.
    pub fn from_source(source: AudioSource, mode: CodecMode) -> Self {
        let is_narrowband = source == AudioSource::NarrowbandCall;
        match source {
            AudioSource::Microphone => mode.into(),
            _ => Self { is_narrowband, complexity: 1, ..mode.into() },
        }
    }
}

impl Default for EncoderConfig {
    fn default() -> Self {
        CodecMode::default().into()
    }
}

pub struct Encoder(opusic_c::Encoder);

impl Encoder {
    pub fn new(config: EncoderConfig) -> Result<Self, CodecError> {
        let application = match config.mode {
            CodecMode::Silk => Application::Voip,
            CodecMode::Celt => Application::LowDelay,
        };
        let mut encoder = opusic_c::Encoder::new(Channels::Mono, SampleRate::Hz48000, application)?;
        encoder.set_signal(Signal::Voice)?;
        let bandwidth = if config.is_narrowband { Bandwidth::Narrow } else { Bandwidth::Wide };
        encoder.set_max_bandwidth(bandwidth)?;
        encoder.set_bitrate(Bitrate::Value(config.bits_per_second))?;
        encoder.set_complexity(config.complexity)?;
        if config.fec_loss_percent > 0 {
            encoder.set_inband_fec(InbandFec::Mode1)?;
            encoder.set_packet_loss(config.fec_loss_percent)?;
        }
        Ok(Self(encoder))
    }

    pub fn encode_frame(&mut self, samples: &FrameSamples) -> Result<Payload, CodecError> {
        let mut payload = Payload::EMPTY;
        payload.length = self.0.encode_float_to_slice(samples, &mut payload.bytes)? as u8;
        Ok(payload)
    }

    /// Discards the lookahead and prediction state. Call it before each burst, so that no audio of
    /// the previous burst reaches the new one's channel.
    pub fn reset_state(&mut self) -> Result<(), CodecError> {
        Ok(self.0.reset()?)
    }
}

#[test]
fn only_a_narrowband_call_is_encoded_in_narrowband() {
    use AudioSource::*;
    let samples = std::array::from_fn(|index| (index as f32 / 10.0).sin() / 4.0);
    let configurations = [Microphone, WidebandCall, NarrowbandCall].map(|source| {
        let mut encoder =
            Encoder::new(EncoderConfig::from_source(source, CodecMode::Silk)).unwrap();
        encoder.encode_frame(&samples).unwrap().as_bytes()[0] >> 3
    });
    // SILK with 20 ms frames is 9 in wideband, and 1 in narrowband (RFC 6716, section 3.1).
    assert_eq!(configurations, [9, 9, 1]);
}
