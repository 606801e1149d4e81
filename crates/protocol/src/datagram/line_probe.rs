//! The only datagram that needs no session: a bare header, which a relay reflects. With it a headset
//! measures the line to another site before it spends a handshake on that line.

use super::header::HEADER_SIZE;
use super::{Header, LinkIndex, SessionAddress};

/// Session indices that no relay and no headset assigns.
const REQUEST_INDEX: u32 = 0x7fff_ffff;
const REPLY_INDEX: u32 = 0x7fff_fffe;
/// That of a handshake's first datagram.
const PADDED_SIZE: usize = 1200;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LineProbe {
    pub is_reply: bool,
    pub token: u32,
}

impl LineProbe {
    /// Returns `None` for any other datagram.
    #[inline]
    pub fn parse(datagram: &[u8]) -> Option<Self> {
        let Header { session, counter, .. } = matches!(datagram.len(), HEADER_SIZE | PADDED_SIZE)
            .then(|| Header::parse(datagram))?
            .ok()?;
        let probe = Self { is_reply: session.index == REPLY_INDEX, token: counter as u32 };
        (probe.is_reply || session.index == REQUEST_INDEX).then_some(probe)
    }

    /// Returns the datagram's length.
    pub fn write_datagram(self, buffer: &mut [u8], is_padded: bool) -> usize {
        let length = if is_padded { PADDED_SIZE } else { HEADER_SIZE };
        buffer[..HEADER_SIZE].copy_from_slice(&self.encode());
        buffer[HEADER_SIZE..length].fill(0);
        length
    }

    pub fn encode(self) -> [u8; HEADER_SIZE] {
        self.encode_for_link(LinkIndex::First)
    }

    pub fn encode_for_link(self, link: LinkIndex) -> [u8; HEADER_SIZE] {
        let session = SessionAddress {
            worker: 0,
            index: if self.is_reply { REPLY_INDEX } else { REQUEST_INDEX },
        };
        Header { link, session, counter: self.token.into() }.encode()
    }
}
