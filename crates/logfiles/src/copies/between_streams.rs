//! Finds the files whose content another stream holds too: hard links, and copies under names that are no rotation's.
//!
//! Equal bytes alone prove no copy, since a logger can write a record to two files and two jobs can write one text.

use super::{ContentComparer, ObservedFile};
use crate::access::{GroupSet, PathGroups};
use crate::discovery::StreamFiles;
use crate::fingerprint::{Fingerprint, find_timed_line_end};
use crate::identity::{Identity, find_identity};
use crate::names::{NameRank, is_derived_name, may_name_instance, suggests_archive};
use crate::observe::StreamObservation;
use crate::reconcile::StreamStates;
use crate::stamp::FileId;
use foldhash::{HashMap, HashSet};
use std::cell::{LazyCell, OnceCell};
use std::path::Path;
use std::sync::Arc;

/// Two programs that start within one second can write equal lines with equal timestamps.
const MIN_COPY_DELAY_MICROS: i64 = 1_000_000;
/// Programs copy a file in multiples of this many bytes.
const COPY_BLOCK_LENGTH: u64 = 4096;

struct ListedFile<'a> {
    /// The indexes of the stream and of the member.
    key: (usize, usize),
    stream: &'a StreamFiles,
    file: ObservedFile<'a>,
    /// From the previous listing, in which a copy has none.
    identity: Option<&'a Identity>,
    /// The previous listing saw content in this inode.
    had_content: bool,
    /// The previous listing dropped this file, or content of this stream that starts like it.
    was_copy: bool,
    /// The file has no identity yet, but succeeds a generation of the previous listing: by its stream or by its inode.
    is_successor: bool,
    /// A new file is compared with each one that starts like it.
    is_distinctive: OnceCell<bool>,
    /// The named access groups of the file's paths.
    groups: GroupSet,
}

/// Removes the copies from the `contents` of `observations`. `previous` is the state before them.
pub(crate) fn remove_copies_between_streams(
    observations: &mut [StreamObservation],
    previous: &StreamStates,
    comparer: &impl ContentComparer,
) {
    remove_hard_links(observations, comparer);
    let files = list_files(observations, previous);
    let mut removed_keys = HashSet::default();
    let replacements = find_olddir_copies(&files, comparer, &mut removed_keys);
    find_moved_archives(&files, comparer, &mut removed_keys);
    find_new_copies(&files, comparer, &mut removed_keys);
    find_earlier_copies(&files, comparer, &mut removed_keys);
    for [source, copy] in replacements {
        let groups = observations[source.0].get_groups(source.1);
        add_groups(observations, copy, &groups);
    }
    for (stream_index, member_index) in removed_keys {
        let contents = &mut observations[stream_index].contents;
        contents.retain(|content| content.0 != member_index);
    }
}

/// Lists a hard link, or a file that moved between two streams, under its first name. Streams are observed at
/// different moments, so an equal inode with other content is a new file that reuses a deleted one's inode.
/// The listed name gets the access groups of the others.
fn remove_hard_links(observations: &mut [StreamObservation], comparer: &impl ContentComparer) {
    let mut listed: HashMap<FileId, ((usize, usize), Arc<Fingerprint>)> = HashMap::default();
    let mut links = Vec::new();
    for (stream_index, observation) in observations.iter_mut().enumerate() {
        observation.contents.retain(|(member_index, file)| {
            let key = (stream_index, *member_index);
            let entry = listed.entry(file.stamp.get_file_id());
            let (first_key, first) = entry.or_insert_with(|| (key, file.clone()));
            let is_link = *first_key != key
                && first.compression == file.compression
                && first.starts_like(file);
            links.extend(is_link.then_some((*first_key, key, first.stamp == file.stamp)));
            !is_link
        });
    }
    for (first_key, key, has_same_stamp) in links {
        let mut groups = observations[key.0].get_groups(key.1);
        if groups == observations[first_key.0].get_groups(first_key.1) {
            continue;
        }
        let read_birth_time = |(stream_index, member_index): (usize, usize)| {
            comparer
                .read_birth_time(&observations[stream_index].files.members[member_index].real_path)
        };
        if !has_same_stamp && read_birth_time(first_key) != read_birth_time(key) {
            groups = PathGroups {
                ambiguous: groups.get_access().get_required_groups().clone(),
                ..PathGroups::default()
            };
        }
        add_groups(observations, first_key, &groups);
    }
}

