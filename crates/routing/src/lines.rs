//! A bridge's telephone and radio lines. Each concurrent call is one user, the line's *slot*, so that
//! callers hear each other and are muted one by one. See `journal/bridge-lines.md`.

use std::net::SocketAddr;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use unicode_normalization::UnicodeNormalization;

use crate::*;

pub const MAX_CALLS_PER_LINE: u32 = 200;
/// A line with an `emergency_number` has this slot too, which no other call takes.
pub const EMERGENCY_SLOT_INDEX: u32 = MAX_CALLS_PER_LINE;
/// In characters. The rest of a user's name is left to the caller and the slot's number.
const MAX_LINE_NAME_LENGTH: usize = 48;
const MAX_CALLER_LENGTH: usize = 32;
const MAX_DEVICE_NAME_LENGTH: usize = 256;

#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, prost::Message)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Line {
    #[prost(string, tag = 1)]
    pub name: String,
    /// The number at which the PBX reaches it. A telephone line without one only dials out.
    #[prost(string, optional, tag = 2)]
    pub extension: Option<String>,
    #[prost(message, required, tag = 3)]
    pub target: LineTarget,
    /// Callers talk only after a DTMF key, and not whenever they speak.
    #[prost(bool, tag = 4)]
    pub has_talk_key: bool,
    /// The number that an escalated emergency rings.
    #[prost(string, optional, tag = 5)]
    pub emergency_number: Option<String>,
    /// `None` for a telephone line.
    #[prost(message, optional, tag = 6)]
    pub radio: Option<Radio>,
    /// It plays no evacuation, as a public radio channel must not.
    #[serde(default)]
    #[prost(bool, tag = 520)]
    pub ignores_evacuations: bool,
}

/// Where a line or a call leads: one of the two ids, which may since have been removed.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize, prost::Message)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct LineTarget {
    #[prost(uint32, optional, tag = 1)]
    pub channel: Option<u32>,
    #[prost(uint32, optional, tag = 2)]
    pub user: Option<u32>,
}

/// A permanent half-duplex line, over RTP or a sound card.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, prost::Message)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Radio {
    /// The UDP address to bind, or the multicast group to join.
    #[prost(string, optional, tag = 1)]
    pub rtp_listen: Option<String>,
    /// The UDP address of the radio, or its multicast group.
    #[prost(string, optional, tag = 2)]
    pub rtp_send: Option<String>,
    /// One of [`Radio::CODECS`]; the default is the first.
    #[prost(string, optional, tag = 3)]
    pub codec: Option<String>,
    /// The ALSA device, for input and output, in place of RTP.
    #[prost(string, optional, tag = 4)]
    pub sound_device: Option<String>,
    /// RTS and DTR key the radio, and CTS or DCD shows that it receives.
    #[prost(string, optional, tag = 5)]
    pub serial_port: Option<String>,
    /// Speech in the radio's audio shows that it receives, in place of the presence of RTP or the serial port.
    #[serde(default)]
    #[prost(bool, tag = 6)]
    pub detects_voice: bool,
    /// The id of the only bridge that may run the line.
    #[prost(uint32, optional, tag = 7)]
    pub bridge: Option<u32>,
    /// The time from keying to the first syllable; the default is 300.
    #[prost(uint32, optional, tag = 8)]
    pub lead_ms: Option<u32>,
    /// The longest transmission; the default is 60.
    #[prost(uint32, optional, tag = 9)]
    pub transmit_timeout_s: Option<u32>,
    /// The line is dead after this long without RTP; the default is never.
    #[prost(uint32, optional, tag = 10)]
    pub rtp_timeout_s: Option<u32>,
    /// Names the radio channel or talkgroup. Speech passes between two radio lines only if both have
    /// one, and the talker's has no other line.
    #[prost(string, optional, tag = 11)]
    pub network: Option<String>,
}

/// A telephone call that a bridge carries, or has been told to dial.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize, prost::Message)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct LineCall {
    /// Random.
    #[prost(fixed32, tag = 1)]
    pub id: u32,
    #[prost(uint32, tag = 2)]
    pub bridge: u32,
    /// Identifies one start of the bridge, so that no later one dials again.
    #[prost(fixed32, tag = 3)]
    pub bridge_run: u32,
    #[prost(string, tag = 4)]
    pub number: String,
    /// As the PBX states it; it may be empty.
    #[prost(string, tag = 5)]
    pub name: String,
    #[prost(bool, tag = 6)]
    pub is_outgoing: bool,
    #[prost(message, required, tag = 7)]
    pub target: LineTarget,
    /// A dispatcher has ended the call, and the bridge has not confirmed that yet.
    #[prost(bool, tag = 8)]
    pub is_dropped: bool,
    /// An escalated emergency has caused it. `name` then has the sender.
    #[prost(bool, tag = 9)]
    pub is_emergency: bool,
}

