//! Finds the files whose content another stream holds too: hard links, and copies under names that are no rotation's.
//!
//! Equal bytes alone prove no copy, since a logger can write a record to two files and two jobs can write one text.

use super::{ContentComparer, ObservedFile};
use crate::discovery::StreamFiles;
use crate::fingerprint::Fingerprint;
use crate::identity::{Identity, find_identity};
use crate::names::{NameRank, is_derived_name};
use crate::observe::StreamObservation;
use crate::reconcile::StreamStates;
use crate::stamp::FileId;
use foldhash::{HashMap, HashSet};
use std::collections::hash_map::Entry;
use std::sync::Arc;

/// Two programs that start within one second can write equal lines with equal timestamps.
const MIN_COPY_DELAY_MICROS: i64 = 1_000_000;

struct ListedFile<'a> {
    /// The indexes of the stream and of the member.
    key: (usize, usize),
    stream: &'a StreamFiles,
    file: ObservedFile<'a>,
    /// From the previous listing, in which a copy has none.
    identity: Option<&'a Identity>,
    /// The previous listing saw content in this inode.
    had_content: bool,
}

/// Removes the copies from the `contents` of `observations`. `previous` is the state before them.
pub(crate) fn remove_copies_between_streams(
    observations: &mut [StreamObservation],
    previous: &StreamStates,
    comparer: &impl ContentComparer,
) {
    remove_hard_links(observations);
    let files = list_files(observations, previous);
    let mut removed_keys = HashSet::default();
    find_olddir_copies(&files, comparer, &mut removed_keys);
    find_new_copies(&files, comparer, &mut removed_keys);
    for (stream_index, member_index) in removed_keys {
        let contents = &mut observations[stream_index].contents;
        contents.retain(|content| content.0 != member_index);
    }
}

/// Lists a hard link, or a file that moved between two streams, under its first name. Streams are observed at
/// different moments, so an equal inode with other content is a new file that reuses a deleted one's inode.
fn remove_hard_links(observations: &mut [StreamObservation]) {
    let mut listed: HashMap<FileId, Arc<Fingerprint>> = HashMap::default();
    for observation in observations {
        observation
            .contents
            .retain(|(_, file)| match listed.entry(file.stamp.get_file_id()) {
                Entry::Occupied(first) => {
                    first.get().compression != file.compression || !first.get().starts_like(file)
                }
                Entry::Vacant(entry) => {
                    entry.insert(file.clone());
                    true
                }
            });
    }
}

fn list_files<'a>(
    observations: &'a [StreamObservation],
    previous: &'a StreamStates,
) -> Vec<ListedFile<'a>> {
    let mut files = Vec::new();
    for (stream_index, observation) in observations.iter().enumerate() {
        let stream = &*observation.files;
        let state = previous.get(stream.get_key());
        for (member_index, fingerprint) in &observation.contents {
            let file_id = fingerprint.stamp.get_file_id();
            let earlier = state.and_then(|state| state.fingerprints.get(&file_id));
            files.push(ListedFile {
                key: (stream_index, *member_index),
                stream,
                file: ObservedFile {
                    member: &stream.members[*member_index],
                    fingerprint,
                },
                identity: state.and_then(|state| find_identity(&state.identities, fingerprint)),
                had_content: earlier.is_some_and(|earlier| !earlier.head.is_empty()),
            });
        }
    }
    files
}

