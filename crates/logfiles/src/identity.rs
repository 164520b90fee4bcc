//! Gives each generation an ID: the one that its content had in the last listing, or one derived from its start.

use crate::cache::Cache;
use crate::cursor::FileCursor;
use crate::decode::SPACING;
use crate::discovery::Discovery;
use crate::fingerprint::{Fingerprint, find_timed_line_end};
use crate::generation::Generation;
use crate::stream::{Observation, StreamState};
use foldhash::{HashMap, HashSet};
use insitu_streams::write_history::WriteHistory;
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::VecDeque;
use std::ffi::OsString;
use std::path::Path;
use std::sync::Arc;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const MAX_RETIRED_IDS: usize = 1024;
/// Bounds on the write history of a file that starts with a time, and of one that does not. A span has 32 bytes.
const MAX_DATED_SPAN_COUNT: usize = 32;
const MAX_UNDATED_SPAN_COUNT: usize = 512;
/// Growth alone rewrites the state file at most once in this many microseconds.
const HISTORY_SAVE_INTERVAL: i64 = 60_000_000;

/// The IDs whose content has most recently left its stream, oldest first.
pub(crate) type RetiredIds = VecDeque<u64>;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub id: u64,
    pub revision: u64,
    /// Where the content was in the last listing.
    pub real_path: OsString,
    pub fingerprint: Arc<Fingerprint>,
    pub write_history: Arc<WriteHistory>,
    /// Reused while the file is unchanged.
    #[serde(skip)]
    pub generation: Option<Arc<Generation>>,
}

impl Identity {
    /// Adds the current fingerprint to the write history. An archive's modification time may be that of the compression.
    pub fn record_growth(&mut self, cache: &Cache) {
        let file = &self.fingerprint;
        if file.compression.is_some() {
            return;
        }
        let max_span_count = match find_timed_line_end(&file.head) {
            Some(_) => MAX_DATED_SPAN_COUNT,
            None => MAX_UNDATED_SPAN_COUNT,
        };
        let modified = file.stamp.get_modified_micros();
        let history = Arc::make_mut(&mut self.write_history);
        let previous_time = history.get_write_time(u64::MAX);
        if history.add_listing(file.get_used_size(), modified, max_span_count)
            && modified / HISTORY_SAVE_INTERVAL != previous_time / HISTORY_SAVE_INTERVAL
        {
            cache.mark_dirty();
        }
    }
}

/// Updates the identities of the observed streams, and removes the streams that no longer exist.
pub(crate) fn update_identities(
    streams: &mut HashMap<OsString, StreamState>,
    retired_ids: &mut RetiredIds,
    discovery: &Discovery,
    observations: &HashMap<OsString, Observation>,
    cache: &Arc<Cache>,
) {
    let mut used_ids: Option<HashSet<u64>> = None;
    let mut orphans = Vec::new();
    for files in &discovery.streams {
        let key = files.real_path.as_os_str();
        let Some((observation, stream)) = observations.get(key).zip(streams.get(key)) else {
            continue;
        };
        let Observation { contents, .. } = observation;
        if stream.identities.len() == contents.len()
            && contents
                .iter()
                .all(|(_, file)| is_known(&stream.identities, file))
        {
            continue;
        }
        let used_ids = used_ids.get_or_insert_with(|| {
            streams
                .values()
                .flat_map(|stream| stream.identities.values())
                .map(|identity| identity.id)
                .collect()
        });
        let identities = &mut streams.entry(key.to_owned()).or_default().identities;
        let stream_orphans = assign_ids(identities, observation, used_ids, retired_ids, cache);
        orphans.push((files.real_path.clone(), stream_orphans));
    }
    // A directory that cannot be read now may be readable again soon, with the same files.
    if streams.len() > discovery.streams.len() && discovery.problems.is_empty() {
        let current = discovery.index_streams();
        let removed = streams.extract_if(|key, _| !current.contains_key(key.as_os_str()));
        orphans.extend(
            removed.map(|(key, stream)| (key.into(), stream.identities.into_values().collect())),
        );
    }
    for (path, mut orphans) in orphans {
        cache.mark_dirty();
        retired_ids.extend(orphans.iter().map(|orphan| orphan.id));
        retired_ids.drain(..retired_ids.len().saturating_sub(MAX_RETIRED_IDS));
        // Files of unrelated programs can have the same banner.
        orphans.retain(|Identity { fingerprint, .. }| {
            fingerprint.prefix_hash.is_some() || find_timed_line_end(&fingerprint.head).is_some()
        });
        for files in &discovery.streams {
            if orphans.is_empty() {
                break;
            }
            let may_be_olddir = files.real_path.file_name() == path.file_name()
                && files.real_path != path
                && !files.has_live_file();
            if may_be_olddir && let Some(stream) = streams.get_mut(files.real_path.as_os_str()) {
                adopt_orphans(&mut stream.identities, &mut orphans, cache);
            }
        }
    }
}

fn is_known(identities: &HashMap<u64, Identity>, file: &Fingerprint) -> bool {
    identities
        .get(&file.stamp.inode)
        .is_some_and(|identity| identity.fingerprint.has_same_lineage(file))
}

