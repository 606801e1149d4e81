//! Suggests an existing name for a mistyped one.

use std::cell::OnceCell;

use quayvox_routing::transliterate_name;

/// The names of one kind of entity, collected at the first search.
#[derive(Default)]
pub struct NameIndex<'a>(OnceCell<Vec<(Spelling, &'a str)>>);

struct Spelling {
    /// The sorted words, then numbers, without case, and with Danish letters spelled out.
    text: String,
    /// Bit `n` is set if a character's code is `n` modulo 128. One edit changes at most two bits.
    character_mask: u128,
}

impl Spelling {
    fn new(name: &str) -> Self {
        let text = transliterate_name(name);
        let mut words: Vec<_> = text.split([' ', ',']).filter(|word| !word.is_empty()).collect();
        words.sort_unstable_by_key(|word| (word.starts_with(char::is_numeric), *word));
        let text = words.join(" ");
        Self {
            character_mask: text
                .chars()
                .fold(0, |mask, character| mask | 1 << (u32::from(character) % 128)),
            text,
        }
    }
}

impl<'a> NameIndex<'a> {
    /// Returns the nearest of `names` whose edit distance is at most about a third of `name`.
    pub fn suggest_name(&self, name: &str, names: impl Iterator<Item = &'a str>) -> Option<String> {
        let spelling = Spelling::new(name);
        let (mut distance_bound, mut suggestion) = (spelling.text.chars().count() / 3 + 2, None);
        for (candidate, original) in
            self.0.get_or_init(|| names.map(|name| (Spelling::new(name), name)).collect())
        {
            let min_distance =
                (candidate.character_mask ^ spelling.character_mask).count_ones().div_ceil(2);
            let min_distance =
                (min_distance as usize).max(usize::from(candidate.text != spelling.text));
            if min_distance < distance_bound {
                let distance = strsim::osa_distance(&spelling.text, &candidate.text);
                if distance < distance_bound {
                    (distance_bound, suggestion) = (distance, Some(*original));
                }
            }
        }
        suggestion.map(String::from)
    }
}