/// What makes a user part of a line.
#[derive(Clone, PartialEq, Eq, prost::Message)]
pub struct LineSlot {
    #[prost(message, required, tag = 1)]
    pub line: Line,
    #[prost(uint32, tag = 2)]
    pub index: u32,
    #[prost(message, optional, tag = 3)]
    pub call: Option<LineCall>,
    /// The users of the other radio lines whose speech could return to its radio through this one.
    #[prost(uint32, repeated, tag = 4)]
    pub ignored_talkers: Vec<u32>,
}

impl Radio {
    pub const CODECS: [&str; 4] = ["pcmu", "pcma", "g722", "opus"];

    pub fn get_lead_ms(&self) -> u32 {
        self.lead_ms.unwrap_or(300)
    }

    pub fn get_transmit_timeout_s(&self) -> u32 {
        self.transmit_timeout_s.unwrap_or(60)
    }

    /// Returns `rtp_listen` and `rtp_send`, unless the line uses a sound card.
    pub fn parse_rtp_addresses(&self) -> Option<[SocketAddr; 2]> {
        Some([self.rtp_listen.as_ref()?.parse().ok()?, self.rtp_send.as_ref()?.parse().ok()?])
    }

    fn validate_settings(&self) -> Result<(), String> {
        let has_rtp = self.rtp_listen.is_some() || self.rtp_send.is_some();
        if has_rtp == self.sound_device.is_some() {
            return Err("a radio needs either rtp_listen and rtp_send, or sound_device".into());
        }
        let is_usable = |[listen, send]: [SocketAddr; 2]| {
            listen.port() != 0
                && send.port() != 0
                && !send.ip().is_unspecified()
                && listen.is_ipv4() == send.is_ipv4()
        };
        if has_rtp && !self.parse_rtp_addresses().is_some_and(is_usable) {
            return Err(format!(
                "rtp_listen and rtp_send must each be an IP address of one version and a port, such as 0.0.0.0:5004 and 192.0.2.9:5004, got {:?} and {:?}",
                self.rtp_listen(),
                self.rtp_send()
            ));
        }
        if let Some(codec) = self.codec.as_deref().filter(|codec| !Self::CODECS.contains(codec)) {
            return Err(format!("codec must be one of {:?}, got {codec:?}", Self::CODECS));
        }
        if self.bridge.is_none() && (self.sound_device.is_some() || self.serial_port.is_some()) {
            return Err("sound_device and serial_port belong to one host, so set bridge".into());
        }
        for (field, text) in [
            ("sound_device", &self.sound_device),
            ("serial_port", &self.serial_port),
            ("network", &self.network),
        ] {
            if text.as_ref().is_some_and(|text| {
                !(1..=MAX_DEVICE_NAME_LENGTH).contains(&text.len())
                    || text.contains(char::is_control)
            }) {
                return Err(format!(
                    "{field} must have 1 to {MAX_DEVICE_NAME_LENGTH} bytes and no control character"
                ));
            }
        }
        for (field, value, range) in [
            ("lead_ms", self.lead_ms, 0..=2000),
            ("transmit_timeout_s", self.transmit_timeout_s, 3..=600),
            ("rtp_timeout_s", self.rtp_timeout_s, 1..=86_400),
        ] {
            if let Some(value) = value.filter(|value| !range.contains(value)) {
                return Err(format!("{field} must be in {range:?}, got {value}"));
            }
        }
        Ok(())
    }
}

/// Accepts what a SIP address can hold without escapes, apart from `#`.
fn validate_extension(number: &str) -> Result<(), String> {
    let is_allowed = |byte: u8| byte.is_ascii_alphanumeric() || b"+*#-_.".contains(&byte);
    if (1..=MAX_CALLER_LENGTH).contains(&number.len()) && number.bytes().all(is_allowed) {
        return Ok(());
    }
    Err(format!(
        "extension must have 1 to {MAX_CALLER_LENGTH} digits, letters or characters of \"+*#-_.\", and no space, got {:?}",
        String::from_iter(number.chars().take(MAX_NAME_LENGTH))
    ))
}

/// Returns a number to dial without the separators with which people write it.
pub fn normalize_dialled_number(field: &str, text: &str) -> Result<String, String> {
    let number = text
        .replace(|character: char| character.is_whitespace() || "()-./".contains(character), "");
    let digits = number.strip_prefix('+').unwrap_or(&number);
    let is_key = |byte: u8| byte.is_ascii_digit() || b"*#".contains(&byte);
    if digits.is_empty() || number.len() > MAX_CALLER_LENGTH || !digits.bytes().all(is_key) {
        return Err(format!(
            "{field} must have 1 to {MAX_CALLER_LENGTH} digits, '*' or '#', after an optional '+', got {:?}",
            String::from_iter(text.chars().take(MAX_NAME_LENGTH))
        ));
    }
    Ok(number)
}

