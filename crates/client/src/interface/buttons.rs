//! Buttons of Linux input devices, such as a belt pack's keys or a cabin's foot switch.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::{FileTypeExt, OpenOptionsExt};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context as _, ensure};
use evdev::raw_stream::RawDevice;
use evdev::{EventType, KeyCode, SynchronizationCode};

use crate::button_binding::ButtonBinding;
use crate::command::Command;
use crate::context::{Context, Input};
use crate::notice::Notice;

const REOPEN_INTERVAL: Duration = Duration::from_millis(250);
/// With no channel selected, this many presses in `TAP_WINDOW` select one, because a belt pack may
/// have no other button.
const SELECTION_TAP_COUNT: usize = 3;
const TAP_WINDOW: Duration = Duration::from_millis(1500);

/// All talk buttons together: the user talks while any is down.
#[derive(Default)]
struct TalkButtons {
    connected_count: usize,
    pressed_count: usize,
    /// The presses of the last `TAP_WINDOW` that the engine refused.
    refusal_times: Vec<Instant>,
}

impl TalkButtons {
    fn handle_key(&mut self, is_down: bool, context: &Context) {
        self.pressed_count = if is_down { self.pressed_count + 1 } else { self.pressed_count - 1 };
        if is_down {
            if let error @ Notice::Error { .. } = context.execute_command(Command::PressTalk) {
                context.publish_notice(error);
                self.record_refusal(context);
            }
        } else if self.pressed_count == 0 {
            context.submit_command(Command::ReleaseTalk);
        }
    }

    fn record_refusal(&mut self, context: &Context) {
        self.refusal_times.retain(|time| time.elapsed() < TAP_WINDOW);
        self.refusal_times.push(Instant::now());
        if self.refusal_times.len() >= SELECTION_TAP_COUNT
            && let Notice::Status(status) = context.execute_command(Command::GetStatus)
            && !status.channels.iter().any(|channel| channel.is_selected)
            && let Some(channel) =
                status.channels.iter().find(|channel| channel.can_speak && !channel.priority)
        {
            context.submit_command(Command::SelectChannel(channel.name.to_string()));
        }
    }

    fn handle_connection(&mut self, is_connected: bool, context: &Context) {
        self.connected_count =
            if is_connected { self.connected_count + 1 } else { self.connected_count - 1 };
        context.send_input(Input::TalkButtons { are_lost: self.connected_count == 0 });
    }
}

/// Starts one thread for each binding; the kernel gives each reader of a device every event.
pub fn spawn_readers(bindings: &[ButtonBinding], context: &Context) -> anyhow::Result<()> {
    let is_talk_button = |binding: &&ButtonBinding| binding.command == Command::PressTalk;
    let connected_count = bindings.iter().filter(is_talk_button).count();
    let talk_buttons = Arc::new(Mutex::new(TalkButtons { connected_count, ..Default::default() }));
    for binding in bindings {
        let device = binding.device.display();
        let file = File::options().read(true).custom_flags(libc::O_NONBLOCK).open(&binding.device).with_context(|| {
            format!("cannot open the --button device {device}; check its path, and that this user is in the `input` group")
        })?;
        let file_type = file.metadata()?.file_type();
        ensure!(
            file_type.is_char_device() || file_type.is_fifo(),
            "--button device {device} is not an input device"
        );
        let reader = ButtonReader {
            binding: binding.clone(),
            talk_buttons: is_talk_button(&binding).then(|| talk_buttons.clone()),
            is_down: false,
            context: context.clone(),
        };
        thread::spawn(move || reader.watch_device());
    }
    Ok(())
}

struct ButtonReader {
    binding: ButtonBinding,
    /// `None` unless this is a talk button.
    talk_buttons: Option<Arc<Mutex<TalkButtons>>>,
    is_down: bool,
    context: Context,
}

impl ButtonReader {
    fn watch_device(mut self) {
        let mut file = File::open(&self.binding.device);
        loop {
            let _ = file.and_then(|file| self.forward_events(&file));
            self.set_key_state(false);
            self.report_connection(false);
            file = loop {
                thread::sleep(REOPEN_INTERVAL);
                if let result @ Ok(_) = File::open(&self.binding.device) {
                    break result;
                }
            };
            self.report_connection(true);
        }
    }

    fn report_connection(&self, is_connected: bool) {
        let device = self.binding.device.display().to_string();
        self.context.publish_notice(Notice::from_device_state("button", device, !is_connected));
        if let Some(buttons) = &self.talk_buttons {
            let mut buttons = buttons.lock().expect("no button thread panics");
            buttons.handle_connection(is_connected, &self.context);
        }
    }

    fn set_key_state(&mut self, is_down: bool) {
        if std::mem::replace(&mut self.is_down, is_down) == is_down {
            return;
        }
        if let Some(buttons) = &self.talk_buttons {
            buttons.lock().expect("no button thread panics").handle_key(is_down, &self.context);
        } else if is_down {
            self.context.submit_command(self.binding.command.clone());
        }
    }

    /// Returns when `file` ends or fails.
    fn forward_events(&mut self, mut file: &File) -> io::Result<()> {
        let key = self.binding.key;
        self.set_key_state(query_key_state(file, key));
        loop {
            // An `input_event` is a timestamp, then type, code and value.
            let mut event = [[0; 2]; size_of::<libc::input_event>() / 2];
            file.read_exact(event.as_flattened_mut())?;
            let [.., kind, code, value_0, value_1] = event.map(u16::from_ne_bytes);
            if (kind, code) == (EventType::KEY.0, key.code()) {
                self.set_key_state((value_0, value_1) != (0, 0));
            } else if (kind, code)
                == (EventType::SYNCHRONIZATION.0, SynchronizationCode::SYN_DROPPED.0)
            {
                self.set_key_state(query_key_state(file, key));
            }
        }
    }
}

/// Asks the kernel whether `key` is down, which also discards the older key events that are queued
/// for `file`. A key whose state is unknown counts as released.
fn query_key_state(file: &File, key: KeyCode) -> bool {
    let query_keys = || RawDevice::from_fd(file.try_clone()?.into())?.get_key_state();
    query_keys().is_ok_and(|keys| keys.contains(key))
}
