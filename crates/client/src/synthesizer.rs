//! Turns announcements into audio with flite or espeak-ng. The latter is under the GPL, so each runs as
//! a separate program. A missing or hung one costs only the words. See `journal/spoken-announcements.md`.

use std::collections::BTreeMap;
use std::io::{Read, Write};
use std::os::fd::AsFd;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context as _, Result, ensure};
use crossbeam_channel::Sender;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::signal::{Signal, killpg};
use nix::unistd::Pid;
use quayvox_audio::{Phrase, SAMPLE_RATE};
use quayvox_client_core::announcements::{Announcement, Language, Topic};

use crate::context::{Context, Input};
use crate::notice::Notice;
use crate::sound::RateConverter;

const WORDS_PER_MINUTE: &str = "150";
const TIMEOUT: Duration = Duration::from_secs(5);
/// Over `Phrase::MAX_SAMPLE_COUNT` at 48 kHz.
const MAX_OUTPUT_SIZE: usize = 2 << 20;

pub struct Synthesizer {
    /// The latest announcement of each topic, which bounds the backlog.
    pending: Arc<Mutex<BTreeMap<Topic, Announcement>>>,
    wake_ups: Sender<()>,
}

impl Synthesizer {
    /// Its thread sends each result as `Input::Phrase`, and ends when this value is dropped. `program`
    /// is the value of `--synthesizer`.
    pub fn spawn(program: Option<String>, context: Context) -> std::io::Result<Self> {
        let (wake_ups, receiver) = crossbeam_channel::bounded(1);
        let synthesizer = Self { pending: Arc::default(), wake_ups };
        let pending = synthesizer.pending.clone();
        let take_next = move || pending.lock().ok()?.pop_first();
        std::thread::Builder::new().name("synthesizer".into()).spawn(move || {
            let mut has_failed = false;
            for (_, next) in receiver.iter().flat_map(|()| std::iter::from_fn(&take_next)) {
                let result = match &program {
                    Some(program) => run_program(program, &[next.language.get_code()], &next.text)
                        .context("--synthesizer"),
                    None => synthesize_phrase(next.language, &next.text),
                };
                match (std::mem::replace(&mut has_failed, result.is_err()), result) {
                    (_, Ok(phrase)) => context.send_input(Input::Phrase(next.id, phrase)),
                    (false, Err(error)) => context.publish_notice(Notice::Log {
                        message: format!("announcements are not spoken: {error:#}"),
                    }),
                    (true, Err(_)) => {}
                }
            }
        })?;
        Ok(synthesizer)
    }

    pub fn submit_announcement(&self, announcement: Announcement) {
        if let Ok(mut pending) = self.pending.lock() {
            pending.insert(announcement.topic, announcement);
        }
        let _is_already_woken = self.wake_ups.try_send(());
    }
}

fn synthesize_phrase(language: Language, text: &str) -> Result<Phrase> {
    let run_espeak = |voice| {
        let arguments = ["-v", voice, "-s", WORDS_PER_MINUTE, "-b", "1", "--stdin", "--stdout"];
        run_program("espeak-ng", &arguments, text).context("espeak-ng")
    };
    match language {
        // flite is clearer, but skips other letters. It takes the argument of `-t` literally.
        Language::English if text.is_ascii() => {
            run_program("flite", &["-voice", "slt", "-t", text, "-o", "/dev/stdout"], "")
                .or_else(|_| run_espeak("en-gb"))
        }
        Language::English => run_espeak("en-gb"),
        Language::Danish => run_espeak("da"),
    }
}

/// Returns the WAV audio on the standard output of `program`.
fn run_program(program: &str, arguments: &[&str], input: &str) -> Result<Phrase> {
    let mut child = Command::new(program)
        .args(arguments)
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::null())
        .process_group(0)
        .spawn()
        .context("cannot start it")?;
    let output = exchange_text(&mut child, input);
    let _ = killpg(Pid::from_raw(child.id() as i32), Signal::SIGKILL);
    child.wait()?;
    let output = output?;
    let mut reader = hound::WavReader::new(&output[..]).context("it wrote no WAV audio")?;
    let hound::WavSpec { channels, bits_per_sample, .. } = reader.spec();
    ensure!(
        (channels, bits_per_sample) == (1, 16),
        "its audio must be 16-bit mono, got {:?}",
        reader.spec()
    );
    let mut converter = RateConverter::new(reader.spec().sample_rate, SAMPLE_RATE)?;
    // The header of a streamed file overstates its length.
    let samples = reader.samples::<i16>().map_while(Result::ok);
    let samples = Vec::from_iter(samples.map(|sample| f32::from(sample) / 32768.0));
    Ok(Phrase::new(converter.convert_samples(&samples)))
}

/// Returns the standard output of `child`. `text` is far shorter than a pipe's buffer.
fn exchange_text(child: &mut Child, text: &str) -> Result<Vec<u8>> {
    let deadline = Instant::now() + TIMEOUT;
    let (mut stdin, mut stdout) = child.stdin.take().zip(child.stdout.take()).context("no pipe")?;
    writeln!(stdin, "{text}").context("cannot write its input")?;
    drop(stdin);
    let (mut output, mut buffer) = (Vec::new(), [0; 1 << 16]);
    while output.len() < MAX_OUTPUT_SIZE {
        let timeout = PollTimeout::try_from(deadline.saturating_duration_since(Instant::now()))?;
        let ready_count = poll(&mut [PollFd::new(stdout.as_fd(), PollFlags::POLLIN)], timeout)?;
        ensure!(ready_count > 0, "it did not finish within {TIMEOUT:?}");
        match stdout.read(&mut buffer)? {
            0 => break,
            length => output.extend(&buffer[..length]),
        }
    }
    Ok(output)
}
