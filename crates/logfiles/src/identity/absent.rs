//! Keeps the identities of content that no listing has, but that can return: a file that has left all sources, and content
//! that may have moved to a file that the agent may not read.

use super::succession::{Loss, Orphan};
use super::{Identity, has_dated_head};
use crate::access::GroupHistory;
use crate::fingerprint::Fingerprint;
use crate::observe::Observation;
use crate::stamp::{FileId, MODIFICATION_TIME_RESOLUTION, Stamp};
use foldhash::{HashMap, HashSet};
use serde::{Deserialize, Serialize};
use std::cell::LazyCell;
use std::ffi::OsStr;
use std::path::Path;
use std::sync::Arc;

/// From this number of entries, each new one evicts the oldest.
const EVICTION_THRESHOLD: usize = 1024;

/// Oldest first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct AbsentIdentities {
    /// Without their heads, since most of these files have been deleted. Only the same inode can take one over.
    unlisted: Arc<Vec<Identity>>,
    unreadable: Arc<Vec<UnreadableIdentity>>,
}

#[derive(Clone, Serialize, Deserialize)]
struct UnreadableIdentity {
    identity: Identity,
    stream_key: Arc<OsStr>,
    /// The unreadable files of streams of that name that may have the content.
    candidates: Vec<Stamp>,
}

impl AbsentIdentities {
    pub fn list_ids(&self) -> impl Iterator<Item = u64> + Clone {
        let unreadable = self.unreadable.iter().map(|entry| &entry.identity);
        self.unlisted.iter().chain(unreadable).map(|it| it.id)
    }

    /// Whether an unreadable file has the modification time of the generation `id`, as its archive does, or its size.
    pub fn is_unreadable(&self, id: u64) -> bool {
        self.unreadable.iter().any(|entry| {
            let stamp = entry.identity.fingerprint.stamp;
            let is_alike = |it: &Stamp| it.modified == stamp.modified || it.size == stamp.size;
            entry.identity.id == id && entry.candidates.iter().any(is_alike)
        })
    }

    pub fn index_files(&self) -> HashMap<FileId, Vec<usize>> {
        let mut indexes: HashMap<_, Vec<_>> = HashMap::default();
        for (index, identity) in self.unlisted.iter().enumerate() {
            indexes
                .entry(identity.fingerprint.stamp.get_file_id())
                .or_default()
                .push(index);
        }
        indexes
    }

    /// Those that had the inode of `file`, with its head. `indexes` is from [`Self::index_files`].
    pub(super) fn list_unlisted(
        &self,
        indexes: &HashMap<FileId, Vec<usize>>,
        file: &Fingerprint,
    ) -> impl Iterator<Item = Identity> {
        let indexes = indexes.get(&file.stamp.get_file_id()).into_iter().flatten();
        // A file that is created within the clock tick of the last change can reuse the inode.
        let is_same_file = |identity: &&Identity| {
            let earlier = &identity.fingerprint;
            let is_older = |born| born < earlier.stamp.changed + i64::from(earlier.is_settled);
            file.stamp
                .born
                .map_or(earlier.stamp.modified == file.stamp.modified, is_older)
        };
        indexes
            .map(|&index| &self.unlisted[index])
            .filter(is_same_file)
            .map(|identity| {
                let mut identity = identity.clone();
                Arc::make_mut(&mut identity.fingerprint).restore_head(file);
                identity
            })
    }

    pub(super) fn list_unreadable(&self) -> impl Iterator<Item = Orphan<'_>> {
        (self.unreadable.iter()).map(|it| {
            Orphan::new(
                &it.identity,
                &it.stream_key,
                Loss::MaybeMoved(&it.candidates),
            )
        })
    }

    pub fn remove_identities(&mut self, is_listed: impl Fn(u64) -> bool) {
        if self.list_ids().any(&is_listed) {
            Arc::make_mut(&mut self.unlisted).retain(|identity| !is_listed(identity.id));
            Arc::make_mut(&mut self.unreadable).retain(|entry| !is_listed(entry.identity.id));
        }
    }

    /// Adds those `orphans` whose inode `observation` lacks or cannot read, unless their content alone gives them the same ID, times
    /// and groups again.
    pub(super) fn add_unlisted(
        &mut self,
        orphans: &[&Orphan<'_>],
        observation: &Observation,
        groups: &GroupHistory,
    ) {
        let inodes = LazyCell::new(|| {
            HashSet::from_iter(observation.streams.iter().flat_map(|stream| {
                let inodes = stream.files.members.iter().map(|member| member.inode);
                inodes.filter(|&inode| stream.unidentified_files.iter().all(|it| it.inode != inode))
            }))
        });
        let max_count = EVICTION_THRESHOLD
            .max(self.unlisted.len())
            .max(orphans.len());
        for orphan in orphans.iter().map(|it| it.identity) {
            if (groups.is_in_named_group(orphan.id) || !has_dated_head(&orphan.fingerprint))
                && !inodes.contains(&orphan.fingerprint.stamp.inode)
            {
                Arc::make_mut(&mut self.unlisted).push(Identity {
                    fingerprint: Arc::new(orphan.fingerprint.remove_head()),
                    generation: None,
                    ..orphan.clone()
                });
            }
        }
        if let excess_count @ 1.. = self.unlisted.len().saturating_sub(max_count) {
            Arc::make_mut(&mut self.unlisted).drain(..excess_count);
        }
    }

    /// Keeps those of the earlier entries and of `orphans` whose stream, or one of its name, has an unreadable file that may have their
    /// content.
    pub(super) fn update_unreadable(&mut self, orphans: &[&Orphan<'_>], observation: &Observation) {
        if self.unreadable.is_empty() && orphans.is_empty() {
            return;
        }
        // An `olddir` elsewhere is another stream of the same name.
        let mut files_by_name: HashMap<_, Vec<Stamp>> = HashMap::default();
        for stream in &observation.streams {
            for &file in &stream.unidentified_files {
                files_by_name
                    .entry(stream.files.get_name())
                    .or_default()
                    .push(file);
            }
        }
        let entries = Arc::make_mut(&mut self.unreadable);
        entries.extend(orphans.iter().map(|orphan| UnreadableIdentity {
            stream_key: orphan.stream_key.clone(),
            identity: orphan.identity.clone(),
            candidates: Vec::new(),
        }));
        entries.retain_mut(|entry| {
            let modified = entry.identity.fingerprint.stamp.modified;
            let name = Path::new(&entry.stream_key).file_name().unwrap_or_default();
            let mut candidates = files_by_name.get(name).cloned().unwrap_or_default();
            candidates
                .retain(|it| it.modified >= modified.saturating_sub(MODIFICATION_TIME_RESOLUTION));
            // An unreadable directory can hide the candidates.
            if !candidates.is_empty() || observation.problems.is_empty() {
                entry.candidates = candidates;
            }
            !entry.candidates.is_empty()
        });
        entries.drain(..entries.len().saturating_sub(EVICTION_THRESHOLD));
    }
}
