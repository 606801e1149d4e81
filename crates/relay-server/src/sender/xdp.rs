//! A transmit-only `AF_XDP` socket in copy mode, which needs no XDP program or driver support.

use std::io;
use std::marker::PhantomData;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicU32, Ordering};
use std::time::{Duration, Instant};

use memmap2::{MmapMut, MmapOptions, MmapRaw};
use nix::errno::Errno;
use socket2::Socket;

use super::FrameSocket;
use super::packet::{bind_raw_socket, open_raw_socket};

const CHUNK_SIZE: usize = 2048;
/// Also the size of both rings, so neither can overflow.
const CHUNK_COUNT: u32 = 1024;
/// The kernel releases the queue of a process that has exited asynchronously.
const QUEUE_RELEASE_TIMEOUT: Duration = Duration::from_secs(2);

/// A ring of `CHUNK_COUNT` entries that is shared with the kernel.
struct Ring<Entry> {
    mapping: MmapRaw,
    offsets: libc::xdp_ring_offset,
    entry_type: PhantomData<Entry>,
}

impl<Entry> Ring<Entry> {
    fn map(socket: &Socket, offsets: libc::xdp_ring_offset, page_offset: u64) -> io::Result<Self> {
        let length = offsets.desc as usize + CHUNK_COUNT as usize * size_of::<Entry>();
        let mapping = MmapOptions::new().offset(page_offset).len(length).map_raw(socket)?;
        Ok(Self { mapping, offsets, entry_type: PhantomData })
    }

    /// Returns the producer's and the consumer's index.
    fn get_indices(&self) -> [&AtomicU32; 2] {
        [self.offsets.producer, self.offsets.consumer].map(|offset| {
            // SAFETY: the kernel keeps an aligned `u32` at each offset, and accesses it atomically.
            unsafe { AtomicU32::from_ptr(self.mapping.as_mut_ptr().add(offset as usize).cast()) }
        })
    }

    fn get_entry(&self, index: u32) -> *mut Entry {
        let entries = self.mapping.as_mut_ptr().wrapping_add(self.offsets.desc as usize);
        entries.cast::<Entry>().wrapping_add((index % CHUNK_COUNT) as usize)
    }
}

pub(super) struct XdpSocket {
    socket: Socket,
    chunks: MmapMut,
    /// Offsets into `chunks`, as a stack, so that the chunks in use stay in the cache.
    free_chunks: Vec<u64>,
    transmit_ring: Ring<libc::xdp_desc>,
    completion_ring: Ring<u64>,
    error_count: u64,
}

impl XdpSocket {
    pub fn open(interface_index: u32) -> io::Result<Self> {
        let socket = open_raw_socket(libc::AF_XDP)?;
        let chunks = MmapMut::map_anon(CHUNK_COUNT as usize * CHUNK_SIZE)?;
        let registration = libc::xdp_umem_reg_v1 {
            addr: chunks.as_ptr() as u64,
            len: chunks.len() as u64,
            chunk_size: CHUNK_SIZE as u32,
            headroom: 0,
        };
        set_option(&socket, libc::XDP_UMEM_REG, &registration)?;
        // The fill ring is never used, but `bind` requires one.
        for ring in [libc::XDP_UMEM_FILL_RING, libc::XDP_UMEM_COMPLETION_RING, libc::XDP_TX_RING] {
            set_option(&socket, ring, &CHUNK_COUNT)?;
        }
        let offsets = get_ring_offsets(&socket)?;
        let transmit_ring = Ring::map(&socket, offsets.tx, libc::XDP_PGOFF_TX_RING as u64)?;
        let completion_ring = Ring::map(&socket, offsets.cr, libc::XDP_UMEM_PGOFF_COMPLETION_RING)?;
        bind_free_queue(&socket, interface_index)?;
        let free_chunks = (0..chunks.len() as u64).step_by(CHUNK_SIZE).collect();
        Ok(Self { socket, chunks, free_chunks, transmit_ring, completion_ring, error_count: 0 })
    }

