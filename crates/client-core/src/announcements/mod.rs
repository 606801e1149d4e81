//! Decides what a headset says, and withdraws what is no longer true. The shell synthesizes the
//! audio. See `journal/spoken-announcements.md`.

mod texts;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use quayvox_audio::Phrase;
use quayvox_headset::{CallState, Cue, Headset, RequestKind, Status};
use quayvox_protocol::time::LocalTime;
use quayvox_routing::UserId;
use serde::Serialize;

use crate::notice::{Directory, Notice};
use texts::Template;
pub use texts::{Language, LanguageOption};

/// An alarm's words repeat with its first tone after this time, or when they change.
const ALARM_REPEAT_INTERVAL: Duration = Duration::from_secs(11);
/// Naming the senders reads every open emergency, and thousands can arrive one by one.
const MIN_EMERGENCY_UPDATE_INTERVAL: Duration = Duration::from_millis(250);
/// Words about an event that have not played by then would mislead.
const EVENT_TIMEOUT: Duration = Duration::from_secs(10);

/// An announcement replaces the previous one of its topic. The first topic plays first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Topic {
    Evacuation,
    Countdown,
    Link,
    LostMembers,
    OwnEmergency,
    Emergency,
    EmergencyMicrophone,
    Enrolment,
    Microphone,
    Earpiece,
    TalkButton,
    Request,
    Holder,
    /// Where the next burst goes.
    Channel,
    Caller,
    Mute,
    Audience,
    UnreachableMembers,
    Departure,
    Site,
}

#[derive(Clone, Debug, Serialize)]
pub struct Announcement {
    /// For `ClientCore::supply_phrase`.
    pub id: u32,
    pub topic: Topic,
    pub language: Language,
    /// Plain text. Names in it have only letters, digits, apostrophes and spaces.
    pub text: String,
}

/// How long an announcement stays true, unless another replaces it.
#[derive(Clone, Copy, PartialEq)]
enum Validity {
    Permanent,
    Until(LocalTime),
    DuringAlarm(Cue),
}

struct Entry {
    id: u32,
    text: String,
    validity: Validity,
    created_at: LocalTime,
}

/// What a topic must say next.
enum Content {
    Text(String, Validity),
    /// Read from the engine's state, once for each batch of notices.
    State,
    Nothing,
}

#[derive(Default)]
pub struct Announcer {
    language: Option<Language>,
    /// The latest valid announcement of each topic.
    entries: BTreeMap<Topic, Entry>,
    updates: BTreeMap<Topic, Content>,
    last_id: u32,
    next_emergency_update_at: LocalTime,
    /// Set it at the start, so that only changes of the channel are announced.
    pub omits_next_selection: bool,
}

impl Announcer {
    pub fn get_language(&self) -> Option<Language> {
        self.language
    }

    pub fn set_language(&mut self, language: Option<Language>) {
        self.language = language;
        self.updates = self.entries.keys().map(|topic| (*topic, Content::Nothing)).collect();
    }

    /// Announces where the next burst goes.
    pub fn say_channel(&mut self) {
        self.updates.insert(Topic::Channel, Content::State);
    }

    /// Has no effect if announcement `id` was withdrawn meanwhile.
    pub(crate) fn supply_audio(&self, engine: &mut Headset, id: u32, phrase: Phrase) {
        if let Some((topic, _)) = self.entries.iter().find(|(_, entry)| entry.id == id) {
            engine.set_phrase(*topic as u8, Some(phrase));
        }
    }