/// Keeps the longer of a log and its copy in a stream of the same name that has no live file, as with logrotate's
/// `olddir`. The source is the live file or, with `renamecopy`, its `.tmp`.
fn find_olddir_copies(
    files: &[ListedFile<'_>],
    comparer: &impl ContentComparer,
    removed_keys: &mut HashSet<(usize, usize)>,
) {
    let mut archived: HashMap<_, Vec<_>> = HashMap::default();
    for file in files.iter().filter(|file| !file.stream.has_live_file()) {
        archived
            .entry(file.stream.get_name())
            .or_default()
            .push(file);
    }
    for source in files
        .iter()
        .filter(|source| source.file.member.rank >= NameRank::Renamed)
    {
        for copy in archived.get(source.stream.get_name()).into_iter().flatten() {
            if !copy.may_repeat(source, removed_keys) {
                continue;
            }
            let is_copy = match copy.file.fingerprint.may_recur()
                || source.file.fingerprint.may_recur()
            {
                true => {
                    copy.identity.is_none() && copy.file.may_be_copied_from(source.file, comparer)
                }
                false => true,
            };
            if is_copy && comparer.is_prefix(copy.file, source.file) {
                removed_keys.insert(copy.key);
            } else if is_copy && comparer.is_prefix(source.file, copy.file) {
                removed_keys.insert(source.key);
            }
        }
    }
}

/// Finds the files, of any name, that repeat what an earlier listing had seen elsewhere before they were written.
/// Such a file gets no identity, so each listing finds it again until it differs or its source is gone.
fn find_new_copies(
    files: &[ListedFile<'_>],
    comparer: &impl ContentComparer,
    removed_keys: &mut HashSet<(usize, usize)>,
) {
    let (known, unknown): (Vec<_>, Vec<_>) = files.iter().partition(|file| file.identity.is_some());
    for copy in unknown {
        let is_source = |source: &&ListedFile<'_>| {
            copy.may_repeat(source, removed_keys)
                // Another source can have other readers.
                && copy.stream.source_index == source.stream.source_index
                && copy.has_evidence_of_copying(source, comparer)
                && (comparer.is_prefix(copy.file, source.file) || copy.has_overtaken(source, comparer))
        };
        if known.iter().any(is_source) {
            removed_keys.insert(copy.key);
        }
    }
}

impl ListedFile<'_> {
    fn may_repeat(&self, source: &ListedFile<'_>, removed_keys: &HashSet<(usize, usize)>) -> bool {
        self.file.fingerprint.starts_like(source.file.fingerprint)
            && self.key.0 != source.key.0
            && !removed_keys.contains(&self.key)
            && !removed_keys.contains(&source.key)
    }

    fn has_evidence_of_copying(
        &self,
        source: &ListedFile<'_>,
        comparer: &impl ContentComparer,
    ) -> bool {
        let (content, original) = (self.file.fingerprint, source.file.fingerprint);
        let name = self.file.member.get_name();
        let is_derived =
            name != source.stream.get_name() && is_derived_name(name, source.stream.get_name());
        let is_unique = content.is_distinctive()
            || (content.is_fragment() && (is_derived || original.is_distinctive()))
            || (is_derived && (original.prefix_hash.is_some() && !content.is_short_text()))
            || (is_derived && content.has_date() && content.head == original.head);
        let min_delay =
            match content.compression.is_some() || (is_derived && !original.is_short_text()) {
                true => 0,
                false => MIN_COPY_DELAY_MICROS,
            };
        let is_created_later = |identity: &Identity| {
            let first_write_time = identity.write_history.get_write_time(0);
            let birth_time = comparer.read_birth_time(&self.file.member.real_path);
            birth_time.map_or(is_derived, |time| {
                time / 1000 - first_write_time > min_delay
            })
        };
        is_unique && (self.had_content || source.identity.is_some_and(is_created_later))
    }

    /// Whether this copy is longer than `source` only because that grew between their observations.
    fn has_overtaken(&self, source: &ListedFile<'_>, comparer: &impl ContentComparer) -> bool {
        let listed_size = source.file.fingerprint.stamp.size;
        let unexplained_sizes = listed_size..self.file.fingerprint.get_length().unwrap_or(u64::MAX);
        let size = comparer.read_size(&source.file.member.real_path);
        size.is_none_or(|size| size != listed_size && !unexplained_sizes.contains(&size))
            && comparer.is_prefix(source.file, self.file)
    }
}