/// Returns a caller's name or number as one short line that no page, terminal or name lookup interprets.
pub fn sanitize_caller_text(text: &str) -> String {
    let is_invisible = |character: char| {
        character.is_control()
            || matches!(character, '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}'..='\u{2069}' | '\u{feff}')
    };
    let words = text.split(|character: char| character.is_whitespace() || is_invisible(character));
    let text = Vec::from_iter(words.filter(|word| !word.is_empty()).take(MAX_CALLER_LENGTH));
    // A user's name is stored in NFC, which can be longer.
    String::from_iter(text.join(" ").nfc().take(MAX_CALLER_LENGTH)).trim_end().into()
}

impl Line {
    pub(crate) fn validate_settings(&self) -> Result<(), String> {
        let length = self.name.chars().count();
        if length > MAX_LINE_NAME_LENGTH {
            return Err(format!(
                "name must have at most {MAX_LINE_NAME_LENGTH} characters, got {length}"
            ));
        }
        self.extension.as_deref().map(validate_extension).transpose()?;
        if let Some(number) = &self.emergency_number {
            normalize_dialled_number("emergency_number", number)?;
        }
        if self.target.channel.is_some() == self.target.user.is_some() {
            return Err("a line leads to either a channel or a user".into());
        }
        let Some(radio) = &self.radio else { return Ok(()) };
        let has_telephone_setting = self.extension.is_some()
            || self.emergency_number.is_some()
            || self.has_talk_key
            || self.target.user.is_some();
        if has_telephone_setting {
            return Err(
                "a radio leads to a channel, and has no extension, talk key or emergency_number"
                    .into(),
            );
        }
        radio.validate_settings()
    }

    /// Returns the name of the user of slot `index`. It never starts with a caller's text, which a
    /// spreadsheet could evaluate and a reader could take for a colleague's name.
    pub fn build_slot_name(&self, index: u32, call: Option<&LineCall>) -> String {
        let number = if index == EMERGENCY_SLOT_INDEX { 0 } else { index + 1 };
        match (index, call) {
            (0, None) => self.name.clone(),
            (_, None) => format!("{} #{number}", self.name),
            (_, Some(call)) => format!("{} #{number}: {}", self.name, call.describe_caller()),
        }
    }
}

impl LineSlot {
    pub fn is_for_emergencies(&self) -> bool {
        self.index == EMERGENCY_SLOT_INDEX
    }
}

impl LineCall {
    pub fn describe_caller(&self) -> String {
        match [&self.name, &self.number].map(|text| sanitize_caller_text(text)) {
            [name, number] if name.is_empty() && number.is_empty() => "unknown caller".into(),
            [name, number] if name == number => name,
            [name, number] => format!("{name} {number}").trim().into(),
        }
    }
}

impl User {
    /// Returns whether this is a radio line that must not transmit the speech of `talker`.
    #[inline]
    pub fn ignores_talker(&self, talker: UserId) -> bool {
        self.line.as_ref().is_some_and(|slot| slot.ignored_talkers.contains(&talker.0))
    }

    /// Returns whether this is a slot without a call, other than the first, which stands for its line.
    pub fn is_spare_slot(&self) -> bool {
        self.line.as_ref().is_some_and(|slot| slot.index > 0 && slot.call.is_none())
    }
}

/// A user that is part of a line.
#[derive(Clone, Copy)]
pub struct SlotUser<'a> {
    pub user: &'a Arc<User>,
    pub slot: &'a LineSlot,
}

impl Snapshot {
    /// Visits the slots of all lines, in the order of their users' ids.
    pub fn iter_line_slots(&self) -> impl Iterator<Item = SlotUser<'_>> {
        self.iter_external_users()
            .filter_map(|user| Some(SlotUser { user, slot: user.line.as_deref()? }))
    }

    /// Returns the slots of each line in the order of their indexes, and the lines in that of their names.
    pub fn collect_lines(&self) -> Vec<Vec<SlotUser<'_>>> {
        let mut slots = Vec::from_iter(self.iter_line_slots());
        slots.sort_by_key(|entry| (&entry.slot.line.name, entry.slot.index));
        let lines = slots.chunk_by(|left, right| left.slot.line.name == right.slot.line.name);
        lines.map(Vec::from).collect()
    }

    pub fn find_line(&self, name: &str) -> Option<Vec<SlotUser<'_>>> {
        let key = fold_name(name);
        self.collect_lines().into_iter().find(|slots| fold_name(&slots[0].slot.line.name) == key)
    }

    /// Returns the headsets of each slot: one for each bridge, with that node's id.
    pub fn collect_bridge_headsets(&self) -> Vec<HeadsetId> {
        self.topology.iter_nodes(Role::Bridge).map(|node| HeadsetId(node.id.0)).collect()
    }
}
