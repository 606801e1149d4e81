//! The file that holds the engine's stored state. A thread writes it, so audio never waits for it.

use std::path::{Path, PathBuf};
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use anyhow::Context as _;
use quayvox_headset::{Headset, StoredState};
use quayvox_protocol::time::LocalTime;
use quayvox_transport::files::write_private_file;

use crate::notice::Notice;

/// How long an exit waits for the last write.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(2);
/// Added to the state file's name for the stored evacuation message.
const MESSAGE_EXTENSION: &str = "evacuation";
const WRITE_ERROR: &str = "cannot store the headset's state, so a restart loses it; make the \
                           directory writable, or set --state-file";

pub struct StateFile {
    path: PathBuf,
    writes: SyncSender<Vec<u8>>,
    results: Receiver<anyhow::Result<()>>,
    was_stored: bool,
    pub notices: Vec<Notice>,
    is_writing: bool,
}

impl StateFile {
    /// Reads the state at `path`. A damaged or unwritable file is reported, and is not fatal,
    /// because a headset without its state still carries speech.
    pub fn open(path: PathBuf, wake_shell: impl Fn() + Send + 'static) -> (Self, StoredState) {
        let (mut state, mut notices) = (StoredState::default(), Vec::new());
        let read_result = read_state(&path).map(|stored| state = stored);
        let write_result = check_writable(&path).context(WRITE_ERROR);
        for error in [read_result, write_result].into_iter().filter_map(Result::err) {
            state.mark_outdated();
            notices.push(Notice::from_error(error));
        }
        let (writes, write_receiver) = sync_channel::<Vec<u8>>(1);
        let (result_sender, results) = sync_channel(1);
        let write_path = path.clone();
        thread::spawn(move || {
            for bytes in write_receiver {
                let _ = result_sender
                    .send(write_private_file(&write_path, &bytes).context(WRITE_ERROR));
                wake_shell();
            }
        });
        (Self { path, writes, results, was_stored: true, notices, is_writing: false }, state)
    }

    /// Gives `engine` the evacuation message that an earlier run has fetched.
    pub fn restore_message(&self, engine: &mut Headset) {
        if let Ok(bytes) = fs::read(self.path.with_added_extension(MESSAGE_EXTENSION)) {
            engine.restore_evacuation_message(&bytes);
        }
    }

    /// Passes a finished write's result to `engine`, and starts its next write. Never blocks.
    pub fn exchange_writes(&mut self, now: LocalTime, engine: &mut Headset) {
        if let Ok(result) = self.results.try_recv() {
            self.finish_write(now, result, engine);
        }
        if let Some(bytes) = engine.poll_message_write() {
            // After a failure, the next start fetches the message again.
            let path = self.path.with_added_extension(MESSAGE_EXTENSION);
            thread::spawn(move || write_private_file(&path, &bytes));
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
            && let Ok(result) = self.results.recv_timeout(deadline - Instant::now())
        {
            self.finish_write(now, result, engine);
            self.exchange_writes(now, engine);
        }
    }

    /// Reports only the first of consecutive failures, and the success that ends them.
    fn finish_write(&mut self, now: LocalTime, result: anyhow::Result<()>, engine: &mut Headset) {
        self.is_writing = false;
        engine.handle_state_write_result(now, result.is_ok());
        if std::mem::replace(&mut self.was_stored, result.is_ok()) != result.is_ok() {
            let message = format!("the headset's state is stored in {} again", self.path.display());
            self.notices.push(result.map_or_else(Notice::from_error, |()| Notice::Log { message }));
        }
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
