//! A reliable connection between two relays that a third one carries.

use bytes::Bytes;
use prost::Message;
use ring::hmac;

use crate::transport::VoiceKeys;

#[derive(Clone, PartialEq, Message)]
pub struct TunnelMessage {
    /// Drawn by the relay that opens the tunnel.
    #[prost(fixed64, tag = "1")]
    pub id: u64,
    /// `None` closes or refuses the tunnel.
    #[prost(oneof = "TunnelBody", tags = "2, 3, 4, 5")]
    pub body: Option<TunnelBody>,
}

#[derive(Clone, PartialEq, prost::Oneof)]
pub enum TunnelBody {
    /// To the carrier. `peer` is the destination.
    #[prost(message, tag = "2")]
    Request(TunnelSetup),
    /// From the carrier. `peer` is the relay that has sent the request.
    #[prost(message, tag = "3")]
    Offer(TunnelSetup),
    #[prost(bytes = "bytes", tag = "4")]
    Data(Bytes),
    #[prost(bytes = "bytes", tag = "5")]
    BulkData(Bytes),
}

#[derive(Clone, PartialEq, Message)]
#[prost(skip_debug)]
pub struct TunnelSetup {
    #[prost(uint32, tag = "1")]
    pub peer: u32,
    /// The requester's sending key, then its receiving key.
    #[prost(bytes = "vec", tag = "2")]
    keys: Vec<u8>,
    /// The carrier already passes datagrams to the destination, so it connects to it if necessary.
    #[prost(bool, tag = "3")]
    pub is_reachable: bool,
}

impl TunnelSetup {
    /// Derives the keys from those of the connection to the carrier. `serial` must not repeat on it.
    pub fn new(peer: u32, is_reachable: bool, carrier_keys: &VoiceKeys, serial: u64) -> Self {
        let secret = hmac::Key::new(hmac::HMAC_SHA256, &carrier_keys.send);
        let keys = hmac::sign(&secret, format!("tunnel {serial}").as_bytes()).as_ref().to_vec();
        Self { peer, keys, is_reachable }
    }

    /// Returns `None` if the message is malformed.
    pub fn get_keys(&self, is_requester: bool) -> Option<VoiceKeys> {
        let (&[first, second], _) = self.keys.as_chunks() else { return None };
        let [send, receive] = if is_requester { [first, second] } else { [second, first] };
        Some(VoiceKeys { send, receive })
    }
}

impl std::fmt::Debug for TunnelSetup {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("TunnelSetup").field("peer", &self.peer).finish_non_exhaustive()
    }
}
