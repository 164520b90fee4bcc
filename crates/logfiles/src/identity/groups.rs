//! Gives a new generation the access groups of each earlier content that it starts, extends or replaces.

use super::assignment::{Assignment, Draft};
use super::ids::hash_start;
use super::{Identity, has_dated_head};
use crate::access::{ContentMatch, Doubts, GroupHistory, GroupSet, PathGroups};
use crate::fingerprint::find_timed_line_end;
use crate::mark::MARK_LENGTH;
use foldhash::HashMap;
use std::sync::Arc;

pub(super) struct GroupInheritance<'a, 'b> {
    pub history: &'a mut Arc<GroupHistory>,
    pub assignment: &'a Assignment<'b>,
    /// By draft.
    pub ids: &'a [u64],
    /// By file.
    pub get_path_groups: &'a dyn Fn(usize) -> PathGroups,
}

impl GroupInheritance<'_, '_> {
    /// `unlisted` has the known generations that no file of the listing holds.
    pub fn inherit_groups(&mut self, unlisted: &[&Identity]) {
        let (assignment, files) = (self.assignment, self.assignment.files);
        self.keep_doubts_of_files();
        let mut compared = Vec::from_iter(
            assignment
                .list_drafts()
                .filter(|it| it.1.is_compared || self.is_extended(it.1)),
        );
        compared.sort_by_key(|(_, draft)| self.get_arrival_time(draft));
        let mut source_groups = vec![None; files.files.len()];
        for &(draft_index, draft) in &compared {
            self.record_origin(draft.holder, self.ids[draft_index]);
            self.inherit_from_listed(draft_index, &mut source_groups);
        }
        self.inherit_from_removed(&compared);
        let new_drafts = compared.iter().filter(|it| it.1.predecessor.is_none());
        let new_files =
            new_drafts.map(|(draft_index, draft)| (&files.files[draft.holder], *draft_index));
        let by_path = HashMap::from_iter(
            new_files
                .clone()
                .map(|(it, index)| (it.file.member.real_path.as_os_str(), index)),
        );
        let by_inode =
            HashMap::from_iter(new_files.map(|(it, index)| (it.get_stamp().inode, index)));
        for old in unlisted {
            if !self.history.is_in_named_group(old.id) {
                continue;
            }
            self.pass_to_alike_files(old);
            let same_file = (by_inode.get(&old.fingerprint.stamp.inode))
                .filter(|&&it| files.has_key_of(assignment.drafts[it].holder, old));
            if let Some(&draft_index) = same_file.or(by_path.get(&*old.real_path)) {
                self.pass_to_replacement(old, draft_index);
            }
        }
    }

