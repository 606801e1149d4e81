//! `AF_XDP` in copy mode, which works on any Ethernet interface. Transmission needs no XDP program.

mod program;
mod receiver;
mod ring;
mod transmitter;

use std::io;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use memmap2::{MmapMut, MmapRaw};
pub(super) use program::RedirectProgram;
pub(super) use receiver::XdpReceiver;
use ring::Ring;
use socket2::Socket;
pub(super) use transmitter::XdpTransmitter;

use super::netlink::Interface;
use super::packet::{open_raw_socket, set_option};

const CHUNK_SIZE: usize = 2048;
const TRANSMIT_CHUNK_COUNT: u32 = 1024;
/// Divided among an interface's queues. It holds about 25 ms of a saturated worker's input.
const RECEIVE_CHUNK_COUNT: u32 = 4096;
const MIN_RECEIVE_CHUNK_COUNT: u32 = 1024;

/// The memory of one device queue, which all sockets on that queue share.
struct Queue {
    /// Owns the memory in the kernel, and transmits.
    socket: Socket,
    address: libc::sockaddr_xdp,
    /// `TRANSMIT_CHUNK_COUNT` chunks, and then `receive_chunk_count`.
    chunks: MmapRaw,
    /// Zero or a power of two.
    receive_chunk_count: u32,
    fill_ring: Mutex<Ring<u64>>,
}

impl Queue {
    /// Returns a queue whose socket is not bound yet.
    fn create(address: libc::sockaddr_xdp, receive_chunk_count: u32) -> io::Result<Self> {
        let socket = open_raw_socket(libc::AF_XDP)?;
        let size = (TRANSMIT_CHUNK_COUNT + receive_chunk_count) as usize * CHUNK_SIZE;
        let chunks = MmapRaw::from(MmapMut::map_anon(size)?);
        // Reception cycles through all chunks, so small pages cost a TLB miss for every other frame.
        let _ = chunks.advise(memmap2::Advice::HugePage);
        let registration = libc::xdp_umem_reg_v1 {
            addr: chunks.as_ptr() as u64,
            len: size as u64,
            chunk_size: CHUNK_SIZE as u32,
            headroom: 0,
        };
        set_option(&socket, libc::SOL_XDP, libc::XDP_UMEM_REG, &registration)?;
        // `bind` requires a fill ring even without reception.
        let mut fill_ring = Ring::create_fill_ring(&socket, receive_chunk_count.max(1))?;
        let receive_offset = TRANSMIT_CHUNK_COUNT as usize * CHUNK_SIZE;
        fill_ring.push_entries((receive_offset as u64..size as u64).step_by(CHUNK_SIZE));
        Ok(Self { socket, address, chunks, receive_chunk_count, fill_ring: Mutex::new(fill_ring) })
    }
}

/// Binds up to `max_count` queues of `interface`. It waits for busy queues for `timeout` in all.
pub(super) fn open_free_queues(
    interface: &Interface,
    max_count: usize,
    has_reception: bool,
    timeout: Duration,
) -> io::Result<Vec<XdpTransmitter>> {
    let share = (RECEIVE_CHUNK_COUNT / interface.max_queue_count.max(1)).next_power_of_two();
    let receive_chunk_count = share.max(MIN_RECEIVE_CHUNK_COUNT) * u32::from(has_reception);
    let (deadline, mut transmitters) = (Instant::now() + timeout, Vec::new());
    let mut queue_indices = Vec::from_iter(0..interface.max_queue_count);
    loop {
        for queue_index in std::mem::take(&mut queue_indices) {
            let address = libc::sockaddr_xdp {
                sxdp_family: libc::AF_XDP as u16,
                sxdp_flags: libc::XDP_COPY,
                sxdp_ifindex: interface.index,
                sxdp_queue_id: queue_index,
                sxdp_shared_umem_fd: 0,
            };
            match XdpTransmitter::bind(Queue::create(address, receive_chunk_count)?) {
                Ok(transmitter) => transmitters.push(transmitter),
                Err(error) if error.kind() == io::ErrorKind::ResourceBusy => {
                    queue_indices.push(queue_index)
                }
                // The device does not use all of its queues.
                Err(error) if error.kind() == io::ErrorKind::InvalidInput => break,
                Err(error) => return Err(error),
            }
            if transmitters.len() == max_count {
                return Ok(transmitters);
            }
        }
        if queue_indices.is_empty() || Instant::now() >= deadline {
            return Ok(transmitters);
        }
        std::thread::sleep(Duration::from_millis(20));
    }
}