fn add_groups(observations: &mut [StreamObservation], key: (usize, usize), groups: &PathGroups) {
    let added_groups = &mut observations[key.0].added_groups;
    added_groups.entry(key.1).or_default().insert_all(groups);
}

fn list_files<'a>(
    observations: &'a [StreamObservation],
    previous: &'a StreamStates,
) -> Vec<ListedFile<'a>> {
    let previous_files = LazyCell::new(|| index_files(previous));
    let mut files = Vec::new();
    for (stream_index, observation) in observations.iter().enumerate() {
        let stream = &*observation.files;
        let state = previous.get(stream.get_key());
        for (member_index, fingerprint) in &observation.contents {
            let file_id = fingerprint.stamp.get_file_id();
            let earlier = state.and_then(|state| state.fingerprints.get(&file_id));
            let identity = state.and_then(|state| find_identity(&state.identities, fingerprint));
            let was_copy = state.filter(|_| identity.is_none()).is_some_and(|state| {
                let is_alike =
                    |file: &Fingerprint| !file.head.is_empty() && file.starts_like(fingerprint);
                state.fingerprints.values().any(|file| is_alike(file))
                    && !state
                        .identities
                        .values()
                        .any(|it| is_alike(&it.fingerprint))
            });
            let renamed = (earlier
                .is_none()
                .then(|| previous_files.get(&file_id))
                .flatten())
            .filter(|(file, _)| {
                file.stamp.modified == fingerprint.stamp.modified && file.head == fingerprint.head
            });
            let had_identity = renamed.map(|&(_, has_identity)| has_identity);
            let is_predecessor = |known: &Identity| {
                let is_listed =
                    |(_, file): &(_, Arc<Fingerprint>)| file.has_same_lineage(&known.fingerprint);
                known.fingerprint.starts_like(fingerprint)
                    && !observation.contents.iter().any(is_listed)
                    && (known.fingerprint.head == fingerprint.head
                        || *known.real_path != *stream.members[*member_index].real_path)
            };
            let is_rotated = (state.filter(|_| identity.is_none()))
                .is_some_and(|state| state.identities.values().any(is_predecessor));
            files.push(ListedFile {
                was_copy: was_copy || had_identity == Some(false),
                is_distinctive: OnceCell::new(),
                is_successor: is_rotated || had_identity == Some(true),
                key: (stream_index, *member_index),
                stream,
                file: ObservedFile {
                    member: &stream.members[*member_index],
                    fingerprint,
                },
                identity,
                groups: observation.get_groups(*member_index).get_named_groups(),
                had_content: earlier.is_some_and(|earlier| !earlier.head.is_empty()),
            });
        }
    }
    files
}

/// The fingerprint of each file, and whether the file has an identity in any stream.
fn index_files(states: &StreamStates) -> HashMap<FileId, (&Fingerprint, bool)> {
    let mut files = HashMap::default();
    for state in states.values() {
        for (file_id, fingerprint) in &state.fingerprints {
            let file = files.entry(*file_id).or_insert((&**fingerprint, false));
            file.1 |= state.identities.contains_key(file_id);
        }
    }
    files
}

