//! Names as people type and paste them. Each name that enters the system is resolved here, before
//! it becomes part of a change. Deltas hold only resolved names, so every build replays them alike.

use std::borrow::Cow;
use std::cell::OnceCell;
use std::collections::BTreeMap;

use unicode_normalization::char::is_combining_mark;

use crate::{EntityKind, NameUse, Operation, Snapshot, fold_name};

/// Soft hyphen, zero-width space, direction marks, word joiner and byte order mark.
fn is_invisible(character: char) -> bool {
    matches!(character, '\u{ad}' | '\u{200b}' | '\u{200e}' | '\u{200f}' | '\u{202a}'..='\u{202e}'
        | '\u{2060}' | '\u{2066}'..='\u{2069}' | '\u{feff}')
}

/// Excludes tabs and line breaks, which may separate two names, and so are invalid within one.
fn is_space(character: char) -> bool {
    character.is_whitespace() && !character.is_control()
}

/// Trims `name`, drops invisible characters, and replaces each run of spaces with one U+0020.
pub fn normalize_spacing(name: &str) -> Cow<'_, str> {
    let name = name.trim();
    let is_irregular =
        |character| is_invisible(character) || (character != ' ' && is_space(character));
    if !name.contains("  ") && (name.is_ascii() || !name.contains(is_irregular)) {
        return name.into();
    }
    let visible = name.replace(is_invisible, "");
    let words: Vec<_> = visible.trim().split(is_space).filter(|word| !word.is_empty()).collect();
    words.join(" ").into()
}

/// Returns `text` without case and accents, and with æ, ø and å as ae, oe and aa.
pub fn transliterate_name(text: &str) -> String {
    remove_accents(
        &fold_name(&normalize_spacing(text)).replace('ø', "oe").replace("a\u{30a}", "aa"),
    )
}

fn remove_accents(folded: &str) -> String {
    folded.replace('æ', "ae").replace('ø', "o").replace(is_combining_mark, "")
}

/// A substring search in which `soren` and `soeren` both find Søren.
pub struct TextSearch {
    folded: String,
    transliterated: String,
}

impl TextSearch {
    pub fn new(query: &str) -> Self {
        Self {
            folded: fold_name(&normalize_spacing(query)),
            transliterated: transliterate_name(query),
        }
    }

    pub fn matches_text(&self, text: &str) -> bool {
        let folded = fold_name(&normalize_spacing(text));
        if folded.is_ascii() {
            return folded.contains(&self.transliterated);
        }
        remove_accents(&folded).contains(&self.folded)
            || transliterate_name(&folded).contains(&self.transliterated)
    }
}

/// Maps typed names to those of a snapshot.
pub struct NameResolver<'a> {
    snapshot: &'a Snapshot,
    /// Stored names whose spacing is not normalized, which formats 1 and 2 allow. Indexed by
    /// [`EntityKind`], and keyed by the normalized, folded name.
    irregular_names: [OnceCell<BTreeMap<String, &'a str>>; 4],
}

impl<'a> NameResolver<'a> {
    pub fn new(snapshot: &'a Snapshot) -> Self {
        Self { snapshot, irregular_names: Default::default() }
    }

