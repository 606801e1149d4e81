//! The interface of an echo canceller, so that a client without one need not link it.

use std::time::Duration;

pub trait EchoFilter: Send {
    /// Takes every block that goes to the loudspeaker, silent ones too.
    fn record_output(&mut self, samples: &[f32]);

    /// Takes every microphone block, and appends the samples that are ready to `output`.
    fn filter_input(&mut self, samples: &[f32], output: &mut Vec<f32>);

    /// Returns the number of input samples that wait for a whole block.
    fn get_pending_sample_count(&self) -> usize;

    /// Returns the delay of the output, apart from the pending samples.
    fn get_delay(&self) -> Duration;

    /// Replaces with silence the input that has not been output yet.
    fn discard_input(&mut self);
}