/// Keeps the longer of a log and its copy in a stream of the same name that has no live file, as with logrotate's
/// `olddir`. The source is the live file or, with `renamecopy`, its `.tmp`, or any file of the copy's parent stream.
/// Returns the keys of each removed source and of its copy.
fn find_olddir_copies(
    files: &[ListedFile<'_>],
    comparer: &impl ContentComparer,
    removed_keys: &mut HashSet<(usize, usize)>,
) -> Vec<[(usize, usize); 2]> {
    let mut replacements = Vec::new();
    let unknown_files = files.iter().filter(|file| !file.is_known());
    let changed_names = HashSet::from_iter(unknown_files.map(|file| file.stream.get_name()));
    // Two known files are compared only if their prefix hashes are equal.
    let keyed_files = files.iter().filter_map(|file| {
        let name = file.stream.get_name();
        let prefix_hash = match changed_names.contains(name) {
            true => 0,
            false => file.file.fingerprint.prefix_hash?,
        };
        Some(((name, prefix_hash), file))
    });
    let mut archived: HashMap<_, Vec<_>> = HashMap::default();
    for (key, file) in keyed_files
        .clone()
        .filter(|(_, file)| !file.stream.has_live_file())
    {
        archived.entry(key).or_default().push(file);
    }
    for (key, source) in keyed_files {
        for copy in archived.get(&key).into_iter().flatten() {
            let has_times = || find_timed_line_end(&copy.file.fingerprint.head).is_some();
            let are_long = copy
                .file
                .fingerprint
                .prefix_hash
                .and(source.file.fingerprint.prefix_hash)
                .is_some();
            if (source.file.member.rank < NameRank::Renamed && !copy.may_be_rotation_of(source))
                || !copy.may_repeat(source, removed_keys)
                || (copy.is_known() && source.is_known() && !(are_long && has_times()))
            {
                continue;
            }
            let may_recur = |file: &Fingerprint| {
                file.may_recur()
                    || (file.is_short_text() && !file.is_distinctive() && !copy.is_near(source))
            };
            let is_unique = !(may_recur(copy.file.fingerprint)
                || may_recur(source.file.fingerprint)
                || (copy.file.fingerprint).may_recur_unterminated(source.file.fingerprint));
            let stamp = copy.file.fingerprint.stamp;
            let may_be_unfinished = source.file.fingerprint.prefix_hash.is_some()
                && stamp.size.is_multiple_of(COPY_BLOCK_LENGTH)
                && stamp.is_recent();
            let is_copy = is_unique
                || (!copy.is_known()
                    && (copy.is_near(source) || has_times() || may_be_unfinished)
                    && ((copy.was_copy && source.identity.is_some())
                        || copy.file.may_be_copied_from(source.file, comparer)));
            if is_copy && comparer.is_prefix(copy.file, source.file) {
                removed_keys.insert(copy.key);
            } else if is_copy
                && (is_unique || copy.is_near(source))
                && comparer.is_prefix(source.file, copy.file)
            {
                removed_keys.insert(source.key);
                replacements.push([source.key, copy.key]);
            }
        }
    }
    replacements
}

/// Finds the files, of any name, that repeat what an earlier listing had seen elsewhere before they were written.
/// Such a file gets no identity, so each listing finds it again until it differs or its source is gone.
fn find_new_copies(
    files: &[ListedFile<'_>],
    comparer: &impl ContentComparer,
    removed_keys: &mut HashSet<(usize, usize)>,
) {
    let (known, unknown): (Vec<_>, Vec<_>) = files.iter().partition(|file| file.identity.is_some());
    for copy in unknown.iter().filter(|file| !file.is_successor) {
        let is_source = |source: &&ListedFile<'_>| {
            copy.may_repeat(source, removed_keys)
                && (copy.stream.source_index == source.stream.source_index
                    || copy.may_be_rotation_of(source)
                    || copy.is_beside_with_derived_name(source)
                    || copy.may_be_archived_from(source))
                && copy.has_evidence_of_copying(source, comparer)
                && (comparer.is_prefix(copy.file, source.file)
                    || copy.has_overtaken(source, comparer))
        };
        // A source that has just been compressed has no identity yet. If it is gone, another copy stands for it.
        let new_files = copy.was_copy.then_some(&unknown).into_iter().flatten();
        if known.iter().chain(new_files).any(is_source) {
            removed_keys.insert(copy.key);
        }
    }
}

/// Finds the archives of plain files in other streams. Log4j's `app-1.log.gz` joins `app.log` once `app-1.log` is deleted,
/// which can be after that was observed.
fn find_moved_archives(
    files: &[ListedFile<'_>],
    comparer: &impl ContentComparer,
    removed_keys: &mut HashSet<(usize, usize)>,
) {
    let plain_files = files
        .iter()
        .filter(|file| file.file.member.rank == NameRank::Live);
    let by_path =
        HashMap::from_iter(plain_files.map(|file| (file.file.member.real_path.as_os_str(), file)));
    for archive in files
        .iter()
        .filter(|file| file.file.fingerprint.compression.is_some())
    {
        let path = archive.file.member.real_path.with_extension("");
        if by_path.get(path.as_os_str()).is_some_and(|source| {
            archive.may_repeat(source, removed_keys)
                && comparer.read_stamp(&source.file.member.real_path).is_none()
        }) {
            removed_keys.insert(archive.key);
        }
    }
}

/// Finds the copies whose source no listing had seen before them. Their evidence is dated events, a name that is derived
/// from the source's, and a later creation.
fn find_earlier_copies(
    files: &[ListedFile<'_>],
    comparer: &impl ContentComparer,
    removed_keys: &mut HashSet<(usize, usize)>,
) {
    if files.iter().all(|file| file.identity.is_some()) {
        return;
    }
    let mut sources: HashMap<_, Vec<_>> = HashMap::default();
    for file in files
        .iter()
        .filter(|file| file.file.member.rank == NameRank::Live)
    {
        sources.entry(file.get_first_line()).or_default().push(file);
    }
    for copy in files
        .iter()
        .filter(|file| !file.is_known() && file.is_distinctive())
    {
        let name = copy.file.member.get_name();
        let read_birth_micros = |file: &ListedFile<'_>| {
            Some(comparer.read_birth_time(&file.file.member.real_path)? / 1000)
        };
        let is_source = |source: &&ListedFile<'_>| {
            copy.stream.source_index == source.stream.source_index
                && copy.may_repeat(source, removed_keys)
                && is_derived_name(name, source.stream.get_name())
                && (read_birth_micros(copy).zip(read_birth_micros(source)))
                    .is_some_and(|(own, other)| own - other > MIN_COPY_DELAY_MICROS)
                && (comparer.is_prefix(copy.file, source.file)
                    || copy.has_overtaken(source, comparer))
        };
        if sources
            .get(copy.get_first_line())
            .is_some_and(|it| it.iter().any(is_source))
        {
            removed_keys.insert(copy.key);
        }
    }
}

impl ListedFile<'_> {
    fn get_first_line(&self) -> &[u8] {
        let head = &self.file.fingerprint.head;
        &head[..memchr::memchr(b'\n', head).unwrap_or(head.len())]
    }

    /// Whether the previous listing had this content as a generation of its own.
    fn is_known(&self) -> bool {
        self.identity.is_some() || self.is_successor
    }

    fn is_distinctive(&self) -> bool {
        *(self.is_distinctive).get_or_init(|| self.file.fingerprint.is_distinctive())
    }

    /// Whether this file is in the directory of `source`, or in one that is likely its `olddir` and not another instance's.
    fn is_near(&self, source: &ListedFile<'_>) -> bool {
        let [directory, source_directory] =
            [self, source].map(|it| it.file.member.real_path.parent().unwrap_or(Path::new("")));
        let own_directories = directory
            .ancestors()
            .take_while(|it| !source_directory.starts_with(it));
        directory == source_directory
            || self.may_be_rotation_of(source)
            || (!self.stream.has_live_file()
                && own_directories
                    .filter_map(Path::file_name)
                    .any(suggests_archive))
    }

    fn is_beside_with_derived_name(&self, source: &ListedFile<'_>) -> bool {
        self.file.member.real_path.parent() == source.file.member.real_path.parent()
            && is_derived_name(self.file.member.get_name(), source.stream.get_name())
    }

    /// Whether this is a rotation with dated events and the name of the stream of `source`, in any directory.
    fn may_be_archived_from(&self, source: &ListedFile<'_>) -> bool {
        self.file.member.rank != NameRank::Live
            && self.stream.get_name() == source.stream.get_name()
            && self.is_distinctive()
    }

    fn may_be_rotation_of(&self, source: &ListedFile<'_>) -> bool {
        self.file.member.parent_stream.as_ref() == Some(&source.stream.real_path)
    }

    fn may_repeat(&self, source: &ListedFile<'_>, removed_keys: &HashSet<(usize, usize)>) -> bool {
        self.file.fingerprint.starts_like(source.file.fingerprint)
            && self.key.0 != source.key.0
            // The users of a group that only the copy is in would lose its lines.
            && self.groups.is_subset(&source.groups)
            && !removed_keys.contains(&self.key)
            && !removed_keys.contains(&source.key)
    }

    fn has_evidence_of_copying(
        &self,
        source: &ListedFile<'_>,
        comparer: &impl ContentComparer,
    ) -> bool {
        let (content, original) = (self.file.fingerprint, source.file.fingerprint);
        let is_near = self.is_near(source);
        if !is_near && !self.is_distinctive() && !content.is_fragment() {
            return false;
        }
        let name = self.file.member.get_name();
        let is_derived = is_derived_name(name, source.stream.get_name());
        // Two instances of a program can write the same undated output.
        let is_rotation =
            is_near && is_derived && !may_name_instance(name, source.stream.get_name());
        let may_be_instance = self.file.member.rank == NameRank::Live && !is_rotation;
        let is_unique = (self.is_distinctive() && !(may_be_instance && content.may_be_banner()))
            || (content.is_fragment() && (is_rotation || original.is_distinctive()))
            || (is_rotation && (original.prefix_hash.is_some() && !content.is_short_text()))
            || (is_rotation && content.has_date() && content.head == original.head);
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
        is_unique
            && (self.had_content || self.was_copy || source.identity.is_some_and(is_created_later))
    }

    /// Whether this copy is longer than `source` only because that grew between their observations. A source that is
    /// gone by now proves nothing, so they must share more than a banner, or be named like one log.
    fn has_overtaken(&self, source: &ListedFile<'_>, comparer: &impl ContentComparer) -> bool {
        let original = source.file.fingerprint;
        if !original.is_distinctive()
            && original.prefix_hash.is_none()
            && !self.is_beside_with_derived_name(source)
        {
            return false;
        }
        let listed_size = original.stamp.size;
        let unexplained_sizes = listed_size..self.file.fingerprint.get_length().unwrap_or(u64::MAX);
        let size = (comparer.read_stamp(&source.file.member.real_path)).map(|stamp| stamp.size);
        size.is_none_or(|size| size != listed_size && !unexplained_sizes.contains(&size))
            && comparer.is_prefix(source.file, self.file)
    }
}

