//! The codecs of a line, behind one encoder and one decoder.

use audio_codec::CodecType;
use opusic_c::{Channels, SampleRate};
use quayvox_audio::{CodecMode, EncoderConfig, clamp_sample};
use serde::{Deserialize, Serialize};

use super::MediaError;
use super::concealer::Concealer;

/// 120 ms at 16 kHz, the longest packet of Opus.
const MAX_PACKET_SAMPLE_COUNT: usize = 1920;
/// Opus conceals in multiples of 2.5 ms.
const OPUS_CONCEALMENT_STEP: usize = 40;
const FULL_SCALE: f32 = 32768.0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Codec {
    Pcmu,
    Pcma,
    G722,
    Opus,
}

impl Codec {
    pub const ALL: [Self; 4] = [Self::G722, Self::Opus, Self::Pcma, Self::Pcmu];

    /// Returns the rate of RTP timestamps. That of G.722 is half its sample rate (RFC 3551, 4.5.2).
    pub const fn get_clock_rate(self) -> u32 {
        match self {
            Self::Pcmu | Self::Pcma | Self::G722 => 8_000,
            Self::Opus => 48_000,
        }
    }

    /// Returns the rate of decoded samples. Channels are wideband, so Opus needs no higher one.
    pub(crate) const fn get_sample_rate(self) -> u32 {
        match self {
            Self::Pcmu | Self::Pcma => 8_000,
            Self::G722 | Self::Opus => 16_000,
        }
    }

    /// Returns whether it carries nothing above 4 kHz.
    pub const fn is_narrowband(self) -> bool {
        self.get_sample_rate() == 8_000
    }

    /// Returns `None` for Opus, which is libopus.
    fn get_library_type(self) -> Option<CodecType> {
        match self {
            Self::Pcmu => Some(CodecType::PCMU),
            Self::Pcma => Some(CodecType::PCMA),
            Self::G722 => Some(CodecType::G722),
            Self::Opus => None,
        }
    }
}

/// The payload types of one direction of a stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PayloadFormat {
    pub codec: Codec,
    pub payload_type: u8,
    /// Of telephone events (RFC 4733).
    pub event_payload_type: Option<u8>,
}

impl PayloadFormat {
    /// Uses the static payload type of `codec`, or 111 for Opus, and 101 for events.
    pub const fn new(codec: Codec) -> Self {
        let payload_type = match codec {
            Codec::Pcmu => 0,
            Codec::Pcma => 8,
            Codec::G722 => 9,
            Codec::Opus => 111,
        };
        Self { codec, payload_type, event_payload_type: Some(101) }
    }
}

pub(super) enum Decoder {
    Waveform(Box<dyn audio_codec::Decoder>, Concealer),
    Opus(opusic_c::Decoder),
}

impl Decoder {
    pub fn new(codec: Codec) -> Result<Self, MediaError> {
        Ok(match codec.get_library_type() {
            Some(library_type) => Self::Waveform(
                audio_codec::create_decoder(library_type),
                Concealer::new(codec.get_sample_rate()),
            ),
            None => Self::Opus(
                opusic_c::Decoder::new(Channels::Mono, SampleRate::Hz16000)
                    .map_err(|code| MediaError::new("Opus decoder", code.message()))?,
            ),
        })
    }

    /// Returns the decoded length of `payload`, or `None` if it is empty, invalid or too long.
    pub fn count_samples(&self, payload: &[u8]) -> Option<usize> {
        let count = match self {
            Self::Waveform(decoder, _) => decoder.max_decode_samples(payload.len()),
            Self::Opus(decoder) => decoder.get_nb_samples(payload).ok()?,
        };
        (1..=MAX_PACKET_SAMPLE_COUNT).contains(&count).then_some(count)
    }

    /// `output` has the length from `count_samples`. An invalid payload decodes as silence.
    pub fn decode_payload(&mut self, payload: &[u8], output: &mut [f32]) {
        match self {
            Self::Waveform(decoder, concealer) => {
                let mut samples = [0; MAX_PACKET_SAMPLE_COUNT];
                let _ = decoder.decode_into(payload, &mut samples);
                for (value, sample) in output.iter_mut().zip(&samples) {
                    *value = f32::from(*sample) / FULL_SCALE;
                }
                concealer.record_samples(output);
            }
            Self::Opus(decoder) => {
                if decoder.decode_float_to_slice(payload, output, false).is_err() {
                    output.fill(0.0);
                }
                output.iter_mut().for_each(|sample| *sample = clamp_sample(*sample));
            }
        }
    }

    /// Appends at least `sample_count` samples that continue the decoded audio.
    pub fn conceal_samples(&mut self, sample_count: usize, output: &mut Vec<f32>) {
        let start = output.len();
        if let Self::Waveform(_, concealer) = self {
            output.resize(start + sample_count, 0.0);
            concealer.conceal_samples(&mut output[start..]);
        } else {
            output.resize(start + sample_count.next_multiple_of(OPUS_CONCEALMENT_STEP), 0.0);
            self.decode_payload(&[], &mut output[start..]);
        }
    }
}

pub(super) enum Encoder {
    Waveform(Box<dyn audio_codec::Encoder>),
    Opus(quayvox_audio::Encoder),
}

impl Encoder {
    pub fn new(codec: Codec) -> Result<Self, MediaError> {
        let config =
            EncoderConfig { complexity: 0, bits_per_second: 40_000, ..CodecMode::Celt.into() };
        Ok(match codec.get_library_type() {
            Some(library_type) => Self::Waveform(audio_codec::create_encoder(library_type)),
            // A line has bandwidth to spare, and CELT at complexity 0 costs the least CPU time and delay.
            None => Self::Opus(
                quayvox_audio::Encoder::new(config)
                    .map_err(|error| MediaError::new("Opus encoder", error))?,
            ),
        })
    }

    pub fn get_sample_rate(&self) -> u32 {
        match self {
            Self::Waveform(encoder) => encoder.sample_rate(),
            Self::Opus(_) => quayvox_audio::SAMPLE_RATE,
        }
    }

    /// Replaces `payload` with the encoding of `samples`, which are 20 ms long.
    pub fn encode_frame(&mut self, samples: &[f32], payload: &mut Vec<u8>) {
        payload.clear();
        match self {
            Self::Waveform(encoder) => {
                let mut integers = [0; 320];
                for (integer, sample) in integers.iter_mut().zip(samples) {
                    *integer = (sample * FULL_SCALE) as i16;
                }
                payload.resize(encoder.max_encode_bytes(samples.len()), 0);
                let length = encoder.encode_into(&integers[..samples.len()], payload);
                payload.truncate(length.unwrap_or(0));
            }
            Self::Opus(encoder) => {
                if let Ok(Ok(encoded)) = samples.try_into().map(|frame| encoder.encode_frame(frame))
                {
                    payload.extend_from_slice(encoded.as_bytes());
                }
            }
        }
    }
}
