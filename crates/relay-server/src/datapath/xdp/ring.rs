//! The single-producer, single-consumer rings that an `AF_XDP` socket shares with the kernel.

use std::io;
use std::marker::PhantomData;
use std::sync::atomic::{AtomicU32, Ordering};

use libc::{xdp_desc, xdp_mmap_offsets, xdp_ring_offset};
use memmap2::{MmapOptions, MmapRaw};
use socket2::Socket;

use crate::datapath::packet::{get_option, set_option};

pub(super) struct Ring<Entry> {
    mapping: MmapRaw,
    offsets: xdp_ring_offset,
    /// A power of two.
    capacity: u32,
    entry_type: PhantomData<Entry>,
}

impl Ring<u64> {
    pub fn create_fill_ring(socket: &Socket, capacity: u32) -> io::Result<Self> {
        let (option, page_offset) = (libc::XDP_UMEM_FILL_RING, libc::XDP_UMEM_PGOFF_FILL_RING);
        Self::create(socket, capacity, option, page_offset, |offsets| offsets.fr)
    }

    pub fn create_completion_ring(socket: &Socket, capacity: u32) -> io::Result<Self> {
        let (option, page_offset) =
            (libc::XDP_UMEM_COMPLETION_RING, libc::XDP_UMEM_PGOFF_COMPLETION_RING);
        Self::create(socket, capacity, option, page_offset, |offsets| offsets.cr)
    }
}

impl Ring<xdp_desc> {
    pub fn create_transmit_ring(socket: &Socket, capacity: u32) -> io::Result<Self> {
        let (option, page_offset) = (libc::XDP_TX_RING, libc::XDP_PGOFF_TX_RING as u64);
        Self::create(socket, capacity, option, page_offset, |offsets| offsets.tx)
    }

    pub fn create_receive_ring(socket: &Socket, capacity: u32) -> io::Result<Self> {
        let (option, page_offset) = (libc::XDP_RX_RING, libc::XDP_PGOFF_RX_RING as u64);
        Self::create(socket, capacity, option, page_offset, |offsets| offsets.rx)
    }
}

impl<Entry> Ring<Entry> {
    fn create(
        socket: &Socket,
        capacity: u32,
        option: i32,
        page_offset: u64,
        select_offsets: fn(xdp_mmap_offsets) -> xdp_ring_offset,
    ) -> io::Result<Self> {
        set_option(socket, libc::SOL_XDP, option, &capacity)?;
        // SAFETY: the type consists of integers.
        let offsets = unsafe { get_option(socket, libc::SOL_XDP, libc::XDP_MMAP_OFFSETS) };
        let offsets = select_offsets(offsets?);
        let length = offsets.desc as usize + capacity as usize * size_of::<Entry>();
        let mapping = MmapOptions::new().offset(page_offset).len(length).map_raw(socket)?;
        Ok(Self { mapping, offsets, capacity, entry_type: PhantomData })
    }

    /// Returns the number of entries that the consumer has not taken.
    pub fn count_entries(&self) -> usize {
        let [producer, consumer] = self.get_indices().map(|index| index.load(Ordering::Acquire));
        producer.wrapping_sub(consumer) as usize
    }

    /// For a ring that the kernel consumes. It takes only as many of `entries` as fit.
    #[inline]
    pub fn push_entries(&mut self, entries: impl Iterator<Item = Entry>) {
        let [producer, _] = self.get_indices();
        let mut index = producer.load(Ordering::Relaxed);
        for entry in entries.take(self.capacity as usize - self.count_entries()) {
            // SAFETY: the entry is free, and the kernel does not read it before the store below.
            unsafe { self.get_entry(index).write(entry) };
            index = index.wrapping_add(1);
        }
        producer.store(index, Ordering::Release);
    }

    /// For a ring that the kernel produces. It passes up to `max_count` entries to `consume_entry`.
    #[inline]
    pub fn pop_entries(&mut self, max_count: usize, mut consume_entry: impl FnMut(Entry)) {
        let [_, consumer] = self.get_indices();
        let mut index = consumer.load(Ordering::Relaxed);
        for _ in 0..self.count_entries().min(max_count) {
            // SAFETY: entries between the consumer's and the producer's index belong to us.
            consume_entry(unsafe { self.get_entry(index).read() });
            index = index.wrapping_add(1);
        }
        consumer.store(index, Ordering::Release);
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
        entries.cast::<Entry>().wrapping_add((index & (self.capacity - 1)) as usize)
    }
}
