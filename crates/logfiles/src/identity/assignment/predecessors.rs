//! Finds the file that continues each generation of the previous listing.

use super::Assignment;
use crate::identity::succession::{Loss, Orphan, Predecessor};
use crate::identity::{AbsentIdentities, Identity};
use crate::names::NameRank;
use crate::stamp::Stamp;
use foldhash::{HashMap, HashSet};
use std::borrow::Cow;
use std::cmp::Ordering;

impl<'a> Assignment<'a> {
    /// Row 1, by file.
    pub(super) fn find_continued_generations(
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
    pub(super) fn check_overtaken_source(&self, index: usize) {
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
    pub(super) fn remove_refilled_files(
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
    pub(super) fn assign_successors(&mut self) {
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
}
