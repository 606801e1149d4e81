//! Removes a loudspeaker's sound from the microphone, with WebRTC's AEC3. See
//! `journal/echo-cancellation.md`.

use std::time::Duration;

use sonora::config::EchoCanceller3Config;
use sonora::{AudioProcessing, Config, StreamConfig};

use crate::{EchoFilter, SAMPLE_RATE, clamp_sample, convert_samples_to_duration};

const BLOCK_SAMPLE_COUNT: usize = SAMPLE_RATE as usize / 100;
const DELAY_SAMPLE_COUNT: usize = 432;
const FORMAT_INVARIANT: &str = "each block has the configured format";

pub struct EchoCanceller {
    processor: AudioProcessing,
    pending_output: Vec<f32>,
    pending_input: Vec<f32>,
    /// This many of the next filtered samples are replaced with silence.
    discarded_sample_count: usize,
}

/// The library's defaults suppress a short word while the far end talks, and that word may be "stop".
fn build_tuning() -> EchoCanceller3Config {
    let mut config = EchoCanceller3Config::default();
    (config.erle.max_l, config.erle.max_h) = (30.0, 30.0);
    for tuning in [&mut config.suppressor.normal_tuning, &mut config.suppressor.nearend_tuning] {
        tuning.max_inc_factor = 8.0;
        for mask in [&mut tuning.mask_lf, &mut tuning.mask_hf] {
            (mask.enr_transparent, mask.enr_suppress) = (mask.enr_transparent.max(1.0), 1.5);
        }
    }
    config
}

impl Default for EchoCanceller {
    fn default() -> Self {
        let stream = StreamConfig::new(SAMPLE_RATE, 1);
        let processor = AudioProcessing::builder()
            .config(Config { echo_canceller: Some(Default::default()), ..Config::default() })
            .echo_canceller3_config(build_tuning())
            .capture_config(stream)
            .render_config(stream)
            .build();
        Self {
            processor,
            pending_output: Vec::new(),
            pending_input: Vec::new(),
            discarded_sample_count: 0,
        }
    }
}

impl EchoFilter for EchoCanceller {
    fn record_output(&mut self, samples: &[f32]) {
        self.pending_output.extend(samples);
        let (blocks, _) = self.pending_output.as_chunks::<BLOCK_SAMPLE_COUNT>();
        for block in blocks {
            self.processor
                .process_render_f32(&[block], &mut [&mut [0.0; BLOCK_SAMPLE_COUNT]])
                .expect(FORMAT_INVARIANT);
        }
        self.pending_output.drain(..blocks.as_flattened().len());
    }

    fn filter_input(&mut self, samples: &[f32], output: &mut Vec<f32>) {
        self.pending_input.extend(samples.iter().copied().map(clamp_sample));
        let (blocks, _) = self.pending_input.as_chunks::<BLOCK_SAMPLE_COUNT>();
        for block in blocks {
            let mut filtered = [0.0; BLOCK_SAMPLE_COUNT];
            self.processor
                .process_capture_f32(&[block], &mut [&mut filtered])
                .expect(FORMAT_INVARIANT);
            let discarded_count = self.discarded_sample_count.min(BLOCK_SAMPLE_COUNT);
            self.discarded_sample_count -= discarded_count;
            filtered[..discarded_count].fill(0.0);
            output.extend(filtered);
        }
        self.pending_input.drain(..blocks.as_flattened().len());
    }

    fn get_pending_sample_count(&self) -> usize {
        self.pending_input.len()
    }

    fn get_delay(&self) -> Duration {
        convert_samples_to_duration(DELAY_SAMPLE_COUNT)
    }

    fn discard_input(&mut self) {
        self.discarded_sample_count = DELAY_SAMPLE_COUNT + self.pending_input.len();
    }
}
