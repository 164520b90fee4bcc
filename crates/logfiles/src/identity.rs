//! Gives each generation an ID: the one that its content had in the last listing, or one derived from its start.

mod absent;
mod origins;

pub(crate) use absent::AbsentIdentities;

use crate::cache::Cache;
use crate::copies::{ContentComparer, ObservedFile};
use crate::decode::SPACING;
use crate::discovery::StreamFiles;
use crate::fingerprint::{Fingerprint, find_timed_line_end};
use crate::generation::Generation;
use crate::names::{NameRank, is_derived_name, list_base_names, strip_compression};
use crate::observe::{Observation, StreamObservation};
use crate::reconcile::CatalogState;
use crate::stamp::FileId;
use foldhash::{HashMap, HashSet};
use insitu_streams::write_history::WriteHistory;
use serde::{Deserialize, Serialize};
use std::cell::LazyCell;
use std::cmp::Reverse;
use std::collections::VecDeque;
use std::ffi::OsStr;
use std::path::Path;
use std::sync::Arc;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

const MAX_RETIRED_IDS: usize = 2 * 1024;
/// Bounds on the write history of a file that starts with a time, and of one that does not. A span has 32 bytes.
const MAX_DATED_SPAN_COUNT: usize = 32;
const MAX_UNDATED_SPAN_COUNT: usize = 512;
/// Growth alone rewrites the state file at most once in this many microseconds.
const HISTORY_SAVE_INTERVAL: i64 = 60_000_000;
/// A listing sees the file shorter during a run that takes longer, in microseconds.
const MAX_UNSEEN_RUN_DURATION: i64 = 1_000_000;
/// The longest time in which `sed -i` or `cp` writes a small file, in microseconds.
const MAX_COPY_DURATION: i64 = 50_000;
/// Text that is written again this many times faster than at first is a copy.
const MIN_COPY_SPEEDUP: i64 = 60;

