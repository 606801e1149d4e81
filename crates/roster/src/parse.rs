//! Turns a file into entries, without reference to a snapshot.

use std::collections::HashSet;

use quayvox_routing::{EntityKind, qualify_name};
use serde::{Deserialize, Serialize};

use crate::Membership;
use crate::columns::{Column, Layout};
use crate::sheet::{ParseRosterError, Record, Sheet};

/// A parsed file. Scheduled rosters are stored in this form, so a new field needs a default.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    pub(crate) entries: Vec<Entry>,
    /// A file with no column of a kind leaves the memberships of that kind unchanged.
    pub sets_talk_channels: bool,
    pub sets_listen_channels: bool,
    /// People who have no row leave the channels that the rows name.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub replaces_members: bool,
    /// For the channels of the Channel columns that the roster creates.
    #[serde(default, skip_serializing_if = "ChannelFlags::is_empty")]
    pub new_channel_flags: ChannelFlags,
    /// The rows that cannot apply. Their users keep their channels, despite `replaces_members`.
    #[serde(skip)]
    pub(crate) omitted_entries: Vec<Entry>,
    pub(crate) ignored_columns: Vec<String>,
    #[serde(default)]
    pub(crate) hidden_columns: Vec<String>,
    #[serde(default)]
    pub(crate) hidden_row_count: usize,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChannelFlags {
    pub safety_critical: bool,
    pub recorded: bool,
}

impl ChannelFlags {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub row: usize,
    /// May be empty if there is a `number`.
    pub name: String,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub number: Option<String>,
    pub site: Option<String>,
    pub memberships: Vec<Membership>,
}

impl Entry {
    pub fn describe_user(&self) -> String {
        match &self.number {
            Some(number) if self.name.is_empty() => number.clone(),
            Some(number) => qualify_name(&self.name, number),
            None => self.name.clone(),
        }
    }
}

impl Roster {
    /// `sheet` selects a worksheet, and is needed only if several hold a roster.
    pub fn parse(bytes: &[u8], sheet: Option<&str>) -> Result<Self, ParseRosterError> {
        let sheet = Sheet::read_file(bytes, sheet, Layout::Roster)?;
        let [sets_talk_channels, sets_listen_channels] =
            [false, true].map(|listen_only| sheet.has_column(Column::Channel { listen_only }));
        let sets_only_sites = sheet.has_column(Column::Site) && sheet.ignored_columns.is_empty();
        if !(sets_talk_channels || sets_listen_channels || sets_only_sites) {
            let (row, ignored) = (sheet.get_header_row_number(), sheet.ignored_columns);
            return Err(ParseRosterError::NoChannelColumn { row, ignored });
        }
        let (entries, omissions) = sheet.parse_records(|Record { entry, .. }| entry)?;
        Ok(Self {
            entries,
            sets_talk_channels,
            sets_listen_channels,
            replaces_members: false,
            new_channel_flags: ChannelFlags::default(),
            omitted_entries: Vec::new(),
            ignored_columns: omissions.ignored_columns,
            hidden_columns: omissions.hidden_columns,
            hidden_row_count: omissions.hidden_row_count,
        })
    }

    pub fn get_hidden_row_count(&self) -> usize {
        self.hidden_row_count
    }

    pub(crate) fn select_rows(&self, rows: &HashSet<usize>) -> Self {
        let entries = self.entries.iter().filter(|entry| rows.contains(&entry.row));
        Self {
            entries: entries.cloned().collect(),
            replaces_members: false,
            omitted_entries: Vec::new(),
            ignored_columns: Vec::new(),
            hidden_columns: Vec::new(),
            ..*self
        }
    }

    /// Returns each user's name with the row's number, and each channel's name.
    pub fn iter_names(&self) -> impl Iterator<Item = (EntityKind, &str, Option<&str>)> {
        self.entries.iter().flat_map(|Entry { name, number, memberships, .. }| {
            let channels = memberships.iter().map(|membership| &*membership.channel);
            std::iter::once((EntityKind::User, &**name, number.as_deref()))
                .chain(channels.map(|name| (EntityKind::Channel, name, None)))
        })
    }

    /// Calls `update_name` on each item of [`Self::iter_names`]. Removes the rows for which it
    /// fails, and returns one line for each.
    pub fn update_names(
        &mut self,
        mut update_name: impl FnMut(EntityKind, &mut String, &mut Option<String>) -> Result<(), String>,
    ) -> Vec<String> {
        let mut removed_rows = Vec::new();
        let omitted =
            self.entries.extract_if(.., |Entry { row, name, number, memberships, .. }| {
                let mut channels = memberships.iter_mut().map(|membership| &mut membership.channel);
                let result = update_name(EntityKind::User, name, number).and_then(|()| {
                    channels.try_for_each(|name| update_name(EntityKind::Channel, name, &mut None))
                });
                let name = number.as_ref().filter(|_| name.is_empty()).unwrap_or(name);
                result
                    .map_err(|cause| removed_rows.push(format!("row {row} ({name}): {cause}")))
                    .is_err()
            });
        self.omitted_entries.extend(omitted);
        removed_rows
    }

    /// Returns one line for each row.
    pub fn describe_rows(&self) -> Vec<String> {
        let describe_entry = |entry @ Entry { site, memberships, .. }: &Entry| {
            let name = entry.describe_user();
            let site = site.as_ref().map(|site| format!(" ({site})")).unwrap_or_default();
            let channels = memberships.iter().map(Membership::to_string);
            let channels = channels.reduce(|text, channel| text + ", " + &channel);
            format!("{name}{site}: {}", channels.as_deref().unwrap_or("no channel listed"))
        };
        self.entries.iter().map(describe_entry).collect()
    }
}
