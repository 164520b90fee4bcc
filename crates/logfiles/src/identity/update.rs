//! Brings the identities and the verdicts of the state to an observation.

use super::assignment::{Assignment, Draft};
use super::candidate::{Candidate, Candidates, SourceRules};
use super::ids::{derive_id, retire_id};
use super::succession::{Loss, Orphan};
use super::verdicts::{add_unreadable_pairs, record_copies, record_olddirs, record_pairs};
use super::{Identity, Repetition, Verdicts, find_identity, groups, has_dated_head};
use crate::comparison::{Comparer, ObservedFile};
use crate::names::is_temporary_name;
use crate::observe::{Observation, StreamObservation};
use crate::reconcile::CatalogState;
use foldhash::{HashMap, HashSet};
use insitu_streams::write_history::WriteHistory;
use std::cell::LazyCell;
use std::sync::Arc;
use xxhash_rust::xxh3::xxh3_64;

/// After a longer time between two listings, in microseconds, the agent may have missed a whole rotation.
const MAX_LISTING_INTERVAL: i64 = 60_000_000;

#[derive(Default)]
pub(crate) struct Update {
    pub has_changed: bool,
    /// Each file has kept its identity without a comparison.
    pub is_settled: bool,
    /// The stream and member indexes of each further file of a generation, and of the file that queries read.
    pub copies: Vec<[(usize, usize); 2]>,
    pub repetitions: Vec<Repetition>,
}

/// Gives each observed stream a state with an identity for each generation. Removes the states of all other streams, except
/// hidden ones. Files that are unmounted or unreachable keep their identities. `state` starts as a clone of `previous`.
pub(crate) fn update_identities(
    state: &mut CatalogState,
    previous: &CatalogState,
    observation: &Observation,
    comparer: &Comparer<'_>,
    sources: &[SourceRules],
) -> Update {
    let is_full_review = update_settings(state, previous, observation, sources);
    let (files, orphans) = list_files(state, previous, observation);
    let verdicts = state.verdicts.clone();
    let has_named_group = state.group_history.has_named_group();
    let is_settled = |file: &Candidate<'_>| {
        (file.identity).is_some_and(|old| old.is_settled_at(file.file.fingerprint, has_named_group))
    };
    let has_pairs = !(verdicts.copies.is_empty()
        && verdicts.ambiguous_pairs.is_empty()
        && verdicts.replacements.is_empty());
    if !is_full_review && !has_pairs && orphans.is_empty() && files.iter().all(is_settled) {
        return Update {
            has_changed: verdicts != previous.verdicts,
            is_settled: true,
            ..Update::default()
        };
    }
    let interval = (previous.listing_time.map(|time| observation.time - time))
        .filter(|interval| !is_full_review && (0..=MAX_LISTING_INTERVAL).contains(interval));
    let files = Candidates::new(
        files,
        comparer,
        &verdicts,
        sources,
        interval.map(|it| it * 1000),
    );
    let get_path_groups = |index: usize| {
        let (stream_index, member_index) = files.files[index].key;
        observation.streams[stream_index].get_groups(member_index)
    };
    let get_groups = |index: usize, id: Option<u64>| {
        let mut groups = get_path_groups(index).get_named_groups();
        id.inspect(|&id| groups.insert_all(&previous.group_history.list_named_groups(id)));
        groups
    };
    let mut assignment = Assignment::new(&files, orphans, &get_groups);
    assignment.assign_files(&previous.absent_identities, is_full_review);
    let (ids, has_changed) = store_identities(state, previous, &assignment);
    // These include the generations of unreadable files and directories, with which no new one was compared.
    let unlisted = LazyCell::new(|| {
        let identities = previous
            .streams
            .values()
            .flat_map(|it| it.identities.values());
        Vec::from_iter(identities.filter(|it| !assignment.drafts_by_id.contains_key(&it.id)))
    });
    let has_new_generation = assignment.drafts.iter().any(|it| it.is_compared);
    if has_named_group {
        let mut inheritance = groups::GroupInheritance {
            history: &mut state.group_history,
            assignment: &assignment,
            ids: &ids,
            get_path_groups: &get_path_groups,
        };
        inheritance.inherit_groups(if has_new_generation { &unlisted } else { &[] });
    }
    let has_removed = remove_orphans(state, &assignment, observation);
    let mut next = Verdicts {
        copies: HashMap::default(),
        ..Verdicts::clone(&verdicts)
    };
    if is_full_review {
        next.ambiguous_pairs.clear();
    }
    record_olddirs(&mut next, &assignment);
    let copies = record_copies(&mut next, &assignment, &ids, observation);
    let kept_ids = LazyCell::new(|| {
        HashSet::from_iter(
            state
                .streams
                .values()
                .flat_map(|it| it.identities.values())
                .map(|it| it.id),
        )
    });
    if has_new_generation {
        add_unreadable_pairs(
            &mut next,
            &assignment,
            &ids,
            unlisted.iter().filter(|it| kept_ids.contains(&it.id)),
        );
    }
    let repetitions = record_pairs(&mut next, &assignment, &ids, |id| kept_ids.contains(&id));
    let has_changed = has_changed || has_removed || next != *previous.verdicts;
    state.verdicts = Arc::new(next);
    Update {
        has_changed,
        is_settled: false,
        copies,
        repetitions,
    }
}