/// The IDs whose content has most recently left its stream, oldest first, each followed by its [`hash_first_events`].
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
    /// Whether `file` is the output of another run of the program, even if it starts with the same bytes.
    fn is_repeated_by(&self, file: ObservedFile<'_>, comparer: &impl ContentComparer) -> bool {
        let (earlier, current) = (&self.fingerprint, file.fingerprint);
        let has_same_path = *self.real_path == *file.member.real_path;
        if !has_same_path || earlier.compression.is_some() || current.compression.is_some() {
            return false;
        }
        // A modification time before the last known change was set, and is not that of a write.
        let is_written_later = current.stamp.modified > earlier.stamp.modified
            && current.stamp.modified >= earlier.stamp.changed
            && !current.is_touched;
        let birth_time = comparer.read_birth_time(&file.member.real_path);
        let creation_time = birth_time.filter(|_| earlier.is_recreated(&current.stamp, birth_time));
        let is_rewritten = (earlier.may_recur() && creation_time.is_some())
            || (is_written_later
                && current.get_used_size() == earlier.get_used_size()
                && current.may_be_edit_of(earlier)
                && !current.has_date());
        current.get_used_size() < earlier.get_used_size()
            || (is_rewritten && !self.is_replaced_by_copy(file, creation_time, comparer))
    }

    /// Whether `file`, which repeats this content at its path, was written by an editor or a copy and not by a run: it was
    /// renamed to that path, or written far faster than this content. `creation_time` is `None` for a rewrite in place.
    fn is_replaced_by_copy(
        &self,
        file: ObservedFile<'_>,
        creation_time: Option<i64>,
        comparer: &impl ContentComparer,
    ) -> bool {
        let stamp = file.fingerprint.stamp;
        let duration = creation_time.map(|time| (stamp.modified - time) / 1000);
        // A rename within the clock tick of the last write leaves no trace. A single line is then rather a job's status.
        let line_count = memchr::memchr_iter(b'\n', &self.fingerprint.head).count();
        let may_be_renamed = |duration: i64| {
            let directory = (file.member.real_path.parent()).and_then(|it| comparer.read_stamp(it));
            stamp.get_file_id() != self.fingerprint.stamp.get_file_id()
                && directory.is_some_and(|directory| directory.modified >= stamp.modified)
                && (stamp.changed > stamp.modified
                    || (duration <= MAX_COPY_DURATION && line_count > 1))
        };
        self.write_history.get_duration() / MIN_COPY_SPEEDUP
            > duration.unwrap_or(MAX_UNSEEN_RUN_DURATION)
            || duration.is_some_and(may_be_renamed)
    }

    /// Whether there is evidence, beyond equal bytes, that `file` of `stream` has this content.
    fn may_have_moved_to(
        &self,
        file: ObservedFile<'_>,
        stream: &StreamFiles,
        comparer: &impl ContentComparer,
    ) -> bool {
        let (earlier, current) = (&self.fingerprint, file.fingerprint);
        let is_renamed = || {
            earlier.stamp.get_file_id() == current.stamp.get_file_id()
                && comparer.read_birth_time(&file.member.real_path) <= Some(earlier.stamp.changed)
        };
        !self.is_repeated_by(file, comparer)
            && (*self.real_path == *file.member.real_path
                || earlier.is_distinctive()
                || earlier.stamp.modified == current.stamp.modified
                || is_renamed()
                || self.may_be_rotated_to(file, stream))
    }

    /// Whether a step of a rotation can have written `file` from this one: a copy of a live file, a copy of a rotation to
    /// a higher number or into an `olddir`, or a change of compression.
    fn may_be_rotated_to(&self, file: ObservedFile<'_>, stream: &StreamFiles) -> bool {
        let path = Path::new(&*self.real_path);
        let (name, new_name) = (path.file_name().unwrap_or_default(), file.member.get_name());
        let stream_name = list_base_names(name).pop().unwrap_or_default();
        let is_near = path.parent() == file.member.real_path.parent()
            || path.starts_with(stream.real_path.parent().unwrap_or(path))
            || !stream.has_live_file();
        let [rank, new_rank] = [name, new_name].map(|name| NameRank::new(name, &stream_name));
        let archived_stream = file.member.is_archived.then_some(&stream.real_path);
        let is_archived = (archived_stream.or(file.member.parent_stream.as_ref()))
            .is_some_and(|stream_path| stream_path.parent() == path.parent());
        let is_shifted = match path.parent() == file.member.real_path.parent() {
            true => new_rank < rank,
            false => is_archived && new_rank <= rank,
        };
        let is_copied = rank >= NameRank::Renamed || is_shifted;
        let is_compressed =
            self.fingerprint.compression.is_none() && file.fingerprint.compression.is_some();
        is_near
            && (strip_compression(name) == strip_compression(new_name) && name != new_name
                || ((is_copied || is_compressed)
                    && (is_derived_name(new_name, &stream_name) || file.member.is_archived)))
    }

    /// Whether `other` has the events of this generation, which is gone, under an ID of its own: as an edit at the
    /// same path, or as a whole copy that was created after the last change. A rotation that `has_known_origin` in a
    /// live file of its own is no copy, since a logger can write each record to two logs.
    fn is_preserved_in(
        &self,
        other: ObservedFile<'_>,
        has_known_origin: bool,
        comparer: &impl ContentComparer,
    ) -> bool {
        let (own, file) = (&self.fingerprint, other.fingerprint);
        if *self.real_path == *other.member.real_path {
            let length = (own.head.iter().zip(&*file.head))
                .take_while(|(a, b)| a == b)
                .count();
            return own.is_distinctive() && find_timed_line_end(&own.head[..length]).is_some();
        }
        let read_birth_time = || comparer.read_birth_time(&other.member.real_path);
        file.head == own.head
            && file.prefix_hash == own.prefix_hash
            && (file.get_end_mark().zip(own.get_end_mark()))
                .is_none_or(|(end, own_end)| end == own_end)
            && match other.member.rank {
                NameRank::Live => {
                    own.is_distinctive()
                        && !own.may_be_banner()
                        && read_birth_time() > Some(own.stamp.modified)
                }
                _ => !has_known_origin && read_birth_time() > Some(own.stamp.changed),
            }
    }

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
        history.record_clock_step(file.get_used_size(), modified, file.stamp.changed / 1000);
        if history.add_listing(file.get_used_size(), modified, max_span_count)
            && modified / HISTORY_SAVE_INTERVAL != previous_time / HISTORY_SAVE_INTERVAL
        {
            cache.mark_dirty();
        }
    }
}

