//! Mumble 1.3's UDP voice protocol.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use quayvox_protocol::machine::Transmit;
use quayvox_protocol::time::LocalTime;

use super::ocb2::{Direction, Ocb2};
use super::{PORT, SERVER_IP};
use crate::clients::{PAYLOAD_SIZE, Participant};

const PING_TYPE: u8 = 1 << 5;
const OPUS_TYPE: u8 = 4 << 5;
const TYPE_MASK: u8 = 7 << 5;
pub const WHISPER_TARGET: u8 = 1;
/// The low byte of the nonce, and three bytes of the tag.
const HEADER_SIZE: usize = 4;
const MAX_PING_INTERVAL: Duration = Duration::from_millis(500);

pub struct VoiceClient {
    /// 0 is the user's channel.
    pub target: u8,
    cipher: Ocb2,
    send_nonce: u128,
    receive_nonce: u128,
    /// The server learns the client's UDP address from a ping. `None` once one is answered.
    ping_time: Option<LocalTime>,
    plaintexts: VecDeque<Vec<u8>>,
}

impl VoiceClient {
    pub fn new(key: [u8; 16], send_nonce: [u8; 16], receive_nonce: [u8; 16]) -> Self {
        Self {
            target: 0,
            cipher: Ocb2::new(key),
            send_nonce: u128::from_le_bytes(send_nonce),
            receive_nonce: u128::from_le_bytes(receive_nonce),
            ping_time: Some(LocalTime::default()),
            plaintexts: VecDeque::new(),
        }
    }
}

impl Participant for VoiceClient {
    fn handle_datagram(
        &mut self,
        _: LocalTime,
        _: SocketAddr,
        datagram: &mut [u8],
        deliver: &mut dyn FnMut(&[u8]),
    ) {
        let Some((header, body)) = datagram.split_first_chunk_mut::<HEADER_SIZE>() else { return };
        let distance = header[0].wrapping_sub(self.receive_nonce as u8) as i8;
        let nonce = self.receive_nonce.wrapping_add_signed(distance.into());
        if !self.cipher.transform_message(Direction::Decrypt, nonce, body).starts_with(&header[1..])
        {
            return;
        }
        (self.receive_nonce, self.ping_time) = (nonce, None);
        if body.first().is_some_and(|header| header & TYPE_MASK == OPUS_TYPE) {
            deliver(&body[body.len().saturating_sub(PAYLOAD_SIZE)..]);
        }
    }

    fn is_ready(&self) -> bool {
        self.ping_time.is_none()
    }

    fn capture_frame(&mut self, _: LocalTime, payload: &[u8]) {
        // A 14-bit varint. The server copies the sequence number without reading it.
        let [high, low] = (0x8000 | (self.send_nonce as u16 & 0x3fff)).to_be_bytes();
        self.plaintexts.push_back(
            [&[OPUS_TYPE | self.target, high, low, payload.len() as u8], payload].concat(),
        );
    }

    fn poll_transmit(&mut self, _: LocalTime, buffer: &mut [u8]) -> Option<Transmit> {
        let plaintext = self.plaintexts.pop_front()?;
        let length = HEADER_SIZE + plaintext.len();
        let (header, body) = buffer[..length].split_at_mut(HEADER_SIZE);
        body.copy_from_slice(&plaintext);
        self.send_nonce = self.send_nonce.wrapping_add(1);
        let tag = self.cipher.transform_message(Direction::Encrypt, self.send_nonce, body);
        header.copy_from_slice(&[self.send_nonce as u8, tag[0], tag[1], tag[2]]);
        Some(Transmit { destination: (SERVER_IP, PORT).into(), length })
    }

    fn handle_timeout(&mut self, now: LocalTime) {
        self.plaintexts.push_back(vec![PING_TYPE, 1]);
        self.ping_time = Some(now + MAX_PING_INTERVAL.mul_f32(rand::random_range(0.1..1.0)));
    }

    fn poll_timeout(&self) -> Option<LocalTime> {
        self.ping_time
    }
}