/// Records the settings and the streams that have a live file. Returns whether the stored verdicts follow other settings.
fn update_settings(
    state: &mut CatalogState,
    previous: &CatalogState,
    observation: &Observation,
    sources: &[SourceRules],
) -> bool {
    if previous.listing_time.is_some()
        && Arc::ptr_eq(&previous.discovery, &observation.discovery)
        && observation.problems.is_empty()
    {
        return false;
    }
    let repeats = Vec::from_iter(
        sources
            .iter()
            .map(|it| it.options.repeats)
            .enumerate()
            .filter(|it| it.1.is_some()),
    );
    let settings = (repeats, state.group_history.get_group_paths());
    let settings_hash = Some(xxh3_64(format!("{settings:?}").as_bytes()));
    let is_live = |stream: &&StreamObservation| {
        let files = &stream.files;
        (files.has_live_file()
            || files
                .members
                .iter()
                .any(|it| is_temporary_name(it.get_name())))
            && !previous.verdicts.live_streams.contains(files.get_key())
    };
    let new_keys = Vec::from_iter(
        observation
            .streams
            .iter()
            .filter(is_live)
            .map(|it| it.files.get_key().into()),
    );
    let has_changed = settings_hash != state.verdicts.settings_hash;
    if has_changed || !new_keys.is_empty() {
        let verdicts = Arc::make_mut(&mut state.verdicts);
        verdicts.settings_hash = settings_hash;
        verdicts
            .live_streams
            .retain(|key| previous.streams.contains_key(key));
        verdicts
            .olddir_origins
            .retain(|key, _| previous.streams.contains_key(key));
        verdicts.live_streams.extend(new_keys);
    }
    has_changed
}

