//! Recognises grouped content that no listed file holds any more, when it returns under any name and inode. It keeps no log text.

use super::GroupSet;
use super::history::Doubts;
use crate::fingerprint::Fingerprint;
use crate::identity::{has_dated_head, list_head_timestamps};
use crate::mark::{ContentMark, MARK_LENGTH};
use crate::stamp::SECOND_NANOS;
use foldhash::HashMap;
use serde::{Deserialize, Serialize};
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_64;

/// Past this number of entries, each new one evicts the oldest. One with lines of 100 bytes takes about 120 bytes in the state file.
const MAX_ENTRY_COUNT: usize = 16_384;
const MAX_LINE_COUNT: usize = 32;
/// A timestamp that is older than its file's last write by more than this is not the time of that write, in any time zone.
const MAX_EVENT_AGE_NANOS: i64 = 24 * 3600 * SECOND_NANOS;

/// Oldest first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct RemovedContents(Arc<Vec<Arc<RemovedContent>>>);

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RemovedContent {
    samples: ContentSamples,
    /// In nanoseconds since the Unix epoch.
    modified: i64,
    pub(super) named_sets: Vec<GroupSet>,
    pub(super) doubts: Doubts,
}

#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct ContentSamples {
    /// Of the head up to the end of each of its first lines, or of all of it if it has no whole line.
    line_hashes: Box<[u32]>,
    head_length: usize,
    head_hash: u64,
    prefix_hash: Option<u64>,
    start: u64,
    end: Option<ContentMark>,
}

/// How a file relates to removed content that it starts, or starts with.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum ContentMatch {
    /// It has all of that content, with its timestamps or its exact modification time.
    Same,
    /// It has the start of that content with its timestamps, or dated lines that may be a banner.
    Partial,
    /// It may as well be another log's equal output.
    Alike,
}

fn list_line_hashes(head: &[u8]) -> impl Iterator<Item = u32> {
    let line_ends = memchr::memchr_iter(b'\n', head).map(|index| index + 1);
    let unterminated_end = (!head.contains(&b'\n')).then_some(head.len());
    (line_ends.chain(unterminated_end).take(MAX_LINE_COUNT)).map(|end| xxh3_64(&head[..end]) as u32)
}

pub(super) fn hash_first_line(file: &Fingerprint) -> Option<u32> {
    list_line_hashes(&file.head).next()
}

/// The number of some first lines of a head, and their hash.
pub(super) type HeadKey = (u8, u32);

/// The keys of all content that `file` starts with.
pub(super) fn list_head_keys(file: &Fingerprint) -> impl Iterator<Item = HeadKey> {
    (1..).zip(list_line_hashes(&file.head))
}

impl RemovedContent {
    pub(super) fn new(file: &Fingerprint, named_sets: Vec<GroupSet>, doubts: Doubts) -> Self {
        RemovedContent {
            samples: ContentSamples {
                line_hashes: list_line_hashes(&file.head).collect(),
                head_length: file.head.len(),
                head_hash: xxh3_64(&file.head),
                prefix_hash: file.prefix_hash,
                start: file.start,
                end: file.get_end_mark(),
            },
            modified: file.stamp.modified,
            named_sets,
            doubts,
        }
    }

    pub fn list_groups(&self) -> GroupSet {
        let mut groups = self.doubts.list_groups(false);
        self.named_sets.iter().for_each(|it| groups.insert_all(it));
        groups
    }

    pub(super) fn remove_groups(&mut self, groups: &GroupSet) {
        (self.named_sets.iter_mut()).for_each(|set| set.remove_all(groups));
        self.named_sets.retain(|set| !set.is_empty());
        self.doubts.remove_groups(groups);
    }

    pub(super) fn get_first_line_hash(&self) -> Option<u32> {
        self.samples.line_hashes.first().copied()
    }

    pub(super) fn get_head_key(&self) -> Option<HeadKey> {
        (1..).zip(self.samples.line_hashes.iter().copied()).last()
    }

    /// Whether `file` is known to have been created after the last write of this content.
    pub(super) fn predates_file(&self, file: &Fingerprint) -> bool {
        file.stamp.born > Some(self.modified)
    }

