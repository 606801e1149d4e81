//! A thread that takes commands during a run, and returns a record at its end.

use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::JoinHandle;

use crate::record::WorkerRecord;

pub fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

pub struct CommandThread<Command> {
    name: &'static str,
    commands: Sender<Command>,
    handle: JoinHandle<anyhow::Result<WorkerRecord>>,
}

impl<Command: Send + 'static> CommandThread<Command> {
    /// `run_loop` must return once its receiver is disconnected.
    pub fn spawn(
        name: &'static str,
        run_loop: impl FnOnce(Receiver<Command>) -> anyhow::Result<WorkerRecord> + Send + 'static,
    ) -> anyhow::Result<Self> {
        let (commands, receiver) = channel();
        let handle = std::thread::Builder::new().name(name.into()).spawn(|| run_loop(receiver))?;
        Ok(Self { name, commands, handle })
    }

    pub fn send_command(&self, command: Command) {
        // `finish_run` reports why a thread has ended early.
        let _ = self.commands.send(command);
    }

    /// Stops the thread. Its failure becomes an error in the record, which makes the run invalid.
    pub fn finish_run(self) -> WorkerRecord {
        drop(self.commands);
        let result = self.handle.join().unwrap_or_else(|_| Err(anyhow::anyhow!("it panicked")));
        result.unwrap_or_else(|error| {
            let mut record = WorkerRecord::default();
            record.load.errors.push(format!("the {} thread failed: {error:#}", self.name));
            record
        })
    }
}