/// The logs of `observation`, and the known generations whose files have changed otherwise than by growing. Adds and removes
/// the states of streams.
fn list_files<'a>(
    state: &mut CatalogState,
    previous: &'a CatalogState,
    observation: &'a Observation,
) -> (Vec<Candidate<'a>>, Vec<Orphan<'a>>) {
    let (mut files, mut orphans) = (Vec::new(), Vec::new());
    for (stream_index, observed) in observation.streams.iter().enumerate() {
        let known = previous.streams.get_key_value(observed.files.get_key());
        let start = files.len();
        for (member_index, fingerprint) in &observed.contents {
            let member = &observed.files.members[*member_index];
            let identity = known.and_then(|(_, it)| find_identity(&it.identities, fingerprint));
            files.push(Candidate::new(
                (stream_index, *member_index),
                &observed.files,
                ObservedFile {
                    member,
                    fingerprint,
                },
                identity,
            ));
        }
        let Some((key, stream)) = known else {
            state
                .streams
                .insert(observed.files.get_key().into(), Arc::default());
            continue;
        };
        let continued = files[start..].iter().filter_map(|it| Some(it.identity?.id));
        if continued.clone().count() < stream.identities.len() {
            let ids = HashSet::from_iter(continued);
            for (file_id, identity) in stream
                .identities
                .iter()
                .filter(|it| !ids.contains(&it.1.id))
            {
                let is_unreadable = observed.unreadable_files.contains_key(file_id);
                orphans.push(Orphan::new(
                    identity,
                    key,
                    if is_unreadable {
                        Loss::Unreadable
                    } else {
                        Loss::Removed
                    },
                ));
            }
        }
    }
    if state.streams.len() > observation.streams.len() {
        let observed_keys =
            HashSet::from_iter(observation.streams.iter().map(|it| it.files.get_key()));
        for (key, stream) in &previous.streams {
            if !observed_keys.contains(&**key) && !observation.hidden_streams.contains(key) {
                state.streams.remove(key);
                orphans.extend(
                    stream
                        .identities
                        .values()
                        .map(|it| Orphan::new(it, key, Loss::Removed)),
                );
            }
        }
    }
    orphans.extend(previous.absent_identities.list_unreadable());
    (files, orphans)
}

/// Moves the identity of each generation to its holder. Returns the IDs by draft, and whether any identity has changed.
fn store_identities(
    state: &mut CatalogState,
    previous: &CatalogState,
    assignment: &Assignment<'_>,
) -> (Vec<u64>, bool) {
    let files = assignment.files;
    let is_unchanged = |draft: &Draft<'_>| {
        let (own, old) = (
            files.files[draft.holder].identity,
            draft.predecessor.as_deref(),
        );
        own.zip(old).is_some_and(|(own, old)| {
            own.id == old.id
                && (own.is_provisional, own.is_unverified)
                    == (draft.is_provisional, draft.is_unverified)
        })
    };
    let mut has_changed = false;
    let mut remove_identity = |key, old: &Identity| {
        let file_id = old.fingerprint.stamp.get_file_id();
        if let Some(stream) = state.streams.get_mut::<std::ffi::OsStr>(key)
            && stream
                .identities
                .get(&file_id)
                .is_some_and(|it| it.id == old.id)
        {
            Arc::make_mut(stream).identities.remove(&file_id);
            has_changed = true;
        }
    };
    for (index, file) in files.files.iter().enumerate() {
        let draft = assignment.draft_indexes[index].map(|it| &assignment.drafts[it]);
        if let Some(old) = file
            .identity
            .filter(|_| !draft.is_some_and(|it| it.holder == index && is_unchanged(it)))
        {
            remove_identity(file.stream.get_key(), old);
            if !assignment.drafts_by_id.contains_key(&old.id)
                && assignment.orphans.iter().all(|it| it.identity.id != old.id)
            {
                retire_id(&mut state.retired_ids, old.id, &old.fingerprint);
            }
        }
    }
    for orphan in assignment
        .orphans
        .iter()
        .filter(|it| it.loss == Loss::Removed || assignment.is_claimed(it))
    {
        let draft = assignment.drafts_by_id.get(&orphan.identity.id);
        if !draft.is_some_and(|&it| is_unchanged(&assignment.drafts[it])) {
            remove_identity(orphan.stream_key, orphan.identity);
        }
    }
    let mut used_ids = None;
    let mut ids = vec![0; assignment.drafts.len()];
    for (draft_index, draft) in assignment.list_drafts() {
        let holder = &files.files[draft.holder];
        let fingerprint = holder.file.fingerprint;
        let (id, revision, write_history) = match draft.predecessor.as_deref() {
            Some(old) if is_unchanged(draft) => {
                ids[draft_index] = old.id;
                continue;
            }
            Some(old) => {
                fingerprint.inherit_from(&old.fingerprint);
                let may_be_edited = *old.real_path == *holder.file.member.real_path
                    && !fingerprint.has_same_lineage(&old.fingerprint)
                    && fingerprint.may_be_edit_of(&old.fingerprint);
                let revision = if may_be_edited {
                    fingerprint.stamp.changed as u64
                } else {
                    old.revision
                };
                (old.id, revision, old.write_history.clone())
            }
            None => {
                let used_ids = used_ids.get_or_insert_with(|| {
                    let identities = previous
                        .streams
                        .values()
                        .flat_map(|it| it.identities.values());
                    HashSet::from_iter(
                        identities
                            .map(|it| it.id)
                            .chain(assignment.drafts_by_id.keys().copied()),
                    )
                });
                let overwrites = files.get_options(draft.holder).overwrites;
                let may_return = || !overwrites && has_dated_head(fingerprint);
                let id = derive_id(
                    &holder.stream.real_path,
                    fingerprint,
                    may_return,
                    used_ids,
                    &state.retired_ids,
                );
                let length = (fingerprint.compression).map_or(fingerprint.get_used_size(), |_| 0);
                let revision = if overwrites {
                    fingerprint.stamp.changed as u64
                } else {
                    0
                };
                (
                    id,
                    revision,
                    Arc::new(WriteHistory::new(
                        length,
                        fingerprint.stamp.get_modified_micros(),
                    )),
                )
            }
        };
        ids[draft_index] = id;
        let identity = Identity {
            id,
            revision,
            real_path: holder.file.member.real_path.as_os_str().into(),
            fingerprint: fingerprint.clone(),
            write_history,
            generation: None,
            is_provisional: draft.is_provisional,
            is_unverified: draft.is_unverified,
            is_copied: (draft.predecessor.as_deref()).is_some_and(|old| {
                old.fingerprint.stamp.get_file_id() != fingerprint.stamp.get_file_id()
            }),
        };
        let stream = Arc::make_mut(
            state
                .streams
                .entry(holder.stream.get_key().into())
                .or_default(),
        );
        stream
            .identities
            .insert(fingerprint.stamp.get_file_id(), identity);
        has_changed = true;
    }
    (ids, has_changed)
}