/// Gives the IDs of `orphans`, which have left another stream, to the files that hold their content now.
fn adopt_orphans(
    identities: &mut HashMap<u64, Identity>,
    orphans: &mut Vec<Identity>,
    cache: &Arc<Cache>,
) {
    for identity in identities.values_mut() {
        if let Some(orphan) = take_orphan(
            orphans,
            identity.real_path.as_ref(),
            &identity.fingerprint,
            cache,
        ) {
            (identity.id, identity.revision, identity.generation) =
                (orphan.id, orphan.revision, None);
            identity.write_history = orphan.write_history;
        }
    }
}

/// Updates `identities`, which are by inode, to the observed files. Returns those whose content has left the stream.
fn assign_ids(
    identities: &mut HashMap<u64, Identity>,
    observation: &Observation,
    used_ids: &mut HashSet<u64>,
    retired_ids: &RetiredIds,
    cache: &Arc<Cache>,
) -> Vec<Identity> {
    let Observation {
        files, contents, ..
    } = observation;
    let (known, unknown): (Vec<_>, Vec<_>) = contents
        .iter()
        .partition(|(_, file)| is_known(identities, file));
    let known_inodes: HashSet<u64> = known.iter().map(|(_, file)| file.stamp.inode).collect();
    // An orphan's file was deleted or truncated. Its content may live on in a copy or an archive.
    let mut orphans: Vec<_> = identities
        .extract_if(|inode, _| !known_inodes.contains(inode))
        .map(|entry| entry.1)
        .collect();
    // The longest orphan matches first, since one that is only a banner starts every other file too.
    orphans.sort_by_key(|orphan| {
        (
            Reverse(orphan.fingerprint.get_end_mark().map(|end| end.offset)),
            orphan.id,
        )
    });
    let stream_hash = xxh3_64(files.real_path.as_os_str().as_encoded_bytes());
    for (member_index, fingerprint) in unknown {
        let path = &files.members[*member_index].real_path;
        let orphan = take_orphan(&mut orphans, path, fingerprint, cache);
        let write_history = orphan.as_ref().map_or_else(
            || {
                let length = fingerprint
                    .compression
                    .map_or(fingerprint.get_used_size(), |_| 0);
                Arc::new(WriteHistory::new(
                    length,
                    fingerprint.stamp.get_modified_micros(),
                ))
            },
            |orphan| orphan.write_history.clone(),
        );
        let (id, revision) = match orphan {
            Some(orphan)
                if orphan.real_path == *path && fingerprint.may_be_edit_of(&orphan.fingerprint) =>
            {
                (orphan.id, fingerprint.stamp.changed as u64)
            }
            Some(orphan) => (orphan.id, orphan.revision),
            None => (
                derive_id(stream_hash, &fingerprint.head, used_ids, retired_ids),
                0,
            ),
        };
        let identity = Identity {
            id,
            revision,
            real_path: path.into(),
            fingerprint: fingerprint.clone(),
            write_history,
            generation: None,
        };
        identities.insert(fingerprint.stamp.inode, identity);
    }
    orphans
}

/// Removes the orphan whose content the file at `path` holds.
fn take_orphan(
    orphans: &mut Vec<Identity>,
    path: &Path,
    fingerprint: &Arc<Fingerprint>,
    cache: &Arc<Cache>,
) -> Option<Identity> {
    let is_source =
        |index: &usize| has_taken_over(path, fingerprint, &orphans[*index].fingerprint, cache);
    let sources: Vec<usize> = (0..orphans.len()).filter(is_source).collect();
    // Verifying has left the mark of each orphan that the file holds in full, which beats a short copy.
    let is_held_in_full =
        |index: &&usize| fingerprint.is_known_to_hold(&orphans[**index].fingerprint);
    let orphan = orphans.remove(*sources.iter().find(is_held_in_full).or(sources.first())?);
    fingerprint.inherit_from(&orphan.fingerprint);
    Some(orphan)
}

/// Whether the file at `path` holds the content of `orphan`. Where the proof would cost a pass over an archive,
/// equal starts suffice: an ID only names content, and readers and marks verify it again.
fn has_taken_over(
    path: &Path,
    fingerprint: &Arc<Fingerprint>,
    orphan: &Fingerprint,
    cache: &Arc<Cache>,
) -> bool {
    let is_cheap = fingerprint.compression.is_none()
        || orphan
            .get_end_mark()
            .is_some_and(|end| end.offset <= SPACING);
    let verify = || FileCursor::open(path, fingerprint, cache)?.is_continuation_of(orphan);
    orphan.starts_like(fingerprint) && (!is_cheap || verify() != Ok(false))
}

/// Hashes as little of `head` as tells generations apart, so that the result does not change as a file grows.
fn derive_id(
    stream_hash: u64,
    head: &[u8],
    used_ids: &mut HashSet<u64>,
    retired_ids: &RetiredIds,
) -> u64 {
    let first_line_end = || memchr::memchr(b'\n', head).map(|index| index + 1);
    let timed_line_end = find_timed_line_end(head);
    let length = timed_line_end.or_else(first_line_end).unwrap_or(head.len());
    let mut id = xxh3_64_with_seed(&head[..length], stream_hash);
    // A program writes the same banner on each start, but the lines after it must get new IDs.
    while (timed_line_end.is_none() && retired_ids.contains(&id)) || !used_ids.insert(id) {
        id = xxh3_64_with_seed(head, id);
    }
    id
}
