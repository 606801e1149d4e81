//! Suggests an existing name for a mistyped one.

use std::cell::OnceCell;

use quayvox_routing::transliterate_name;

const MAX_TYPING_ERROR_COUNT: usize = 2;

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

    /// Returns the end of `text`, from its first digit.
    fn get_numbers(&self) -> &str {
        self.text.trim_start_matches(|character: char| !character.is_numeric())
    }
}

impl<'a> NameIndex<'a> {
    /// Returns the nearest of `names` whose edit distance is at most about a third of `name`.
    pub fn suggest_name(
        &self,
        name: &str,
        names: impl Iterator<Item = &'a str>,
    ) -> Option<&'a str> {
        let spelling = Spelling::new(name);
        let max_distance = spelling.text.chars().count() / 3 + 1;
        self.find_nearest(&spelling, max_distance, names, |_, _| true)
    }

    /// Returns an eligible one of `names` that `name` may be a typing error of. Another number is not one.
    pub fn find_near_match(
        &self,
        name: &str,
        names: impl Iterator<Item = &'a str>,
        is_eligible: impl Fn(&str) -> bool,
    ) -> Option<&'a str> {
        let spelling = Spelling::new(name);
        let max_distance = (spelling.text.chars().count() / 5).min(MAX_TYPING_ERROR_COUNT);
        self.find_nearest(&spelling, max_distance, names, |other, original| {
            other.get_numbers() == spelling.get_numbers() && is_eligible(original)
        })
    }

    fn find_nearest(
        &self,
        spelling: &Spelling,
        max_distance: usize,
        names: impl Iterator<Item = &'a str>,
        is_eligible: impl Fn(&Spelling, &str) -> bool,
    ) -> Option<&'a str> {
        let (mut distance_bound, mut nearest) = (max_distance + 1, None);
        for (candidate, original) in
            self.0.get_or_init(|| names.map(|name| (Spelling::new(name), name)).collect())
        {
            let min_distance =
                (candidate.character_mask ^ spelling.character_mask).count_ones().div_ceil(2);
            let min_distance =
                (min_distance as usize).max(usize::from(candidate.text != spelling.text));
            if min_distance < distance_bound && is_eligible(candidate, original) {
                let distance = strsim::osa_distance(&spelling.text, &candidate.text);
                if distance < distance_bound {
                    (distance_bound, nearest) = (distance, Some(*original));
                }
            }
        }
        nearest
    }
}
