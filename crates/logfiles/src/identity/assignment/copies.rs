//! Adds each file without a predecessor to the generation that it is a copy of, or gives it a new one.

use super::{Assignment, Review};
use crate::identity::candidate::TOLERANCE;
use crate::identity::has_dated_head;
use crate::identity::succession::Orphan;
use crate::identity::table::{Pair, Side, Verdict};
use crate::names::NameRank;
use foldhash::HashMap;
use std::borrow::Cow;
use std::cmp::{Ordering, Reverse};

/// One ambiguous pair flags a generation. The others only matter once that one has diverged.
const MAX_PAIRS_PER_GENERATION: usize = 8;

impl Assignment<'_> {
    /// Compares the generations of these `holders` with the others again.
    pub(super) fn review_generations(&mut self, holders: &[usize], review: Review) {
        let draft_indexes = Vec::from_iter(holders.iter().map(|&it| self.draft_indexes[it].take()));
        for (&holder, draft_index) in holders.iter().zip(draft_indexes) {
            self.assign_by_table(holder, draft_index, review);
        }
    }

    /// Follows the stored verdict that the file is a further one of a generation, unless they have diverged.
    pub(super) fn keep_copy(&mut self, index: usize) -> bool {
        let Some(&(recorded, id)) = self.find_copy_record(index) else {
            return false;
        };
        let (files, file) = (self.files, self.files.files[index].file);
        let is_unchanged = recorded.modified == file.fingerprint.stamp.modified;
        if let Some(&draft_index) = self.drafts_by_id.get(&id) {
            // The verdict was about the start of a file that has since outgrown its supposed source.
            let is_longer = || {
                files.compare_samples(index, self.drafts[draft_index].holder)
                    == Some(Ordering::Greater)
            };
            if !is_unchanged && is_longer() {
                self.check_overtaken_source(index);
                return false;
            }
            return self.join_draft(index, draft_index, true) == Some(true);
        }
        let is_original = |orphan: &&Orphan<'_>| {
            let old = &orphan.identity.fingerprint;
            orphan.identity.id == id
                && ((is_unchanged && old.starts_like(file.fingerprint))
                    || files.comparer.may_continue(file, old))
        };
        let identity = self
            .orphans
            .iter()
            .find(is_original)
            .map(|orphan| orphan.identity);
        identity
            .map(|it| self.add_draft(index, Some(Cow::Borrowed(it))))
            .is_some()
    }

    /// Adds the file to the draft if all their shared bytes agree, and returns whether they do. If they cannot be read, the
    /// result is `None` unless the file `is_known_copy`.
    fn join_draft(
        &mut self,
        index: usize,
        draft_index: usize,
        is_known_copy: bool,
    ) -> Option<bool> {
        let (files, holder) = (self.files, self.drafts[draft_index].holder);
        let Some(order) = files.compare_samples(index, holder) else {
            return Some(false);
        };
        // Of two files with equal content, the greater can still grow, or is cheaper to read.
        let get_preference = |index: usize| {
            let (candidate, file) = (&files.files[index], files.files[index].file);
            let is_intact = file.fingerprint.get_damage().is_none();
            let name_order = (
                file.member.rank == NameRank::Live,
                !file.member.is_archived,
                candidate.identity.is_some(),
            );
            (
                is_intact,
                file.fingerprint.compression.is_none(),
                name_order,
                Reverse(file.member.get_name().len()),
                index,
            )
        };
        let [shorter, longer] =
            match order.then_with(|| get_preference(index).cmp(&get_preference(holder))) {
                Ordering::Greater => [holder, index],
                _ => [index, holder],
            };
        let is_prefix = files
            .comparer
            .verify_prefix(files.files[shorter].file, files.files[longer].file);
        if !is_prefix.or(is_known_copy.then_some(true))? {
            return Some(false);
        }
        self.drafts[draft_index].holder = longer;
        self.draft_indexes[index] = Some(draft_index);
        Some(true)
    }

    /// The row and the verdict for the file at `index` and each one that has a generation, best row first.
    fn list_verdicts(&self, index: usize, review: Review) -> Vec<(u8, Verdict, usize)> {
        let files = self.files;
        let mut holder_orders = HashMap::default();
        let compare_with = |other: usize| {
            let draft = &self.drafts[self.draft_indexes[other]?];
            let holder_order = (*holder_orders
                .entry(draft.holder)
                .or_insert_with(|| files.compare_samples(index, draft.holder)))?;
            // Both start the holder, or the file starts with it.
            let [end, other_end] = [index, other].map(|it| files.files[it].file.get_end_offset());
            let order = if other == draft.holder {
                holder_order
            } else {
                end.cmp(&other_end)
            };
            let (own_location, other_location) =
                (files.get_location(index), files.get_location(other));
            let locations = [
                own_location.join_stream(other_location),
                other_location.join_stream(own_location),
            ];
            let listed = draft
                .predecessor
                .as_deref()
                .filter(|_| !draft.is_compared || review != Review::Full);
            let [side, other_side] =
                [(index, 0, None), (other, 1, listed)].map(|(index, position, listed)| Side {
                    index,
                    location: &locations[position],
                    stamp: files.files[index].get_stamp(),
                    listed,
                });
            let is_unexplained = review == Review::New
                && files.is_observed()
                && locations[0].is_rotation()
                && locations[0].has_live_file
                && side.stamp.modified >= other_side.get_start_time() - TOLERANCE;
            let pair = Pair::new(files, other_side, side, order.reverse());
            let (row, verdict) = pair.find_verdict(is_unexplained);
            // The users of a group that only the copy is in would lose its lines.
            let has_own_group = || {
                let sides = pair.list_by_start();
                let [earlier, later] =
                    sides.map(|it| (self.get_groups)(it.index, it.listed.map(|it| it.id)));
                let is_tie = sides[0].stamp.born == sides[1].stamp.born;
                !later.is_subset(&earlier) || (is_tie && later != earlier)
            };
            // Streams are observed at different moments, between which the other file can have become this one.
            if verdict != Verdict::Same
                && files.files[index].key.0 != files.files[other].key.0
                && locations[0].has_same_log_name(&locations[1])
            {
                [index, other]
                    .into_iter()
                    .for_each(|it| files.comparer.check_presence(files.files[it].file));
            }
            Some(match verdict {
                Verdict::Same if row > 4 && has_own_group() => (10, Verdict::Ambiguous, other),
                _ => (row, verdict, other),
            })
        };
        let mut verdicts = Vec::from_iter(
            files
                .list_comparable(index)
                .into_iter()
                .filter_map(compare_with),
        );
        verdicts.sort_by_key(|&(row, _, other)| (row, other));
        verdicts
    }

    /// Rows 4 to 10. The file keeps `own_draft`, or gets a new one, unless it is the same as another generation.
    pub(super) fn assign_by_table(
        &mut self,
        index: usize,
        own_draft: Option<usize>,
        review: Review,
    ) {
        let files = self.files;
        let mut verdicts = self.list_verdicts(index, review);
        let content = files.files[index].file.fingerprint;
        let is_provisional =
            content.prefix_hash.is_none() && !verdicts.is_empty() && !has_dated_head(content);
        let was_unverified = files.files[index]
            .identity
            .is_some_and(|it| it.is_unverified);
        let mut is_unverified = false;
        if review == Review::Grown && !was_unverified {
            let stamp = &content.stamp;
            let is_dated = files
                .find_dates(index, u64::MAX, stamp.get_start_time()..=stamp.modified)
                .is_dated;
            let is_prefix = |other: usize| {
                files
                    .compare_samples(index, other)
                    .is_some_and(Ordering::is_le)
            };
            verdicts.retain(|&(_, _, other)| is_dated && is_prefix(other));
        }
        let mut candidates = Vec::new();
        for &(_, verdict, other) in &verdicts {
            let is_candidate = |it: &usize| {
                verdict == Verdict::Same
                    || (verdict == Verdict::Ambiguous && self.drafts[*it].holder == other)
            };
            candidates.extend(
                self.draft_indexes[other].filter(|it| is_candidate(it) && !candidates.contains(it)),
            );
        }
        let get_stream = |index: usize| files.files[index].key.0;
        for &(_, _, other) in verdicts.iter().filter(|it| it.1 == Verdict::Same) {
            let Some(draft_index) = self.draft_indexes[other] else {
                continue;
            };
            // A verdict across streams counts only if no third stream has a candidate that could be the file's source too.
            let streams = [index, other].map(get_stream);
            let is_unique = streams[0] == streams[1]
                || candidates
                    .iter()
                    .map(|&it| self.drafts[it].holder)
                    .all(|holder| {
                        let [own, third] = [index, holder].map(|it| files.get_location(it));
                        let is_elsewhere = own.origin.is_some_and(|origin| origin != third.stream);
                        streams.contains(&get_stream(holder))
                            || !own.has_same_log_name(third)
                            || is_elsewhere
                    });
            match is_unique
                .then(|| self.join_draft(index, draft_index, false))
                .flatten()
            {
                Some(true) => {
                    let merged = own_draft.and_then(|it| self.drafts[it].predecessor.take());
                    merged.and_then(|it| self.drafts_by_id.remove(&it.id));
                    return;
                }
                Some(false) => candidates.retain(|&it| it != draft_index),
                None => is_unverified |= is_unique,
            }
        }
        let draft_index = own_draft.unwrap_or_else(|| {
            self.add_draft(index, None);
            self.drafts.len() - 1
        });
        self.draft_indexes[index] = Some(draft_index);
        candidates.truncate(MAX_PAIRS_PER_GENERATION);
        let draft = &mut self.drafts[draft_index];
        draft.is_unverified = is_unverified;
        (draft.ambiguous, draft.is_provisional, draft.is_compared) =
            (candidates, is_provisional, true);
    }
}
