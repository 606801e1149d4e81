//! A caller's number and name, as plain text.

use rsipstack::sip::prelude::{HasHeaders, HeadersExt};
use rsipstack::sip::{Header, Request, SipMessage, Uri, typed};

const MAX_TEXT_LENGTH: usize = 64;
/// `rsipstack` ends a display name at the first `<`, even in quotes, and mishandles escapes. Inside
/// it, these characters therefore have their fullwidth forms.
const SUBSTITUTES: [(char, char); 3] = [('<', '＜'), ('"', '＂'), ('\\', '＼')];

/// Each field has at most 64 characters, and no control character. It may be empty.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Caller {
    pub number: String,
    pub name: String,
}

impl Caller {
    pub(super) fn from_request(request: &Request) -> Self {
        // A PBX states the true caller in P-Asserted-Identity (RFC 3325), even if From is anonymous.
        let parse_identity = |name| {
            let value = request.header_value(name)?;
            typed::From::parse(&substitute_characters(&value).unwrap_or(value)).ok()
        };
        let identities = ["P-Asserted-Identity", "From"].map(parse_identity);
        let Some(identity) = identities.iter().flatten().next() else { return Self::default() };
        let name =
            identities.iter().flatten().find_map(|identity| identity.display_name.as_deref());
        let restore_character = |character| {
            SUBSTITUTES.iter().find(|pair| pair.1 == character).map_or(character, |pair| pair.0)
        };
        let name: String = name.unwrap_or_default().chars().map(restore_character).collect();
        Self { number: get_user(&identity.uri), name: clean_text(&name) }
    }
}

/// Returns the decoded user part of `uri`, without its parameters.
pub(super) fn get_user(uri: &Uri) -> String {
    // `rsipstack` parses the number of a `tel:` URI, and a user that has parameters, as the host.
    let text = uri.to_string();
    let host = (text.starts_with("tel:") || text.contains('@')).then(|| uri.host().to_string());
    let user = uri.user().or(host.as_deref()).and_then(|user| user.split(';').next());
    let user = user.unwrap_or_default();
    clean_text(&percent_encoding::percent_decode_str(user).decode_utf8_lossy())
}

/// Removes control characters, and those that reorder or hide text.
fn clean_text(text: &str) -> String {
    let is_visible = |character: &char| {
        !character.is_control()
            && !matches!(character, '\u{200b}'..='\u{200f}' | '\u{2028}'..='\u{202e}' | '\u{2060}'..='\u{206f}' | '\u{feff}')
    };
    let text: String = text.chars().filter(is_visible).take(MAX_TEXT_LENGTH).collect();
    text.trim().into()
}

/// Applies `SUBSTITUTES` to the quoted display names in `message`.
pub(super) fn protect_display_names(message: &mut SipMessage) {
    for header in message.headers_mut().iter_mut() {
        match (substitute_characters(header.value()), &mut *header) {
            (Some(value), Header::From(from)) => *from = value.into(),
            (Some(value), Header::To(to)) => *to = value.into(),
            (Some(value), Header::Contact(contact)) => *contact = value.into(),
            _ => {}
        }
    }
}

fn substitute_characters(value: &str) -> Option<String> {
    let (mut characters, mut name) = (value.strip_prefix('"')?.chars(), String::new());
    loop {
        let character = match characters.next()? {
            '"' => return Some(format!("\"{name}\"{}", characters.as_str())),
            '\\' => characters.next()?,
            character => character,
        };
        name.push(
            SUBSTITUTES.iter().find(|pair| pair.0 == character).map_or(character, |pair| pair.1),
        );
    }
}
