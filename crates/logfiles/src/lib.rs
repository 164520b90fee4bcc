//! Finds log files and reads their content across rotation and compression. Knows no log format.
//!
//! A *stream* is one log file with its predecessors. A *generation* is the content that was written between
//! two rotations, wherever it now is. Offsets count uncompressed bytes.

use serde::{Deserialize, Serialize};
use std::path::PathBuf;
use std::sync::Arc;

/// Long-lived: caches what it has learned about unchanged files, so that a listing costs only system calls.
pub struct Catalog {}

#[derive(Clone, Debug)]
pub enum SourcePaths {
    /// Absolute globs. Rotated and compressed siblings are found without being listed.
    Globs(Vec<String>),
    /// Every log file below this directory.
    Directory(PathBuf),
}

#[derive(Debug, thiserror::Error)]
#[error("invalid glob {glob:?}: {cause}")]
pub struct GlobError {
    pub glob: String,
    pub cause: String,
}

impl Catalog {
    /// `cache_directory` holds decompression checkpoints and other facts that can be computed again.
    pub fn new(_sources: Vec<SourcePaths>, _cache_directory: Option<PathBuf>) -> Result<Catalog, GlobError> {
        todo!()
    }

    /// A consistent view of all streams, with each piece of content once and each length fixed.
    pub fn list(&self) -> Listing {
        todo!()
    }

    /// Deletes cache files of generations that `listing` lacks, and returns the size of the others.
    pub fn prune_cache(&self, _listing: &Listing) -> u64 {
        todo!()
    }
}

pub struct Listing {
    pub streams: Vec<Stream>,
    /// Files and directories that could not be listed or identified.
    pub problems: Vec<Problem>,
}

pub struct Problem {
    pub path: PathBuf,
    /// Microseconds since the Unix epoch, if known.
    pub modified: Option<i64>,
    pub error: ReadError,
}

pub struct Stream {
    pub source_index: usize,
    /// The name without rotation and compression suffixes.
    pub path: PathBuf,
    /// Oldest first.
    pub generations: Vec<Arc<Generation>>,
}

pub struct Generation {
    /// Unique on the node, and the same across rotation, compression, growth and restarts.
    pub id: u64,
    /// Where the content was when it was listed.
    pub path: PathBuf,
    /// Microseconds since the Unix epoch.
    pub modified: i64,
    /// The uncompressed length. `None` for a compressed file that was never read to its end.
    pub length: Option<u64>,
    /// The size of the file.
    pub file_size: u64,
    pub is_compressed: bool,
    /// The offset after a leading hole of NUL bytes, usually 0.
    pub start: u64,
}

impl Generation {
    pub fn open_reader(self: &Arc<Self>) -> ContentReader {
        todo!()
    }

    /// Whether the content before the mark's offset is still what was marked. Needs no read if the file has
    /// not changed since the last check, for compressed files also after a restart.
    pub fn has_mark(self: &Arc<Self>, _mark: &ContentMark) -> bool {
        todo!()
    }

    /// Whether a read at any offset is cheap: the file is plain, or has checkpoints.
    pub fn is_seekable(&self) -> bool {
        todo!()
    }
}

/// An offset and a hash of the bytes just before it, which an index stores to recognise its content.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ContentMark {
    pub offset: u64,
    hash: u64,
}

/// One thread's cursor. It follows the content if the file is renamed, copied or compressed meanwhile.
pub struct ContentReader {}

impl ContentReader {
    /// Fills `buffer` from `offset`, and returns less only at the listed end of the content, or before damage,
    /// which the next read reports. Never returns bytes of other content. Ascending reads of a compressed file
    /// continue one decoder, and reading one from start to end stores its checkpoints in the cache directory.
    pub fn read_at(&mut self, _offset: u64, _buffer: &mut [u8]) -> Result<usize, ReadError> {
        todo!()
    }

    /// Marks the content before `offset`. Cheap just after a read that passed `offset`.
    pub fn create_mark(&mut self, _offset: u64) -> Result<ContentMark, ReadError> {
        todo!()
    }
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum ReadError {
    #[error("unreadable: {0}")]
    Unreadable(String),
    #[error("damaged: {0}")]
    Damaged(String),
    #[error("deleted or truncated during the query")]
    Gone,
}
