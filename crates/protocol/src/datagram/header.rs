//! The cleartext header, which is also the AES-GCM nonce and is therefore authenticated.

use bytes::{Buf, BufMut};

use super::DatagramError;

/// The first byte of each voice datagram, apart from `SECOND_LINK_FLAG`.
pub const DATAGRAM_VERSION: u8 = 1;
const SECOND_LINK_FLAG: u8 = 0x20;
pub(super) const HEADER_SIZE: usize = 12;
const COUNTER_SIZE: usize = 6;

/// A restarted relay's answer to a session that it lacks: a bare header with an unassigned index.
/// It is not authenticated, so it only lets a headset dial sooner a relay that is silent anyway.
pub const SESSION_RESET: [u8; HEADER_SIZE] =
    [DATAGRAM_VERSION, 0, 0x7f, 0xff, 0xff, 0xfd, 0, 0, 0, 0, 0, 0];

/// Distinguishes voice from QUIC, whose first byte always has bit 0x40 or 0x80 set.
#[inline]
pub fn is_voice_datagram(datagram: &[u8]) -> bool {
    datagram.first().is_some_and(|byte| byte & 0xc0 == 0)
}

/// One of a headset's local links. The first is preferred, and is a trunk's only one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub enum LinkIndex {
    #[default]
    First,
    Second,
}

impl LinkIndex {
    pub const ALL: [Self; 2] = [Self::First, Self::Second];

    /// Returns the link that a voice `datagram` is sealed for.
    #[inline]
    pub fn from_datagram(datagram: &[u8]) -> Self {
        Self::ALL[usize::from(datagram.first().is_some_and(|byte| byte & SECOND_LINK_FLAG != 0))]
    }

    pub fn as_slice(self) -> &'static [Self] {
        &Self::ALL[self as usize..][..1]
    }

    pub fn get_other(self) -> Self {
        Self::ALL[1 - self as usize]
    }
}

/// Identifies a link at its receiver, which assigns it and sends it in a reliable message.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SessionAddress {
    pub worker: u8,
    pub index: u32,
}

impl SessionAddress {
    /// Returns the form that reliable messages carry.
    pub const fn to_bits(self) -> u64 {
        (self.index as u64) << 8 | self.worker as u64
    }

    pub const fn from_bits(bits: u64) -> Self {
        Self { worker: bits as u8, index: (bits >> 8) as u32 }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Header {
    pub link: LinkIndex,
    pub session: SessionAddress,
    /// 48 bits: 8 years at a million datagrams per second on one connection.
    pub counter: u64,
}

impl Header {
    #[inline]
    pub fn parse(mut datagram: &[u8]) -> Result<Self, DatagramError> {
        let link = LinkIndex::from_datagram(datagram);
        let version = datagram.try_get_u8()? & !SECOND_LINK_FLAG;
        if version != DATAGRAM_VERSION {
            return Err(DatagramError::UnsupportedVersion(version));
        }
        let session =
            SessionAddress { worker: datagram.try_get_u8()?, index: datagram.try_get_u32()? };
        Ok(Self { link, session, counter: datagram.try_get_uint(COUNTER_SIZE)? })
    }

    #[inline]
    pub(super) fn encode(self) -> [u8; HEADER_SIZE] {
        let mut bytes = [0; HEADER_SIZE];
        let mut output = &mut bytes[..];
        output.put_u8(DATAGRAM_VERSION | (SECOND_LINK_FLAG * self.link as u8));
        output.put_u8(self.session.worker);
        output.put_u32(self.session.index);
        output.put_uint(self.counter, COUNTER_SIZE);
        bytes
    }
}
