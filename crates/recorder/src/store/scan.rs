//! Reads and verifies segment files.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{Read, Seek};

use prost::Message;
use quayvox_protocol::recording::{Damage, Evidence};

use super::SegmentKeys;
use super::block::{BlockId, BlockReader, ReadBlockError};
use super::layout::format_hour;

/// Collects the damage in a set of files, missing blocks included.
pub struct Scan<'a> {
    keys: &'a SegmentKeys,
    seen_blocks: BTreeSet<BlockId>,
    /// Each block that another names as its predecessor, with the file of that other.
    predecessors: Vec<(BlockId, String)>,
    required_block: Option<BlockId>,
    pub(super) last_block: Option<BlockId>,
    /// The first cause for each file.
    damage: BTreeMap<String, String>,
}

impl<'a> Scan<'a> {
    pub fn new(keys: &'a SegmentKeys) -> Self {
        let (seen_blocks, predecessors, last_block, damage) = Default::default();
        Self { keys, seen_blocks, predecessors, required_block: None, last_block, damage }
    }

    pub(super) fn report_damage(&mut self, name: &str, cause: impl ToString) {
        self.damage.entry(name.into()).or_insert_with(|| cause.to_string());
    }

    /// Calls `visit` with each section whose channel `is_selected`, of the blocks in which all of
    /// those are intact.
    pub fn read_segment(
        &mut self,
        (minute, name): (i64, &str),
        input: std::io::Result<impl Read + Seek>,
        is_selected: impl Fn(Option<u32>) -> bool,
        mut visit: impl FnMut(Evidence),
    ) {
        let mut reader = match input.and_then(|input| BlockReader::new(input, name, self.keys)) {
            Ok(reader) => reader,
            Err(error) => return self.report_damage(name, ReadBlockError::Io(error)),
        };
        while let Some(result) = reader.read_block() {
            let Ok(block) = result.map_err(|error| self.report_damage(name, error)) else {
                continue;
            };
            let selected =
                block.iter_sections().filter(|(_, section)| is_selected(section.channel));
            let sections = selected.map(|(offset, section)| {
                let bytes = reader.read_section(offset, section)?;
                Evidence::decode(&bytes[..]).or(Err(ReadBlockError::Malformed))
            });
            // The block's coverage must not vouch for frames that cannot be read.
            match sections.collect::<Result<Vec<_>, _>>() {
                Ok(sections) => sections.into_iter().for_each(&mut visit),
                Err(error) => self.report_damage(name, error),
            }
            let id = BlockId { minute, digest: block.digest };
            let previous = block.header.previous.filter(|id| !self.seen_blocks.contains(id));
            self.predecessors.extend(previous.map(|id| (id, name.into())));
            self.seen_blocks.insert(id.clone());
            self.last_block = Some(id);
        }
    }

    /// Reports the absence of the newest block `id` as damage to the directory of its hour.
    pub(super) fn require_block(&mut self, id: Option<BlockId>) {
        self.required_block = id;
    }

    /// Returns the minutes of the predecessors that were not read.
    pub(super) fn collect_incomplete_minutes(&self) -> BTreeSet<i64> {
        let missing = self.predecessors.iter().filter(|(id, _)| !self.seen_blocks.contains(id));
        missing.map(|(id, _)| id.minute).collect()
    }

    /// Counts the file's validly signed blocks as present, and requires no predecessor of them.
    pub(super) fn add_block_ids(
        &mut self,
        (minute, name): (i64, &str),
        input: std::io::Result<impl Read + Seek>,
    ) {
        let mut scan = Self::new(self.keys);
        scan.read_segment((minute, name), input, |_| false, drop);
        self.seen_blocks.extend(scan.seen_blocks);
    }

    /// `is_scanned` tells whether all files of a minute were read.
    pub fn collect_damage(mut self, is_scanned: impl Fn(i64) -> bool) -> Vec<Damage> {
        for (id, name) in std::mem::take(&mut self.predecessors) {
            if is_scanned(id.minute) && !self.seen_blocks.contains(&id) {
                self.report_damage(&name, "the block before one of its blocks is missing");
            }
        }
        if let Some(id) = self.required_block.take()
            && is_scanned(id.minute)
            && !self.seen_blocks.contains(&id)
        {
            self.report_damage(&format_hour(id.minute / 60), "its newest block is missing");
        }
        self.damage.into_iter().map(|(file, cause)| Damage { file, cause }).collect()
    }
}