/// Retires the generations that have no file any more, unless that is only unmounted or unreachable. Returns whether there
/// are any.
fn remove_orphans(
    state: &mut CatalogState,
    assignment: &Assignment<'_>,
    observation: &Observation,
) -> bool {
    let is_lost =
        |orphan: &&Orphan<'_>| orphan.loss == Loss::Removed && !assignment.is_claimed(orphan);
    let mut lost = Vec::from_iter(assignment.orphans.iter().filter(is_lost));
    let hidden = observation.hidden_generations.iter();
    let unreachable_ids = HashSet::from_iter(hidden.filter(|it| it.is_unreachable).map(|it| it.id));
    let is_kept = |orphan: &mut &Orphan<'_>| {
        unreachable_ids.contains(&orphan.identity.id) || state.volumes.is_unmounted(orphan.identity)
    };
    for orphan in lost.extract_if(.., is_kept) {
        let stream = Arc::make_mut(state.streams.entry(orphan.stream_key.clone()).or_default());
        let file_id = orphan.identity.fingerprint.stamp.get_file_id();
        (stream.fingerprints.entry(file_id)).or_insert(orphan.identity.fingerprint.clone());
        stream.identities.entry(file_id).or_insert(Identity {
            generation: None,
            ..orphan.identity.clone()
        });
    }
    let absent = &mut state.absent_identities;
    absent.remove_identities(|id| assignment.drafts_by_id.contains_key(&id));
    absent.add_unlisted(&lost, observation, &state.group_history);
    absent.update_unreadable(&lost, observation);
    for orphan in &lost {
        retire_id(
            &mut state.retired_ids,
            orphan.identity.id,
            &orphan.identity.fingerprint,
        );
    }
    !lost.is_empty()
}