    /// Returns a name by which the snapshot finds the entity that `name` denotes. If there is none,
    /// it returns the form in which `name` is stored.
    pub fn resolve_name<'b>(&self, kind: EntityKind, name: &'b str) -> Cow<'b, str> {
        if self.has_entity(kind, name) {
            return name.into();
        }
        let name = normalize_spacing(name);
        if self.has_entity(kind, &name) {
            return name;
        }
        let names = self.irregular_names[kind as usize].get_or_init(|| self.index_names(kind));
        names.get(&fold_name(&name)).map_or(name, |stored| stored.to_string().into())
    }

    /// Like [`Self::resolve_name`], and an employee number that is no one's name denotes its user.
    pub fn resolve_reference<'b>(&self, kind: EntityKind, name: &'b str) -> Cow<'b, str> {
        let name = self.resolve_name(kind, name);
        if kind == EntityKind::User
            && let Some(user) = self.snapshot.find_user_by_number(&name)
            && self.snapshot.collect_namesakes(&name).is_empty()
        {
            return user.build_reference().into();
        }
        name
    }

    /// An assigned name that denotes another entity resolves to it, and so fails as a duplicate.
    pub fn resolve_operation(&self, operation: &mut Operation) {
        let renamed = operation
            .get_name_change()
            .and_then(|(kind, old_name, _)| Some(fold_name(&self.resolve_name(kind, old_name?))));
        operation.visit_names_mut(|kind, name_use, name| {
            let mut resolved = match name_use {
                NameUse::Reference => self.resolve_reference(kind, name),
                NameUse::Assignment => self.resolve_name(kind, name),
            };
            if name_use == NameUse::Assignment && renamed == Some(fold_name(&resolved)) {
                resolved = normalize_spacing(name);
            }
            if let Cow::Owned(resolved) = resolved {
                *name = resolved;
            }
        });
    }

    fn has_entity(&self, kind: EntityKind, name: &str) -> bool {
        match kind {
            EntityKind::Site => self.snapshot.topology.find_site(name).is_some(),
            EntityKind::Node => self.snapshot.topology.find_node(name).is_some(),
            EntityKind::User => self.snapshot.find_user(name).is_some(),
            EntityKind::Channel => self.snapshot.find_channel(name).is_some(),
        }
    }

    fn index_names(&self, kind: EntityKind) -> BTreeMap<String, &'a str> {
        let Snapshot { topology, users, channels, user_ids, channel_ids, .. } = self.snapshot;
        let names: Box<dyn Iterator<Item = &'a str>> = match kind {
            EntityKind::Site => Box::new(topology.sites.values().map(|site| &*site.name)),
            EntityKind::Node => Box::new(topology.nodes.values().map(|node| &*node.name)),
            EntityKind::User => {
                Box::new(user_ids.collect_irregular().into_iter().map(|id| &*users[&id].name))
            }
            EntityKind::Channel => {
                Box::new(channel_ids.collect_irregular().into_iter().map(|id| &*channels[&id].name))
            }
        };
        let irregular = names.filter(|name| normalize_spacing(name) != *name);
        irregular.map(|name| (fold_name(&normalize_spacing(name)), name)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::operation::UpdateUser;
    use crate::{Change, Lineage};

    fn apply_resolved(snapshot: &Snapshot, mut operation: Operation) -> Option<Snapshot> {
        NameResolver::new(snapshot).resolve_operation(&mut operation);
        snapshot.apply_change(&operation.into()).ok().map(|applied| applied.snapshot)
    }

    #[test]
    fn names_that_differ_only_in_spacing_denote_one_user() {
        let names = ["Anna Bæk", "Anna  Bæk", "Anna\u{a0}Bæk", "\u{feff}An\u{ad}na \u{202f}Bæk"];
        for stored_name in names {
            let change = Change::from(Operation::add_user(stored_name));
            let snapshot = Snapshot::new(Lineage(1)).apply_change(&change).unwrap().snapshot;
            for name in names {
                assert!(apply_resolved(&snapshot, Operation::add_user(name)).is_none());
                let rename =
                    UpdateUser { user: name.into(), name: Some(name.into()), ..Default::default() };
                let renamed = apply_resolved(&snapshot, rename.into()).unwrap();
                assert_eq!(&*renamed.users.values().next().unwrap().name, "Anna Bæk");
            }
        }
    }

    #[test]
    fn search_accepts_each_spelling_of_a_danish_name() {
        for query in ["soren", "SOEREN", "søren  ågård", "Aagaard", "agard", "rene", "René"] {
            assert!(TextSearch::new(query).matches_text("René Søren Ågård"), "{query}");
        }
        assert!(!TextSearch::new("Åse").matches_text("base"));
    }
}
