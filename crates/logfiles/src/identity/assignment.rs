//! Applies the decision table to the files of a listing, which gives each of them a generation.

use super::candidate::{Candidates, TOLERANCE};
use super::succession::{Loss, Orphan, Predecessor};
use super::table::{Pair, Side, Verdict};
use super::{AbsentIdentities, Identity};
use crate::access::GroupSet;
use crate::names::NameRank;
use crate::stamp::{SECOND_NANOS, Stamp};
use foldhash::{HashMap, HashSet};
use std::borrow::Cow;
use std::cmp::{Ordering, Reverse};

/// One ambiguous pair flags a generation. The others only matter once that one has diverged.
const MAX_PAIRS_PER_GENERATION: usize = 8;

/// A generation of the new listing.
pub(super) struct Draft<'a> {
    pub predecessor: Option<Predecessor<'a>>,
    /// The longest file, which queries read.
    pub holder: usize,
    /// The drafts that this one may repeat.
    pub ambiguous: Vec<usize>,
    pub is_provisional: bool,
    pub is_unverified: bool,
    /// The table has compared it with the other generations in this listing.
    pub is_compared: bool,
}

/// Why a file is compared with the others.
#[derive(Clone, Copy, PartialEq)]
enum Review {
    New,
    /// See [`Identity::is_provisional`].
    Grown,
    /// The settings have changed, or an earlier release has decided.
    Full,
}

pub(super) struct Assignment<'a> {
    pub files: &'a Candidates<'a>,
    pub drafts: Vec<Draft<'a>>,
    /// By file.
    pub draft_indexes: Vec<Option<usize>>,
    /// By the ID of the predecessor.
    pub drafts_by_id: HashMap<u64, usize>,
    pub orphans: Vec<Orphan<'a>>,
    /// The named access groups of a file.
    get_groups: &'a dyn Fn(usize, Option<u64>) -> GroupSet,
}