    pub(crate) fn observe_notice(&mut self, now: LocalTime, notice: &Notice, engine: &Headset) {
        let is_selection =
            matches!(notice, Notice::ChannelSelected { .. } | Notice::ChannelDeselected);
        let is_omitted = is_selection && std::mem::take(&mut self.omits_next_selection);
        let Some(language) = self.language else { return };
        let create_event =
            |text: &str| Content::Text(text.into(), Validity::Until(now + EVENT_TIMEOUT));
        let format_event =
            |template, name: &str| create_event(&language.format_sentence(template, &[name]));
        let (topic, content) = match notice {
            _ if is_selection && !is_omitted => (Topic::Channel, Content::State),
            Notice::Cue { cue } => {
                let Some(topic) = find_topic(*cue) else { return };
                let content = match language.describe_cue(*cue) {
                    Some(text) if engine.has_alarm(*cue) => {
                        Content::Text(text.into(), Validity::DuringAlarm(*cue))
                    }
                    Some(text) if topic != Topic::Channel => create_event(text),
                    _ => Content::State,
                };
                (topic, content)
            }
            Notice::CallChanged(_) | Notice::CallEnded => (Topic::Caller, Content::State),
            Notice::MemberLeft { user, .. } => {
                (Topic::Departure, format_event(Template::Left, user))
            }
            Notice::EmergencyAcknowledged { user, dispatcher }
                if engine.get_routes().is_some_and(|view| *view.user.name == **user) =>
            {
                self.updates.insert(Topic::Emergency, Content::State);
                (Topic::OwnEmergency, format_event(Template::OwnAcknowledged, dispatcher))
            }
            Notice::EmergencyAcknowledged { dispatcher, .. }
                if !engine.has_alarm(Cue::Emergency) =>
            {
                (Topic::Emergency, format_event(Template::Acknowledged, dispatcher))
            }
            Notice::EmergencyAcknowledged { .. } => (Topic::Emergency, Content::State),
            Notice::RequestRefused { request, .. } | Notice::RequestUnconfirmed { request, .. } => {
                (
                    Topic::Request,
                    create_event(language.describe_failure(*request == RequestKind::StartCall)),
                )
            }
            Notice::SignedIn { user } => {
                self.updates.insert(Topic::Request, Content::Nothing);
                self.say_channel();
                (Topic::Holder, format_event(Template::SignedIn, user))
            }
            Notice::EvacuationStarted { is_drill, .. } => {
                let text = language.describe_evacuation(*is_drill).into();
                (Topic::Evacuation, Content::Text(text, Validity::Permanent))
            }
            Notice::EvacuationEnded { ended_by: Some(_), .. } if !engine.is_evacuating() => {
                (Topic::Evacuation, create_event(language.describe_all_clear()))
            }
            Notice::EvacuationEnded { .. } => (Topic::Evacuation, Content::Nothing),
            Notice::SignedOut => (Topic::Holder, Content::Nothing),
            _ => return,
        };
        self.updates.insert(topic, content);
    }

    /// Withdraws outdated announcements, and passes each new one to `publish_notice`.
    pub(crate) fn flush_updates(
        &mut self,
        now: LocalTime,
        engine: &mut Headset,
        directory: &Directory,
        mut publish_notice: impl FnMut(Notice),
    ) {
        self.entries.retain(|topic, entry| {
            let is_valid = match entry.validity {
                Validity::Permanent => true,
                Validity::Until(deadline) => now < deadline,
                Validity::DuringAlarm(cue) => engine.has_alarm(cue),
            };
            if !is_valid {
                engine.set_phrase(*topic as u8, None);
            }
            is_valid
        });
        for (topic, content) in std::mem::take(&mut self.updates) {
            if topic == Topic::Emergency && matches!(content, Content::State) {
                if now < self.next_emergency_update_at {
                    self.updates.insert(topic, content);
                    continue;
                }
                self.next_emergency_update_at = now + MIN_EMERGENCY_UPDATE_INTERVAL;
            }
            let next = self.language.and_then(|language| match content {
                Content::Text(text, validity) => Some((language, (text, validity))),
                Content::State => {
                    let state =
                        State { language, engine, status: engine.get_status(now), directory };
                    Some((language, state.describe_topic(topic)?))
                }
                Content::Nothing => None,
            });
            if let (Some((_, (text, validity))), Some(entry)) = (&next, self.entries.get(&topic))
                && entry.text == *text
                && (engine.has_phrase(topic as u8)
                    || is_repeated_by_tone(topic, *validity)
                        && now - entry.created_at < ALARM_REPEAT_INTERVAL)
            {
                continue;
            }
            engine.set_phrase(topic as u8, None);
            self.entries.remove(&topic);
            let Some((language, (text, validity))) = next else { continue };
            self.last_id = self.last_id.wrapping_add(1);
            let id = self.last_id;
            self.entries.insert(topic, Entry { id, text: text.clone(), validity, created_at: now });
            publish_notice(Notice::Announcement(Announcement { id, topic, language, text }));
        }
    }
}

fn is_repeated_by_tone(topic: Topic, validity: Validity) -> bool {
    matches!(topic, Topic::Caller | Topic::Audience) || matches!(validity, Validity::DuringAlarm(_))
}