    fn reclaim_chunks(&mut self) {
        let [producer, consumer] = self.completion_ring.get_indices();
        let (mut index, end) = (consumer.load(Ordering::Relaxed), producer.load(Ordering::Acquire));
        while index != end {
            // SAFETY: entries between the consumer's and the producer's index belong to us.
            self.free_chunks.push(unsafe { self.completion_ring.get_entry(index).read() });
            index = index.wrapping_add(1);
        }
        consumer.store(end, Ordering::Release);
    }
}

impl FrameSocket for XdpSocket {
    fn send_frames(&mut self, write_frame: &mut dyn FnMut(&mut [u8]) -> Option<usize>) {
        self.reclaim_chunks();
        let [producer, consumer] = self.transmit_ring.get_indices();
        let mut end = producer.load(Ordering::Relaxed);
        while let Some(&offset) = self.free_chunks.last()
            && let Some(length) = write_frame(&mut self.chunks[offset as usize..][..CHUNK_SIZE])
        {
            self.free_chunks.pop();
            let descriptor = libc::xdp_desc { addr: offset, len: length as u32, options: 0 };
            // SAFETY: a free chunk implies a free entry, which the kernel does not read yet.
            unsafe { self.transmit_ring.get_entry(end).write(descriptor) };
            end = end.wrapping_add(1);
        }
        producer.store(end, Ordering::Release);

        // One call sends at most 32 frames, and stops at a frame that the device drops.
        let mut index = consumer.load(Ordering::Acquire);
        while index != end {
            let result = self.socket.send_with_flags(&[], libc::MSG_DONTWAIT);
            self.error_count +=
                u64::from(result.is_err_and(|error| error.kind() != io::ErrorKind::WouldBlock));
            if std::mem::replace(&mut index, consumer.load(Ordering::Acquire)) == index {
                break;
            }
        }
    }

    fn has_backlog(&self) -> bool {
        let [producer, consumer] = self.transmit_ring.get_indices();
        producer.load(Ordering::Relaxed) != consumer.load(Ordering::Relaxed)
    }

    fn get_error_count(&self) -> u64 {
        self.error_count
    }
}

fn bind_free_queue(socket: &Socket, interface_index: u32) -> io::Result<()> {
    let mut address = libc::sockaddr_xdp {
        sxdp_family: libc::AF_XDP as u16,
        sxdp_flags: libc::XDP_COPY,
        sxdp_ifindex: interface_index,
        sxdp_queue_id: 0,
        sxdp_shared_umem_fd: 0,
    };
    let deadline = Instant::now() + QUEUE_RELEASE_TIMEOUT;
    while let Err(error) = bind_raw_socket(socket, &address) {
        match error.kind() {
            io::ErrorKind::ResourceBusy => address.sxdp_queue_id += 1,
            // The device has no such queue, so all of its queues are busy.
            io::ErrorKind::InvalidInput if Instant::now() < deadline => {
                address.sxdp_queue_id = 0;
                std::thread::sleep(Duration::from_millis(10));
            }
            _ => return Err(error),
        }
    }
    Ok(())
}

fn set_option<Value>(socket: &Socket, option: i32, value: &Value) -> io::Result<()> {
    let (pointer, size) = (std::ptr::from_ref(value).cast(), size_of::<Value>() as _);
    // SAFETY: the kernel reads `size` bytes at `pointer`, and validates them.
    Errno::result(unsafe {
        libc::setsockopt(socket.as_raw_fd(), libc::SOL_XDP, option, pointer, size)
    })?;
    Ok(())
}

fn get_ring_offsets(socket: &Socket) -> io::Result<libc::xdp_mmap_offsets> {
    // SAFETY: the type consists of integers, for which zero is valid.
    let mut offsets: libc::xdp_mmap_offsets = unsafe { std::mem::zeroed() };
    let (mut size, pointer) = (size_of_val(&offsets) as _, (&raw mut offsets).cast());
    // SAFETY: the kernel writes at most `size` bytes at `pointer`.
    Errno::result(unsafe {
        libc::getsockopt(
            socket.as_raw_fd(),
            libc::SOL_XDP,
            libc::XDP_MMAP_OFFSETS,
            pointer,
            &mut size,
        )
    })?;
    Ok(offsets)
}
