//! Draws the terminal screen.

use std::collections::VecDeque;

use quayvox_audio::Cue;
use quayvox_headset::{CallState, LinkIndex};
use ratatui::Frame;
use ratatui::layout::Constraint::{Fill, Length};
use ratatui::layout::Layout;
use ratatui::style::{Style, Stylize};
use ratatui::text::{Line, Text};
use ratatui::widgets::{Block, LineGauge, Paragraph, Row, Table, Wrap};

use crate::command::TalkOption;
use crate::notice::{CallFigures, ChannelStatus, ClientStatus, LinkFigures, Notice};

const MAX_LOG_LENGTH: usize = 50;
const METER_RANGE_DB: f32 = 60.0;
const KEY_HELP: &str = "Space talk (hold, or tap twice)   Tab next channel   R radio check   Q quit\n\
                        E emergency   A acknowledge alarms   D acknowledge emergency   +/- volume\n\
                        N answer   H hang up   S confirm evacuation   : type a command, such as call USER";

#[derive(Default)]
pub struct Screen {
    /// Times and messages, newest first.
    log: VecDeque<(String, String)>,
    /// The command that the user is typing.
    pub command_line: Option<String>,
}

impl Screen {
    pub fn record_notice(&mut self, notice: &Notice) {
        let Some(message) = describe_notice(notice) else { return };
        self.log.retain(|(_, logged_message)| *logged_message != message);
        self.log.push_front((jiff::Zoned::now().strftime("%T").to_string(), message));
        self.log.truncate(MAX_LOG_LENGTH);
    }

    pub fn draw_frame(&self, frame: &mut Frame, status: &ClientStatus) {
        let banners = create_banners(status);
        let channel_height = status.channels.iter().map(get_row_height).sum::<u16>().max(1) + 2;
        let heights = [
            Length(2),
            Length(banners.len() as u16),
            Length(channel_height),
            Length(1),
            Length(1),
            Fill(1),
            Length(3),
        ];
        let [header, banner_area, channels, input, output, log, help] =
            Layout::vertical(heights).areas(frame.area());
        frame.render_widget(create_header(status), header);
        for (banner, row) in banners.into_iter().zip(banner_area.rows()) {
            frame.render_widget(banner.bold().centered(), row);
        }
        let channel_block = Block::bordered().title(" Channels ");
        if status.channels.is_empty() {
            frame.render_widget(Paragraph::new("None yet.").block(channel_block), channels);
        } else {
            let rows = status.channels.iter().map(create_channel_row);
            frame.render_widget(
                Table::new(rows, [Length(1), Fill(2), Length(28), Fill(3)]).block(channel_block),
                channels,
            );
        }
        frame.render_widget(create_meter("Microphone", status.input_level), input);
        let output_label = format!("Volume {:<3}", status.volume_percent);
        frame.render_widget(create_meter(&output_label, status.output_level), output);
        let lines: Vec<_> = self
            .log
            .iter()
            .map(|(time, message)| {
                Line::from(vec![time.as_str().dim(), " ".into(), message.into()])
            })
            .collect();
        let events = Paragraph::new(lines).wrap(Wrap { trim: true });
        frame.render_widget(events.block(Block::bordered().title(" Events ")), log);
        let command_line =
            self.command_line.as_ref().map(|text| Paragraph::new(format!(":{text}")));
        frame.render_widget(command_line.unwrap_or(Paragraph::new(KEY_HELP).dim()), help);
    }
}

fn create_header(status: &ClientStatus) -> Paragraph<'_> {
    let version = status.version.map_or("none".into(), |version| version.to_string());
    let fallback = if status.is_fallback { " (fallback)" } else { "" };
    let relays: Vec<&str> =
        [&status.primary, &status.standby].into_iter().filter_map(Option::as_deref).collect();
    let details = format!("  {}{fallback}  version {version}  {}", status.site, relays.join(" + "));
    let link = if status.is_link_up {
        format!("Link: {}", describe_link(&status.link))
    } else {
        "Link: down".into()
    };
    Paragraph::new(vec![Line::from(vec![status.user.bold(), details.into()]), link.into()])
}

