//! Gives each generation an ID: the one that its content had in the last listing, or one derived from its start.

use crate::cache::Cache;
use crate::copies::ContentComparer;
use crate::decode::SPACING;
use crate::fingerprint::{Fingerprint, find_timed_line_end};
use crate::generation::Generation;
use crate::observe::StreamObservation;
use crate::reconcile::CatalogState;
use crate::stamp::FileId;
use foldhash::{HashMap, HashSet};
use insitu_streams::write_history::WriteHistory;
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::VecDeque;
use std::ffi::OsStr;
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

/// Of the generations of one stream.
pub(crate) type Identities = HashMap<FileId, Identity>;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Identity {
    pub id: u64,
    pub revision: u64,
    /// Where the content was in the last listing.
    pub real_path: Arc<OsStr>,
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

/// Gives each of `observations` a state with an identity for each log, and returns whether any identity has changed.
/// With `removes_streams`, removes the states of all other streams.
pub(crate) fn update_identities(
    state: &mut CatalogState,
    observations: &[StreamObservation],
    removes_streams: bool,
    comparer: &impl ContentComparer,
) -> bool {
    let CatalogState {
        streams,
        retired_ids,
        ..
    } = state;
    let mut used_ids: Option<HashSet<u64>> = None;
    let mut orphans: Vec<(Arc<OsStr>, Vec<Identity>)> = Vec::new();
    for observation in observations {
        let key = observation.files.get_key();
        let contents = &observation.contents;
        if streams.get(key).is_some_and(|stream| {
            let is_known = |(_, file): &(_, Arc<_>)| is_known(&stream.identities, file);
            stream.identities.len() == contents.len() && contents.iter().all(is_known)
        }) {
            continue;
        }
        let used_ids = used_ids.get_or_insert_with(|| {
            streams
                .values()
                .flat_map(|stream| stream.identities.values())
                .map(|identity| identity.id)
                .collect()
        });
        let identities = &mut Arc::make_mut(streams.entry(key.into()).or_default()).identities;
        let stream_orphans = assign_ids(identities, observation, used_ids, retired_ids, comparer);
        orphans.push((key.into(), stream_orphans));
    }
    if removes_streams && streams.len() > observations.len() {
        let observed_keys: HashSet<_> = observations
            .iter()
            .map(|stream| stream.files.get_key())
            .collect();
        let removed = streams.extract_if(|key, _| !observed_keys.contains(&**key));
        orphans.extend(
            removed.map(|(key, stream)| (key, stream.identities.values().cloned().collect())),
        );
    }
    let has_changed = !orphans.is_empty();
    for (key, mut orphans) in orphans {
        retired_ids.extend(orphans.iter().map(|orphan| orphan.id));
        retired_ids.drain(..retired_ids.len().saturating_sub(MAX_RETIRED_IDS));
        // Files of unrelated programs can have the same banner.
        orphans.retain(|Identity { fingerprint, .. }| {
            fingerprint.prefix_hash.is_some() || find_timed_line_end(&fingerprint.head).is_some()
        });
        for StreamObservation { files, .. } in observations {
            if orphans.is_empty() {
                break;
            }
            let may_be_olddir = Some(files.get_name()) == Path::new(&*key).file_name()
                && files.get_key() != &*key
                && !files.has_live_file();
            if may_be_olddir && let Some(stream) = streams.get_mut(files.get_key()) {
                adopt_orphans(
                    &mut Arc::make_mut(stream).identities,
                    &mut orphans,
                    comparer,
                );
            }
        }
    }
    has_changed
}

fn is_known(identities: &Identities, file: &Fingerprint) -> bool {
    identities
        .get(&file.stamp.get_file_id())
        .is_some_and(|identity| identity.fingerprint.has_same_lineage(file))
}

/// Gives the IDs of `orphans`, which have left another stream, to the files that hold their content now.
fn adopt_orphans(
    identities: &mut Identities,
    orphans: &mut Vec<Identity>,
    comparer: &impl ContentComparer,
) {
    for identity in identities.values_mut() {
        if let Some(orphan) = take_orphan(
            orphans,
            Path::new(&*identity.real_path),
            &identity.fingerprint,
            comparer,
        ) {
            (identity.id, identity.revision, identity.generation) =
                (orphan.id, orphan.revision, None);
            identity.write_history = orphan.write_history;
        }
    }
}

/// Updates `identities` to the observed files. Returns those whose content has left the stream.
fn assign_ids(
    identities: &mut Identities,
    observation: &StreamObservation,
    used_ids: &mut HashSet<u64>,
    retired_ids: &RetiredIds,
    comparer: &impl ContentComparer,
) -> Vec<Identity> {
    let StreamObservation {
        files, contents, ..
    } = observation;
    let (known, unknown): (Vec<_>, Vec<_>) = contents
        .iter()
        .partition(|(_, file)| is_known(identities, file));
    let known_files: HashSet<FileId> = known
        .iter()
        .map(|(_, file)| file.stamp.get_file_id())
        .collect();
    // An orphan's file was deleted or truncated. Its content may live on in a copy or an archive.
    let mut orphans: Vec<_> = identities
        .extract_if(|file_id, _| !known_files.contains(file_id))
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
        let orphan = take_orphan(&mut orphans, path, fingerprint, comparer);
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
                if *orphan.real_path == **path
                    && fingerprint.may_be_edit_of(&orphan.fingerprint) =>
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
            real_path: path.as_os_str().into(),
            fingerprint: fingerprint.clone(),
            write_history,
            generation: None,
        };
        identities.insert(fingerprint.stamp.get_file_id(), identity);
    }
    orphans
}

/// Removes the orphan whose content the file at `path` holds.
fn take_orphan(
    orphans: &mut Vec<Identity>,
    path: &Path,
    fingerprint: &Arc<Fingerprint>,
    comparer: &impl ContentComparer,
) -> Option<Identity> {
    let is_source =
        |index: &usize| has_taken_over(path, fingerprint, &orphans[*index].fingerprint, comparer);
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
    comparer: &impl ContentComparer,
) -> bool {
    let is_cheap = fingerprint.compression.is_none()
        || orphan
            .get_end_mark()
            .is_some_and(|end| end.offset <= SPACING);
    orphan.starts_like(fingerprint)
        && (!is_cheap || comparer.may_continue(path, fingerprint, orphan))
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
