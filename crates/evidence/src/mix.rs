//! Decodes bursts, and sums them at their capture times.

use std::io::{self, Write};

use quayvox_audio::{Bus, Decoder, FRAME_SAMPLE_COUNT, Mixer, clamp_sample};
use quayvox_protocol::recording::FRAME_MS;

use crate::wav::SAMPLES_PER_MS;
use crate::{Burst, Interval};

const BLOCK_MS: i64 = 1000;

/// Writes `interval` as s16le. A frame that is missing or undecodable is silent, and is not concealed,
/// so the output has nothing that was not said. `bursts` must be in the order of their start.
pub(crate) fn write_samples(
    output: &mut impl Write,
    bursts: &[&Burst],
    interval: &Interval,
) -> io::Result<()> {
    let count_samples = |duration_ms: i64| (duration_ms * SAMPLES_PER_MS) as usize;
    let (mut waiting, mut active) = (bursts.iter().peekable(), Vec::new());
    // Index 0 is one frame before the block, so that a frame can cross either of its ends.
    let mut sums = vec![0.0; count_samples(BLOCK_MS) + 2 * FRAME_SAMPLE_COUNT];
    let (mut mixer, mut limited, mut bytes) = (Mixer::default(), Vec::new(), Vec::new());
    let mut decoded = [0.0; FRAME_SAMPLE_COUNT];
    for start_ms in interval.clone().step_by(BLOCK_MS as usize) {
        let end_ms = interval.end.min(start_ms + BLOCK_MS);
        while let Some(burst) = waiting.next_if(|burst| burst.start_ms < end_ms) {
            let frames = (burst.payloads.iter())
                .map(|(index, payload)| (burst.get_time_ms(*index), *payload))
                .filter(|(_, payload)| !payload.is_empty());
            active.push((frames.peekable(), Decoder::new().map_err(io::Error::other)?));
        }
        active.retain_mut(|(frames, decoder)| {
            while let Some((time_ms, payload)) = frames.next_if(|(time_ms, _)| *time_ms < end_ms) {
                let offset_ms = time_ms + FRAME_MS - start_ms;
                if decoder.decode_frame(payload, &mut decoded).is_ok() && offset_ms >= 0 {
                    let sums = sums[count_samples(offset_ms)..].iter_mut();
                    sums.zip(decoded).for_each(|(sum, sample)| *sum += clamp_sample(sample));
                }
            }
            frames.peek().is_some()
        });
        let sample_count = count_samples(end_ms - start_ms);
        mixer.begin_block(sample_count);
        mixer.get_bus(Bus::Protected).copy_from_slice(&sums[FRAME_SAMPLE_COUNT..][..sample_count]);
        limited.resize(sample_count, 0.0);
        mixer.finish_block(&mut limited);
        bytes.clear();
        bytes.extend(limited.iter().flat_map(|sample| ((sample * 32767.0) as i16).to_le_bytes()));
        output.write_all(&bytes)?;
        sums.copy_within(count_samples(BLOCK_MS).., 0);
        sums[2 * FRAME_SAMPLE_COUNT..].fill(0.0);
    }
    Ok(())
}
