//! The record that proves a trunk's liveness.

use std::time::Duration;

use prost::Message;

use crate::access::WireRevision;
use crate::datagram::{DatagramError, DatagramWriter, MIN_EXTENSION_KIND, Record};

#[derive(Clone, Copy, PartialEq, Eq, Message)]
pub struct Heartbeat {
    /// The sender's applied revision.
    #[prost(message, optional, tag = "1")]
    pub revision: Option<WireRevision>,
    /// False while the sender is recovering.
    #[prost(bool, tag = "2")]
    pub is_current: bool,
    /// The sender can copy frames from other sites to all listeners of its own site.
    #[prost(bool, tag = "3")]
    pub accepts_ingress: bool,
    /// The sender has stopped receiving from its headsets, so their standby relays take over.
    #[prost(bool, tag = "4")]
    pub has_lost_headsets: bool,
    /// The sender receives this trunk's datagrams, and has a clock estimate for it.
    #[prost(bool, tag = "5")]
    pub is_receiving: bool,
    /// Speech depends on the recipient, which therefore sends heartbeats at the fast rate.
    #[prost(bool, tag = "6")]
    pub requests_fast_rate: bool,
    /// The recipient's heartbeat is overdue, and it sends one at once.
    #[prost(bool, tag = "7")]
    pub requests_reply: bool,
    /// The line is nearly full, so the recipient sends `Feedback` for each batch that it receives.
    #[prost(bool, tag = "8")]
    pub requests_feedback: bool,
    /// The relay through which the recipient must send, because the direct path delivers nothing.
    #[prost(uint32, optional, tag = "9")]
    pub detour: Option<u32>,
    /// This trunk within a site loses datagrams, so the recipient sends each frame twice.
    #[prost(bool, tag = "10")]
    pub requests_copies: bool,
    /// The sender tells headsets when the recipient falls silent, so the recipient sends some
    /// datagram every 20 ms, unless the line is limited.
    #[prost(bool, tag = "14")]
    pub requests_keep_alives: bool,
    /// Several relays of the sender's site have just failed. They may be the recipient's ingresses,
    /// so it sends its frames for that site to the sender too.
    #[prost(bool, tag = "15")]
    pub requests_frames: bool,
    /// At the fast rate within a site, the sender's next datagram follows within this time. 0 gives
    /// no such bound.
    #[prost(uint32, tag = "11")]
    pub max_silence_millis: u32,
    /// The time that the sender has recently lost in stalls.
    #[prost(uint32, tag = "12")]
    pub stall_cost_millis: u32,
    /// The sender takes the recipient for stalled, and redirects its talkers.
    #[prost(bool, tag = "13")]
    pub covers_stall: bool,
    /// For lack of CPU time, the sender has recently left some listeners of a stalled relay out.
    #[prost(bool, tag = "16")]
    pub has_shed_cover: bool,
}

impl Heartbeat {
    pub const RECORD_KIND: u8 = MIN_EXTENSION_KIND;
    const MAX_SIZE: usize = 80;

    pub fn get_max_silence(&self) -> Option<Duration> {
        (self.max_silence_millis > 0).then(|| Duration::from_millis(self.max_silence_millis.into()))
    }

    /// Returns false if the record does not fit.
    pub fn write_record(&self, writer: &mut DatagramWriter<'_>) -> bool {
        let mut buffer = [0; Self::MAX_SIZE];
        self.encode_raw(&mut &mut buffer[..]);
        writer.push(&Record::Extension {
            kind: Self::RECORD_KIND,
            body: &buffer[..self.encoded_len()],
        })
    }

    pub fn parse(body: &[u8]) -> Result<Self, DatagramError> {
        Self::decode(body).map_err(|_| DatagramError::Malformed)
    }
}