/// Returns the talk state, then each emergency and alarm.
fn create_banners(status: &ClientStatus) -> Vec<Line<'_>> {
    let selected = status.channels.iter().find(|channel| channel.is_selected);
    let call = status.call.as_ref().filter(|call| call.has_talk_button);
    let channel = (selected.map(|channel| channel.name.to_string()))
        .or(call.map(|call| format!("the call with {}", call.user)));
    let talk_state = match (channel, status.talk_mode) {
        _ if !status.is_link_up => {
            Line::from("CONNECTING: no one can hear you").black().on_yellow()
        }
        _ if status.is_signed_out => {
            Line::from("SIGNED OUT: present your badge").black().on_yellow()
        }
        _ if status.muted => Line::from("MUTED: no one can hear you").black().on_yellow(),
        _ if status.devices.faults.is_microphone_lost => {
            Line::from("NO MICROPHONE: no one can hear you").black().on_yellow()
        }
        (Some(name), _) if status.is_talking => {
            Line::from(format!("TALKING on {name}")).black().on_green()
        }
        (None, _) if status.is_talking => Line::from("RADIO CHECK: speak now").black().on_green(),
        (None, mode)
            if mode != TalkOption::Off
                && status.channels.iter().any(|channel| channel.can_speak) =>
        {
            Line::from("NO CHANNEL: press Tab to select one").black().on_yellow()
        }
        (None, _) | (_, TalkOption::Off) => Line::from("Listening only").reversed(),
        (Some(name), TalkOption::Ptt) => Line::from(format!("Push to talk on {name}")).reversed(),
        (Some(name), _) => Line::from(format!("Speak to talk on {name}")).reversed(),
    };
    let evacuation = status.evacuation.iter().map(|evacuation| {
        let kind = if evacuation.is_drill { "DRILL: evacuate" } else { "EVACUATE" };
        let state = if evacuation.is_confirmed { "confirmed" } else { "press S to confirm" };
        format!("{kind} {}; {state}", evacuation.site)
    });
    let emergencies =
        evacuation.chain(status.emergencies.iter().map(|user| format!("EMERGENCY: {user}")));
    let alarms = status.alarms.iter().filter(|cue| **cue != Cue::Emergency).map(|cue| match cue {
        Cue::LinkLost if status.is_replaced => crate::notice::REPLACED_MESSAGE.into(),
        Cue::MemberDropped => format!(
            "No speech to or from {}",
            Vec::from_iter(status.lost_members.iter().cloned()).join(", ")
        ),
        _ => describe_cue(*cue).into(),
    });
    let lost_link = status.lost_link.filter(|_| status.is_link_up);
    [talk_state]
        .into_iter()
        .chain(status.call.iter().map(|call| Line::from(describe_call(call)).black().on_cyan()))
        .chain(lost_link.map(|link| Line::from(describe_link_change(link, true)).yellow()))
        .chain(emergencies.chain(alarms).map(|text| Line::from(text).white().on_red()))
        .collect()
}

fn get_row_height(channel: &ChannelStatus) -> u16 {
    channel.talkers.len().max(1) as u16
}

fn create_channel_row(channel: &ChannelStatus) -> Row<'_> {
    let flags = [
        (channel.safety_critical, "safety"),
        (channel.recorded, "recorded"),
        (!channel.patched_with.is_empty(), "patched"),
        (channel.priority, if channel.evacuation { "evacuation" } else { "priority" }),
        (channel.volume_percent != 100, &format!("{}%", channel.volume_percent)),
        (!channel.can_speak, "listen-only"),
    ];
    let flags: Vec<_> =
        flags.into_iter().filter_map(|(is_set, label)| is_set.then_some(label)).collect();
    let talkers: Vec<_> = channel
        .talkers
        .iter()
        .map(|talker| format!("{} ({:.0} ms)", talker.name, talker.delay_ms))
        .collect();
    let marker = if channel.is_selected { ">" } else { "" };
    Row::new([
        Text::from(marker).bold(),
        Text::from(&*channel.name).bold(),
        Text::from(flags.join(" ")).dim(),
        Text::from_iter(talkers).green(),
    ])
    .height(get_row_height(channel))
}

fn create_meter(label: &str, level: f32) -> LineGauge<'_> {
    let ratio =
        (1.0 + 20.0 * level.max(f32::MIN_POSITIVE).log10() / METER_RANGE_DB).clamp(0.0, 1.0);
    LineGauge::default()
        .label(label)
        .ratio(ratio.into())
        .filled_symbol("■")
        .filled_style(Style::new().green())
        .unfilled_symbol("·")
}

fn describe_link(link: &LinkFigures) -> String {
    let round_trip = link.round_trip_ms.map_or("unknown".into(), |millis| format!("{millis} ms"));
    format!(
        "round trip {round_trip}, loss {:.0}% up, {:.0}% down",
        link.uplink_loss_percent, link.downlink_loss_percent
    )
}

fn describe_link_change(link: LinkIndex, is_lost: bool) -> String {
    let name = ["first", "second"][link as usize];
    format!(
        "The {name} link is {}",
        if is_lost { "down; the other one carries speech" } else { "back" }
    )
}

fn describe_call(CallFigures { user, state, .. }: &CallFigures) -> String {
    match state {
        CallState::Calling => format!("Calling {user}"),
        CallState::Ringing => format!("{user} is calling"),
        CallState::Active => format!("In a call with {user}"),
    }
}

