//! The state file, with all fingerprints, IDs and write times, and the cache directory, with a file of checkpoints for each
//! gzip or zstd file.
//!
//! The state cannot be computed again, so it has a directory of its own and no quota. The cache directory has a copy,
//! where earlier releases read and write it. A file that fails its checksum is absent.

use crate::decode::CheckpointFile;
use crate::error::CatalogError;
use crate::fingerprint::Fingerprint;
use crate::reserved_file::{reserve_space, write_reserved};
use foldhash::HashSet;
use serde::Serialize;
use std::fs;
use std::io::ErrorKind::{NotADirectory, NotFound};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::SystemTime;
use tempfile::NamedTempFile;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const STATE_FILE_NAME: &str = "files.state";
/// A hard link to the state file. An earlier release replaces only the other name, so this one keeps what that release drops.
const STATE_LINK_NAME: &str = "files.last";
/// The seed of the state file's checksum, so that a file of another version fails it.
const STATE_VERSION: u64 = 6;
const CHECKPOINT_EXTENSION: &str = "checkpoints";
const TEMPORARY_EXTENSION: &str = "partial";

#[derive(Debug)]
pub(crate) struct Cache {
    directory: Option<PathBuf>,
    state_directory: Option<PathBuf>,
    is_dirty: AtomicBool,
    change_count: AtomicU64,
    /// The last write to `state_directory` has failed.
    has_failed: AtomicBool,
    pub quota: Quota,
}

/// The number of bytes that may still be written.
#[derive(Clone, Debug)]
pub(crate) struct Quota(Arc<AtomicU64>);

impl Quota {
    pub fn set(&self, bytes: u64) {
        self.0.store(bytes, SeqCst);
    }

    pub fn take(&self, bytes: usize) -> io::Result<()> {
        let result = self
            .0
            .fetch_update(SeqCst, SeqCst, |quota| quota.checked_sub(bytes as u64));
        result
            .map(drop)
            .map_err(|_| io::ErrorKind::QuotaExceeded.into())
    }
}

impl Cache {
    pub fn open(directory: Option<PathBuf>, state_directory: Option<PathBuf>) -> Cache {
        let cache = Cache {
            directory,
            state_directory,
            is_dirty: false.into(),
            change_count: 0.into(),
            has_failed: false.into(),
            quota: Quota(Arc::new(u64::MAX.into())),
        };
        cache.remove_files(TEMPORARY_EXTENSION, |_| true);
        cache
    }

    pub fn is_enabled(&self) -> bool {
        self.directory.is_some()
    }

    /// Notes that something was learned which would be costly or impossible to learn again after a restart.
    pub fn mark_dirty(&self) {
        self.is_dirty.store(true, SeqCst);
        self.change_count.fetch_add(1, SeqCst);
    }

    /// The number of calls of [`Cache::mark_dirty`], which follows each change of an archive's known length.
    pub fn get_change_count(&self) -> u64 {
        self.change_count.load(SeqCst)
    }

    /// The state's own file comes last, so that it is the newer one unless an earlier release has run since.
    fn list_state_paths(&self) -> impl Iterator<Item = PathBuf> {
        let directories = self.directory.iter().chain(&self.state_directory);
        directories.map(|directory| directory.join(STATE_FILE_NAME))
    }

    /// The bytes of the state's own file, and those of its copy if that was modified later. Without a state directory,
    /// the copy is the only file.
    pub fn read_states(&self) -> Result<[Option<Vec<u8>>; 2], CatalogError> {
        // Returns the modification time and the body, unless that time is `max_skipped_time` or earlier.
        let read_state = |directory: &Option<PathBuf>,
                          max_skipped_time: Option<Option<SystemTime>>| {
            let path = directory.as_ref()?.join(STATE_FILE_NAME);
            let modified = path.metadata().and_then(|it| it.modified()).ok();
            if max_skipped_time.is_some_and(|time| modified <= time) {
                return None;
            }
            let bytes = match fs::read(&path) {
                Ok(bytes) => bytes,
                Err(error) if matches!(error.kind(), NotFound | NotADirectory) => return None,
                Err(error) => return Some(Err(CatalogError::UnreadableState { path, error })),
            };
            Some(Ok((modified, verify_body(&bytes)?)))
        };
        let own = read_state(&self.state_directory, None).transpose()?;
        let copy = read_state(&self.directory, own.as_ref().map(|own| own.0)).and_then(Result::ok);
        Ok([own, copy].map(|file| file.map(|(_, body)| body)))
    }

    /// The bytes of the last state that a release after 0.4.0 has written.
    pub fn read_linked_state(&self) -> Option<Vec<u8>> {
        verify_body(&fs::read(self.state_directory.as_ref()?.join(STATE_LINK_NAME)).ok()?)
    }

    /// The bytes for [`Cache::write_state`], if anything was learned since the last call.
    pub fn encode_dirty_state<T: Serialize>(
        &self,
        get_state: impl FnOnce() -> T,
    ) -> Option<Vec<u8>> {
        (self.list_state_paths().next().is_some() && self.is_dirty.swap(false, SeqCst))
            .then(|| postcard::to_vec(&get_state()).ok())?
    }

