//! Gives a new generation the access groups of each earlier content that it starts, extends or replaces.

use super::Identity;
use super::assignment::Assignment;
use super::ids::hash_start;
use crate::access::{GroupHistory, PathGroups};
use crate::fingerprint::find_timed_line_end;
use foldhash::HashMap;
use std::sync::Arc;

/// `ids` is by draft. `unlisted` has the known generations that no file of the listing holds.
pub(super) fn inherit_groups(
    history: &mut Arc<GroupHistory>,
    assignment: &Assignment<'_>,
    ids: &[u64],
    unlisted: &[&Identity],
    get_path_groups: &dyn Fn(usize) -> PathGroups,
) {
    let files = assignment.files;
    let mut compared = Vec::from_iter(
        assignment
            .list_drafts()
            .filter(|(_, draft)| draft.is_compared),
    );
    if compared.is_empty() {
        return;
    }
    let history = Arc::make_mut(history);
    // When the content came to its first file. The agent has seen a new generation's file without it.
    let get_arrival_time = |draft_index: usize| {
        let draft = &assignment.drafts[draft_index];
        let stamp = files.files[draft.holder].get_stamp();
        let born = stamp.born.unwrap_or(stamp.changed);
        match &draft.predecessor {
            Some(old) if old.fingerprint.compression.is_some() => {
                born.min(old.get_first_write_time())
            }
            None if files.is_observed() => born.max(stamp.modified),
            _ => born,
        }
    };
    compared.sort_by_key(|&(draft_index, _)| get_arrival_time(draft_index));
    let mut by_holder = HashMap::default();
    for &(draft_index, draft) in &compared {
        let (file, id) = (&files.files[draft.holder], ids[draft_index]);
        by_holder.insert(draft.holder, draft_index);
        record_origin(
            history,
            assignment,
            draft.holder,
            id,
            &get_path_groups(draft.holder),
        );
        if let Some(copied_id) = assignment.find_copied_id(draft.holder) {
            history.add_doubts(id, &history.list_recorded_groups(copied_id), false);
        }
        for other in files.list_alike(&file.file.fingerprint.head) {
            let Some(other_index) = assignment.draft_indexes[other].filter(|&it| it != draft_index)
            else {
                continue;
            };
            let other_draft = &assignment.drafts[other_index];
            let first_write_time = other_draft
                .predecessor
                .as_deref()
                .map_or(i64::MAX, Identity::get_first_write_time);
            let is_earlier = files.files[other]
                .get_stamp()
                .get_start_time()
                .min(first_write_time)
                <= get_arrival_time(draft_index);
            // A source that is found later, as after a change of permissions, was complete before its copy.
            let is_later = !other_draft.is_compared
                && file.get_stamp().modified <= get_arrival_time(other_index);
            let is_distinct = !draft.ambiguous.contains(&other_index)
                && !other_draft.ambiguous.contains(&draft_index);
            for (applies, source, source_id, target_id) in [
                (is_earlier, other, ids[other_index], id),
                (is_later, draft.holder, id, ids[other_index]),
            ] {
                let groups = applies
                    .then(|| history.list_possible_groups(source_id, &get_path_groups(source)));
                if let Some(groups) =
                    groups.filter(|it| !history.has_doubts(target_id, it, is_distinct))
                    && files.compare_samples(draft.holder, other).is_some()
                {
                    history.add_doubts(target_id, &groups, is_distinct);
                }
            }
        }
    }
    let is_new = |&(_, draft): &(usize, &super::assignment::Draft<'_>)| draft.predecessor.is_none();
    let new_drafts = compared.iter().copied().filter(is_new);
    let by_path = HashMap::from_iter(new_drafts.clone().map(|(_, it)| {
        (
            files.files[it.holder].file.member.real_path.as_os_str(),
            it.holder,
        )
    }));
    let by_inode = HashMap::from_iter(
        new_drafts.map(|(_, it)| (files.files[it.holder].get_stamp().inode, it.holder)),
    );
    for old in unlisted
        .iter()
        .filter(|old| history.is_in_named_group(old.id))
        .collect::<Vec<_>>()
    {
        let groups = history.list_recorded_groups(old.id);
        for index in files.list_alike(&old.fingerprint.head) {
            let file = files.files[index].file;
            let is_shorter = old
                .fingerprint
                .get_end_mark()
                .is_none_or(|end| file.get_end_offset() < end.offset);
            if let Some(&draft_index) = by_holder.get(&index)
                && old.get_first_write_time() <= get_arrival_time(draft_index)
                && ((is_shorter && old.fingerprint.starts_like(file.fingerprint))
                    || files.comparer.may_continue(file, &old.fingerprint))
            {
                history.add_doubts(ids[draft_index], &groups, true);
            }
        }
        let same_file = by_inode
            .get(&old.fingerprint.stamp.inode)
            .filter(|&&index| files.has_key_of(index, old));
        if let Some(&index) = same_file.or(by_path.get(&*old.real_path)) {
            let (id, head) = (
                ids[by_holder[&index]],
                &files.files[index].file.fingerprint.head,
            );
            let length = (old.fingerprint.head.iter().zip(&**head))
                .take_while(|(a, b)| a == b)
                .count();
            // An edit keeps the first timestamp. Any other text may be an edit, or the log of that path's own source.
            match find_timed_line_end(&head[..length]).is_some()
                && super::has_dated_head(&old.fingerprint)
            {
                true => history.inherit_groups(id, old.id),
                false if head[..length].contains(&b'\n') => history.add_doubts(id, &groups, true),
                false => history.add_doubts(id, &history.list_named_groups(old.id), true),
            }
        }
    }
}

/// Earlier releases recorded no groups, but the ID that they gave a rotation shows the stream in which they first saw it.
fn record_origin(
    history: &mut GroupHistory,
    assignment: &Assignment<'_>,
    index: usize,
    id: u64,
    groups: &PathGroups,
) {
    let file = assignment.files.files[index].file;
    if let Some(parent_path) = &file.member.parent_stream
        && !history.has_generation(id)
        && id == hash_start(parent_path, file.fingerprint)
    {
        history.record_rotation(id, groups);
    }
}
