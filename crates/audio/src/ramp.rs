//! Short ramps that keep the waveform continuous where audio starts, stops or is cut.

/// 2.5 ms.
pub(crate) const RAMP_SAMPLE_COUNT: usize = 120;

/// Returns a gain that rises smoothly from 0 at `index` 0 to 1 at `RAMP_SAMPLE_COUNT`.
pub(crate) fn get_ramp_gain(index: usize) -> f32 {
    let fraction = index.min(RAMP_SAMPLE_COUNT) as f32 / RAMP_SAMPLE_COUNT as f32;
    fraction * fraction * (3.0 - 2.0 * fraction)
}

fn apply_ramp<'a>(samples: impl Iterator<Item = &'a mut f32>) {
    for (index, sample) in samples.take(RAMP_SAMPLE_COUNT).enumerate() {
        *sample *= get_ramp_gain(index);
    }
}

/// Fades in the first 2.5 ms of `samples`.
pub fn apply_fade_in(samples: &mut [f32]) {
    apply_ramp(samples.iter_mut());
}

/// Fades out the last 2.5 ms of `samples`.
pub fn apply_fade_out(samples: &mut [f32]) {
    apply_ramp(samples.iter_mut().rev());
}

/// Cross-fades from the last output value to the signal after a discontinuity. It holds a single
/// sample that was already played, so it cannot leak audio from before the discontinuity.
#[derive(Debug)]
pub(crate) struct Declicker {
    last_output: f32,
    held_value: f32,
    ramp_index: usize,
}

impl Default for Declicker {
    fn default() -> Self {
        Self { last_output: 0.0, held_value: 0.0, ramp_index: RAMP_SAMPLE_COUNT }
    }
}

impl Declicker {
    pub fn mark_discontinuity(&mut self) {
        self.held_value = self.last_output;
        self.ramp_index = 0;
    }

    pub fn process_block(&mut self, samples: &mut [f32]) {
        for sample in samples.iter_mut().take(RAMP_SAMPLE_COUNT - self.ramp_index) {
            *sample = self.process_sample(*sample);
        }
        self.last_output = samples.last().copied().unwrap_or(self.last_output);
    }

    pub fn process_sample(&mut self, sample: f32) -> f32 {
        self.last_output = sample;
        if self.ramp_index < RAMP_SAMPLE_COUNT {
            self.ramp_index += 1;
            let gain = get_ramp_gain(self.ramp_index);
            self.last_output = sample * gain + self.held_value * (1.0 - gain);
        }
        self.last_output
    }
}
