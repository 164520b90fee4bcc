//! Finds log files and reads their content across rotation and compression. Parses lines only to find the
//! timestamps in bytes that two files share.
//!
//! A *stream* is one log file with its predecessors. A *generation* is the content that was written between
//! two rotations, wherever it now is. Offsets count uncompressed bytes.
//!
//! [`Catalog::list`] takes these steps:
//!
//! 1. `discovery` expands each source's `pattern`, and groups the files into streams by their `names`. It stays out
//!    of the `mounts` that do not respond. It follows symlinks only by `resolve`, and as far as `links` allows.
//! 2. `observe` takes a `fingerprint` of each file whose `stamp` has changed. `screening` drops the files that are no
//!    logs.
//! 3. `consistency` repeats both for each stream in which a file was renamed meanwhile.
//! 4. `reconcile` computes the listing from that observation and the previous state. `identity` decides which files hold
//!    one generation, by `comparison` where samples do not tell, and gives each generation the ID that it had before.
//!    `volumes` finds unmounted volumes.
//!    `access` joins the groups that `discovery` gave each path with those that its content had before.
//!
//! While files only grow, `baseline` replaces these steps, and examines only the files that may have a writer.
//!
//! A `cursor` reads one file, through `decode` if it is compressed, and checks after each read that the file
//! still has its fingerprint. If not, the [`ContentReader`] lists again and continues where the content went.
//! All of this sees a `binary` log, such as systemd's journal, as a plain file with its text.
//! `cache` keeps fingerprints, IDs and gzip checkpoints across restarts.

mod access;
mod baseline;
mod binary;
mod cache;
mod catalog;
mod comparison;
mod config;
mod consistency;
mod cursor;
mod decode;
mod discovery;
mod error;
mod file;
mod fingerprint;
mod generation;
mod hard_links;
#[cfg(test)]
mod histories;
mod identity;
mod kept;
mod links;
mod mark;
mod mounts;
mod names;
mod observe;
mod pattern;
mod reader;
mod reconcile;
mod reserved_file;
mod resolve;
mod screening;
mod service;
mod sharing;
mod stamp;
mod stored_state;
mod stream;
mod volumes;

pub use access::{Access, GroupConfig};
pub use binary::Loss;
pub use catalog::{Catalog, EmptyFile, Listing};
pub use config::{CatalogConfig, CatalogSource, IdentityOptions, Repeats};
pub use discovery::MAX_FILE_COUNT;
pub use error::{CatalogError, GlobError, Problem, ReadError, SkippedFile};
pub use generation::Generation;
pub use identity::{Original, Repetition};
pub use kept::{get_kept_directory, get_original_path};
pub use mark::ContentMark;
pub use names::{has_compression_extension, may_be_log};
pub use pattern::SourcePaths;
pub use reader::ContentReader;
pub use reserved_file::{reserve_space, write_reserved};
pub use resolve::open_trusted_directory;
pub use stamp::Stamp;
pub use stream::Stream;
