//! The file that holds the engine's stored state. A thread writes it, so audio never waits for it.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use anyhow::Context as _;
use crossbeam_channel::{Receiver, Sender};
use quayvox_headset::{Headset, StoredState};
use quayvox_node::files::write_private_file;
use quayvox_protocol::time::LocalTime;

use crate::context::Context;
use crate::notice::Notice;

/// How long an exit waits for the last write.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);
const WRITE_ERROR: &str = "cannot store the headset's state, so a restart loses it; make the \
                           directory writable, or set --state-file";

pub struct StateFile {
    writes: Sender<Vec<u8>>,
    /// Whether each write succeeded.
    results: Receiver<bool>,
    pub is_writing: bool,
}

impl StateFile {
    /// Reads the state at `path`. A damaged or unwritable file is reported, and is not fatal,
    /// because a headset without its state still carries speech.
    pub fn open(path: PathBuf, context: &Context) -> (Self, StoredState) {
        let mut state = StoredState::default();
        let read_result = read_state(&path).map(|stored| state = stored);
        let write_result = check_writable(&path).context(WRITE_ERROR);
        for error in [read_result, write_result].into_iter().filter_map(Result::err) {
            state.mark_outdated();
            context.publish_notice(Notice::from_error(error));
        }
        let (writes, write_receiver) = crossbeam_channel::bounded(1);
        let (result_sender, results) = crossbeam_channel::bounded(1);
        let context = context.clone();
        thread::spawn(move || write_states(&path, write_receiver, &result_sender, &context));
        (Self { writes, results, is_writing: false }, state)
    }

    /// Passes a finished write's result to `engine`, and starts its next write. Never blocks.
    pub fn exchange_writes(&mut self, now: LocalTime, engine: &mut Headset) {
        if let Ok(is_stored) = self.results.try_recv() {
            self.finish_write(now, is_stored, engine);
        }
        if let Some(bytes) = engine.poll_state_write() {
            self.is_writing = self.writes.try_send(bytes).is_ok();
        }
    }

    /// Waits until the state of `engine` is written, for at most `FLUSH_TIMEOUT`.
    pub fn flush_writes(&mut self, now: LocalTime, engine: &mut Headset) {
        let deadline = Instant::now() + FLUSH_TIMEOUT;
        self.exchange_writes(now, engine);
        while self.is_writing
            && let Ok(is_stored) = self.results.recv_deadline(deadline)
        {
            self.finish_write(now, is_stored, engine);
            self.exchange_writes(now, engine);
        }
    }

    fn finish_write(&mut self, now: LocalTime, is_stored: bool, engine: &mut Headset) {
        self.is_writing = false;
        engine.handle_state_write_result(now, is_stored);
    }
}

/// Copies a damaged file to `path` plus `.damaged`.
fn read_state(path: &Path) -> anyhow::Result<StoredState> {
    let bytes = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(StoredState::default()),
        result => result.with_context(|| format!("cannot read the state in {}", path.display()))?,
    };
    StoredState::decode(&bytes).with_context(|| {
        let _ = fs::copy(path, path.with_added_extension("damaged"));
        format!("the state in {} is damaged, so the headset starts without it", path.display())
    })
}

/// Fails unless a file can be created in the directory of `path`.
pub fn check_writable(path: &Path) -> anyhow::Result<()> {
    let probe_path = path.with_added_extension(format!("probe-{}", std::process::id()));
    write_private_file(&probe_path, &[0])?;
    Ok(fs::remove_file(probe_path)?)
}

/// Reports only the first of consecutive failures, and the success that ends them.
fn write_states(path: &Path, writes: Receiver<Vec<u8>>, results: &Sender<bool>, context: &Context) {
    let mut was_stored = true;
    for bytes in writes {
        let result = write_private_file(path, &bytes).context(WRITE_ERROR);
        let _ = results.send(result.is_ok());
        context.waker.wake();
        if std::mem::replace(&mut was_stored, result.is_ok()) != result.is_ok() {
            let message = format!("the headset's state is stored in {} again", path.display());
            context.publish_notice(
                result.map_or_else(Notice::from_error, |()| Notice::Log { message }),
            );
        }
    }
}
