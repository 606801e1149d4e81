//! Reads WAV files as recorders write them. It never seeks, so the file may be a FIFO.

use std::io::{self, Read, Take};

use anyhow::{Context as _, bail, ensure};
use quayvox_audio::SAMPLE_RATE;

use super::downmix::Downmixer;

const INTEGER_TAG: u16 = 1;
const FLOAT_TAG: u16 = 3;
const EXTENSIBLE_TAG: u16 = 0xfffe;
/// A recorder that cannot seek writes 0, or a size from this one up, in place of the data's size.
const MIN_UNKNOWN_SIZE: u32 = 0x7fff_0000;

#[derive(Clone, Copy)]
struct Format {
    sample_rate: u32,
    channel_count: usize,
    /// In bytes.
    sample_size: usize,
    is_float: bool,
    has_24_of_32_bits: bool,
}

impl Format {
    /// `chunk` is a `fmt ` chunk, padded with zeros.
    fn parse(chunk: &[u8; 26]) -> anyhow::Result<Self> {
        let get_field = |offset: usize| u16::from_le_bytes([chunk[offset], chunk[offset + 1]]);
        let (tag, bit_count) = match get_field(0) {
            EXTENSIBLE_TAG => (get_field(24), get_field(18)),
            tag => (tag, get_field(14)),
        };
        let [channel_count, frame_size] = [2, 12].map(|offset| usize::from(get_field(offset)));
        ensure!(
            channel_count > 0 && frame_size.is_multiple_of(channel_count),
            "a frame of {frame_size} bytes cannot hold {channel_count} channels"
        );
        let sample_size = frame_size / channel_count;
        ensure!(
            matches!((tag, sample_size), (INTEGER_TAG, 1..=4) | (FLOAT_TAG, 4 | 8)),
            "samples must be integers of 8 to 32 bits or floats, got format {tag} with {bit_count} bits"
        );
        Ok(Self {
            sample_rate: u32::from(get_field(4)) | u32::from(get_field(6)) << 16,
            channel_count,
            sample_size,
            is_float: tag == FLOAT_TAG,
            has_24_of_32_bits: (bit_count, sample_size) == (24, 4),
        })
    }

    /// An integer sample is shifted left by `shift` bits.
    fn decode_sample(&self, bytes: &[u8], shift: u32) -> f32 {
        let mut aligned = [0; 8];
        aligned[8 - bytes.len()..].copy_from_slice(bytes);
        let bits = u64::from_le_bytes(aligned);
        match (self.is_float, bytes.len()) {
            (true, 4) => f32::from_bits((bits >> 32) as u32),
            (true, _) => f64::from_bits(bits) as f32,
            (false, 1) => f32::from(bytes[0]) / 128.0 - 1.0,
            (false, _) => (bits << shift) as i64 as f32 / i64::MAX as f32,
        }
    }
}

/// Yields the mono mix of each frame of a WAV file, in `-1.0..=1.0`.
pub struct WavReader<Input> {
    data: Take<Input>,
    has_known_size: bool,
    format: Format,
    /// The format puts 24 bits in the high bytes of 32, but ALSA's recorder uses the low bytes.
    uses_low_bytes: bool,
    frame: Vec<u8>,
    downmixer: Downmixer,
}

impl<Input: Read> WavReader<Input> {
    /// Reads up to the first sample of `input`.
    pub fn new(mut input: Input) -> anyhow::Result<Self> {
        let [magic, _, kind] = read_words(&mut input)?;
        ensure!(matches!(&magic, b"RIFF" | b"RF64") && &kind == b"WAVE", "it has no WAV header");
        let mut format = None;
        loop {
            let [id, size] = read_words(&mut input)?;
            let size = u32::from_le_bytes(size);
            if &id == b"data" {
                let Some(format) = format else { bail!("no format chunk precedes the data") };
                let size = (1..MIN_UNKNOWN_SIZE).contains(&size).then_some(size);
                return Ok(Self::with_format(input, format, size));
            }
            let mut chunk = input.by_ref().take(u64::from(size).next_multiple_of(2));
            if &id == b"fmt " {
                let mut fields = [0; 26];
                io::copy(&mut chunk.by_ref().take(26), &mut &mut fields[..])?;
                format = Some(Format::parse(&fields)?);
            }
            io::copy(&mut chunk, &mut io::sink())?;
        }
    }

    /// Reads 48 kHz mono s16le with no header.
    pub(super) fn from_raw(input: Input) -> Self {
        let format = Format {
            sample_rate: SAMPLE_RATE,
            channel_count: 1,
            sample_size: 2,
            is_float: false,
            has_24_of_32_bits: false,
        };
        Self::with_format(input, format, None)
    }

    fn with_format(input: Input, format: Format, size: Option<u32>) -> Self {
        Self {
            data: input.take(size.map_or(u64::MAX, u64::from)),
            has_known_size: size.is_some(),
            format,
            uses_low_bytes: false,
            frame: vec![0; format.channel_count * format.sample_size],
            downmixer: Downmixer::default(),
        }
    }

    pub fn get_sample_rate(&self) -> u32 {
        self.format.sample_rate
    }
}

impl<Input: Read> Iterator for WavReader<Input> {
    type Item = anyhow::Result<f32>;

    fn next(&mut self) -> Option<Self::Item> {
        if let Err(error) = self.data.read_exact(&mut self.frame) {
            let is_truncated = self.has_known_size && self.data.limit() > 0;
            self.data.set_limit(0);
            return (is_truncated || error.kind() != io::ErrorKind::UnexpectedEof)
                .then(|| Err(error).context("cannot read all samples that the header declares"));
        }
        let samples = self.frame.chunks_exact(self.format.sample_size);
        self.uses_low_bytes |=
            self.format.has_24_of_32_bits && samples.clone().any(|bytes| bytes[0] != 0);
        let shift = if self.uses_low_bytes { 8 } else { 0 };
        let samples = samples.map(|bytes| self.format.decode_sample(bytes, shift));
        Some(Ok(self.downmixer.mix_frame(samples)))
    }
}

fn read_words<const COUNT: usize>(input: &mut impl Read) -> anyhow::Result<[[u8; 4]; COUNT]> {
    let mut words = [[0; 4]; COUNT];
    input.read_exact(words.as_flattened_mut()).context("it ends before its first sample")?;
    Ok(words)
}
