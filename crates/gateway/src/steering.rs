//! Lets the kernel tell the gateway's QUIC datagrams from those of nodes and headsets, so that both
//! use one UDP port.

use std::time::Duration;

use libc::{
    BPF_ABS, BPF_B, BPF_IND, BPF_JEQ, BPF_JGE, BPF_JMP, BPF_K, BPF_LD, BPF_MISC, BPF_RET, BPF_TAX,
    BPF_W,
};
use quayvox_transport::quic::CONNECTION_ID_LENGTH;
use quinn_proto::{ConnectionId, ConnectionIdGenerator};

/// Starts each of the gateway's connection ids. One in 2^32 of the relay's own ids does too; that
/// connection times out, and is dialled again.
const CONNECTION_ID_PREFIX: [u8; 4] = *b"qvwt";

/// Returns classic BPF instructions for a QUIC datagram. They return `socket_index` for the
/// gateway's, and continue with the following instruction for any other.
///
/// A short header has the gateway's connection id. In a long header the client may have chosen that
/// id, so the length of the source id decides: it is 0 in Chromium, and 3 in Firefox.
pub fn build_steering_instructions(socket_index: u32) -> [libc::sock_filter; 9] {
    [
        (BPF_LD | BPF_B | BPF_ABS, 0, 0, 0),
        (BPF_JMP | BPF_JGE | BPF_K, 2, 0, 0x80),
        (BPF_LD | BPF_W | BPF_ABS, 0, 0, 1),
        (BPF_JMP | BPF_JEQ | BPF_K, 4, 5, u32::from_be_bytes(CONNECTION_ID_PREFIX)),
        (BPF_LD | BPF_B | BPF_ABS, 0, 0, 5),
        (BPF_MISC | BPF_TAX, 0, 0, 0),
        (BPF_LD | BPF_B | BPF_IND, 0, 0, 6),
        (BPF_JMP | BPF_JEQ | BPF_K, 1, 0, CONNECTION_ID_LENGTH as u32),
        (BPF_RET | BPF_K, 0, 0, socket_index),
    ]
    .map(|(code, jt, jf, k)| libc::sock_filter { code: code as u16, jt, jf, k })
}

pub(crate) struct PrefixedIdGenerator;

impl ConnectionIdGenerator for PrefixedIdGenerator {
    fn generate_cid(&mut self) -> ConnectionId {
        ConnectionId::new([CONNECTION_ID_PREFIX, rand::random(), rand::random()].as_flattened())
    }

    fn cid_len(&self) -> usize {
        3 * CONNECTION_ID_PREFIX.len()
    }

    fn cid_lifetime(&self) -> Option<Duration> {
        None
    }
}
