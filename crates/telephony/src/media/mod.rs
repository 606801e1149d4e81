//! Conversion between RTP packets and PCM, without I/O. See `journal/telephone-calls.md`.

mod codec;
mod concealer;
mod delay_estimator;
mod jitter_buffer;
mod receiver;
mod resampler;
mod sender;
mod source_latch;
mod srtp;

pub use codec::{Codec, PayloadFormat};
pub use receiver::{DropReason, ReceiverCounters, RtpReceiver};
pub use sender::RtpSender;
pub use source_latch::SourceFilter;
pub use srtp::{SrtpKey, SrtpSuite};

/// A library could not create its state.
#[derive(Debug, thiserror::Error)]
#[error("cannot create the {component}: {cause}")]
pub struct MediaError {
    component: &'static str,
    cause: String,
}

impl MediaError {
    fn new(component: &'static str, cause: impl ToString) -> Self {
        Self { component, cause: cause.to_string() }
    }
}