impl<'a> Assignment<'a> {
    pub fn new(
        files: &'a Candidates<'a>,
        orphans: Vec<Orphan<'a>>,
        get_groups: &'a dyn Fn(usize, Option<u64>) -> GroupSet,
    ) -> Assignment<'a> {
        Assignment {
            files,
            drafts: Vec::with_capacity(files.files.len()),
            draft_indexes: vec![None; files.files.len()],
            drafts_by_id: HashMap::default(),
            orphans,
            get_groups,
        }
    }

    /// With `is_full_review`, no stored verdict counts.
    pub fn assign_files(&mut self, absent: &AbsentIdentities, is_full_review: bool) {
        let files = self.files;
        let mut predecessors = self.find_continued_generations(absent);
        let is_new =
            |index: &usize| predecessors[*index].is_none() && self.find_copied_id(*index).is_none();
        let is_rotation = |index: &usize| files.files[*index].file.member.rank != NameRank::Live;
        let new_rotations =
            Vec::from_iter((0..files.files.len()).filter(is_new).filter(is_rotation));
        new_rotations
            .iter()
            .for_each(|&index| self.check_overtaken_source(index));
        self.remove_refilled_files(&new_rotations, &mut predecessors);
        let mut reviewed = Vec::new();
        for (index, predecessor) in predecessors.into_iter().enumerate() {
            if predecessor.is_some() {
                self.add_draft(index, predecessor);
            }
        }
        self.assign_successors();
        for draft in &self.drafts {
            let Some(old) = draft.predecessor.as_deref() else {
                continue;
            };
            if is_full_review || old.needs_review(files.files[draft.holder].file.fingerprint) {
                reviewed.push(draft.holder);
            }
        }
        let get_order = |index: &usize| {
            let file = &files.files[*index];
            (
                Reverse(file.file.get_end_offset()),
                file.get_stamp().get_start_time(),
                file.get_stamp().born,
            )
        };
        reviewed.sort_by_cached_key(get_order);
        self.review_generations(
            &reviewed,
            if is_full_review {
                Review::Full
            } else {
                Review::Grown
            },
        );
        let mut unassigned =
            Vec::from_iter((0..files.files.len()).filter(|&it| self.draft_indexes[it].is_none()));
        unassigned
            .sort_by_cached_key(|index| (self.find_copied_id(*index).is_none(), get_order(index)));
        for index in unassigned {
            if is_full_review || !self.keep_copy(index) {
                self.assign_by_table(index, None, Review::New);
            }
        }
    }

    /// The ID of the generation of which the file was a further one in the previous listing.
    pub fn find_copied_id(&self, index: usize) -> Option<u64> {
        self.find_copy_record(index).map(|record| record.1)
    }

    /// That of the file itself, or of the plain file whose exact modification time this new archive has.
    fn find_copy_record(&self, index: usize) -> Option<&'a (Stamp, u64)> {
        let (file, copies) = (&self.files.files[index], &self.files.verdicts.copies);
        let stamp = file.get_stamp();
        let own =
            (copies.get(&stamp.get_file_id())).filter(|record| !record.0.is_recreated_as(stamp));
        let is_new_archive = file.identity.is_none()
            && file.file.fingerprint.compression.is_some()
            && stamp.born > Some(stamp.modified)
            && stamp.modified % SECOND_NANOS != 0;
        let find_source = || {
            let mut sources = copies
                .values()
                .filter(|record| record.0.modified == stamp.modified);
            // Two logs that are rotated together can be copied within one clock tick.
            sources.find(|record| {
                let is_holder = |other: usize| {
                    self.files.files[other]
                        .identity
                        .is_some_and(|it| it.id == record.1)
                };
                let is_related = |other| {
                    self.files
                        .get_location(index)
                        .is_related(self.files.get_location(other))
                };
                (self.files.list_alike(&file.file.fingerprint.head))
                    .any(|other| is_holder(other) && is_related(other))
            })
        };
        own.or_else(|| is_new_archive.then(find_source).flatten())
    }

    pub fn is_claimed(&self, orphan: &Orphan<'_>) -> bool {
        self.drafts_by_id.contains_key(&orphan.identity.id)
    }

    /// Row 1, by file.
    fn find_continued_generations(
        &self,
        absent: &AbsentIdentities,
    ) -> Vec<Option<Predecessor<'a>>> {
        let files = self.files;
        let mut predecessors =
            Vec::from_iter(files.files.iter().map(|it| it.identity.map(Cow::Borrowed)));
        if predecessors.iter().all(Option::is_some) {
            return predecessors;
        }
        let mut used_ids = HashSet::from_iter(predecessors.iter().flatten().map(|it| it.id));
        let mut by_inode: HashMap<u64, Vec<&Identity>> = HashMap::default();
        for orphan in self.orphans.iter().filter(|it| it.loss == Loss::Removed) {
            by_inode
                .entry(orphan.identity.fingerprint.stamp.inode)
                .or_default()
                .push(orphan.identity);
        }
        let absent_indexes = absent.index_files();
        for (index, predecessor) in predecessors
            .iter_mut()
            .enumerate()
            .filter(|it| it.1.is_none())
        {
            let current = files.files[index].file.fingerprint;
            let orphans = by_inode.get(&current.stamp.inode).into_iter().flatten();
            *predecessor = (orphans.map(|&it| Cow::Borrowed(it)))
                .chain(
                    absent
                        .list_unlisted(&absent_indexes, current)
                        .map(Cow::Owned),
                )
                .find(|old| {
                    files.has_key_of(index, old)
                        && files.is_continued(index, old)
                        && used_ids.insert(old.id)
                });
        }
        predecessors
    }

    /// A copy is never longer than its source, unless the source has grown since it was examined.
    fn check_overtaken_source(&self, index: usize) {
        let files = self.files;
        for live in files.list_comparable(index) {
            if files.files[live].file.member.rank == NameRank::Live
                && files
                    .get_location(index)
                    .is_related(files.get_location(live))
                && files.compare_samples(index, live) == Some(Ordering::Greater)
            {
                files.comparer.check_stamp(files.files[live].file);
            }
        }
    }

    /// Makes orphans of the `predecessors` whose live file only seems to have grown.
    fn remove_refilled_files(
        &mut self,
        new_rotations: &[usize],
        predecessors: &mut [Option<Predecessor<'a>>],
    ) {
        let files = self.files;
        let mut by_name: HashMap<_, Vec<usize>> = HashMap::default();
        for &index in new_rotations {
            by_name
                .entry(files.files[index].stream.get_name())
                .or_default()
                .push(index);
        }
        for (index, live) in files
            .files
            .iter()
            .enumerate()
            .take_while(|_| !by_name.is_empty())
        {
            if let Some(old) = live
                .identity
                .filter(|old| old.fingerprint.stamp.modified != live.get_stamp().modified)
                && live.file.member.rank == NameRank::Live
                && let Some(rotations) = by_name.get(live.stream.get_name())
                && rotations
                    .iter()
                    .any(|&rotation| files.is_refilled(index, old, rotation))
                && let Some(key) = files.verdicts.live_streams.get(live.stream.get_key())
            {
                predecessors[index] = None;
                self.orphans.push(Orphan::new(old, key, Loss::Removed));
            }
        }
    }

    /// Row 2. Each orphan takes the oldest file: in its own stream and with its exact time if it can. Otherwise, after an
    /// outage, live files choose first, since retention may have deleted the rotations.
    fn assign_successors(&mut self) {
        let files = self.files;
        let mut choices = Vec::new();
        for (orphan_index, orphan) in self
            .orphans
            .iter()
            .enumerate()
            .filter(|it| !self.is_claimed(it.1))
        {
            let mut indexes = Vec::from_iter(files.list_alike(&orphan.identity.fingerprint.head));
            indexes.retain(|&index| self.may_choose(orphan, index));
            indexes.sort_by_cached_key(|&it| {
                (
                    !files.get_location(it).is_rotation(),
                    files.files[it].get_stamp().modified,
                )
            });
            choices.extend((!indexes.is_empty()).then_some((orphan_index, indexes)));
        }
        for (needs_own_stream, needs_exact_time, accepts_any_name) in [
            (true, true, false),
            (true, false, false),
            (false, true, false),
            (false, false, false),
            (false, false, true),
        ] {
            choices.sort_by_cached_key(|(orphan_index, _)| {
                let orphan = &self.orphans[*orphan_index];
                let (location, old) = (orphan.get_location(files), orphan.identity);
                (
                    location.is_rotation() != (needs_exact_time || files.is_observed()),
                    old.fingerprint.stamp.modified,
                    location.rank.clone(),
                    old.id,
                )
            });
            for (orphan_index, indexes) in &choices {
                let orphan = &self.orphans[*orphan_index];
                let is_successor = |&&index: &&usize| {
                    let location = files.get_location(index);
                    let is_in_stream = location.is_rotation()
                        && location.stream == orphan.get_location(files).stream;
                    let has_time = files.files[index].get_stamp().modified
                        == orphan.identity.fingerprint.stamp.modified;
                    (is_in_stream || !needs_own_stream)
                        && (has_time || !needs_exact_time)
                        && self.may_choose(orphan, index)
                        && files.is_successor(index, orphan, accepts_any_name)
                };
                if !self.is_claimed(orphan)
                    && let Some(&index) = indexes.iter().find(is_successor)
                {
                    self.replace_predecessor(index, orphan.identity);
                }
            }
        }
    }

    /// Whether the file has no generation, or only the one that may have been a copy of `orphan`.
    fn may_choose(&self, orphan: &Orphan<'_>, index: usize) -> bool {
        let (file, id) = (&self.files.files[index], orphan.identity.id);
        let stamp = file.get_stamp();
        // A compressor keeps the modification time.
        let may_be_file = |unreadable: &Stamp| {
            unreadable.get_file_id() == stamp.get_file_id()
                || (unreadable.modified == stamp.modified
                    && file.file.member.rank != NameRank::Live)
        };
        if matches!(orphan.loss, Loss::MaybeMoved(stamps) if !stamps.iter().any(may_be_file)) {
            return false;
        }
        match self.draft_indexes[index].and_then(|it| self.drafts[it].predecessor.as_deref()) {
            Some(own) => {
                orphan.loss == Loss::Removed
                    && self.files.verdicts.ambiguous_pairs.contains(&(own.id, id))
            }
            None => (self.find_copy_record(index))
                .is_none_or(|record| record.1 == id || record.0.modified != stamp.modified),
        }
    }

    fn replace_predecessor(&mut self, index: usize, identity: &'a Identity) {
        let Some(draft_index) = self.draft_indexes[index] else {
            return self.add_draft(index, Some(Cow::Borrowed(identity)));
        };
        let replaced = self.drafts[draft_index]
            .predecessor
            .replace(Cow::Borrowed(identity));
        replaced.and_then(|it| self.drafts_by_id.remove(&it.id));
        self.drafts_by_id.insert(identity.id, draft_index);
    }

    fn add_draft(&mut self, holder: usize, predecessor: Option<Predecessor<'a>>) {
        self.draft_indexes[holder] = Some(self.drafts.len());
        (self.drafts_by_id).extend(predecessor.as_ref().map(|it| (it.id, self.drafts.len())));
        self.drafts.push(Draft {
            is_provisional: predecessor.as_ref().is_some_and(|it| it.is_provisional),
            predecessor,
            holder,
            ambiguous: Vec::new(),
            is_compared: false,
            is_unverified: false,
        });
    }

    /// Compares the generations of these `holders` with the others again.
    fn review_generations(&mut self, holders: &[usize], review: Review) {
        let draft_indexes = Vec::from_iter(holders.iter().map(|&it| self.draft_indexes[it].take()));
        for (&holder, draft_index) in holders.iter().zip(draft_indexes) {
            self.assign_by_table(holder, draft_index, review);
        }
    }

    /// Follows the stored verdict that the file is a further one of a generation, unless they have diverged.
    fn keep_copy(&mut self, index: usize) -> bool {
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
    fn assign_by_table(&mut self, index: usize, own_draft: Option<usize>, review: Review) {
        let files = self.files;
        let mut verdicts = self.list_verdicts(index, review);
        let content = files.files[index].file.fingerprint;
        let is_provisional = content.prefix_hash.is_none()
            && !verdicts.is_empty()
            && !super::has_dated_head(content);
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

    /// The drafts that have a file, by the order of their holders.
    pub fn list_drafts(&self) -> impl Iterator<Item = (usize, &Draft<'a>)> {
        let indexes = self.draft_indexes.iter().enumerate();
        indexes.filter_map(|(index, &it)| {
            Some((it?, &self.drafts[it?])).filter(|it| it.1.holder == index)
        })
    }
}
