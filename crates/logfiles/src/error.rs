//! Why a source is invalid, or content cannot be read.

use crate::access::Access;
use std::io;
use std::path::PathBuf;

#[derive(Debug, thiserror::Error)]
#[error("invalid glob {glob:?}: {cause}")]
pub struct GlobError {
    pub glob: String,
    pub cause: String,
}

#[derive(Debug, thiserror::Error)]
pub enum CatalogError {
    #[error(transparent)]
    Glob(#[from] GlobError),
    #[error(transparent)]
    Format(#[from] insitu_formats::FormatError),
    #[error("cannot read {}, which has the logs' access groups and write times: {error}; the agent's user must own the state directory and its files", path.display())]
    UnreadableState { path: PathBuf, error: io::Error },
}

/// A file or directory whose content is missing from a listing.
#[derive(Clone, Debug)]
pub struct Problem {
    /// Empty if a limited user may not see it.
    pub path: PathBuf,
    /// Microseconds since the Unix epoch, if known.
    pub modified: Option<i64>,
    pub error: ReadError,
    pub access: Access,
}

impl Problem {
    pub fn get_visible_path(&self) -> Option<String> {
        let path = self.path.to_string_lossy();
        (!path.is_empty()).then(|| path.into_owned())
    }
}

/// A file that may hold logs and is not read. Unlike a [`Problem`], it is not known to be one of a source's logs.
#[derive(Clone, Debug)]
pub struct SkippedFile {
    pub path: PathBuf,
    /// Completes the sentence "the file is not read, because".
    pub cause: &'static str,
    pub access: Access,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ReadError {
    #[error("unreadable: {0}")]
    Unreadable(String),
    #[error("damaged: {0}")]
    Damaged(String),
    #[error("deleted or truncated during the query")]
    Gone,
    /// The content has two readings. The text names the setting that decides it.
    #[error("ambiguous: {0}")]
    Ambiguous(String),
}

impl From<io::Error> for ReadError {
    fn from(error: io::Error) -> ReadError {
        match error.kind() {
            io::ErrorKind::NotFound | io::ErrorKind::StaleNetworkFileHandle => ReadError::Gone,
            _ => ReadError::Unreadable(error.to_string()),
        }
    }
}