    /// The part of the head of `file` that this content had too, if one of the two starts the other.
    pub fn find_shared_head<'a>(&self, file: &'a Fingerprint) -> Option<&'a [u8]> {
        let own = &self.samples;
        let is_shared = match file.head.get(..own.head_length) {
            Some(head) => xxh3_64(head) == own.head_hash,
            None => (list_line_hashes(&file.head).zip(&own.line_hashes)).all(|it| it.0 == *it.1),
        };
        let has_prefix = (own.prefix_hash.zip(file.prefix_hash)).is_none_or(|it| it.0 == it.1);
        (is_shared && has_prefix).then(|| &file.head[..own.head_length.min(file.head.len())])
    }

    /// For a file with a shared head. `has_mark` tells whether the file has a mark before its end, if that is known.
    pub fn classify_file(
        &self,
        file: &Fingerprint,
        has_mark: impl FnOnce(&ContentMark) -> Option<bool>,
    ) -> Option<ContentMatch> {
        let own = &self.samples;
        // A copy may lack a leading hole.
        let end = own.end.filter(|_| own.start == file.start);
        let is_shorter = file.head.len() < own.head_length
            || (own.prefix_hash.is_some() && file.prefix_hash.is_none())
            || (end.zip(file.get_end_mark())).is_some_and(|it| it.1.offset < it.0.offset);
        let needs_mark = !is_shorter && own.head_length == MARK_LENGTH && own.prefix_hash.is_none();
        if end.filter(|_| needs_mark).and_then(|it| has_mark(&it)) == Some(false) {
            return None;
        }
        let mut shared = file.clone();
        shared.head = self.find_shared_head(file)?.into();
        let has_copied_time = file.stamp.modified == self.modified
            && file.stamp.born.is_none_or(|born| born > self.modified);
        let is_copy = has_copied_time
            || file.compression.is_some()
            || file.stamp.born > Some(file.stamp.modified);
        let (shared_timestamps, later_timestamps): (Vec<_>, Vec<_>) = list_head_timestamps(file)
            .into_iter()
            .partition(|it| it.offset < shared.head.len() as u64);
        let may_be_banner = !is_copy && own.prefix_hash.is_none();
        let min_event_time = self.modified.saturating_sub(MAX_EVENT_AGE_NANOS);
        // The log dates its events with the current time, and all of the removed content precedes the first one.
        if may_be_banner
            && (shared_timestamps.iter()).all(|it| !it.is_record && it.time < min_event_time)
            && later_timestamps.iter().any(|it| it.time >= min_event_time)
        {
            return None;
        }
        Some(match has_copied_time || has_dated_head(&shared) {
            true if is_shorter || may_be_banner => ContentMatch::Partial,
            true => ContentMatch::Same,
            false => ContentMatch::Alike,
        })
    }
}

impl RemovedContents {
    /// An entry replaces an earlier one with the same content and groups.
    pub(super) fn add_entries(&mut self, added: Vec<RemovedContent>) {
        let by_samples = HashMap::from_iter(added.iter().map(|it| (&it.samples, it)));
        let entries = Arc::make_mut(&mut self.0);
        entries.retain(|old| {
            (by_samples.get(&old.samples)).is_none_or(|new| old.list_groups() != new.list_groups())
        });
        entries.extend(added.into_iter().map(Arc::new));
        entries.drain(..entries.len().saturating_sub(MAX_ENTRY_COUNT));
    }

    pub(super) fn remove_groups(&mut self, groups: &GroupSet) {
        Arc::make_mut(&mut self.0).retain_mut(|entry| {
            Arc::make_mut(entry).remove_groups(groups);
            !entry.list_groups().is_empty()
        });
    }

    pub(super) fn list_newest_first(&self) -> impl Iterator<Item = &RemovedContent> {
        self.0.iter().rev().map(Arc::as_ref)
    }

    /// Each entry with the index of each of `files` that has its first line, newest entry first.
    pub fn find_candidates<'a>(
        &self,
        files: impl Iterator<Item = (usize, &'a Fingerprint)>,
    ) -> Vec<(usize, &RemovedContent)> {
        let mut indexes_by_hash: HashMap<_, Vec<usize>> = HashMap::default();
        for (index, file) in files.take_while(|_| !self.0.is_empty()) {
            let hash = hash_first_line(file);
            indexes_by_hash.entry(hash).or_default().push(index);
        }
        let mut candidates = Vec::new();
        for entry in (self.list_newest_first()).take_while(|_| !indexes_by_hash.is_empty()) {
            let indexes = indexes_by_hash.get(&entry.get_first_line_hash());
            candidates.extend(indexes.into_iter().flatten().map(|&it| (it, entry)));
        }
        candidates
    }
}
