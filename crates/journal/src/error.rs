//! Why a file or one of its entries cannot be decoded.

use std::io;

#[derive(Debug, thiserror::Error)]
pub enum JournalError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(
        "its incompatible_flags {0:#x} are of a journal format that this release does not support"
    )]
    UnknownFormat(u32),
    #[error("{0}")]
    Damaged(&'static str),
    #[error("an entry exceeds the limit of {} MiB", crate::MAX_LINE_BYTES >> 20)]
    TooLarge,
    /// The input is another journal file than the one that the table describes.
    #[error("the journal file has been replaced")]
    Replaced,
}

pub(crate) type Result<T> = std::result::Result<T, JournalError>;
