//! A WAV file of 48 kHz mono s16le, with labelled regions that audio editors show.

use std::io::{self, Write};

#[cfg(feature = "audio")]
use crate::mix::write_samples;
use crate::{Burst, Interval, intersect_intervals};

/// False in a build without Opus, in which [`write_wav`] fails.
pub const HAS_DECODER: bool = cfg!(feature = "audio");
pub(crate) const SAMPLES_PER_MS: i64 = 48;

pub struct Marker {
    pub interval: Interval,
    pub label: String,
}

#[cfg(not(feature = "audio"))]
fn write_samples(_: &mut impl Write, _: &[&Burst], _: &Interval) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

/// Writes the mix of `bursts`, which must be in the order of their start, without seeking.
/// `interval` must be shorter than 12 hours.
pub fn write_wav(
    output: &mut impl Write,
    bursts: &[&Burst],
    interval: &Interval,
    markers: &[Marker],
) -> io::Result<()> {
    const PCM_MONO: u32 = 1 | 1 << 16;
    const TWO_BYTES_OF_16_BITS: u32 = 2 | 16 << 16;
    let sample_rate = SAMPLES_PER_MS as u32 * 1000;
    let format = encode_words(&[PCM_MONO, sample_rate, sample_rate * 2, TWO_BYTES_OF_16_BITS]);
    let data_size = ((interval.end - interval.start) * SAMPLES_PER_MS * 2) as u32;
    let header =
        [b"WAVE", &encode_chunk(b"fmt ", &format)[..], b"data", &data_size.to_le_bytes()].concat();
    let trailer = encode_markers(markers, interval);
    let file_size = header.len() as u32 + data_size + trailer.len() as u32;
    output.write_all(&[b"RIFF", &file_size.to_le_bytes(), &header[..]].concat())?;
    write_samples(output, bursts, interval)?;
    output.write_all(&trailer)
}

fn encode_words(words: &[u32]) -> Vec<u8> {
    words.iter().flat_map(|word| word.to_le_bytes()).collect()
}

fn encode_chunk(id: &[u8; 4], body: &[u8]) -> Vec<u8> {
    [id, &(body.len() as u32).to_le_bytes(), body, &[0][..body.len() % 2]].concat()
}

/// Returns a `cue ` chunk and its `adtl` list, or nothing if no marker is in `interval`.
fn encode_markers(markers: &[Marker], interval: &Interval) -> Vec<u8> {
    let (mut point_count, mut points, mut list) = (0, Vec::new(), b"adtl".to_vec());
    for marker in markers {
        let Some(region) = intersect_intervals(&marker.interval, interval) else { continue };
        let [start, end] = [region.start, region.end]
            .map(|time_ms| ((time_ms - interval.start) * SAMPLES_PER_MS) as u32);
        point_count += 1;
        let id = point_count;
        points.extend([id, start, u32::from_le_bytes(*b"data"), 0, 0, start]);
        let length = encode_words(&[id, end - start, u32::from_le_bytes(*b"rgn "), 0, 0]);
        list.extend(encode_chunk(b"ltxt", &length));
        list.extend(encode_chunk(
            b"labl",
            &[&id.to_le_bytes(), marker.label.as_bytes(), &[0]].concat(),
        ));
    }
    if point_count == 0 {
        return Vec::new();
    }
    points.insert(0, point_count);
    [encode_chunk(b"cue ", &encode_words(&points)), encode_chunk(b"LIST", &list)].concat()
}
