//! The queues between a relay's workers.

use quayvox_node::Waker;
use quayvox_relay::WorkerMessage;
use rtrb::{Consumer, Producer, RingBuffer};

/// About 40 ms of the frames of 1,000 talkers.
const RING_CAPACITY: usize = 2048;
/// Slots that only priority frames and health messages may take.
const RESERVED_SLOT_COUNT: usize = RING_CAPACITY / 4;

/// One worker's ends of the single-producer, single-consumer rings between all pairs of workers.
pub(crate) struct MeshPort {
    /// Indexed by destination; `None` at this worker's own index.
    producers: Vec<Option<Producer<WorkerMessage>>>,
    consumers: Vec<Consumer<WorkerMessage>>,
    wakers: Vec<Waker>,
    /// Bit `i` is set if worker `i` has messages that it has not been woken for.
    wake_mask: u64,
    pub dropped_count: u64,
}

/// Returns one port for each of `wakers`.
pub(crate) fn create_mesh(wakers: &[Waker]) -> Vec<MeshPort> {
    let create_port = |_| MeshPort {
        producers: wakers.iter().map(|_| None).collect(),
        consumers: Vec::new(),
        wakers: wakers.to_vec(),
        wake_mask: 0,
        dropped_count: 0,
    };
    let mut ports: Vec<_> = wakers.iter().map(create_port).collect();
    for source in 0..ports.len() {
        for destination in (0..ports.len()).filter(|&index| index != source) {
            let (producer, consumer) = RingBuffer::new(RING_CAPACITY);
            ports[source].producers[destination] = Some(producer);
            ports[destination].consumers.push(consumer);
        }
    }
    ports
}

impl MeshPort {
    /// Drops and counts `message` if the ring is full.
    pub fn push_message(&mut self, destination: usize, message: WorkerMessage) {
        let push = |producer| push_with_reserve(producer, message, message.is_sheddable());
        match self.producers[destination].as_mut().map(push) {
            Some(true) => self.wake_mask |= 1 << destination,
            _ => self.dropped_count += 1,
        }
    }

    pub fn wake_destinations(&mut self) {
        while self.wake_mask != 0 {
            self.wakers[self.wake_mask.trailing_zeros() as usize].wake();
            self.wake_mask &= self.wake_mask - 1;
        }
    }

    /// Passes each queued message to `handle`, and returns their number.
    pub fn drain_messages(&mut self, mut handle: impl FnMut(&WorkerMessage)) -> usize {
        let mut count = 0;
        for consumer in &mut self.consumers {
            if !consumer.is_empty()
                && let Ok(chunk) = consumer.read_chunk(consumer.slots())
            {
                let (first, second) = chunk.as_slices();
                first.iter().chain(second).for_each(&mut handle);
                count += chunk.len();
                chunk.commit_all();
            }
        }
        count
    }
}

/// Returns whether `value` was queued.
fn push_with_reserve<T>(producer: &mut Producer<T>, value: T, is_sheddable: bool) -> bool {
    let required_count = if is_sheddable { RESERVED_SLOT_COUNT + 1 } else { 1 };
    // Unlike `slots`, this reads the consumer's index only if the cached one does not suffice.
    producer.write_chunk_uninit(required_count).is_ok() && producer.push(value).is_ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sheddable_messages_leave_the_reserved_slots_free() {
        let (mut producer, _consumer) = RingBuffer::new(RING_CAPACITY);
        let counts = [true, false].map(|is_sheddable| {
            (0..RING_CAPACITY)
                .filter(|index| push_with_reserve(&mut producer, *index, is_sheddable))
                .count()
        });
        assert_eq!(counts, [RING_CAPACITY - RESERVED_SLOT_COUNT, RESERVED_SLOT_COUNT]);
    }
}
