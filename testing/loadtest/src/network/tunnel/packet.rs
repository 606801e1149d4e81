//! A tunnel packet is a sequence of records, each of which holds one datagram.

use quayvox_harness::HarnessTime;
use serde::{Deserialize, Serialize};

/// Fits an MTU of 1,500 bytes over IPv6.
pub const MAX_PACKET_SIZE: usize = 1452;

/// A headset's socket, among those of its thread.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SocketId {
    pub device_index: usize,
    /// Changes with each new socket of the device.
    pub generation: u8,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TunnelDatagram {
    pub socket: SocketId,
    pub node_index: usize,
    /// When the link model delivers an uplink datagram, or when the relay sent a downlink one.
    pub relay_time: HarnessTime,
    /// The relay's mark; false for an uplink datagram, which has already crossed the radio.
    pub is_best_effort: bool,
    pub payload: Box<[u8]>,
}

/// Appends `datagram` to `packet`. If it does not fit, `send_packet` first gets the earlier records.
pub fn append_datagram(
    packet: &mut Vec<u8>,
    datagram: &TunnelDatagram,
    send_packet: impl FnOnce(&[u8]),
) {
    let mut buffer = [0; MAX_PACKET_SIZE];
    let record = postcard::to_slice(datagram, &mut buffer).expect("one datagram fits a packet");
    if packet.len() + record.len() > MAX_PACKET_SIZE {
        send_packet(packet);
        packet.clear();
    }
    packet.extend_from_slice(record);
}

/// Ends at the first malformed record.
pub fn iter_datagrams(mut packet: &[u8]) -> impl Iterator<Item = TunnelDatagram> {
    std::iter::from_fn(move || {
        let (datagram, remainder) = postcard::take_from_bytes(packet).ok()?;
        packet = remainder;
        Some(datagram)
    })
}

#[cfg(test)]
mod tests {
    use quayvox_protocol::machine::MAX_DATAGRAM_SIZE;

    use super::*;

    #[test]
    fn packets_preserve_datagrams_of_every_size_in_order() {
        let create_datagram = |size: usize| TunnelDatagram {
            socket: SocketId { device_index: usize::MAX, generation: 1 },
            node_index: size,
            relay_time: HarnessTime(size as u64),
            is_best_effort: size.is_multiple_of(2),
            payload: vec![size as u8; size].into(),
        };
        let datagrams: Vec<_> = (0..=MAX_DATAGRAM_SIZE).map(create_datagram).collect();
        let (mut packets, mut packet) = (Vec::new(), Vec::new());
        for datagram in &datagrams {
            append_datagram(&mut packet, datagram, |full| packets.push(full.to_vec()));
        }
        packets.push(packet);
        assert!(packets.iter().all(|packet| packet.len() <= MAX_PACKET_SIZE));
        assert!(iter_datagrams(&packets[0]).count() > 30);
        assert!(packets.iter().flat_map(|packet| iter_datagrams(packet)).eq(datagrams));
    }
}
