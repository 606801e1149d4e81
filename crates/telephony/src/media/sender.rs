//! Turns PCM into RTP packets of 20 ms.

use quayvox_audio::{FRAME_SAMPLE_COUNT, SAMPLE_RATE};
use rtp_rs::RtpPacketBuilder;

use super::codec::Encoder;
use super::resampler::Downsampler;
use super::srtp::SrtpState;
use super::{MediaError, PayloadFormat, SrtpKey};

/// A header and 20 ms of any codec.
const MAX_PACKET_SIZE: usize = 256;
/// After this many frames of digital silence, each codec has settled, and its last payload repeats.
const SETTLING_FRAME_COUNT: u32 = 10;

pub struct RtpSender {
    format: PayloadFormat,
    srtp: SrtpState,
    encoder: Encoder,
    /// `None` if the encoder takes 48 kHz.
    resampler: Option<Downsampler>,
    ssrc: u32,
    sequence: u16,
    /// The RTP timestamp of the first of `samples`, in samples at 48 kHz.
    position: u64,
    starts_talkspurt: bool,
    silent_frame_count: u32,
    samples: Vec<f32>,
    payload: Vec<u8>,
}

impl RtpSender {
    /// The SSRC, and the first sequence number and timestamp, come from the random `seed`.
    pub fn new(
        format: PayloadFormat,
        seed: u64,
        key: Option<&SrtpKey>,
    ) -> Result<Self, MediaError> {
        let encoder = Encoder::new(format.codec)?;
        let sample_rate = Some(encoder.get_sample_rate()).filter(|rate| *rate != SAMPLE_RATE);
        let mut srtp = SrtpState::default();
        srtp.set_key(key)?;
        Ok(Self {
            format,
            srtp,
            encoder,
            resampler: sample_rate.map(Downsampler::new),
            ssrc: seed as u32,
            // An SRTP receiver that misses the packets before a rollover cannot authenticate any.
            sequence: (seed >> 49) as u16,
            position: seed >> 32,
            starts_talkspurt: true,
            silent_frame_count: 0,
            samples: Vec::new(),
            payload: Vec::new(),
        })
    }

    /// Applies a renegotiation. The SSRC and the sequence numbers continue.
    pub fn reconfigure(
        &mut self,
        format: PayloadFormat,
        key: Option<&SrtpKey>,
    ) -> Result<(), MediaError> {
        if format.codec != self.format.codec {
            Self { encoder: self.encoder, resampler: self.resampler, .. } =
                Self::new(format, 0, None)?;
            (self.starts_talkspurt, self.silent_frame_count) = (true, 0);
        }
        self.format = format;
        self.srtp.set_key(key)
    }

    pub fn get_ssrc(&self) -> u32 {
        self.ssrc
    }

    /// Calls `send_packet` with each packet that `samples` completes.
    pub fn write_samples(&mut self, samples: &[f32], mut send_packet: impl FnMut(&[u8])) {
        self.samples.extend_from_slice(samples);
        while self.samples.len() >= FRAME_SAMPLE_COUNT {
            self.encode_frame();
            let factor = u64::from(SAMPLE_RATE / self.format.codec.get_clock_rate());
            let mut packet = [0; MAX_PACKET_SIZE];
            let length = RtpPacketBuilder::new()
                .payload_type(self.format.payload_type)
                .marked(std::mem::take(&mut self.starts_talkspurt))
                .ssrc(self.ssrc)
                .sequence(self.sequence.into())
                .timestamp((self.position / factor) as u32)
                .payload(&self.payload)
                .build_into(&mut packet);
            match (length.map(|length| &packet[..length]), &mut self.srtp.context) {
                (Ok(packet), None) => send_packet(packet),
                (Ok(packet), Some(context)) => {
                    context.encrypt_rtp(packet).iter().for_each(|packet| send_packet(packet));
                }
                (Err(_), _) => {}
            }
            self.sequence = self.sequence.wrapping_add(1);
            self.position += FRAME_SAMPLE_COUNT as u64;
            self.samples.drain(..FRAME_SAMPLE_COUNT);
        }
    }

    /// Advances the timestamp over `sample_count` samples that are not sent, and discards an
    /// incomplete packet. The next packet has the marker bit.
    pub fn skip_samples(&mut self, sample_count: usize) {
        self.position += (self.samples.len() + sample_count) as u64;
        self.samples.clear();
        self.starts_talkspurt = true;
    }

    fn encode_frame(&mut self) {
        let frame = &self.samples[..FRAME_SAMPLE_COUNT];
        if frame.iter().any(|sample| *sample != 0.0) {
            self.silent_frame_count = 0;
        } else if self.silent_frame_count == SETTLING_FRAME_COUNT {
            return;
        } else {
            self.silent_frame_count += 1;
        }
        let Some(resampler) = &mut self.resampler else {
            return self.encoder.encode_frame(frame, &mut self.payload);
        };
        let mut converted = [0.0; FRAME_SAMPLE_COUNT / 3];
        let converted = &mut converted[..self.encoder.get_sample_rate() as usize / 50];
        resampler.convert_samples(frame, converted);
        self.encoder.encode_frame(converted, &mut self.payload);
    }
}
