//! Keeps the identities of content that no listing has, but that can return: a file that has left all sources, and content
//! that may have moved to a file that the agent may not read.

use super::{Identity, take_orphan};
use crate::access::GroupHistory;
use crate::copies::{ContentComparer, MODIFICATION_TIME_RESOLUTION, ObservedFile};
use crate::discovery::StreamFiles;
use crate::names::NameRank;
use crate::observe::Observation;
use crate::stamp::{FileId, Stamp};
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

    /// The identity outside `taken_ids` whose content `file` of `stream` has. `indexes` is from [`Self::index_files`].
    pub fn find_identity(
        &self,
        indexes: &HashMap<FileId, Vec<usize>>,
        taken_ids: &HashSet<u64>,
        file: ObservedFile<'_>,
        stream: &StreamFiles,
        comparer: &impl ContentComparer,
    ) -> Option<Identity> {
        let stamp = file.fingerprint.stamp;
        let is_same_file = |identity: &&Identity| {
            let earlier = &identity.fingerprint;
            // A file that is created within the clock tick of the last change can reuse the inode.
            let is_older =
                |birth_time| birth_time < earlier.stamp.changed + i64::from(earlier.is_settled);
            earlier.get_used_size() <= file.fingerprint.get_used_size()
                && (comparer.read_birth_time(&file.member.real_path))
                    .map_or(earlier.stamp.modified == stamp.modified, is_older)
        };
        // A compressor keeps the modification time.
        let is_candidate = |candidate: &Stamp| {
            candidate.get_file_id() == stamp.get_file_id()
                || (candidate.modified == stamp.modified && file.member.rank != NameRank::Live)
        };
        let indexes = indexes.get(&stamp.get_file_id()).into_iter().flatten();
        let unlisted = indexes
            .map(|&index| &self.unlisted[index])
            .filter(is_same_file)
            .map(|identity| {
                let mut identity = identity.clone();
                Arc::make_mut(&mut identity.fingerprint).restore_head(file.fingerprint);
                identity
            });
        let unreadable = (self.unreadable.iter())
            .filter(|entry| entry.candidates.iter().any(is_candidate))
            .map(|entry| entry.identity.clone());
        let may_have_moved = |it: &Identity| {
            !taken_ids.contains(&it.id) && it.may_have_moved_to(file, stream, comparer)
        };
        take_orphan(
            &mut unlisted.chain(unreadable).collect(),
            file,
            may_have_moved,
            comparer,
        )
    }

    pub fn remove_identities(&mut self, ids: &HashSet<u64>) {
        if !ids.is_empty() {
            Arc::make_mut(&mut self.unlisted).retain(|identity| !ids.contains(&identity.id));
            Arc::make_mut(&mut self.unreadable).retain(|entry| !ids.contains(&entry.identity.id));
        }
    }

    /// Adds those `orphans` whose inode `observation` lacks or cannot read, unless their content alone gives them the same ID, times
    /// and groups again.
    pub fn add_unlisted(
        &mut self,
        orphans: &[Identity],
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
        for orphan in orphans {
            if (groups.is_in_named_group(orphan.id) || !orphan.fingerprint.is_distinctive())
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
    /// content. `stream_keys` is by the ID of an orphan.
    pub fn update_unreadable(
        &mut self,
        orphans: &[Identity],
        stream_keys: &HashMap<u64, Arc<OsStr>>,
        observation: &Observation,
    ) {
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
        entries.extend(orphans.iter().filter_map(|orphan| {
            Some(UnreadableIdentity {
                stream_key: stream_keys.get(&orphan.id)?.clone(),
                identity: orphan.clone(),
                candidates: Vec::new(),
            })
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
