//! Computes a listing and the catalog's next state from the previous state and an observation.

use crate::access::{Access, GroupHistory};
use crate::cache::Cache;
use crate::catalog::{EmptyFile, Listing, SharedCatalog};
use crate::comparison::Comparer;
use crate::discovery::{Discovery, Member};
use crate::fingerprint::Fingerprint;
use crate::generation::Generation;
use crate::hard_links::remove_hard_links;
use crate::identity::{
    AbsentIdentities, Identities, Identity, RetiredIds, SourceRules, Verdicts, find_identity,
    has_dated_head, update_identities,
};
use crate::mounts::MountGuard;
use crate::observe::{Observation, StreamObservation};
use crate::sharing::AppearanceTimes;
use crate::stamp::FileId;
use crate::stream::Stream;
use crate::volumes::Volumes;
use foldhash::{HashMap, HashSet};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use std::ffi::{OsStr, OsString};
use std::path::Path;
use std::sync::{Arc, Weak};

/// What a catalog keeps between listings and across restarts. A clone shares the states of the streams.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct CatalogState {
    /// By the stream's key.
    pub streams: StreamStates,
    pub retired_ids: RetiredIds,
    pub volumes: Volumes,
    /// A hash of the sources whose logs were on `volumes`.
    pub sources_hash: u64,
    /// A hash of each of their paths. This and the following are stored by [`crate::stored_state`].
    #[serde(skip)]
    pub path_hashes: Arc<BTreeSet<u64>>,
    #[serde(skip)]
    pub group_history: Arc<GroupHistory>,
    #[serde(skip)]
    pub discovery: Arc<Discovery>,
    #[serde(skip)]
    pub absent_identities: AbsentIdentities,
    #[serde(skip)]
    pub verdicts: Arc<Verdicts>,
    /// Of the last listing since the agent's start, in microseconds since the Unix epoch.
    #[serde(skip)]
    pub listing_time: Option<i64>,
    /// Increases with each listing after which a crash could make a file lose a named group, unless the state is saved.
    #[serde(skip)]
    pub access_version: u64,
    /// The last listing has compared no files, and has found the same names as the one before.
    #[serde(skip)]
    pub is_settled: bool,
    /// `None` before the first listing.
    #[serde(skip)]
    pub appearance_times: Option<Arc<AppearanceTimes>>,
}

pub(crate) type StreamStates = HashMap<Arc<OsStr>, Arc<StreamState>>;

pub(crate) fn list_identities(states: &StreamStates) -> impl Iterator<Item = &Identity> + Clone {
    states.values().flat_map(|state| state.identities.values())
}

/// The latest change time of a file in `states`, in nanoseconds since the Unix epoch.
pub(crate) fn find_last_change_time(states: &StreamStates) -> Option<i64> {
    list_identities(states)
        .map(|it| it.fingerprint.stamp.changed)
        .max()
}

#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(from = "StoredStream", into = "StoredStream")]
pub(crate) struct StreamState {
    /// Of copies too.
    pub fingerprints: HashMap<FileId, Arc<Fingerprint>>,
    /// Of the generations in the last listing.
    pub identities: Identities,
}

/// The identities, and the fingerprints that none of them holds.
type StoredStream = (Identities, HashMap<FileId, Arc<Fingerprint>>);

impl From<StreamState> for StoredStream {
    fn from(mut state: StreamState) -> StoredStream {
        let identities = state.identities;
        state
            .fingerprints
            .retain(|file_id, _| !identities.contains_key(file_id));
        (identities, state.fingerprints)
    }
}

impl From<StoredStream> for StreamState {
    fn from((identities, mut fingerprints): StoredStream) -> StreamState {
        for (file_id, identity) in &identities {
            fingerprints.insert(*file_id, identity.fingerprint.clone());
        }
        StreamState {
            fingerprints,
            identities,
        }
    }
}

/// What a generation needs to be read later.
pub(crate) struct ReaderContext {
    pub cache: Arc<Cache>,
    pub catalog: Weak<SharedCatalog>,
    pub guard: Arc<MountGuard>,
}

