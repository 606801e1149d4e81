//! Holds each talk command until the engine has the audio that was captured before it.

use std::collections::VecDeque;
use std::time::Duration;

use quayvox_audio::convert_samples_to_duration;
use quayvox_protocol::time::LocalTime;

use crate::capture::{CapturedBlock, InputMark};

/// A command waits for a stalled source this much longer than the source's own estimate.
const SOURCE_TIMEOUT: Duration = Duration::from_millis(150);

struct Entry<Command> {
    command: Command,
    position: u64,
    deadline: LocalTime,
}

/// What the engine gets next.
pub enum Step<'a, Command> {
    /// Samples, with the time of their end.
    Capture(LocalTime, &'a [f32]),
    Execute(Command),
}

pub struct CommandQueue<Command>(VecDeque<Entry<Command>>);

impl<Command> Default for CommandQueue<Command> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<Command> CommandQueue<Command> {
    pub const CAPACITY: usize = 1024;

    pub fn get_last(&self) -> Option<&Command> {
        self.0.back().map(|entry| &entry.command)
    }

    pub fn iter_commands(&self) -> impl Iterator<Item = &Command> {
        self.0.iter().map(|entry| &entry.command)
    }

    pub fn pop_command(&mut self) -> Option<Command> {
        self.0.pop_front().map(|entry| entry.command)
    }

    pub fn push_command(&mut self, now: LocalTime, mark: InputMark, command: Command) {
        let deadline = now + mark.delay + SOURCE_TIMEOUT;
        self.0.push_back(Entry { command, position: mark.position, deadline });
    }

    /// Splits `block` at the position of each command in it.
    pub fn merge_block(&mut self, block: CapturedBlock, mut run_step: impl FnMut(Step<Command>)) {
        let mut samples = block.samples;
        while let Some(entry) = self.0.pop_front_if(|entry| entry.position <= block.end_position) {
            let later_count = samples.len().min((block.end_position - entry.position) as usize);
            let (earlier, later) = samples.split_at(samples.len() - later_count);
            if !earlier.is_empty() {
                let end_time = block.end_time - convert_samples_to_duration(later_count);
                run_step(Step::Capture(end_time, earlier));
            }
            run_step(Step::Execute(entry.command));
            samples = later;
        }
        if !samples.is_empty() {
            run_step(Step::Capture(block.end_time, samples));
        }
    }

    /// Returns a command that waits no longer: its source has stalled or has turned out to be a
    /// recording, whose `mark` is at its playing sample, or the queue is over its capacity.
    pub fn pop_overdue(&mut self, now: LocalTime, mark: InputMark) -> Option<Command> {
        let is_full = self.0.len() > Self::CAPACITY;
        let is_overdue = |entry: &mut Entry<Command>| {
            is_full
                || entry.deadline <= now
                || (mark.delay.is_zero() && mark.position < entry.position)
        };
        self.0.pop_front_if(is_overdue).map(|entry| entry.command)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const NOW: LocalTime = LocalTime::MIN_START;

    #[test]
    fn executes_each_command_between_the_samples_around_its_position() {
        let mut queue = CommandQueue::default();
        for (position, command) in [(102, -1.0), (102, -2.0), (104, -3.0), (105, -4.0)] {
            queue.push_command(NOW, InputMark { position, delay: Duration::ZERO }, command);
        }
        let block = CapturedBlock {
            samples: &[1.0, 2.0, 3.0, 4.0],
            end_time: NOW,
            latency: Duration::ZERO,
            end_position: 104,
        };
        let mut steps = Vec::new();
        queue.merge_block(block, |step| match step {
            Step::Capture(_, samples) => steps.extend_from_slice(samples),
            Step::Execute(command) => steps.push(command),
        });
        assert_eq!(steps, [1.0, 2.0, -1.0, -2.0, 3.0, 4.0, -3.0]);

        let mark = InputMark { position: 105, delay: Duration::ZERO };
        assert_eq!(queue.pop_overdue(NOW, mark), None);
        assert_eq!(queue.pop_overdue(NOW + SOURCE_TIMEOUT, mark), Some(-4.0));
    }
}
