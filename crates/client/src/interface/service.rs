//! Service mode: events as JSON lines, and commands as lines of text.

use std::fs::{self, Permissions};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::Shutdown;
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context as _, anyhow};
use crossbeam_channel::Receiver;
use serde::Serialize;

use crate::context::Context;
use crate::notice::Notice;

const MAX_LINE_LENGTH: usize = 1024;
const MAX_CONNECTION_COUNT: usize = 16;
const MAX_PENDING_REPLY_COUNT: usize = 256;
/// A caller whose socket stays full for this long gets no further replies. Its commands still apply.
const REPLY_TIMEOUT: Duration = Duration::from_secs(2);

/// Waits for the reply to one command.
type PendingReply = Box<dyn FnOnce() -> Notice + Send>;

fn write_notice(mut output: impl Write, notice: &Notice) -> io::Result<()> {
    #[derive(Serialize)]
    struct Line<'a> {
        unix_ms: u64,
        #[serde(flatten)]
        notice: &'a Notice,
    }
    let unix_ms = UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
    output.write_all((serde_json::to_string(&Line { unix_ms, notice })? + "\n").as_bytes())
}

pub fn print_notices(notices: &Receiver<Notice>, mut output: impl Write) {
    for notice in notices {
        // Voice must continue when the log's reader or disk fails.
        let _ = write_notice(&mut output, &notice);
        if let Notice::Stopped = notice {
            return;
        }
    }
}

/// Executes each non-empty line of `input`, and passes the replies to `send_reply` in order. No line
/// waits for an earlier reply, because a command's time decides its position in the audio.
fn serve_commands(
    input: impl Read,
    context: &Context,
    mut send_reply: impl FnMut(Notice) -> io::Result<()> + Send,
) -> io::Result<()> {
    let (sender, replies) =
        crossbeam_channel::bounded::<(PendingReply, _)>(MAX_PENDING_REPLY_COUNT);
    let mut input = BufReader::new(input);
    let mut line = Vec::new();
    thread::scope(move |scope| {
        scope.spawn(move || replies.into_iter().try_for_each(|(wait, _guard)| send_reply(wait())));
        while input.by_ref().take(MAX_LINE_LENGTH as u64).read_until(b'\n', &mut line)? > 0 {
            let line = std::mem::take(&mut line);
            let command = if line.len() == MAX_LINE_LENGTH && !line.ends_with(b"\n") {
                input.skip_until(b'\n')?;
                Err(anyhow!("a command must be shorter than {MAX_LINE_LENGTH} bytes"))
            } else if line.trim_ascii().is_empty() {
                continue;
            } else {
                String::from_utf8_lossy(&line).parse().map_err(anyhow::Error::from)
            };
            let guard = context.create_reply_guard();
            let reply: PendingReply = match command {
                Ok(command) => Box::new(context.send_command(command)),
                Err(error) => Box::new(|| Notice::from_error(error)),
            };
            // A caller that has stopped reading replies may still have sent a `release`.
            let _ = sender.send((reply, guard));
        }
        Ok(())
    })
}

pub fn spawn_stdin_reader(context: &Context) {
    let context = context.clone();
    thread::spawn(move || {
        serve_commands(io::stdin(), &context, |reply| {
            context.publish_notice(reply);
            Ok(())
        })
    });
}

/// A Unix socket that only its owner can use. Dropping it removes its path.
pub struct ControlSocket(PathBuf);

impl ControlSocket {
    pub fn bind(path: &Path, context: &Context) -> anyhow::Result<Self> {
        let listener = bind_listener(path)
            .with_context(|| format!("cannot bind --control-socket {}", path.display()))?;
        // Each connection's thread holds one reference.
        let context = Arc::new(context.clone());
        thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                if Arc::strong_count(&context) > MAX_CONNECTION_COUNT {
                    let error = anyhow!(
                        "the socket already has {MAX_CONNECTION_COUNT} connections; close one"
                    );
                    let _ = write_notice(&stream, &Notice::from_error(error));
                    continue;
                }
                let context = context.clone();
                thread::spawn(move || {
                    stream.set_write_timeout(Some(REPLY_TIMEOUT))?;
                    serve_commands(&stream, &context, |reply| {
                        write_notice(&stream, &reply)
                            .inspect_err(|_| _ = stream.shutdown(Shutdown::Write))
                    })
                });
            }
        });
        Ok(Self(path.into()))
    }
}

fn bind_listener(path: &Path) -> io::Result<UnixListener> {
    let is_socket = path.metadata().is_ok_and(|metadata| metadata.file_type().is_socket());
    if is_socket
        && UnixStream::connect(path)
            .is_err_and(|error| error.kind() == io::ErrorKind::ConnectionRefused)
    {
        fs::remove_file(path)?;
    }
    let listener = UnixListener::bind(path)?;
    fs::set_permissions(path, Permissions::from_mode(0o600))?;
    Ok(listener)
}

impl Drop for ControlSocket {
    fn drop(&mut self) {
        let _ = fs::remove_file(&self.0);
    }
}