/// Returns the next state and the listing. Marks the cache of `context` dirty if that state is worth saving.
pub(crate) fn reconcile_observation(
    previous: &CatalogState,
    mut observation: Observation,
    comparer: &Comparer<'_>,
    sources: &[SourceRules],
    context: &ReaderContext,
) -> (CatalogState, Listing) {
    let mut state = previous.clone();
    let mut listing = Listing {
        problems: observation.problems.clone(),
        skipped: observation.discovery.skipped.clone(),
        ..Listing::default()
    };
    for hidden in &observation.hidden_generations {
        let access = &mut listing.problems[hidden.problem_index].access;
        previous
            .group_history
            .add_affected_groups(hidden.id, access);
    }
    listing.problems.append(&mut observation.unsupported_files);
    update_volumes(&mut state, &observation, &mut listing);
    remove_hard_links(&mut observation.streams);
    let update = update_identities(&mut state, previous, &observation, comparer, sources);
    if update.has_changed {
        record_removals(&mut state, previous);
        context.cache.mark_dirty();
    }
    remove_copies(&mut observation.streams, &update.copies);
    state.is_settled =
        update.is_settled && Arc::ptr_eq(&previous.discovery, &observation.discovery);
    listing.repetitions = update.repetitions;
    state.listing_time = Some(observation.time);
    for observed in &observation.streams {
        let Some(stream_state) = state.streams.get_mut(observed.files.get_key()) else {
            unreachable!("`update_identities` adds a state for each observed stream");
        };
        let stream = create_stream(stream_state, &mut state.group_history, observed, context);
        let previous_stream = previous.streams.get(observed.files.get_key());
        if !(stream.generations.iter()).all(|file| has_recorded_groups(file, previous_stream)) {
            state.access_version = previous.access_version + 1;
        }
        listing.streams.extend(split_stream(stream));
        let mut problems = observed.problems.clone();
        for (file_id, &index) in &observed.unreadable_files {
            if let Some(identity) = previous_stream.and_then(|it| it.identities.get(file_id)) {
                (state.group_history).add_known_groups(identity.id, &mut problems[index].access);
            }
        }
        listing.problems.extend(problems);
        listing.skipped.extend(observed.skipped.iter().cloned());
        for &(member_index, stamp) in &observed.empty_files {
            let member = &observed.files.members[member_index];
            listing.empty_files.push(EmptyFile {
                path: member.path.clone(),
                stamp,
                access: member.groups.get_access(),
            });
        }
    }
    listing.record_appearances(previous.appearance_times.as_deref(), observation.time);
    state.appearance_times = Some(listing.appearance_times.clone());
    if state.group_history.has_named_group() {
        record_volume_accesses(&mut state, &observation, &listing, &context.cache);
    }
    prune_group_history(&mut state);
    if state.discovery.olddirs != observation.discovery.olddirs
        || state.discovery.deleted_link_targets != observation.discovery.deleted_link_targets
    {
        context.cache.mark_dirty();
    }
    state.discovery = observation.discovery;
    (state, listing)
}

/// Leaves only the holder of each generation in the `contents`, and gives it the groups of the others. Each of `copies` has the
/// stream and member indexes of a file and of its holder.
fn remove_copies(streams: &mut [StreamObservation], copies: &[[(usize, usize); 2]]) {
    for &[copy, holder] in copies {
        let groups = streams[copy.0].get_groups(copy.1).remove_doubts();
        streams[holder.0].add_groups(holder.1, &groups);
        streams[copy.0]
            .contents
            .retain(|content| content.0 != copy.1);
    }
}

/// Whether the previous listing of `stream` had the named groups of `file`, and enough of its content to recognise it
/// under another name.
fn has_recorded_groups(file: &Generation, stream: Option<&Arc<StreamState>>) -> bool {
    if file.access.get_required_groups().is_empty() {
        return true;
    }
    let identity = stream.and_then(|stream| find_identity(&stream.identities, &file.fingerprint));
    let known = identity.and_then(|identity| identity.generation.as_ref());
    known.is_some_and(|known| {
        known.access == file.access
            && (known.fingerprint.head == file.fingerprint.head
                || has_dated_head(&known.fingerprint) == has_dated_head(&file.fingerprint))
    })
}

/// One stream for each set of required groups, so that no event and no context crosses groups.
fn split_stream(mut stream: Stream) -> impl Iterator<Item = Stream> {
    let mut rest = std::mem::take(&mut stream.generations);
    std::iter::from_fn(move || {
        let groups = rest.first()?.access.get_required_groups().clone();
        let has_groups = |file: &mut Arc<Generation>| *file.access.get_required_groups() == groups;
        Some(Stream {
            generations: rest.extract_if(.., has_groups).collect(),
            ..stream.clone()
        })
    })
}

