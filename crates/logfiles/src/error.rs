//! Why a source is invalid, or content cannot be read.

use std::io;
use std::path::PathBuf;

#[derive(Debug, thiserror::Error)]
#[error("invalid glob {glob:?}: {cause}")]
pub struct GlobError {
    pub glob: String,
    pub cause: String,
}

/// A file or directory whose content is missing from a listing.
#[derive(Clone, Debug)]
pub struct Problem {
    pub path: PathBuf,
    /// Microseconds since the Unix epoch, if known.
    pub modified: Option<i64>,
    pub error: ReadError,
}

/// A file that may hold logs and is not read. Unlike a [`Problem`], it is not known to be one of a source's logs.
#[derive(Clone, Debug)]
pub struct SkippedFile {
    pub path: PathBuf,
    /// Completes the sentence "the file is not read, because".
    pub cause: &'static str,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    #[error("unreadable: {0}")]
    Unreadable(String),
    #[error("damaged: {0}")]
    Damaged(String),
    #[error("deleted or truncated during the query")]
    Gone,
}

impl From<io::Error> for ReadError {
    fn from(error: io::Error) -> ReadError {
        match error.kind() {
            io::ErrorKind::NotFound | io::ErrorKind::StaleNetworkFileHandle => ReadError::Gone,
            _ => ReadError::Unreadable(error.to_string()),
        }
    }
}
