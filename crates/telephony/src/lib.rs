//! The telephone side of the bridge. All PCM is mono `f32` at 48 kHz.
//!
//! [`media`] converts between RTP and PCM, and does no I/O. [`RtpSocket`] connects it to the network.
//! [`sip`] sets up calls, each of which has such a socket.

pub mod media;
mod rtp_socket;
pub mod sip;

pub use media::{
    Codec, DropReason, MediaError, PayloadFormat, ReceiverCounters, RtpReceiver, RtpSender,
    SourceFilter, SrtpKey, SrtpSuite,
};
pub use rtp_socket::RtpSocket;
