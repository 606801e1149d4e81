//! Buttons of Linux input devices, such as a belt pack's keys or a cabin's foot switch.

use std::cell::Cell;
use std::fs::File;
use std::io;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use evdev::KeyCode;
use evdev::raw_stream::RawDevice;

use super::input_device::{InputEvent, check_device, read_event, watch_device};
use crate::button_binding::ButtonBinding;
use crate::command::Command;
use crate::context::{Context, Input};
use crate::notice::Notice;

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
            }
            self.record_tap(context);
        } else if self.pressed_count == 0 {
            context.submit_command(Command::ReleaseTalk);
        }
    }

    /// A press that waits for the microphone's audio is answered before the engine refuses it.
    fn record_tap(&mut self, context: &Context) {
        let Notice::Status(status) = context.execute_command(Command::GetStatus) else { return };
        if status.has_talk_channel || status.call.is_some() {
            return self.refusal_times.clear();
        }
        self.refusal_times.retain(|time| time.elapsed() < TAP_WINDOW);
        self.refusal_times.push(Instant::now());
        if self.refusal_times.len() >= SELECTION_TAP_COUNT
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
        check_device("--button", &binding.device)?;
        let reader = ButtonReader {
            binding: binding.clone(),
            talk_buttons: is_talk_button(&binding).then(|| talk_buttons.clone()),
            is_down: Cell::new(false),
            context: context.clone(),
        };
        thread::spawn(move || {
            watch_device(
                &reader.binding.device,
                "button",
                &reader.context,
                |file| reader.forward_events(file),
                |is_connected| reader.report_connection(is_connected),
            )
        });
    }
    Ok(())
}

struct ButtonReader {
    binding: ButtonBinding,
    /// `None` unless this is a talk button.
    talk_buttons: Option<Arc<Mutex<TalkButtons>>>,
    is_down: Cell<bool>,
    context: Context,
}

impl ButtonReader {
    fn report_connection(&self, is_connected: bool) {
        self.set_key_state(false);
        if let Some(buttons) = &self.talk_buttons {
            let mut buttons = buttons.lock().expect("no button thread panics");
            buttons.handle_connection(is_connected, &self.context);
        }
    }

    fn set_key_state(&self, is_down: bool) {
        if self.is_down.replace(is_down) == is_down {
            return;
        }
        if let Some(buttons) = &self.talk_buttons {
            buttons.lock().expect("no button thread panics").handle_key(is_down, &self.context);
        } else if is_down {
            self.context.submit_command(self.binding.command.clone());
        }
    }

    /// Returns when `file` ends or fails.
    fn forward_events(&self, file: &File) -> io::Result<()> {
        let key = self.binding.key;
        self.set_key_state(query_key_state(file, key));
        loop {
            match read_event(file)? {
                InputEvent::Key(code, value) if code == key => self.set_key_state(value != 0),
                InputEvent::Overflow => self.set_key_state(query_key_state(file, key)),
                _ => {}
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
