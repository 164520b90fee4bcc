//! Decodes a file of systemd's journal, as <https://systemd.io/JOURNAL_FILE_FORMAT/> specifies it. This crate opens no file.
//!
//! A file's *text* has one line of JSON for each entry, with the values of `journalctl --all -o json`. The text only grows
//! while journald appends to the file, although the file's own bytes change everywhere. Offsets in the text are event IDs, so
//! its format must never change.
//!
//! 1. [`Header::read`] fixes the number of entries. journald counts an entry only after it has written it.
//! 2. [`EntryTable::extend`] decodes the new entries once. It records their offsets in the text, and each [`Loss`].
//! 3. A [`TextReader`] then returns any range of the text.

mod entry_arrays;
mod error;
mod header;
mod input;
mod jenkins;
mod json;
mod line;
mod losses;
mod payload;
mod rate_limit;
mod reader;
mod table;

pub use error::JournalError;
pub use header::{Header, SIGNATURE};
pub use input::ReadAt;
pub use line::MAX_LINE_BYTES;
pub use losses::{Loss, LossCause};
pub use rate_limit::RateLimit;
pub use reader::TextReader;
pub use table::EntryTable;

/// Microseconds since the Unix epoch.
pub type Micros = i64;
