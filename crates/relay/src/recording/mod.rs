//! The relay's part of recording: forwarders copy frames, and the coordinator sends them to
//! recorders together with presence and the headsets' receipts. See `journal/recording.md`.

mod burst_offsets;
mod feed;
mod feed_clock;
mod presence_log;
mod recorder_link;
mod tap;

pub(crate) use feed::RecorderFeed;
pub(crate) use tap::FrameTap;
