//! The only datagram that needs no session: a bare header, which a relay reflects. With it a headset
//! measures the line to another site before it spends a handshake on that line.

use super::header::HEADER_SIZE;
use super::{Header, LinkIndex, SessionAddress};

/// Session indices that no relay and no headset assigns.
const REQUEST_INDEX: u32 = 0x7fff_ffff;
const REPLY_INDEX: u32 = 0x7fff_fffe;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LineProbe {
    pub is_reply: bool,
    pub token: u32,
}

impl LineProbe {
    /// Returns `None` for any other datagram.
    #[inline]
    pub fn parse(datagram: &[u8]) -> Option<Self> {
        let Header { session, counter, .. } =
            (datagram.len() == HEADER_SIZE).then(|| Header::parse(datagram))?.ok()?;
        let probe = Self { is_reply: session.index == REPLY_INDEX, token: counter as u32 };
        (probe.is_reply || session.index == REQUEST_INDEX).then_some(probe)
    }

    pub fn encode(self) -> [u8; HEADER_SIZE] {
        let session = SessionAddress {
            worker: 0,
            index: if self.is_reply { REPLY_INDEX } else { REQUEST_INDEX },
        };
        Header { link: LinkIndex::First, session, counter: self.token.into() }.encode()
    }
}
