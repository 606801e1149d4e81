//! Transmission on one device queue.

use std::io;
use std::sync::Arc;

use socket2::Socket;

use super::ring::Ring;
use super::{CHUNK_SIZE, Queue, TRANSMIT_CHUNK_COUNT};
use crate::datapath::packet::bind_raw_socket;
use crate::datapath::sender::FrameSocket;

pub(crate) struct XdpTransmitter {
    pub(super) queue: Arc<Queue>,
    /// Offsets into the queue's chunks, as a stack, so that the chunks in use stay in the cache.
    free_chunks: Vec<u64>,
    /// Both rings have an entry for each chunk, so neither can overflow.
    transmit_ring: Ring<libc::xdp_desc>,
    completion_ring: Ring<u64>,
    error_count: u64,
}

impl XdpTransmitter {
    pub(super) fn bind(queue: Queue) -> io::Result<Self> {
        let transmit_ring = Ring::create_transmit_ring(&queue.socket, TRANSMIT_CHUNK_COUNT)?;
        let completion_ring = Ring::create_completion_ring(&queue.socket, TRANSMIT_CHUNK_COUNT)?;
        bind_raw_socket(&queue.socket, &queue.address)?;
        let free_chunks = (0..).step_by(CHUNK_SIZE).take(TRANSMIT_CHUNK_COUNT as usize).collect();
        let queue = Arc::new(queue);
        Ok(Self { queue, free_chunks, transmit_ring, completion_ring, error_count: 0 })
    }
}

impl FrameSocket for XdpTransmitter {
    fn send_frames(&mut self, write_frame: &mut dyn FnMut(&mut [u8]) -> Option<usize>) {
        let Self { queue, free_chunks, transmit_ring, completion_ring, error_count } = self;
        completion_ring.pop_entries(usize::MAX, |offset| free_chunks.push(offset));
        transmit_ring.push_entries(std::iter::from_fn(|| {
            let pointer = queue.chunks.as_mut_ptr().wrapping_add(*free_chunks.last()? as usize);
            // SAFETY: a free chunk is in the mapping, and neither the kernel nor a receiver uses it.
            let length =
                write_frame(unsafe { std::slice::from_raw_parts_mut(pointer, CHUNK_SIZE) });
            Some(libc::xdp_desc { len: length? as u32, addr: free_chunks.pop()?, options: 0 })
        }));

        // One call sends at most 32 frames, and stops at a frame that the device drops.
        let mut count = transmit_ring.count_entries();
        while count > 0 {
            let result = queue.socket.send_with_flags(&[], libc::MSG_DONTWAIT);
            *error_count +=
                u64::from(result.is_err_and(|error| error.kind() != io::ErrorKind::WouldBlock));
            if std::mem::replace(&mut count, transmit_ring.count_entries()) == count {
                break;
            }
        }
    }

    fn get_socket(&self) -> &Socket {
        &self.queue.socket
    }

    fn has_backlog(&self) -> bool {
        self.transmit_ring.count_entries() > 0
    }

    fn get_error_count(&self) -> u64 {
        self.error_count
    }
}