/// Keeps the groups of the generations that `previous` has and `state` lacks.
fn record_removals(state: &mut CatalogState, previous: &CatalogState) {
    if !state.group_history.has_named_group() {
        return;
    }
    let ids = HashSet::from_iter(list_identities(&state.streams).map(|it| it.id));
    let mut removed = Vec::from_iter(list_identities(&previous.streams));
    removed.retain(|it| !ids.contains(&it.id) && state.group_history.is_in_named_group(it.id));
    if !removed.is_empty() {
        let files = removed.iter().map(|it| (it.id, &*it.fingerprint));
        Arc::make_mut(&mut state.group_history).record_removals(files);
    }
}

fn prune_group_history(state: &mut CatalogState) {
    let streams = state.streams.values();
    let identities = streams.flat_map(|stream| stream.identities.values());
    let ids = (identities.map(|identity| identity.id)).chain(state.absent_identities.list_ids());
    if state.group_history.get_generation_count() > ids.clone().count() {
        let ids: HashSet<u64> = ids.collect();
        Arc::make_mut(&mut state.group_history).retain_generations(|id| ids.contains(&id));
    }
}

/// Records who reads the files of each volume. While a listing has problems, it may lack some of them.
fn record_volume_accesses(
    state: &mut CatalogState,
    observation: &Observation,
    listing: &Listing,
    cache: &Cache,
) {
    let [table, _] = &observation.mount_tables;
    let history = &mut state.group_history;
    let mut accesses: BTreeMap<OsString, Access> = BTreeMap::new();
    for mount_point in state.volumes.list_mount_points() {
        let is_observed = observation.problems.is_empty() && table.is_mount_point(mount_point);
        let known = history
            .get_volume_access(mount_point)
            .filter(|_| !is_observed);
        accesses.extend(known.map(|access| (mount_point.into(), access.clone())));
    }
    for file in listing
        .streams
        .iter()
        .flat_map(|stream| &stream.generations)
    {
        if let Some(mount_point) = table.find_mount_point(&file.real_path) {
            accesses
                .entry(mount_point.into())
                .or_default()
                .add_file(&file.access);
        }
    }
    if *history.get_volume_accesses() != accesses {
        Arc::make_mut(history).set_volume_accesses(accesses);
        cache.mark_dirty();
    }
}

fn update_volumes(state: &mut CatalogState, observation: &Observation, listing: &mut Listing) {
    let volumes = &mut state.volumes;
    let [table_before, table_after] = &observation.mount_tables;
    // A mounted volume is recorded again below, unless its logs have been deleted.
    volumes.remove_volumes(|path| {
        let is_observed = observation.problems.is_empty()
            && table_before.is_mount_point(path)
            && table_after.is_mount_point(path);
        is_observed
            || observation
                .removed_mount_points
                .iter()
                .any(|other| other == path)
    });
    volumes.add_streams(&observation.streams, table_before);
    let get_access = |mount_point: &Path| {
        let access = state.group_history.get_volume_access(mount_point);
        access.unwrap_or(&observation.every_source).clone()
    };
    let problems = volumes.find_missing(
        table_after,
        observation.time,
        &observation.streams,
        get_access,
    );
    listing.problems.extend(problems);
}

/// Brings `state`, whose identities are up to date, to `observed`. Copies it only if a file has changed.
fn create_stream(
    state: &mut Arc<StreamState>,
    history: &mut Arc<GroupHistory>,
    observed: &StreamObservation,
    context: &ReaderContext,
) -> Stream {
    let is_stored = |file: &Arc<Fingerprint>| {
        let stored = state.fingerprints.get(&file.stamp.get_file_id());
        stored.is_some_and(|stored| Arc::ptr_eq(stored, file))
    };
    if state.fingerprints.len() != observed.fingerprints.len()
        || !observed.fingerprints.iter().all(is_stored)
    {
        let files = observed.fingerprints.iter();
        Arc::make_mut(state).fingerprints = files
            .map(|file| (file.stamp.get_file_id(), file.clone()))
            .collect();
    }
    let files = &observed.files;
    let get_generation = |(member_index, fingerprint): &(usize, Arc<Fingerprint>)| {
        let member = &files.members[*member_index];
        let file_id = fingerprint.stamp.get_file_id();
        let identity = state.identities.get(&file_id);
        debug_assert!(identity.is_some(), "{member:?} has no identity");
        let identity = identity?;
        let access = update_access(
            history,
            identity.id,
            (observed, state),
            *member_index,
            &context.cache,
        );
        let known = identity
            .generation
            .as_ref()
            .filter(|known| known.access == access);
        if let Some(known) = known.filter(|known| is_unchanged(known, member, fingerprint)) {
            return Some(known.clone());
        }
        let identity = Arc::make_mut(state).identities.get_mut(&file_id)?;
        identity.fingerprint = fingerprint.clone();
        identity.real_path = member.real_path.as_os_str().into();
        identity.record_growth(&context.cache);
        identity.generation = Some(create_generation(identity, member, access, context));
        identity.generation.clone()
    };
    Stream {
        default_service: Arc::default(),
        source_index: files.source_index,
        path: files.path.clone(),
        generations: observed
            .contents
            .iter()
            .filter_map(get_generation)
            .collect(),
        naming: files.get_naming(),
    }
}

