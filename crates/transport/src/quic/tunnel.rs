//! Carries a headset's datagrams in WebTransport datagrams, which can be too small for them.
//!
//! Each fragment starts with one byte. 0 precedes a whole datagram. Otherwise bits 1 to 7 are the
//! datagram's id, from 1 to 127, and bit 0 is set in the second of its two fragments.

use quayvox_protocol::machine::MAX_DATAGRAM_SIZE;

/// The URL path of a tunnel, which has the version of this format.
pub const TUNNEL_PATH: &str = "/tunnel/1";
/// Firefox starts with a limit of 1,024 bytes for a WebTransport datagram.
const MAX_FRAGMENT_PAYLOAD_SIZE: usize = 1000;

/// One end of a tunnel.
#[derive(Default)]
pub struct TunnelCodec {
    last_sent_id: u8,
    /// A fragment, header included, whose counterpart has not arrived.
    unpaired_fragment: Vec<u8>,
}

impl TunnelCodec {
    /// Returns the fragments of `datagram`, which has at most `MAX_DATAGRAM_SIZE` bytes.
    pub fn encode_datagram<'a>(
        &mut self,
        datagram: &'a [u8],
    ) -> impl Iterator<Item = Vec<u8>> + use<'a> {
        let mut header = 0;
        if datagram.len() > MAX_FRAGMENT_PAYLOAD_SIZE {
            self.last_sent_id = self.last_sent_id % 127 + 1;
            header = self.last_sent_id << 1;
        }
        let payloads = datagram.chunks(MAX_FRAGMENT_PAYLOAD_SIZE).zip([0, 1]);
        payloads.map(move |(payload, index)| [&[header | index], payload].concat())
    }

    /// Returns the datagram that `fragment` completes.
    pub fn decode_fragment(&mut self, fragment: &[u8]) -> Option<Vec<u8>> {
        let (&header, payload) = fragment.split_first()?;
        let datagram = match self.unpaired_fragment.split_first() {
            _ if header == 0 => payload.to_vec(),
            Some((&other_header, other_payload)) if other_header == header ^ 1 => {
                let mut payloads = [payload, other_payload];
                payloads.rotate_left(usize::from(header & 1));
                let datagram = payloads.concat();
                self.unpaired_fragment.clear();
                datagram
            }
            _ => {
                fragment.clone_into(&mut self.unpaired_fragment);
                return None;
            }
        };
        (1..=MAX_DATAGRAM_SIZE).contains(&datagram.len()).then_some(datagram)
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::seq::SliceRandom;
    use rand::{RngExt, SeedableRng};

    use super::*;

    fn draw_bytes(rng: &mut SmallRng, max_length: usize) -> Vec<u8> {
        (0..rng.random_range(1..=max_length)).map(|_| rng.random()).collect()
    }

    #[test]
    fn delivers_exactly_the_datagrams_whose_fragments_all_arrive() {
        let mut rng = SmallRng::seed_from_u64(1);
        let (mut sender, mut receiver) = (TunnelCodec::default(), TunnelCodec::default());
        for _ in 0..5000 {
            let datagram = draw_bytes(&mut rng, MAX_DATAGRAM_SIZE);
            let mut fragments: Vec<_> = sender.encode_datagram(&datagram).collect();
            assert!(fragments.iter().all(|fragment| fragment.len() < 1024));
            let sent_count = fragments.len();
            fragments.shuffle(&mut rng);
            fragments.retain(|_| rng.random_bool(0.8));
            let decoded: Vec<_> =
                fragments.iter().filter_map(|bytes| receiver.decode_fragment(bytes)).collect();
            let expected = Vec::from_iter((fragments.len() == sent_count).then_some(datagram));
            assert_eq!(decoded, expected);
        }
    }

    #[test]
    fn random_fragments_yield_no_oversized_datagram() {
        let (mut rng, mut receiver) = (SmallRng::seed_from_u64(2), TunnelCodec::default());
        for _ in 0..5000 {
            let mut fragment = draw_bytes(&mut rng, 1500);
            fragment[0] %= 4;
            let length = receiver.decode_fragment(&fragment).map_or(1, |datagram| datagram.len());
            assert!((1..=MAX_DATAGRAM_SIZE).contains(&length));
        }
    }
}
