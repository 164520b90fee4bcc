//! Records what the table has decided in a listing, beyond the identities.

use super::assignment::Assignment;
use super::succession::{Loss, Orphan};
use super::{Identity, Original, Repetition, Replacement, Verdicts, has_dated_head};
use crate::observe::Observation;
use foldhash::HashMap;

/// Records where each live file has gone, if that is a stream of its name without a live file.
pub(super) fn record_olddirs(next: &mut Verdicts, assignment: &Assignment<'_>) {
    let files = assignment.files;
    for orphan in &assignment.orphans {
        if let Some(&draft_index) = assignment.drafts_by_id.get(&orphan.identity.id)
            && let holder = assignment.drafts[draft_index].holder
            && let (location, old_location) =
                (files.get_location(holder), orphan.get_location(files))
            && location.stream != old_location.stream
            && location.may_be_in_olddir_of(old_location)
        {
            next.olddir_origins.insert(
                files.files[holder].stream.get_key().into(),
                orphan.stream_key.clone(),
            );
        }
    }
}

/// Records the further files of each generation, also those that are unreadable now. See [`super::update::Update::copies`] for the result.
pub(super) fn record_copies(
    next: &mut Verdicts,
    assignment: &Assignment<'_>,
    ids: &[u64],
    observation: &Observation,
) -> Vec<[(usize, usize); 2]> {
    let files = assignment.files;
    let mut copies = Vec::new();
    for (index, file) in files.files.iter().enumerate() {
        if let Some(draft_index) = assignment.draft_indexes[index]
            && let holder = assignment.drafts[draft_index].holder
            && holder != index
        {
            next.copies.insert(
                file.get_stamp().get_file_id(),
                (*file.get_stamp(), ids[draft_index]),
            );
            copies.push([file.key, files.files[holder].key]);
        }
    }
    for orphan in assignment
        .orphans
        .iter()
        .filter(|it| it.loss == Loss::Unreadable && assignment.is_claimed(it))
    {
        let stamp = orphan.identity.fingerprint.stamp;
        next.copies
            .insert(stamp.get_file_id(), (stamp, orphan.identity.id));
    }
    for stamp in observation
        .streams
        .iter()
        .flat_map(|it| &it.unidentified_files)
    {
        let record = files.verdicts.copies.get_key_value(&stamp.get_file_id());
        next.copies
            .extend(record.map(|(file_id, copy)| (*file_id, *copy)));
    }
    copies
}

/// Pairs each new generation with the `unreadable` ones of its log that start like it, until their bytes can be compared.
pub(super) fn add_unreadable_pairs<'a>(
    next: &mut Verdicts,
    assignment: &Assignment<'_>,
    ids: &[u64],
    unreadable: impl Iterator<Item = &'a &'a Identity>,
) {
    let files = assignment.files;
    for old in unreadable {
        for index in files.list_alike(&old.fingerprint.head) {
            let file = files.files[index].file;
            if let Some(draft_index) = assignment.draft_indexes[index]
                && assignment.drafts[draft_index].predecessor.is_none()
                && files.get_options(index).repeats.is_none()
                && old.fingerprint.starts_like(file.fingerprint)
                && (!files.get_location(index).is_live() || has_dated_head(file.fingerprint))
            {
                next.ambiguous_pairs.insert((ids[draft_index], old.id));
            }
        }
    }
}

/// Adds the new ambiguous pairs and replacements to `next`, and removes those that have diverged or lost a generation.
/// Returns those of the listing.
pub(super) fn record_pairs(
    next: &mut Verdicts,
    assignment: &Assignment<'_>,
    ids: &[u64],
    exists: impl Fn(u64) -> bool,
) -> Vec<Repetition> {
    let files = assignment.files;
    let holders = HashMap::from_iter(
        assignment
            .list_drafts()
            .map(|(index, draft)| (ids[index], draft.holder)),
    );
    // A generation that has only fallen back to its copy was not rotated.
    let is_lost = |orphan: &&Orphan<'_>| {
        let id = orphan.identity.id;
        orphan.loss == Loss::Removed
            && holders
                .get(&id)
                .is_none_or(|&it| assignment.find_copied_id(it) == Some(id))
    };
    let lost = assignment.orphans.iter().filter(is_lost);
    let lost_by_path = HashMap::from_iter(lost.map(|orphan| (&*orphan.identity.real_path, orphan)));
    for (draft_index, draft) in assignment.list_drafts() {
        let (id, holder) = (ids[draft_index], &files.files[draft.holder]);
        next.ambiguous_pairs
            .extend(draft.ambiguous.iter().map(|&other| (id, ids[other])));
        // A file that has taken over one original's ID may be the copy of another stream's instead.
        if let Some(old) = holder.identity.filter(|old| !holders.contains_key(&old.id))
            && let Some(orphan) = assignment.orphans.iter().find(|it| it.identity.id == id)
        {
            let pairs = next
                .ambiguous_pairs
                .iter()
                .flat_map(|&(first, second)| [(first, second), (second, first)]);
            let others = pairs.filter(|pair| pair.0 == old.id).map(|pair| pair.1);
            let is_elsewhere = |other_id: &u64| {
                holders
                    .get(other_id)
                    .is_some_and(|&it| files.files[it].stream.get_key() != &**orphan.stream_key)
            };
            let pairs = Vec::from_iter(others.filter(is_elsewhere).map(|other_id| (id, other_id)));
            next.ambiguous_pairs.extend(pairs);
        }
        if draft.predecessor.is_none()
            && let Some(orphan) = lost_by_path.get(holder.file.member.real_path.as_os_str())
            && files.is_replacement(draft.holder, orphan)
        {
            let (old, history) = (orphan.identity, &orphan.identity.write_history);
            if holders.contains_key(&old.id) {
                next.ambiguous_pairs.insert((id, old.id));
                continue;
            }
            let earlier = next
                .replacements
                .get(&old.id)
                .map(|it| *it.write_times.start());
            let replacement = Replacement {
                end: old
                    .fingerprint
                    .get_end_mark()
                    .map_or(u64::MAX, |end| end.offset),
                write_times: earlier.unwrap_or(history.get_write_time(0))
                    ..=history.get_write_time(u64::MAX),
            };
            next.replacements.insert(id, replacement);
        }
    }
    let mut repetitions = Vec::new();
    next.ambiguous_pairs.retain(|&(id, other_id)| {
        let Some((&index, &other)) = holders.get(&id).zip(holders.get(&other_id)) else {
            return exists(id) && exists(other_id);
        };
        let is_ambiguous = id != other_id && files.compare_samples(index, other).is_some();
        let end = files.files[index]
            .file
            .get_end_offset()
            .min(files.files[other].file.get_end_offset());
        repetitions.extend(is_ambiguous.then_some(Repetition {
            id,
            end,
            original: Original::Listed(other_id),
        }));
        is_ambiguous
    });
    next.replacements.retain(|&id, replacement| {
        let Some(&index) = holders.get(&id) else {
            return exists(id);
        };
        let original = Original::Replaced(replacement.write_times.clone());
        let is_ambiguous = files.get_options(index).repeats.is_none();
        repetitions.extend(is_ambiguous.then_some(Repetition {
            id,
            end: replacement.end,
            original,
        }));
        is_ambiguous
    });
    repetitions
}