/// The access to the generation `id`, which is in the member at `member_index`. Adds its groups to `history`.
fn update_access(
    history: &mut Arc<GroupHistory>,
    id: u64,
    (observed, state): (&StreamObservation, &StreamState),
    member_index: usize,
    cache: &Cache,
) -> Access {
    if !history.has_named_group() {
        return Access::default();
    }
    let files = &observed.files;
    let is_beside_live_file = files.has_live_file() && !files.members[member_index].is_archived;
    let mut groups = observed.get_groups(member_index);
    if is_beside_live_file && is_rotation_of_ungrouped_log(history, id, observed, state) {
        Arc::make_mut(history).set_path_doubts(id, Default::default());
        groups.ambiguous = Default::default();
        cache.mark_dirty();
    }
    let real_path = &*files.members[member_index].real_path;
    if let Some(doubts) = history.resolve_path_doubts(id, (real_path, &groups), is_beside_live_file)
    {
        Arc::make_mut(history).set_path_doubts(id, doubts);
        cache.mark_dirty();
    }
    let (access, known) = history.resolve_access(id, &groups, is_beside_live_file);
    if let Some(known) = known {
        Arc::make_mut(history).set_known_groups(id, known);
        cache.mark_dirty();
    }
    access
}

/// Whether the generation `id` came into doubt at the path of the live file of `observed`, which now has other content that
/// needs no named group. An empty live file is no evidence, since a rotator creates one for any name.
fn is_rotation_of_ungrouped_log(
    history: &GroupHistory,
    id: u64,
    observed: &StreamObservation,
    state: &StreamState,
) -> bool {
    let live_index = observed.files.members.len() - 1;
    let is_ungrouped = |live: &Fingerprint| {
        let groups = observed.get_groups(live_index);
        (state.identities.get(&live.stamp.get_file_id())).is_some_and(|it| {
            it.id != id && history.list_possible_groups(it.id, &groups).is_empty()
        })
    };
    history.has_doubts_from_path(id, &observed.files.members[live_index].real_path)
        && (observed.contents.iter())
            .any(|(index, live)| *index == live_index && is_ungrouped(live))
}

fn is_unchanged(generation: &Generation, member: &Member, fingerprint: &Arc<Fingerprint>) -> bool {
    Arc::ptr_eq(&generation.fingerprint, fingerprint)
        && generation.path.as_os_str() == member.path.as_os_str()
        && generation.real_path.as_os_str() == member.real_path.as_os_str()
        && generation.source_index == member.source_index
        && generation.length == fingerprint.get_length()
}

pub(crate) fn create_generation(
    identity: &Identity,
    member: &Member,
    access: Access,
    context: &ReaderContext,
) -> Arc<Generation> {
    let Identity {
        id,
        revision,
        fingerprint,
        ..
    } = identity;
    Arc::new(Generation {
        id: *id,
        source_index: member.source_index,
        revision: *revision,
        path: member.path.clone(),
        modified: fingerprint.stamp.get_modified_micros(),
        length: fingerprint.get_length(),
        file_size: fingerprint.stamp.size,
        is_compressed: fingerprint.compression.is_some(),
        is_binary: fingerprint.binary_log.is_some(),
        start: fingerprint.start,
        write_history: identity.write_history.clone(),
        access,
        reader_groups: None,
        real_path: member.real_path.clone(),
        fingerprint: fingerprint.clone(),
        remote_mount: context.guard.find_remote_mount(&member.real_path),
        cache: context.cache.clone(),
        catalog: context.catalog.clone(),
    })
}