/// Returns `None` for a cue whose words come from another notice.
fn find_topic(cue: Cue) -> Option<Topic> {
    use Cue::*;
    Some(match cue {
        EmergencyWarning => Topic::Countdown,
        LinkLost | LinkRestored => Topic::Link,
        MemberDropped => Topic::LostMembers,
        Emergency => Topic::Emergency,
        MicrophoneOpened | MicrophoneClosed | AlertOnly | EmergencyEscalated => {
            Topic::EmergencyMicrophone
        }
        CredentialsRefused => Topic::Enrolment,
        MicrophoneLost => Topic::Microphone,
        EarpieceLost => Topic::Earpiece,
        TalkControlLost => Topic::TalkButton,
        Moved | NoTalkChannel | Patched | Unpatched | CallStarted | CallEnded | SignedOut => {
            Topic::Channel
        }
        IncomingCall => Topic::Caller,
        Muted | Unmuted | TalkingWhileMuted => Topic::Mute,
        NoListeners | NotHeard | StuckButton => Topic::Audience,
        MembersUnreachable => Topic::UnreachableMembers,
        SiteFallback => Topic::Site,
        MemberLeft | EmergencyAcknowledged | RequestRefused | SignedIn => return None,
    })
}

struct State<'a> {
    language: Language,
    engine: &'a Headset,
    status: Status,
    directory: &'a Directory,
}

impl State<'_> {
    fn describe_topic(&self, topic: Topic) -> Option<(String, Validity)> {
        let Self { language, engine, status, directory } = self;
        let (template, names, validity) = match topic {
            Topic::LostMembers => {
                let users = BTreeSet::from_iter(status.lost_members.iter().map(|(_, user)| *user));
                let names = users.iter().map(|user| directory.get_member_name(*user, engine));
                (Template::Lost, Vec::from_iter(names), Validity::DuringAlarm(Cue::MemberDropped))
            }
            Topic::Emergency => {
                let own_id = engine.get_routes().map(|view| view.user.id.0);
                let alerts = status.alerts.iter().filter(|alert| Some(alert.id.user) != own_id);
                let mut alerts = Vec::from_iter(alerts);
                alerts.sort_by_key(|alert| alert.age_ms);
                let names = alerts.iter().map(|alert| alert.user_name.as_str().into()).collect();
                (Template::Emergency, names, Validity::DuringAlarm(Cue::Emergency))
            }
            Topic::Caller => {
                let call = status.call.filter(|call| call.state == CallState::Ringing)?;
                (
                    Template::CallFrom,
                    vec![directory.get_user_name(call.partner)],
                    Validity::Permanent,
                )
            }
            Topic::Channel => return Some((self.describe_talk_target()?, Validity::Permanent)),
            _ => return None,
        };
        (!names.is_empty()).then(|| (language.format_sentence(template, &names), validity))
    }

    /// Returns `None` while a call is requested.
    fn describe_talk_target(&self) -> Option<String> {
        let Self { language, engine, status, directory } = self;
        let describe_cue = |cue| language.describe_cue(cue).map(String::from);
        let format_user = |template, user: UserId| {
            language.format_sentence(template, &[directory.get_user_name(user)])
        };
        if status.is_signed_out {
            return describe_cue(Cue::SignedOut);
        } else if engine.is_call_pending() {
            return None;
        } else if let Some(call) = status.call.filter(|call| call.has_talk_button) {
            let is_calling = call.state == CallState::Calling;
            return Some(format_user(
                if is_calling { Template::Calling } else { Template::TalkingTo },
                call.partner,
            ));
        } else if let Some(sender) = engine.get_answered_sender() {
            return Some(format_user(Template::Answering, sender));
        }
        let Some((view, id)) = engine.get_routes().zip(engine.get_next_talk_channel()) else {
            return describe_cue(Cue::NoTalkChannel);
        };
        let mut sentences =
            vec![language.format_sentence(Template::Channel, &[directory.get_channel_name(id)])];
        let links = view.get_channel(id).into_iter().flat_map(|channel| &channel.patches);
        let patched = Vec::from_iter(links.map(|link| directory.get_channel_name(link.channel)));
        if !patched.is_empty() {
            sentences.push(language.format_sentence(Template::PatchedWith, &patched));
        }
        sentences.extend(describe_cue(Cue::Muted).filter(|_| view.user.muted));
        Some(sentences.join(" "))
    }
}
