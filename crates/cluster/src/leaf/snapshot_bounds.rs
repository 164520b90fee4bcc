//! Lets a resumed query read the snapshot of its first coordinator again.
//!
//! A new event moves a trace in the order of an export, a new match changes which context lines were returned, a new
//! line makes an earlier event match, and a rename changes what `path:` matches. So the node saves the lengths and paths
//! of its files under their hash, which the client carries. They are in the state directory, since a restart is one cause
//! of a resumption.

use super::Leaf;
use super::file_lists::MAX_UNLISTED_LIMIT;
use crate::state_file::{decode_state_file, encode_state_file};
use insitu_model::request::Operation;
use insitu_model::store::SnapshotBounds;
use insitu_protocol::runtime::{JobKind, run_blocking};
use insitu_trust::{Visibility, write_atomically};
use serde::de::DeserializeOwned;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};
use xxhash_rust::xxh3::xxh3_64;

const DIRECTORY_NAME: &str = "snapshot-bounds";
/// For searches without context or `path:`, which rarely need their bounds and so must not evict others.
const SEARCH_DIRECTORY_NAME: &str = "search-bounds";
const MAX_DIRECTORY_BYTES: u64 = 8 << 20;
/// A file takes a multiple of this.
const BLOCK_BYTES: u64 = 4 << 10;
/// Up to this `limit`, results come in one page unless they are large. Their bounds would evict those of exports.
const MAX_UNSAVED_TRACE_LIMIT: u64 = 128;

impl Leaf {
    fn is_plain_search(&self) -> bool {
        matches!(self.request.operation, Operation::Search { context: 0, .. })
            && self.request.options.follower_id.is_none()
            && !self.has_path_test()
    }

    fn get_bounds_path(&self, hash: u64) -> Option<PathBuf> {
        let directory = self.resources.config.state_directory.as_ref()?;
        let name = match self.is_plain_search() {
            true => SEARCH_DIRECTORY_NAME,
            false => DIRECTORY_NAME,
        };
        Some(directory.join(name).join(format!("{hash:016x}")))
    }

    /// Starts saving the snapshot's bounds, and returns their hash. `None` if a resumption does not need them.
    pub(super) fn save_bounds(&self) -> Option<u64> {
        let limit = self.request.options.limit;
        let is_needed = match self.request.operation {
            Operation::Search { context: 1.., .. } => true,
            Operation::Search { .. } if self.request.options.follower_id.is_some() => false,
            _ if self.is_plain_search() => limit.is_none_or(|limit| limit > MAX_UNLISTED_LIMIT),
            _ => limit.is_none_or(|limit| limit > MAX_UNSAVED_TRACE_LIMIT),
        };
        let bytes = is_needed.then(|| encode_state_file(&self.get_snapshot().get_bounds()))?;
        let hash = xxh3_64(&bytes);
        if let Some(late_lines) = self.get_late_lines() {
            self.save_snapshot_state(self.get_late_lines_key(hash), encode_state_file(late_lines))?;
        }
        self.save_snapshot_state(hash, bytes).map(|()| hash)
    }

    /// Starts saving `bytes` under `hash`. `None` without a state directory.
    pub(super) fn save_snapshot_state(&self, hash: u64, bytes: Vec<u8>) -> Option<()> {
        let path = self.get_bounds_path(hash)?;
        let runtime = self.resources.runtime.clone();
        self.resources.spawn(async move {
            let write = move || write_bounds(&path, &bytes);
            if let Ok(Err(error)) =
                run_blocking(&*runtime, JobKind::Store(Arc::default()), write).await
            {
                tracing::debug!(%error, "cannot save the bounds of a snapshot");
            }
        });
        Some(())
    }

    pub(super) fn load_snapshot_state<T: DeserializeOwned>(&self, hash: u64) -> Option<T> {
        decode_state_file(&fs::read(self.get_bounds_path(hash)?).ok()?)
    }

    /// Those of the first snapshot with their hash, if the query is resumed and the node still has them.
    pub(super) fn load_bounds(&self) -> Option<(u64, SnapshotBounds)> {
        self.start.parameters.first_started?;
        let digest = self.resume.as_ref()?.lost.file_digests.get(&self.node)?;
        let hash = digest.bounds_hash?;
        Some((hash, self.load_snapshot_state(hash)?))
    }
}

/// Also removes the oldest siblings of `path` that exceed [`MAX_DIRECTORY_BYTES`].
pub(super) fn write_bounds(path: &Path, bytes: &[u8]) -> io::Result<()> {
    write_atomically(path, bytes, Visibility::Private, false).map_err(io::Error::other)?;
    let describe_entry = |entry: fs::DirEntry| {
        let metadata = entry.metadata().ok()?;
        let name = entry.file_name().into_string().ok()?;
        let is_own_file = name.len() == 16 && u64::from_str_radix(&name, 16).is_ok();
        is_own_file.then_some((metadata.modified().ok()?, metadata.len(), entry.path()))
    };
    let entries = fs::read_dir(path.with_file_name(""))?.flatten();
    let mut files = Vec::from_iter(entries.filter_map(describe_entry));
    files.sort_unstable();
    let mut byte_count = 0;
    for (_, length, path) in files.into_iter().rev() {
        byte_count += length.max(1).next_multiple_of(BLOCK_BYTES);
        if byte_count > MAX_DIRECTORY_BYTES {
            fs::remove_file(path)?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn oldest_bounds_are_removed_past_the_size_limit() {
        let directory = tempfile::tempdir().unwrap();
        let paths = [0, 1, 2].map(|hash| directory.path().join(format!("{hash:016x}")));
        for path in &paths {
            write_bounds(path, &vec![0; MAX_DIRECTORY_BYTES as usize / 2]).unwrap();
        }
        assert_eq!(paths.map(|path| path.exists()), [false, true, true]);
    }
}
