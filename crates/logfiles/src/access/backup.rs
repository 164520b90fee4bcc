//! The access groups of a node's content in a form that its peers keep, for the case that it loses its state. It has no log text.

use super::removed_content::{
    ContentMatch, HeadKey, RemovedContent, hash_first_line, list_head_keys,
};
use super::{GroupConfig, GroupHistory, GroupSet};
use crate::fingerprint::Fingerprint;
use crate::identity::Identity;
use foldhash::{HashMap, HashSet};
use serde::{Deserialize, Serialize};
use std::cmp::Reverse;
use std::collections::BTreeSet;

/// Each limit keeps the newest entries. One has about 130 bytes.
const MAX_FILE_COUNT: usize = 512;
const MAX_REMOVED_COUNT: usize = 64;
/// The next ones have only a [`HeadKey`], of 6 bytes.
const MAX_OLDER_FILE_COUNT: usize = 65_536;
const MAX_OLDER_REMOVED_COUNT: usize = 1_024;
const MAX_LOOKALIKE_COUNT: usize = 4_096;

#[derive(Serialize, Deserialize)]
pub(crate) struct GroupBackup {
    config: GroupConfig,
    /// The content that needs a named group, each with its file if it was listed.
    entries: Vec<(Option<ListedFile>, RemovedContent)>,
    /// The generations that have the first line of an entry, such as a banner, and were known not to need its groups.
    lookalike_ids: BTreeSet<u64>,
    /// The content past the limits of `entries`, by its groups.
    older_heads: Vec<(GroupSet, Vec<HeadKey>)>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
struct ListedFile {
    id: u64,
    inode: u64,
}

impl GroupBackup {
    /// `None` if no content needs a named group.
    pub fn new<'a>(
        history: &GroupHistory,
        files: impl Iterator<Item = &'a Identity>,
    ) -> Option<GroupBackup> {
        let mut files = Vec::from_iter(files.take_while(|_| history.has_named_group()));
        files.sort_by_key(|it| (Reverse(it.fingerprint.stamp.modified), it.id));
        let describe_file = |file: &&Identity| {
            let (id, inode) = (file.id, file.fingerprint.stamp.inode);
            let content = history.describe_content(id, &file.fingerprint)?;
            Some((Some(ListedFile { id, inode }), content))
        };
        let mut listed = files.iter().filter_map(describe_file);
        let mut entries = Vec::from_iter(listed.by_ref().take(MAX_FILE_COUNT));
        let mut removed = history.removed_contents.list_newest_first().cloned();
        entries.extend((removed.by_ref().take(MAX_REMOVED_COUNT)).map(|it| (None, it)));
        let mut older_heads: Vec<(GroupSet, Vec<HeadKey>)> = Vec::new();
        let older = listed.map(|it| it.1).take(MAX_OLDER_FILE_COUNT);
        for content in older.chain(removed.take(MAX_OLDER_REMOVED_COUNT)) {
            let (groups, key) = (content.list_groups(), content.get_head_key());
            match older_heads.iter_mut().find(|it| it.0 == groups) {
                Some((_, keys)) => keys.extend(key),
                None => older_heads.push((groups, Vec::from_iter(key))),
            }
        }
        let mut groups_by_line: HashMap<_, GroupSet> = HashMap::default();
        for (_, content) in &entries {
            (groups_by_line.entry(content.get_first_line_hash()))
                .or_default()
                .insert_all(&content.list_groups());
        }
        let groups_by_head = index_heads(&older_heads);
        files.retain(|file| {
            let mut groups = find_head_groups(&groups_by_head, &file.fingerprint);
            (groups_by_line.get(&hash_first_line(&file.fingerprint)))
                .inspect(|it| groups.insert_all(it));
            !groups.is_subset(&history.list_recorded_groups(file.id))
        });
        (!entries.is_empty()).then(|| GroupBackup {
            config: GroupConfig(history.get_group_paths().clone()),
            entries,
            lookalike_ids: (files.iter().map(|it| it.id).take(MAX_LOOKALIKE_COUNT)).collect(),
            older_heads,
        })
    }

    /// Gives each of `files` the groups of the content that it has. An entry without a file counts as removed content.
    pub fn restore_groups<'a>(
        &self,
        history: &mut GroupHistory,
        files: impl Iterator<Item = &'a Identity>,
    ) {
        let narrowed = history.list_narrowed_groups(&self.config);
        let mut files_by_line: HashMap<_, Vec<&Identity>> = HashMap::default();
        for file in files {
            let hash = hash_first_line(&file.fingerprint);
            files_by_line.entry(hash).or_default().push(file);
        }
        let known_ids = HashSet::from_iter(self.entries.iter().filter_map(|it| Some(it.0?.id)));
        let mut removed = Vec::new();
        for (listed, content) in self.entries.iter().rev() {
            let mut content = content.clone();
            content.remove_groups(&narrowed);
            let (groups, mut is_present) = (content.list_groups(), false);
            let files = files_by_line.get(&content.get_first_line_hash());
            for file in files.into_iter().flatten() {
                let (id, fingerprint) = (file.id, &*file.fingerprint);
                let is_same_file = listed.is_some_and(|it| it.inode == fingerprint.stamp.inode);
                let is_same_generation = listed.is_some_and(|it| it.id == id);
                let is_known = known_ids.contains(&id) || self.lookalike_ids.contains(&id);
                if (is_known && !is_same_file && !is_same_generation)
                    || content.find_shared_head(fingerprint).is_none()
                {
                    continue;
                }
                let Some(mut kind) = content.classify_file(fingerprint, |_| None) else {
                    continue;
                };
                // A later file may have the inode number, but neither the same dated lines nor the earlier birth time.
                if is_same_file
                    && (kind == ContentMatch::Partial || !content.predates_file(fingerprint))
                {
                    kind = ContentMatch::Same;
                }
                is_present |= is_same_file || is_same_generation || kind == ContentMatch::Same;
                if !groups.is_subset(&history.list_recorded_groups(id)) {
                    history.inherit_removed_groups(id, &content, kind);
                }
            }
            removed.extend((!is_present && !groups.is_empty()).then_some(content));
        }
        history.removed_contents.add_entries(removed);
        let groups_by_head = index_heads(&self.older_heads);
        let is_unknown = |id| !known_ids.contains(id) && !self.lookalike_ids.contains(id);
        for file in (files_by_line.values().flatten()).filter(|file| is_unknown(&file.id)) {
            let mut groups = find_head_groups(&groups_by_head, &file.fingerprint);
            groups.remove_all(&narrowed);
            if !groups.is_subset(&history.list_recorded_groups(file.id)) {
                history.add_doubts(file.id, &groups, false);
            }
        }
    }
}

fn index_heads(heads: &[(GroupSet, Vec<HeadKey>)]) -> HashMap<HeadKey, GroupSet> {
    let mut groups_by_head: HashMap<_, GroupSet> = HashMap::default();
    for (groups, keys) in heads {
        for key in keys {
            groups_by_head.entry(*key).or_default().insert_all(groups);
        }
    }
    groups_by_head
}

/// The groups of the content that `file` starts with.
fn find_head_groups(groups_by_head: &HashMap<HeadKey, GroupSet>, file: &Fingerprint) -> GroupSet {
    let mut groups = GroupSet::default();
    let keys = list_head_keys(file).take_while(|_| !groups_by_head.is_empty());
    keys.filter_map(|key| groups_by_head.get(&key))
        .for_each(|it| groups.insert_all(it));
    groups
}
