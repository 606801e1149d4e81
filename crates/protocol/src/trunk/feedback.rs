//! The record from which a sender estimates the queueing and the loss of its own direction.

use bytes::{Buf, BufMut};

use crate::datagram::{DatagramError, DatagramWriter, MIN_EXTENSION_KIND, Record};

/// Describes the latest datagram of the opposite direction. Probes (`Routing::is_probe`) do not count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Feedback {
    /// The low 32 bits of that datagram's `sent_at`.
    pub sent_at_micros: u32,
    /// The low 32 bits of its arrival, on the clock of this record's sender.
    pub received_at_micros: u32,
    /// The wrapping total of received datagrams.
    pub received_count: u16,
}

impl Feedback {
    pub const RECORD_KIND: u8 = MIN_EXTENSION_KIND + 1;

    /// Returns false if the record does not fit.
    pub fn write_record(&self, writer: &mut DatagramWriter<'_>) -> bool {
        let mut body = [0; 10];
        let mut output = &mut body[..];
        output.put_u32(self.sent_at_micros);
        output.put_u32(self.received_at_micros);
        output.put_u16(self.received_count);
        writer.push(&Record::Extension { kind: Self::RECORD_KIND, body: &body })
    }

    pub fn parse(mut body: &[u8]) -> Result<Self, DatagramError> {
        Ok(Self {
            sent_at_micros: body.try_get_u32()?,
            received_at_micros: body.try_get_u32()?,
            received_count: body.try_get_u16()?,
        })
    }
}