    /// Passes the groups of content that an earlier listing has lost to those of `drafts` whose head is new.
    fn inherit_from_removed(&mut self, drafts: &[(usize, &Draft<'_>)]) {
        let (assignment, files) = (self.assignment, self.assignment.files);
        let removed_contents = self.history.removed_contents.clone();
        let new_files: Vec<_> = (drafts.iter())
            .filter(|(_, draft)| draft.predecessor.is_none() || self.is_extended(draft))
            .map(|(index, draft)| (*index, &**files.files[draft.holder].file.fingerprint))
            .collect();
        let mut head_doubts: HashMap<u64, Doubts> = HashMap::default();
        for (draft_index, removed) in removed_contents.find_candidates(new_files.iter().copied()) {
            let (draft, id) = (&assignment.drafts[draft_index], self.ids[draft_index]);
            let file = files.files[draft.holder].file;
            let Some(head) = removed.find_shared_head(file.fingerprint) else {
                continue;
            };
            let groups = removed.list_groups();
            let own_groups = (self.get_path_groups)(draft.holder).get_named_groups();
            // Bytes that a known file shows without these groups, such as a banner, are no evidence of a copy.
            let shows_bytes = |other: usize| {
                let known = (assignment.draft_indexes[other])
                    .and_then(|it| assignment.drafts[it].predecessor.as_deref());
                known.is_some_and(|it| {
                    it.fingerprint.head.starts_with(head)
                        && !groups.is_subset(&self.history.list_recorded_groups(it.id))
                        && (head.len() < MARK_LENGTH
                            || files.compare_samples(draft.holder, other).is_some())
                })
            };
            if !groups.is_subset(&own_groups)
                && !files.list_alike(head).any(shows_bytes)
                && let Some(kind) = removed
                    .classify_file(file.fingerprint, |it| files.comparer.check_mark(file, it))
            {
                if kind != ContentMatch::Same && file.fingerprint.head.len() < MARK_LENGTH {
                    let doubts = head_doubts.entry(id).or_default();
                    doubts.add_groups(&groups, kind == ContentMatch::Alike);
                } else {
                    Arc::make_mut(self.history).inherit_removed_groups(id, removed, kind);
                }
            }
        }
        // Only now: without its earlier doubts, a file would count as one that shows the bytes without the groups.
        for id in new_files.iter().map(|it| self.ids[it.0]) {
            if let Some(doubts) = head_doubts.remove(&id) {
                Arc::make_mut(self.history).head_doubts.insert(id, doubts);
            } else if self.history.head_doubts.contains_key(&id) {
                Arc::make_mut(self.history).head_doubts.remove(&id);
            }
        }
    }

    /// A file that changes its generation, as by taking over the ID of a deleted one, still needs what it did.
    fn keep_doubts_of_files(&mut self) {
        let assignment = self.assignment;
        for (index, file) in assignment.files.files.iter().enumerate() {
            let old_id =
                (file.identity.map(|old| old.id)).or_else(|| assignment.find_copied_id(index));
            let id = assignment.draft_indexes[index].map(|it| self.ids[it]);
            if let Some((old_id, id)) = old_id.zip(id).filter(|ids| ids.0 != ids.1) {
                let groups = self.history.list_recorded_groups(old_id);
                let is_later_run =
                    file.identity.is_some() && assignment.drafts_by_id.contains_key(&old_id);
                Arc::make_mut(self.history).add_doubts(id, &groups, is_later_run);
            }
        }
    }

    /// See [`Identity::has_shorter_head`].
    fn is_extended(&self, draft: &Draft<'_>) -> bool {
        let current = self.assignment.files.files[draft.holder].file.fingerprint;
        (draft.predecessor.as_deref()).is_some_and(|old| old.has_shorter_head(current))
    }

    /// When the content came to its first file. A running agent has seen a new generation's file without it.
    fn get_arrival_time(&self, draft: &Draft<'_>) -> i64 {
        let files = self.assignment.files;
        let stamp = files.files[draft.holder].get_stamp();
        let born = stamp.born.unwrap_or(stamp.changed);
        match &draft.predecessor {
            Some(_) if self.is_extended(draft) => born.max(stamp.modified),
            Some(old) if old.fingerprint.compression.is_some() => {
                born.min(old.get_first_write_time())
            }
            None if files.is_observed() => born.max(stamp.modified),
            _ => born,
        }
    }

    /// Passes groups between the draft and each listed file that starts like it. `source_groups` caches those of each file.
    fn inherit_from_listed(&mut self, draft_index: usize, source_groups: &mut [Option<GroupSet>]) {
        let (assignment, files) = (self.assignment, self.assignment.files);
        let draft = &assignment.drafts[draft_index];
        let (file, arrival_time) = (&files.files[draft.holder], self.get_arrival_time(draft));
        let own_groups = (self.get_path_groups)(draft.holder).get_named_groups();
        for other in files.list_alike(&file.file.fingerprint.head) {
            let Some(other_index) = assignment.draft_indexes[other].filter(|&it| it != draft_index)
            else {
                continue;
            };
            // Only the new bytes of a known generation can have come from elsewhere.
            let known = draft.predecessor.as_deref().filter(|_| !draft.is_compared);
            if known.is_some_and(|old| !old.has_shorter_head(files.files[other].file.fingerprint)) {
                continue;
            }
            let other_draft = &assignment.drafts[other_index];
            let first_write_time = (other_draft.predecessor.as_deref())
                .map_or(i64::MAX, Identity::get_first_write_time);
            let is_earlier = files.files[other]
                .get_stamp()
                .get_start_time()
                .min(first_write_time)
                <= arrival_time;
            // A source that is found later, as after a change of permissions, was complete before its copy.
            let is_later = !other_draft.is_compared
                && file.get_stamp().modified <= self.get_arrival_time(other_draft);
            let is_distinct = !draft.ambiguous.contains(&other_index)
                && !other_draft.ambiguous.contains(&draft_index);
            for (applies, source, source_index, target_index) in [
                (is_earlier, other, other_index, draft_index),
                (is_later, draft.holder, draft_index, other_index),
            ] {
                if !applies {
                    continue;
                }
                let groups = source_groups[source].get_or_insert_with(|| {
                    (self.history).list_possible_groups(
                        self.ids[source_index],
                        &(self.get_path_groups)(source),
                    )
                });
                let is_covered = groups.is_empty()
                    || (target_index == draft_index && groups.is_subset(&own_groups));
                if !is_covered
                    && !self
                        .history
                        .has_doubts(self.ids[target_index], groups, is_distinct)
                    && files.have_equal_lines(draft.holder, other)
                    && files.compare_samples(draft.holder, other).is_some()
                {
                    Arc::make_mut(self.history).add_doubts(
                        self.ids[target_index],
                        groups,
                        is_distinct,
                    );
                    source_groups[assignment.drafts[target_index].holder] = None;
                }
            }
        }
    }

    /// Passes the groups of `old` to the later files that start it, or start with it.
    fn pass_to_alike_files(&mut self, old: &Identity) {
        let (assignment, files) = (self.assignment, self.assignment.files);
        let groups = self.history.list_recorded_groups(old.id);
        for index in files.list_alike(&old.fingerprint.head) {
            let file = files.files[index].file;
            let is_shorter = (old.fingerprint.get_end_mark())
                .is_none_or(|end| file.get_end_offset() < end.offset);
            if let Some(draft_index) = assignment.draft_indexes[index]
                && let draft = &assignment.drafts[draft_index]
                && draft.is_compared
                && old.get_first_write_time() <= self.get_arrival_time(draft)
                && old.fingerprint.starts_like(file.fingerprint)
                && (is_shorter || files.comparer.may_continue(file, &old.fingerprint))
            {
                Arc::make_mut(self.history).add_doubts(self.ids[draft_index], &groups, true);
            }
        }
    }

    /// The draft has the inode or the path of `old`. An edit keeps the first timestamp. Any other text may be an edit too,
    /// or the log of that path's own source.
    fn pass_to_replacement(&mut self, old: &Identity, draft_index: usize) {
        let (assignment, id) = (self.assignment, self.ids[draft_index]);
        let head = &assignment.files.files[assignment.drafts[draft_index].holder]
            .file
            .fingerprint
            .head;
        let length = (old.fingerprint.head.iter().zip(&**head))
            .take_while(|(a, b)| a == b)
            .count();
        if find_timed_line_end(&head[..length]).is_some() && has_dated_head(&old.fingerprint) {
            return Arc::make_mut(self.history).inherit_groups(id, old.id);
        }
        let groups = match head[..length].contains(&b'\n') {
            true => self.history.list_recorded_groups(old.id),
            false => self.history.list_named_groups(old.id),
        };
        Arc::make_mut(self.history).add_doubts(id, &groups, true);
    }

    /// Earlier releases recorded no groups, but the ID that they gave a rotation shows the stream in which they first saw it.
    fn record_origin(&mut self, index: usize, id: u64) {
        let file = self.assignment.files.files[index].file;
        if let Some(parent_path) = &file.member.parent_stream
            && !self.history.has_generation(id)
            && id == hash_start(parent_path, file.fingerprint)
        {
            Arc::make_mut(self.history).record_rotation(id, &(self.get_path_groups)(index));
        }
    }
}