fn describe_cue(cue: Cue) -> &'static str {
    match cue {
        Cue::Moved => "Your channels changed",
        Cue::Muted => "You were muted",
        Cue::Unmuted => "You were unmuted",
        Cue::TalkingWhileMuted => "You are talking while muted",
        Cue::NoListeners => "No one is listening",
        Cue::MembersUnreachable => "Members of your channel are unreachable",
        Cue::MemberDropped => "A member of a safety-critical channel dropped out",
        Cue::MemberLeft => "A member left a safety-critical channel",
        Cue::NotHeard => "You are not heard: too many people are talking",
        Cue::LinkLost => "Link lost",
        Cue::LinkRestored => "Link restored",
        Cue::StuckButton => "The talk button is stuck",
        Cue::SiteFallback => "This site's relays are down",
        Cue::Emergency => "Emergency",
        Cue::EmergencyAcknowledged => "Emergency acknowledged",
        Cue::EmergencyEscalated => "No one has answered yet; every dispatcher is now alerted",
        Cue::MicrophoneLost => "The microphone is disconnected or muted",
        Cue::EarpieceLost => "The earpiece is disconnected or muted",
        Cue::TalkControlLost => "The talk button is disconnected",
        Cue::CredentialsRefused => "This headset must be enrolled again",
        Cue::NoTalkChannel => "No channel is selected",
        Cue::MicrophoneOpened => "Your microphone is open to your crew and the dispatchers",
        Cue::MicrophoneClosed => "Your microphone is closed",
        Cue::AlertOnly => "Only your alert is sent; no one can hear you",
        Cue::EmergencyWarning => "Press the talk button, or an emergency is raised",
        Cue::IncomingCall => "Incoming call",
        Cue::CallStarted => "You now talk to the other party, and not on your channel",
        Cue::CallEnded => "You talk on your channel again",
        Cue::RequestRefused => "Refused",
        Cue::Patched => "Your channel is patched: other channels hear you",
        Cue::Unpatched => "The patch has ended",
        Cue::SignedIn => "Signed in",
        Cue::SignedOut => "No one is signed in",
    }
}

fn describe_notice(notice: &Notice) -> Option<String> {
    Some(match notice {
        Notice::Cue {
            cue:
                Cue::Emergency
                | Cue::EmergencyAcknowledged
                | Cue::MemberDropped
                | Cue::MemberLeft
                | Cue::RequestRefused
                | Cue::SignedIn
                | Cue::IncomingCall,
        } => {
            return None;
        }
        Notice::Cue { cue } => describe_cue(*cue).into(),
        Notice::ChannelSelected { channel } => format!("Selected {channel} for the next burst"),
        Notice::LinkChanged { link, is_lost } => describe_link_change(*link, *is_lost),
        Notice::CallChanged(call) => describe_call(call),
        Notice::CallEnded => "The call has ended".into(),
        Notice::RequestRefused { reason, .. } => format!("Refused: {reason}"),
        Notice::RequestUnconfirmed { reason, .. } => format!("Not confirmed; try again: {reason}"),
        Notice::SignedIn { user } => format!("Signed in as {user}"),
        Notice::RelayChanged { relay } => format!("Using {relay}"),
        Notice::RelayUnavailable { relay, reason } => format!("{relay}: {reason}"),
        Notice::SiteChanged { site, .. } => format!("Using the relays of {site}"),
        Notice::MemberLeft { user, channel } => format!("{user} left {channel}"),
        Notice::MemberDropped { user, channel } => format!("{user} dropped out of {channel}"),
        Notice::Emergency { user, site } => format!("Emergency: {user} at {site}"),
        Notice::EmergencyEscalated { user, .. } => format!("The emergency of {user} has escalated"),
        Notice::EvacuationStarted { site, is_drill: true, .. } => {
            format!("Evacuation drill at {site}")
        }
        Notice::EvacuationStarted { site, .. } => format!("EVACUATE {site}"),
        Notice::EvacuationEnded { site, ended_by: Some(_), .. } => format!("All clear at {site}"),
        Notice::EvacuationRefused { reason } => format!("Evacuation: {reason}"),
        Notice::EmergencyAcknowledged { user, dispatcher } => {
            format!("{dispatcher} acknowledged the emergency of {user}")
        }
        Notice::RadioCheck {
            sent_frame_count,
            returned_frame_count,
            delay_ms: Some(delay_ms),
            ..
        } => {
            format!(
                "Radio check: {returned_frame_count} of {sent_frame_count} frames returned, delay {delay_ms} ms"
            )
        }
        Notice::RadioCheck { link, .. } => {
            format!("Radio check, no voice: {}", describe_link(link))
        }
        Notice::DeviceLost { role, device } => format!("Lost the {role} device {device}"),
        Notice::DeviceRestored { role, device } => format!("Restored the {role} device {device}"),
        Notice::InputEnded { error: None } => "The input ended".into(),
        Notice::InputEnded { error: Some(error) } => format!("The input failed: {error}"),
        Notice::Log { message } => message.clone(),
        Notice::Error { message } => format!("Error: {message}"),
        _ => return None,
    })
}
