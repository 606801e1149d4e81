//! The terminal's keys and redraw loop.

use std::io;
use std::time::{Duration, Instant};

use crossbeam_channel::Receiver;
use ratatui::DefaultTerminal;
use ratatui::crossterm::event::{
    self, Event, KeyCode, KeyEvent, KeyEventKind, KeyModifiers, KeyboardEnhancementFlags,
};
use ratatui::crossterm::{execute, terminal};

use super::screen::Screen;
use super::talk_key::TalkKey;
use crate::command::{Command, ParseCommandError};
use crate::context::Context;
use crate::notice::Notice;

const REDRAW_INTERVAL: Duration = Duration::from_millis(200);

pub fn run_terminal(context: &Context, notices: &Receiver<Notice>) -> io::Result<()> {
    let mut terminal = ratatui::try_init()?;
    let flags = KeyboardEnhancementFlags::DISAMBIGUATE_ESCAPE_CODES
        | KeyboardEnhancementFlags::REPORT_EVENT_TYPES;
    let result = execute!(
        io::stdout(),
        event::PushKeyboardEnhancementFlags(flags),
        event::EnableFocusChange
    )
    .and_then(|()| run_loop(&mut terminal, context, notices))
    .and(execute!(io::stdout(), event::PopKeyboardEnhancementFlags, event::DisableFocusChange));
    result.and(ratatui::try_restore())
}

fn run_loop(
    terminal: &mut DefaultTerminal,
    context: &Context,
    notices: &Receiver<Notice>,
) -> io::Result<()> {
    let reports_releases = terminal::supports_keyboard_enhancement().unwrap_or(false);
    let mut talk_key = (!reports_releases).then(TalkKey::default);
    let mut screen = Screen::default();
    let mut redraw_at = Instant::now();
    loop {
        for notice in notices.try_iter() {
            match notice {
                Notice::Stopped => return Ok(()),
                notice => screen.record_notice(&notice),
            }
        }
        let now = Instant::now();
        if now >= redraw_at {
            redraw_at = now + REDRAW_INTERVAL;
            if let Notice::Status(status) = context.execute_command(Command::GetStatus) {
                terminal.draw(|frame| screen.draw_frame(frame, &status))?;
                if let Some(key) = talk_key.as_mut().filter(|_| !status.is_talking) {
                    key.handle_burst_absence(now);
                }
            }
        }
        let deadline = talk_key.iter().filter_map(TalkKey::poll_timeout).fold(redraw_at, Ord::min);
        let command = match event::poll(deadline - now)?.then(event::read).transpose()? {
            Some(Event::Key(key))
                if key.kind != KeyEventKind::Release
                    && (screen.command_line.is_some() || key.code == KeyCode::Char(':')) =>
            {
                redraw_at = now;
                let result =
                    edit_command_line(&mut screen.command_line, key).map(|line| line.parse());
                result.and_then(|result| {
                    result
                        .map_err(|error: ParseCommandError| {
                            screen.record_notice(&Notice::from_error(error))
                        })
                        .ok()
                })
            }
            Some(Event::Key(key)) => convert_key(key, talk_key.as_mut()),
            // The release would go to another window.
            Some(Event::FocusLost) if reports_releases => Some(Command::ReleaseTalk),
            _ => talk_key.as_mut().and_then(|key| key.handle_timeout(Instant::now())),
        };
        if let Some(command) = command {
            context.submit_command(command);
            redraw_at = now;
        }
    }
}

/// Returns the line that `key` completes.
fn edit_command_line(line: &mut Option<String>, key: KeyEvent) -> Option<String> {
    match (line.as_mut(), key.code) {
        (None, _) => *line = Some(String::new()),
        (_, KeyCode::Enter) => return line.take().filter(|line| !line.is_empty()),
        (_, code) if code == KeyCode::Esc || key.modifiers.contains(KeyModifiers::CONTROL) => {
            *line = None
        }
        (Some(text), KeyCode::Backspace) => _ = text.pop(),
        (Some(text), code) => text.extend(code.as_char()),
    }
    None
}

fn convert_key(key: KeyEvent, talk_key: Option<&mut TalkKey>) -> Option<Command> {
    if key.kind != KeyEventKind::Press {
        return ((key.kind, key.code) == (KeyEventKind::Release, KeyCode::Char(' ')))
            .then_some(Command::ReleaseTalk);
    }
    if key.code == KeyCode::Tab {
        return Some(Command::SelectNextChannel);
    }
    match key.code.as_char()?.to_ascii_lowercase() {
        ' ' => talk_key.map_or(Some(Command::PressTalk), |key| key.handle_press(Instant::now())),
        'e' => Some(Command::RaiseEmergency),
        'a' => Some(Command::AcknowledgeAlarms),
        'd' => Some(Command::AcknowledgeEmergency(None)),
        's' => Some(Command::Evacuation(crate::command::EvacuationCommand::Confirm)),
        'n' => Some(Command::Answer),
        'h' => Some(Command::HangUp),
        'r' => Some(Command::StartRadioCheck),
        '+' | '=' => Some(Command::VOLUME_UP),
        '-' => Some(Command::VOLUME_DOWN),
        'q' => Some(Command::Quit),
        'c' if key.modifiers.contains(KeyModifiers::CONTROL) => Some(Command::Quit),
        _ => None,
    }
}
