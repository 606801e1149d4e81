//! Sliding replay window over packet counters: the ring of bitmap blocks of RFC 6479.

const BLOCK_COUNT: u64 = 16;
/// A counter this far behind the highest one is still accepted once.
const WINDOW_SIZE: u64 = (BLOCK_COUNT - 1) * 64;

#[derive(Debug, Default)]
pub(super) struct ReplayWindow {
    /// The highest counter received, plus one.
    next_counter: u64,
    blocks: [u64; BLOCK_COUNT as usize],
}

impl ReplayWindow {
    pub fn is_fresh(&self, counter: u64) -> bool {
        counter >= self.next_counter
            || (self.next_counter - counter <= WINDOW_SIZE
                && self.blocks[(counter / 64 % BLOCK_COUNT) as usize] >> (counter % 64) & 1 == 0)
    }

    /// Records a fresh, authenticated `counter`. Returns whether it is the highest so far.
    pub fn insert(&mut self, counter: u64) -> bool {
        let is_newest = counter >= self.next_counter;
        if is_newest {
            for block in (self.next_counter.div_ceil(64)..=counter / 64).take(self.blocks.len()) {
                self.blocks[(block % BLOCK_COUNT) as usize] = 0;
            }
            self.next_counter = counter + 1;
        }
        self.blocks[(counter / 64 % BLOCK_COUNT) as usize] |= 1 << (counter % 64);
        is_newest
    }

    pub fn get_next_counter(&self) -> u64 {
        self.next_counter
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{RngExt, SeedableRng, rngs::SmallRng};

    use super::*;

    #[test]
    fn agrees_with_a_set_of_counters() {
        let mut rng = SmallRng::seed_from_u64(1);
        let (mut window, mut received) = (ReplayWindow::default(), BTreeSet::new());
        for _ in 0..100_000 {
            let next_counter = received.last().map_or(0, |last| last + 1);
            let max_step = if rng.random_bool(0.02) { 2500 } else { 5 };
            let counter =
                u64::saturating_add_signed(next_counter, rng.random_range(-1100..max_step));
            let expected = !received.contains(&counter) && counter + WINDOW_SIZE >= next_counter;
            assert_eq!(window.is_fresh(counter), expected, "counter {counter}");
            if expected {
                assert_eq!(window.insert(counter), counter >= next_counter);
                received.insert(counter);
            }
        }
    }
}
