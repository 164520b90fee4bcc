//! Finds log files and reads their content across rotation and compression. Knows no log format.
//!
//! A *stream* is one log file with its predecessors. A *generation* is the content that was written between
//! two rotations, wherever it now is. Offsets count uncompressed bytes.
//!
//! [`Catalog::list`] takes these steps:
//!
//! 1. `discovery` expands each source's `pattern`, and groups the files into streams by their `names`.
//! 2. `fingerprint` identifies the content of each file whose `stamp` has changed.
//! 3. `copies` drops the files whose content another file of the stream holds too.
//! 4. `catalog` repeats this for each stream in which a file was renamed meanwhile.
//! 5. `identity` gives each remaining file the ID that its content had before, or a new one.
//!
//! A `cursor` reads one file, through `decode` if it is compressed, and checks after each read that the file
//! still has its fingerprint. If not, the [`ContentReader`] lists again and continues where the content went.
//! `cache` keeps fingerprints, IDs and gzip checkpoints across restarts.

mod cache;
mod catalog;
mod copies;
mod cursor;
mod decode;
mod discovery;
mod error;
mod file;
mod fingerprint;
mod generation;
mod identity;
mod links;
mod mark;
mod names;
mod pattern;
mod reader;
mod service;
mod stamp;
mod stream;

pub use catalog::{Catalog, Listing};
pub use discovery::MAX_FILE_COUNT;
pub use error::{GlobError, Problem, ReadError};
pub use generation::Generation;
pub use mark::ContentMark;
pub use pattern::SourcePaths;
pub use reader::ContentReader;
pub use stamp::Stamp;
pub use stream::Stream;
