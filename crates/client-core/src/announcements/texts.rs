//! The words of each announcement, in each language.

use std::str::FromStr;

use quayvox_headset::Cue;
use serde::Serialize;

/// More names would not fit between two repetitions of an alarm.
const MAX_NAME_COUNT: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub enum Language {
    #[serde(rename = "en")]
    English,
    #[serde(rename = "da")]
    Danish,
}

/// The argument of the command `announcements`. `None` turns them off.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LanguageOption(pub Option<Language>);

impl FromStr for LanguageOption {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text.to_lowercase().as_str() {
            "en" => Ok(Self(Some(Language::English))),
            "da" => Ok(Self(Some(Language::Danish))),
            "off" => Ok(Self(None)),
            _ => Err("expected en, da or off"),
        }
    }
}

/// A sentence with a name, or with a list of them.
#[derive(Clone, Copy)]
pub(super) enum Template {
    Channel,
    PatchedWith,
    Lost,
    Left,
    Emergency,
    Acknowledged,
    OwnAcknowledged,
    CallFrom,
    Calling,
    TalkingTo,
    Answering,
    SignedIn,
}

impl Language {
    pub fn get_code(self) -> &'static str {
        self.select_text(["en", "da"])
    }

    fn select_text(self, [english, danish]: [&'static str; 2]) -> &'static str {
        match self {
            Self::English => english,
            Self::Danish => danish,
        }
    }

    pub(super) fn format_sentence<Name: AsRef<str>>(
        self,
        template: Template,
        names: &[Name],
    ) -> String {
        let text = self.select_text(match template {
            Template::Channel => ["Channel {}.", "Kanal {}."],
            Template::PatchedWith => ["Patched with {}.", "Koblet sammen med {}."],
            Template::Lost => ["Lost contact with {}.", "Ingen kontakt til {}."],
            Template::Left => ["{} has left.", "{} har forladt kanalen."],
            Template::Emergency => ["Emergency from {}.", "Nødkald fra {}."],
            Template::Acknowledged => ["Emergency acknowledged by {}.", "Nødkald kvitteret af {}."],
            Template::OwnAcknowledged => ["{} has your emergency.", "{} har dit nødkald."],
            Template::CallFrom => ["Call from {}.", "Opkald fra {}."],
            Template::Calling => ["Calling {}.", "Ringer til {}."],
            Template::TalkingTo => ["Talking to {}.", "Du taler med {}."],
            Template::Answering => {
                ["Answering the emergency of {}.", "Du svarer på nødkald fra {}."]
            }
            Template::SignedIn => ["Signed in as {}.", "Logget ind som {}."],
        });
        let listed = names.iter().take(MAX_NAME_COUNT).map(|name| strip_symbols(name.as_ref()));
        let mut listed = Vec::from_iter(listed);
        if names.len() > MAX_NAME_COUNT {
            listed.push(self.select_text(["others", "flere"]).into());
        }
        text.replace("{}", &listed.join(self.select_text([" and ", " og "])))
    }

    /// Returns `None` for a cue whose words have a name, and for one that needs none.
    pub(super) fn describe_cue(self, cue: Cue) -> Option<&'static str> {
        Some(self.select_text(match cue {
            Cue::Muted | Cue::TalkingWhileMuted => ["You are muted.", "Du kan kun lytte."],
            Cue::Unmuted => ["You can talk again.", "Du kan tale igen."],
            Cue::NoListeners => ["No one is listening.", "Ingen lytter."],
            Cue::NotHeard => ["Not everyone hears you.", "Ikke alle kan høre dig."],
            Cue::MembersUnreachable => ["Some members are out of reach.", "Nogle kan ikke nås."],
            Cue::LinkLost => ["No connection.", "Ingen forbindelse."],
            Cue::LinkRestored => ["Connected again.", "Forbindelse igen."],
            Cue::SiteFallback => ["Speech is slower now.", "Talen er forsinket nu."],
            Cue::CredentialsRefused => {
                ["This headset must be enrolled again.", "Headsettet skal tilmeldes igen."]
            }
            Cue::StuckButton => ["You are still sending.", "Du sender stadig."],
            Cue::MicrophoneLost => ["Check your microphone.", "Tjek din mikrofon."],
            Cue::EarpieceLost => ["Check your earpiece.", "Tjek din høretelefon."],
            Cue::TalkControlLost => ["Check your talk button.", "Tjek din taleknap."],
            Cue::NoTalkChannel => ["No channel is selected.", "Ingen kanal er valgt."],
            Cue::MicrophoneOpened => ["Speak now.", "Tal nu."],
            Cue::MicrophoneClosed => ["Microphone closed.", "Mikrofonen er lukket."],
            Cue::AlertOnly => ["Alert only. No one hears you.", "Kun alarm. Ingen kan høre dig."],
            Cue::EmergencyEscalated => [
                "No answer yet. Alerting all dispatchers.",
                "Intet svar endnu. Alle vagter alarmeres.",
            ],
            Cue::EmergencyWarning => ["Press the talk button.", "Tryk på taleknappen."],
            Cue::SignedOut => ["No one is signed in.", "Ingen er logget ind."],
            _ => return None,
        }))
    }

    /// The words fit in the second between two repetitions of an evacuation's tone.
    pub(super) fn describe_evacuation(self, is_drill: bool) -> &'static str {
        self.select_text(if is_drill { ["Drill.", "Øvelse."] } else { ["Evacuate.", "Evakuer."] })
    }

    pub(super) fn describe_all_clear(self) -> &'static str {
        self.select_text(["All clear.", "Faren er ovre."])
    }

    pub(super) fn describe_failure(self, is_call: bool) -> &'static str {
        self.select_text(match is_call {
            true => [
                "The call failed. In danger, use the emergency button.",
                "Opkaldet mislykkedes. Ved fare, brug nødknappen.",
            ],
            false => ["The badge was not accepted.", "Kortet blev ikke godkendt."],
        })
    }
}

/// Keeps only the words of `name`, so that no synthesizer can take a part of it for markup,
/// phonemes or a control sequence.
fn strip_symbols(name: &str) -> String {
    let is_combining_mark = |character| ('\u{300}'..='\u{36f}').contains(&character);
    let is_spoken = |character: char| {
        character.is_alphanumeric() || character == '\'' || is_combining_mark(character)
    };
    Vec::from_iter(name.split(|character| !is_spoken(character)).filter(|word| !word.is_empty()))
        .join(" ")
}

#[test]
fn a_name_keeps_only_its_words() {
    let names = ["--help <break time=\"9s\"/> [[h@'loU]]\u{1}50S {}", "Søren O'Neil (1001)", "Cy"];
    assert_eq!(
        Language::English.format_sentence(Template::Lost, &names),
        "Lost contact with help break time 9s h 'loU 50S and Søren O'Neil 1001 and others."
    );
}