/// Gives each observed stream a state with an identity for each log, and returns whether any identity has changed.
/// Removes the states of all other streams, except hidden ones. Files that are unmounted or unreachable keep their identities.
pub(crate) fn update_identities(
    state: &mut CatalogState,
    observation: &Observation,
    comparer: &impl ContentComparer,
) -> bool {
    let Observation {
        streams: observations,
        hidden_streams,
        hidden_generations,
        ..
    } = observation;
    let CatalogState {
        streams,
        retired_ids,
        volumes,
        group_history,
        absent_identities,
        ..
    } = state;
    let mut kept_generations = volumes.find_unmounted_generations(streams);
    let unreachable = hidden_generations.iter().filter(|it| it.is_unreachable);
    kept_generations.extend(unreachable.map(|it| (it.id, it.stream_key.clone())));
    let mut has_changed = false;
    let mut used_ids: Option<HashSet<u64>> = None;
    let mut orphans: Vec<Identity> = Vec::new();
    let mut new_files = Vec::new();
    let mut orphan_streams = HashMap::default();
    for observation in observations {
        let key = observation.files.get_key();
        let contents = &observation.contents;
        if streams.get(key).is_some_and(|stream| {
            let is_known = |(_, file): &(_, Arc<_>)| is_known(&stream.identities, file);
            stream.identities.len() == contents.len() + observation.unreadable_files.len()
                && contents.iter().all(is_known)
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
        has_changed |= !contents.iter().all(|(_, file)| is_known(identities, file));
        let (stream_orphans, files) =
            assign_ids(identities, observation, used_ids, retired_ids, comparer);
        orphan_streams.extend(stream_orphans.iter().map(|orphan| (orphan.id, key.into())));
        orphans.extend(stream_orphans);
        new_files.extend(files.into_iter().map(|file| (&observation.files, file)));
    }
    if streams.len() > observations.len() {
        let observed_keys: HashSet<_> = observations
            .iter()
            .map(|stream| stream.files.get_key())
            .collect();
        let removed = streams
            .extract_if(|key, _| !observed_keys.contains(&**key) && !hidden_streams.contains(key));
        for (key, stream) in removed {
            orphan_streams.extend(stream.identities.values().map(|it| (it.id, key.clone())));
            orphans.extend(stream.identities.values().cloned());
        }
    }
    let absent_indexes = LazyCell::new(|| absent_identities.index_files());
    let mut taken_ids = HashSet::default();
    for (files, file) in new_files {
        let may_have_moved = |orphan: &Identity| orphan.may_have_moved_to(file, files, comparer);
        let take_absent_identity = || {
            let absent = absent_identities.find_identity(
                &absent_indexes,
                &taken_ids,
                file,
                files,
                comparer,
            )?;
            taken_ids.insert(absent.id);
            // This file, or a restored copy, can have derived the ID again.
            let own_id =
                find_identity(&streams.get(files.get_key())?.identities, file.fingerprint)?.id;
            (own_id == absent.id || !used_ids.as_ref()?.contains(&absent.id)).then_some(absent)
        };
        if let Some(orphan) =
            take_orphan(&mut orphans, file, may_have_moved, comparer).or_else(take_absent_identity)
            && let Some(stream) = streams.get_mut(files.get_key()).map(Arc::make_mut)
            && let Some(identity) = stream
                .identities
                .get_mut(&file.fingerprint.stamp.get_file_id())
        {
            (identity.id, identity.revision) = (orphan.id, orphan.revision);
            identity.write_history = orphan.write_history;
        }
    }
    for identity in orphans.extract_if(.., |it| kept_generations.contains_key(&it.id)) {
        let key = kept_generations[&identity.id].clone();
        let stream = Arc::make_mut(streams.entry(key).or_default());
        let file_id = identity.fingerprint.stamp.get_file_id();
        (stream.fingerprints.entry(file_id)).or_insert(identity.fingerprint.clone());
        stream.identities.entry(file_id).or_insert(Identity {
            generation: None,
            ..identity
        });
    }
    for orphan in &orphans {
        if !group_history.is_in_named_group(orphan.id) {
            continue;
        }
        let is_unique =
            orphan.fingerprint.is_distinctive() || orphan.fingerprint.prefix_hash.is_some();
        // Text that can recur passes its groups only from a live file to a rotation of that name, as in an `olddir`.
        let may_inherit = |stream: &&StreamObservation| {
            is_unique
                || (!stream.files.has_live_file()
                    && Path::new(&*orphan.real_path).file_name() == Some(stream.files.get_name()))
        };
        for StreamObservation {
            files, contents, ..
        } in observations.iter().filter(may_inherit)
        {
            for (member_index, fingerprint) in contents {
                let member = &files.members[*member_index];
                let file = ObservedFile {
                    member,
                    fingerprint,
                };
                if let Some(identity) =
                    find_identity(&streams[files.get_key()].identities, fingerprint)
                    && orphan.is_preserved_in(
                        file,
                        group_history.has_known_origin(identity.id),
                        comparer,
                    )
                {
                    Arc::make_mut(group_history).inherit_groups(identity.id, orphan.id);
                }
            }
        }
    }
    if group_history.has_named_group() {
        origins::record_origins(group_history, streams, observations);
        let copies = origins::find_possible_copies(group_history, streams, observations, comparer);
        if copies != group_history.possible_copies {
            Arc::make_mut(group_history).possible_copies = copies;
        }
    }
    absent_identities.remove_identities(&taken_ids);
    absent_identities.add_unlisted(&orphans, observation, group_history);
    absent_identities.update_unreadable(&orphans, &orphan_streams, observation);
    retired_ids.extend(
        orphans
            .iter()
            .flat_map(|it| [it.id, hash_first_events(it.id, &it.fingerprint)]),
    );
    retired_ids.drain(..retired_ids.len().saturating_sub(MAX_RETIRED_IDS));
    has_changed || !orphans.is_empty()
}

/// The identity of `file`, unless its content has been replaced since.
pub(crate) fn find_identity<'a>(
    identities: &'a Identities,
    file: &Fingerprint,
) -> Option<&'a Identity> {
    let identity = identities.get(&file.stamp.get_file_id());
    identity.filter(|identity| identity.fingerprint.has_same_lineage(file))
}