#[cfg(test)]
mod tests {
    use crate::cache::Cache;
    use crate::mounts::{MountGuard, Mounts};
    use crate::observe::FileObserver;
    use crate::pattern::Pattern;
    use crate::reconcile::{CatalogState, ReaderContext, reconcile_observation};
    use crate::{CatalogConfig, SourcePaths};
    use std::fs::{self, File};
    use std::sync::{Arc, Weak};

    #[test]
    fn log_is_no_copy_of_a_banner_that_is_truncated_during_the_listing() {
        let directory = tempfile::tempdir().unwrap();
        let config = CatalogConfig {
            sources: vec![(SourcePaths::Directory(directory.path().into()), None)],
            ..CatalogConfig::default()
        };
        let patterns = Pattern::parse_sources(&config).unwrap();
        let mounts = Arc::new(Mounts::open());
        let context = ReaderContext {
            cache: Arc::new(Cache::open(None, None)),
            catalog: Weak::new(),
            guard: Arc::new(MountGuard::new(&mounts, false)),
        };
        let list_files = |state: &CatalogState, change_files: &dyn Fn()| {
            let observer = FileObserver::new(&patterns, state, &context.guard, &context.cache);
            let observation = observer.observe_sources(&mounts);
            change_files();
            reconcile_observation(state, observation, &context.cache, &context)
        };
        let idle_path = directory.path().join("idle.log");
        fs::write(&idle_path, "starting\n").unwrap();
        let file = File::open(&idle_path).unwrap();
        file.set_modified(std::time::UNIX_EPOCH).unwrap();
        let (state, _) = list_files(&CatalogState::default(), &|| ());
        let text = "starting\n2027-01-07T10:00:00Z first\n2027-01-07T10:00:01Z second\n";
        fs::write(directory.path().join("busy.log"), text).unwrap();
        let (_, listing) = list_files(&state, &|| fs::write(&idle_path, "").unwrap());
        assert_eq!(listing.streams.len(), 2);
    }
}
