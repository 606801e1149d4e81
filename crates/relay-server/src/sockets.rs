//! One UDP port, split by the kernel into a socket for each worker, one for QUIC and one for browsers.

use std::io;
use std::net::{SocketAddr, UdpSocket};

use libc::{BPF_A, BPF_ABS, BPF_ALU, BPF_B, BPF_JGE, BPF_JMP, BPF_K, BPF_LD, BPF_MOD, BPF_RET};
use nix::sys::socket::{setsockopt, sockopt};
use quayvox_node::udp::{
    allow_fragmentation, bind_client_socket, bind_socket, create_server_socket,
    enable_reply_addresses,
};

pub(crate) struct SocketGroup {
    /// Socket `i` receives the voice datagrams for worker `i`.
    pub voice: Vec<UdpSocket>,
    pub quic: UdpSocket,
    pub gateway: UdpSocket,
}

pub(crate) fn bind_socket_group(
    address: SocketAddr,
    worker_count: usize,
) -> io::Result<SocketGroup> {
    // An exclusive bind fails if the port is taken; SO_REUSEPORT would share it with that process.
    let address = bind_client_socket(address)?.local_addr()?;
    let bind_member = || {
        let socket = create_server_socket(address)?;
        socket.set_reuse_port(true)?;
        bind_socket(socket, address).and_then(enable_reply_addresses)
    };
    // The filter returns an index into the group, whose order is the order of binding.
    let voice = (0..worker_count).map(|_| bind_member()).collect::<io::Result<_>>()?;
    let quic = bind_member()?;
    let gateway = bind_member()?;
    allow_fragmentation(&gateway)?;
    let mut instructions = create_steering_filter(worker_count as u32);
    let program =
        libc::sock_fprog { len: instructions.len() as u16, filter: instructions.as_mut_ptr() };
    setsockopt(&quic, sockopt::AttachReusePortCbpf, &program)?;
    Ok(SocketGroup { voice, quic, gateway })
}

/// `if payload[0] >= 0x40 { worker_count } else { payload[1] % worker_count }` in classic BPF,
/// which needs no privileges. A load past the end of the payload returns 0.
/// The gateway's socket takes its own datagrams from the QUIC branch.
fn create_steering_filter(worker_count: u32) -> Vec<libc::sock_filter> {
    let [voice_instructions @ .., quic_instruction] = [
        (BPF_LD | BPF_B | BPF_ABS, 0, 0),
        (BPF_JMP | BPF_JGE | BPF_K, 3, 0x40),
        (BPF_LD | BPF_B | BPF_ABS, 0, 1),
        (BPF_ALU | BPF_MOD | BPF_K, 0, worker_count),
        (BPF_RET | BPF_A, 0, 0),
        (BPF_RET | BPF_K, 0, worker_count),
    ]
    .map(|(code, jt, k)| libc::sock_filter { code: code as u16, jt, jf: 0, k });
    let gateway = quayvox_gateway::steering::build_steering_instructions(worker_count + 1);
    [&voice_instructions[..], &gateway, &[quic_instruction]].concat()
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn steers_each_datagram_to_its_socket() {
        let group = bind_socket_group(([127, 0, 0, 1], 0).into(), 3).unwrap();
        let client = UdpSocket::bind("127.0.0.1:0").unwrap();
        let cases: [(&[u8], _); 9] = [
            (&[1, 0, 9], &group.voice[0]),
            (&[1, 2, 9], &group.voice[2]),
            (&[1, 4, 9], &group.voice[1]),
            (&[1], &group.voice[0]),
            (b"\x40qvwx", &group.quic),
            (b"\x40qvwt", &group.gateway),
            (&[0xc3, 0, 0, 0, 1, 2, 0, 0, 8], &group.quic),
            (&[0xc3, 0, 0, 0, 1, 2, 8, 8, 0], &group.gateway),
            (&[0xc3, 0, 0, 0, 1, 0, 3], &group.gateway),
        ];
        for (payload, socket) in cases {
            client.send_to(payload, group.quic.local_addr().unwrap()).unwrap();
            socket.set_nonblocking(false).unwrap();
            socket.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
            let mut buffer = [0; 16];
            let length = socket.recv(&mut buffer).unwrap();
            assert_eq!(&buffer[..length], payload);
        }
    }

    #[test]
    fn refuses_port_of_another_group() {
        let group = bind_socket_group(([127, 0, 0, 1], 0).into(), 1).unwrap();
        let result = bind_socket_group(group.quic.local_addr().unwrap(), 1);
        assert_eq!(result.err().map(|error| error.kind()), Some(io::ErrorKind::AddrInUse));
    }
}
