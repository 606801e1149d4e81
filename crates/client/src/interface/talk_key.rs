//! Push-to-talk on a terminal that reports key presses and repeats alike, and no releases.
//!
//! The first press starts the burst, and it ends shortly after the last further press. Holding the
//! key therefore works through auto-repeat, and so does a tap to start and a tap to stop.

use std::time::{Duration, Instant};

use crate::command::Command;

/// Longer than the interval of any usual auto-repeat setting.
const RELEASE_DELAY: Duration = Duration::from_millis(150);
/// Longer than the delay before the first repeat in any usual setting.
const MAX_REPEAT_DELAY: Duration = Duration::from_millis(750);

#[derive(Default)]
pub enum TalkKey {
    #[default]
    Released,
    Pressed {
        pressed_at: Instant,
    },
    Releasing {
        deadline: Instant,
    },
}

impl TalkKey {
    pub fn handle_press(&mut self, now: Instant) -> Option<Command> {
        if let Self::Released = self {
            *self = Self::Pressed { pressed_at: now };
            return Some(Command::PressTalk);
        }
        *self = Self::Releasing { deadline: now + RELEASE_DELAY };
        None
    }

    /// Makes the next tap start a burst, after the engine has refused or ended the previous one.
    pub fn handle_burst_absence(&mut self, now: Instant) {
        if matches!(self, Self::Pressed { pressed_at } if now - *pressed_at > MAX_REPEAT_DELAY) {
            *self = Self::Released;
        }
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        if let Self::Releasing { deadline } = self { Some(*deadline) } else { None }
    }

    pub fn handle_timeout(&mut self, now: Instant) -> Option<Command> {
        self.poll_timeout().is_some_and(|deadline| deadline <= now).then(|| {
            *self = Self::Released;
            Command::ReleaseTalk
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tap_but_no_repeat_starts_a_burst_after_the_engine_ended_one() {
        for (millis, expected) in [(500, None), (2000, Some(Command::PressTalk))] {
            let (start, mut key) = (Instant::now(), TalkKey::default());
            key.handle_press(start);
            let now = start + Duration::from_millis(millis);
            key.handle_burst_absence(now);
            assert_eq!(key.handle_press(now), expected);
        }
    }

    #[test]
    fn holding_the_key_and_tapping_it_twice_each_give_one_burst() {
        let held: Vec<u64> = [0].into_iter().chain((500..=1400).step_by(30)).collect();
        for press_times in [held, vec![0, 1400]] {
            let (start, mut key, mut commands) = (Instant::now(), TalkKey::default(), Vec::new());
            for millis in 0..3000 {
                let now = start + Duration::from_millis(millis);
                let command = if press_times.contains(&millis) {
                    key.handle_press(now)
                } else {
                    key.handle_timeout(now)
                };
                commands.extend(command.map(|command| (millis, command)));
            }
            assert_eq!(commands, [(0, Command::PressTalk), (1550, Command::ReleaseTalk)]);
        }
    }
}
