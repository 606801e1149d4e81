//! The records with which a third relay carries a trunk's datagrams. They stay sealed with the
//! keys of the trunk's two ends.

use bytes::{Buf, BufMut};
use quayvox_routing::NodeId;

use crate::datagram::{DatagramError, DatagramWriter, MIN_EXTENSION_KIND, Record, Records};
use crate::machine::MAX_DATAGRAM_SIZE;

const ROUTING_KIND: u8 = MIN_EXTENSION_KIND + 2;
const DESTINATION_KIND: u8 = MIN_EXTENSION_KIND + 3;
const SEGMENT_KIND: u8 = MIN_EXTENSION_KIND + 4;

/// What `encapsulate_datagram` and the outer datagram's header and tag add.
pub const ENCAPSULATION_SIZE: usize = 52;

/// How a datagram travels. It is the first record, and absent if it is the default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Routing {
    /// The relay that carries it.
    pub via: Option<NodeId>,
    /// It repeats a heartbeat, to test a path that is not in use.
    pub is_probe: bool,
}

impl Routing {
    pub fn write_record(&self, writer: &mut DatagramWriter<'_>) {
        if *self != Self::default() {
            let mut body = [u8::from(self.is_probe); 5];
            (&mut body[1..]).put_u32(self.via.map_or(0, |node| node.0));
            let size = if self.via.is_some() { body.len() } else { 1 };
            writer.push(&Record::Extension { kind: ROUTING_KIND, body: &body[..size] });
        }
    }

    pub fn from_records(mut records: Records<'_>) -> Result<Self, DatagramError> {
        let Some(Ok(Record::Extension { kind: ROUTING_KIND, mut body })) = records.next() else {
            return Ok(Self::default());
        };
        Ok(Self { is_probe: body.try_get_u8()? & 1 == 1, via: body.try_get_u32().ok().map(NodeId) })
    }
}

/// Fills the empty `writer` with `datagram`, which must leave `ENCAPSULATION_SIZE` bytes free.
pub fn encapsulate_datagram(writer: &mut DatagramWriter<'_>, destination: NodeId, datagram: &[u8]) {
    writer.push(&Record::Extension { kind: DESTINATION_KIND, body: &destination.0.to_be_bytes() });
    for body in datagram.chunks(u8::MAX.into()) {
        let is_written = writer.push(&Record::Extension { kind: SEGMENT_KIND, body });
        debug_assert!(is_written, "a datagram of {} bytes does not fit", datagram.len());
    }
}

/// A datagram that its receiver passes on unchanged.
pub struct EncapsulatedDatagram {
    pub destination: NodeId,
    length: usize,
    bytes: [u8; MAX_DATAGRAM_SIZE],
}

impl EncapsulatedDatagram {
    /// Returns `None` if `records` are not the result of `encapsulate_datagram`.
    #[inline]
    pub fn from_records(mut records: Records<'_>) -> Option<Self> {
        let Record::Extension { kind: DESTINATION_KIND, mut body } = records.next()?.ok()? else {
            return None;
        };
        let destination = NodeId(body.try_get_u32().ok()?);
        let (mut length, mut bytes) = (0, [0; MAX_DATAGRAM_SIZE]);
        for record in records {
            if let Record::Extension { kind: SEGMENT_KIND, body } = record.ok()? {
                bytes.get_mut(length..length + body.len())?.copy_from_slice(body);
                length += body.len();
            }
        }
        Some(Self { destination, length, bytes })
    }

    pub fn as_bytes(&self) -> &[u8] {
        &self.bytes[..self.length]
    }
}