    pub fn write_state(&self, body: &[u8]) {
        let checksum = encode_checksum(body);
        let write_file = |directory: &Path| {
            let path = directory.join(STATE_FILE_NAME);
            let file = create_temporary_file(&path)?;
            ([&checksum, body].iter()).try_for_each(|bytes| file.as_file().write_all(bytes))?;
            file.persist(&path).map(drop).map_err(io::Error::from)
        };
        let copy_result = self.directory.as_deref().map(|directory| {
            self.quota.take(size_of::<u64>() + body.len())?;
            write_file(directory)
        });
        let result = self.state_directory.as_deref().map(|directory| {
            let path = directory.join(STATE_FILE_NAME);
            write_file(directory)
                .inspect(|()| reserve_space(&path, body.len()))
                .or_else(|error| write_reserved(&path, body, encode_checksum).map_err(|_| error))
                .inspect(|()| link_state(directory))
        });
        let had_failed = self.has_failed.swap(matches!(result, Some(Err(_))), SeqCst);
        if let Some(Err(error)) = &result
            && !had_failed
        {
            tracing::warn!(%error, "cannot store the logs' access groups and write times; a restart would lose the latest");
        }
        if let Some(Err(error)) = result.or(copy_result) {
            tracing::debug!(%error, "cannot store file fingerprints");
            self.mark_dirty();
        }
    }

    /// Makes the last write to the state directory survive a power loss.
    pub fn sync_state(&self) {
        let directory = self.state_directory.iter();
        for path in directory.flat_map(|it| [it.join(STATE_FILE_NAME), it.clone()]) {
            if let Err(error) = fs::File::open(&path).and_then(|file| file.sync_all()) {
                tracing::debug!(path = %path.display(), %error, "cannot sync the state");
            }
        }
    }

    pub fn get_checkpoint_file(&self, fingerprint: &Fingerprint) -> Option<CheckpointFile> {
        (fingerprint.compression).filter(|it| it.allows_checkpoints())?;
        let key = fingerprint.get_archive_key();
        Some(CheckpointFile {
            path: self.get_checkpoint_path(key)?,
            key,
            quota: self.quota.clone(),
        })
    }

    /// Where the checkpoints of the file with `key` are stored, if they can be.
    pub fn get_checkpoint_path(&self, key: u64) -> Option<PathBuf> {
        Some((self.directory.as_ref()?).join(format!("{key:016x}.{CHECKPOINT_EXTENSION}")))
    }

    /// Deletes all other checkpoint files, and returns the size of what the cache still holds.
    pub fn retain_checkpoints(&self, kept_paths: &HashSet<PathBuf>) -> u64 {
        self.remove_files(CHECKPOINT_EXTENSION, |path| !kept_paths.contains(path));
        let entries = self
            .directory
            .iter()
            .flat_map(fs::read_dir)
            .flatten()
            .flatten();
        entries
            .filter_map(|entry| entry.metadata().ok())
            .map(|file| file.len())
            .sum()
    }

    fn remove_files(&self, extension: &str, is_obsolete: impl Fn(&Path) -> bool) {
        let directories = self.directory.iter().chain(&self.state_directory);
        let entries = directories.flat_map(fs::read_dir).flatten().flatten();
        for path in entries.map(|entry| entry.path()) {
            if path.extension().is_some_and(|found| found == extension)
                && has_own_stem(&path)
                && is_obsolete(&path)
                && let Err(error) = fs::remove_file(&path)
            {
                tracing::debug!(path = %path.display(), %error, "cannot delete a cache file");
            }
        }
    }
}

fn link_state(directory: &Path) {
    let link_path = directory.join(STATE_LINK_NAME);
    let _ = fs::remove_file(&link_path);
    if let Err(error) = fs::hard_link(directory.join(STATE_FILE_NAME), link_path) {
        tracing::debug!(%error, "cannot link the state file");
    }
}

fn encode_checksum(body: &[u8]) -> [u8; 8] {
    xxh3_64_with_seed(body, STATE_VERSION).to_le_bytes()
}

fn verify_body(bytes: &[u8]) -> Option<Vec<u8>> {
    let (checksum, body) = bytes.split_first_chunk()?;
    (*checksum == encode_checksum(body)).then(|| body.to_vec())
}

/// Whether `path` is named like a temporary file or a checkpoint file, and not like another program's.
fn has_own_stem(path: &Path) -> bool {
    let stem = path.file_stem().unwrap_or_default().as_encoded_bytes();
    stem.starts_with(b".tmp") || (stem.len() == 16 && stem.iter().all(u8::is_ascii_hexdigit))
}

/// A file that can be renamed to `target`, and is deleted if it is dropped before.
pub(crate) fn create_temporary_file(target: &Path) -> io::Result<NamedTempFile> {
    let directory = target.parent().ok_or(io::ErrorKind::InvalidInput)?;
    fs::create_dir_all(directory)?;
    tempfile::Builder::new()
        .suffix(&format!(".{TEMPORARY_EXTENSION}"))
        .tempfile_in(directory)
}