fn is_known(identities: &Identities, file: &Fingerprint) -> bool {
    find_identity(identities, file).is_some()
}

/// Updates `identities` to the observed files. Returns those whose content has left the stream, and the files whose
/// content is new to it.
fn assign_ids<'a>(
    identities: &mut Identities,
    observation: &'a StreamObservation,
    used_ids: &mut HashSet<u64>,
    retired_ids: &RetiredIds,
    comparer: &impl ContentComparer,
) -> (Vec<Identity>, Vec<ObservedFile<'a>>) {
    let mut new_files = Vec::new();
    let StreamObservation {
        files, contents, ..
    } = observation;
    let (known, mut unknown): (Vec<_>, Vec<_>) = contents
        .iter()
        .partition(|(_, file)| is_known(identities, file));
    let known_files: HashSet<FileId> = known
        .iter()
        .map(|(_, file)| file.stamp.get_file_id())
        .chain(observation.unreadable_files.keys().copied())
        .collect();
    // An orphan's file was deleted or truncated. Its content may live on in a copy or an archive.
    let mut orphans: Vec<_> = identities
        .extract_if(|file_id, _| !known_files.contains(file_id))
        .map(|entry| entry.1)
        .collect();
    // The longest orphan matches first, since one that is only a banner starts every other file too.
    // Equal outputs that are shifted together match oldest first.
    let get_shift_order = |file: &Fingerprint| (file.compression.is_some(), file.stamp.modified);
    orphans.sort_by_cached_key(|orphan| {
        let name = Path::new(&orphan.real_path).file_name().unwrap_or_default();
        (
            Reverse(orphan.fingerprint.get_end_mark().map(|end| end.offset)),
            get_shift_order(&orphan.fingerprint),
            NameRank::new(name, files.get_name()),
            orphan.id,
        )
    });
    // A short copy, such as an earlier rotation with only a banner, gets an orphan only if no longer file does.
    unknown.sort_by_cached_key(|(_, file)| {
        let sources = orphans.iter().filter(|it| it.fingerprint.starts_like(file));
        let min_length = sources
            .map(|it| it.fingerprint.get_length())
            .min()
            .flatten();
        (file
            .get_length()
            .filter(|&length| Some(length) < min_length))
        .map(Reverse)
    });
    for (member_index, fingerprint) in unknown {
        let member = &files.members[*member_index];
        let (path, file) = (
            &member.real_path,
            ObservedFile {
                member,
                fingerprint,
            },
        );
        let may_have_moved = |orphan: &Identity| orphan.may_have_moved_to(file, files, comparer);
        let orphan = take_orphan(&mut orphans, file, may_have_moved, comparer);
        new_files.extend(orphan.is_none().then_some(file));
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
                derive_id(&files.real_path, fingerprint, used_ids, retired_ids),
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
    (orphans, new_files)
}

/// Removes the orphan whose content `file` holds, of those for which `is_eligible` holds.
fn take_orphan(
    orphans: &mut Vec<Identity>,
    file: ObservedFile<'_>,
    is_eligible: impl Fn(&Identity) -> bool,
    comparer: &impl ContentComparer,
) -> Option<Identity> {
    let (path, fingerprint) = (&file.member.real_path, file.fingerprint);
    let is_source = |index: &usize| {
        let orphan = &orphans[*index];
        orphan.fingerprint.starts_like(fingerprint)
            && is_eligible(orphan)
            && has_taken_over(path, fingerprint, &orphan.fingerprint, comparer)
    };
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
        || fingerprint.prefix_hash.is_none()
        || orphan
            .get_end_mark()
            .is_some_and(|end| end.offset <= SPACING);
    !is_cheap || comparer.may_continue(path, fingerprint, orphan)
}

/// Hashes as little of `head` as tells generations apart, so that the result does not change as a file grows.
fn hash_start(stream_path: &Path, file: &Fingerprint) -> u64 {
    let head = &*file.head;
    let first_line_end = || memchr::memchr(b'\n', head).map(|index| index + 1);
    let timed_line_end = find_timed_line_end(head);
    let length = timed_line_end.or_else(first_line_end).unwrap_or(head.len());
    let stream_hash = xxh3_64(stream_path.as_os_str().as_encoded_bytes());
    xxh3_64_with_seed(&head[..length], stream_hash)
}

fn derive_id(
    stream_path: &Path,
    file: &Fingerprint,
    used_ids: &mut HashSet<u64>,
    retired_ids: &RetiredIds,
) -> u64 {
    let mut id = hash_start(stream_path, file);
    // A program writes the same banner on each start, but the lines after it must get new IDs.
    let is_same_content =
        |id| file.is_distinctive() && retired_ids.contains(&hash_first_events(id, file));
    while (retired_ids.contains(&id) && !is_same_content(id)) || !used_ids.insert(id) {
        id = xxh3_64_with_seed(&file.head, id);
    }
    id
}

/// Covers the head up to its second line with a time, since the first may be a banner with the time of a build.
pub(crate) fn hash_first_events(id: u64, file: &Fingerprint) -> u64 {
    let head = &*file.head;
    let first_end = find_timed_line_end(head).unwrap_or(head.len());
    let length = first_end + find_timed_line_end(&head[first_end..]).unwrap_or(0);
    xxh3_64_with_seed(&head[..length], !id)
}
