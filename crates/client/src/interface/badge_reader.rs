//! A badge reader that types each badge, as a keyboard with a US layout, and then Enter.

use std::fs::File;
use std::io;
use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use evdev::KeyCode;
use evdev::raw_stream::RawDevice;
use quayvox_protocol::access::MAX_REQUEST_TEXT_LENGTH;

use super::input_device::{InputEvent, check_device, read_event, watch_device};
use crate::command::Command;
use crate::context::Context;

/// A reader types much faster, so a longer pause ends a badge that had no Enter.
const KEY_TIMEOUT: Duration = Duration::from_secs(2);
/// The first key of each row, and the row's characters without and with Shift.
const KEY_ROWS: [(KeyCode, [&str; 2]); 6] = [
    (KeyCode::KEY_1, ["1234567890-=", "!@#$%^&*()_+"]),
    (KeyCode::KEY_Q, ["qwertyuiop[]", "QWERTYUIOP{}"]),
    (KeyCode::KEY_A, ["asdfghjkl;'`", "ASDFGHJKL:\"~"]),
    (KeyCode::KEY_BACKSLASH, ["\\zxcvbnm,./", "|ZXCVBNM<>?"]),
    (KeyCode::KEY_SPACE, [" "; 2]),
    (KeyCode::KEY_KP7, ["789-456+1230."; 2]),
];

#[derive(Default)]
struct BadgeDecoder {
    text: String,
    is_shifted: bool,
    /// The kernel has dropped keys, and the rest could spell another person's badge.
    is_incomplete: bool,
}

impl BadgeDecoder {
    /// Returns the badge that `event` completes.
    fn handle_event(&mut self, event: InputEvent) -> Option<String> {
        match event {
            InputEvent::Overflow => self.is_incomplete = true,
            InputEvent::Key(KeyCode::KEY_LEFTSHIFT | KeyCode::KEY_RIGHTSHIFT, value) => {
                self.is_shifted = value != 0
            }
            InputEvent::Key(KeyCode::KEY_ENTER | KeyCode::KEY_KPENTER | KeyCode::KEY_TAB, 1) => {
                let Self { text, is_incomplete, .. } = std::mem::take(self);
                return (!is_incomplete && !text.is_empty()).then_some(text);
            }
            InputEvent::Key(key, 1) if self.text.len() <= MAX_REQUEST_TEXT_LENGTH => {
                self.text.extend(KEY_ROWS.iter().find_map(|(first, row)| {
                    row[usize::from(self.is_shifted)]
                        .chars()
                        .nth(key.code().checked_sub(first.code())?.into())
                }));
            }
            _ => {}
        }
        None
    }
}

pub fn spawn_reader(path: &Path, context: &Context) -> anyhow::Result<()> {
    check_device("--badge-reader", path)?;
    let (path, context) = (path.to_owned(), context.clone());
    thread::spawn(move || {
        watch_device(&path, "badge reader", &context, |file| read_badges(file, &context), |_| {})
    });
    Ok(())
}

/// Returns when `file` ends or fails.
fn read_badges(file: &File, context: &Context) -> io::Result<()> {
    // Otherwise the terminal gets the keys too, and takes them as commands.
    let mut device = RawDevice::from_fd(file.try_clone()?.into()).ok();
    device.as_mut().map(RawDevice::grab).transpose()?;
    let mut decoder = BadgeDecoder::default();
    loop {
        let (started_at, event) = (Instant::now(), read_event(file)?);
        if started_at.elapsed() > KEY_TIMEOUT {
            decoder = BadgeDecoder::default();
        }
        if let Some(badge) = decoder.handle_event(event) {
            context.submit_command(Command::SignIn(badge));
        }
    }
}

#[test]
fn decodes_shifted_and_keypad_keys_and_discards_a_badge_with_lost_keys() {
    let keys =
        [(42, 1), (30, 1), (30, 0), (42, 0), (48, 1), (12, 1), (71, 1), (71, 2), (11, 1), (28, 1)];
    let events = keys.map(|(code, value)| InputEvent::Key(KeyCode::new(code), value));
    let mut decoder = BadgeDecoder::default();
    let events = [&events[..], &[InputEvent::Overflow], &events, &events].concat();
    let badges = Vec::from_iter(events.into_iter().filter_map(|event| decoder.handle_event(event)));
    assert_eq!(badges, ["Ab-70"; 2]);
}
