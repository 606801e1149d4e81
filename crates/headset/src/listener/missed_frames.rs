//! Counts the frames that were routed to this headset and never reached its buffer. Sequence gaps
//! cannot show a burst that was missed entirely, so the primary reports its own count in each pong.

#[derive(Default)]
pub(crate) struct MissedFrameCounter {
    /// Routed frames, less received ones and those already counted as missed.
    deficit: i64,
    /// `deficit` at the previous pong.
    previous_deficit: i64,
}

impl MissedFrameCounter {
    pub fn record_received_frame(&mut self) {
        self.deficit -= 1;
    }

    /// Records that `routed_count` further frames were routed, and returns how many are newly
    /// missed. A frame may be in flight at one pong, so a deficit must last until the next.
    pub fn record_routed_frames(&mut self, routed_count: u32) -> u64 {
        self.deficit += i64::from(routed_count);
        let (current, previous) = (self.deficit, self.previous_deficit);
        // A lasting surplus came from another relay, and must not hide later losses.
        let lasting_deficit = 0.clamp(current.min(previous), current.max(previous));
        self.deficit -= lasting_deficit;
        self.previous_deficit = self.deficit;
        lasting_deficit.max(0) as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the missed total after pongs with (received, routed) frames since the previous one.
    fn count_missed_frames(intervals: &[(u32, u32)]) -> u64 {
        let mut counter = MissedFrameCounter::default();
        let record_interval = |&(received_count, routed_count): &(u32, u32)| {
            (0..received_count).for_each(|_| counter.record_received_frame());
            counter.record_routed_frames(routed_count)
        };
        intervals.iter().map(record_interval).sum()
    }

    #[test]
    fn a_frame_in_flight_is_not_missed() {
        assert_eq!(count_missed_frames(&[(32, 33), (35, 33), (32, 33), (0, 0)]), 0);
    }

    #[test]
    fn frames_from_another_relay_do_not_hide_a_later_loss() {
        assert_eq!(count_missed_frames(&[(50, 20), (33, 33), (13, 33), (0, 0), (0, 0)]), 20);
    }
}
