//! A file of systemd's journal as a [`BinaryLog`]. `insitu-journal` decodes it.

mod losses;
pub(super) mod names;
mod rate_limits;
mod stored_table;

use super::{BinaryLog, FileLoss, TextFile};
use crate::cache::Cache;
use crate::error::ReadError;
use crate::file::LogFile;
use crate::generation::Generation;
use crate::stamp::Stamp;
use insitu_journal::{EntryTable, Header, JournalError, ReadAt, SIGNATURE, TextReader};
use insitu_scheduler::get_current_work;
use parking_lot::Mutex;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

#[derive(Debug)]
struct JournalFile {
    table: Arc<EntryTable>,
    /// The file's own.
    stamp: Stamp,
    /// journald will not write to the file again. Otherwise it can do so without changing `stamp`.
    is_final: bool,
    /// `stamp` proves that a final file is unchanged.
    is_settled: bool,
    /// A reader has found that the file no longer agrees with `table`.
    is_stale: AtomicBool,
}

struct JournalText {
    journal: Arc<JournalFile>,
    file: Arc<LogFile>,
    reader: Mutex<TextReader>,
}

impl ReadAt for LogFile {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        LogFile::read_at(self, offset, buffer)
    }
}

/// `None` if the file at `path` is text.
pub(super) fn open_journal(
    path: &Path,
    cache: &Cache,
) -> Result<Option<Arc<dyn BinaryLog>>, ReadError> {
    Ok(read_journal(path, None, cache)?.map(|journal| journal as _))
}

/// Decodes only the entries that `known` lacks, and returns it if there are none.
fn read_journal(
    path: &Path,
    known: Option<&Arc<JournalFile>>,
    cache: &Cache,
) -> Result<Option<Arc<JournalFile>>, ReadError> {
    let file = LogFile::open(path)?;
    let Some(header) = read_header(&file)? else {
        return Ok(None);
    };
    // journald marks a file as archived last, so a stamp that is taken after that is final.
    let stamp = file.get_stamp()?;
    let is_settled = stamp.is_settled();
    let is_final = header.is_archived || path.as_os_str().as_encoded_bytes().ends_with(b"~");
    let is_stale = known.is_some_and(|known| known.is_stale.load(Relaxed));
    let known = known.filter(|known| {
        !is_stale
            && known.stamp.get_file_id() == stamp.get_file_id()
            && known.table.get_header().can_precede(&header)
            && (!known.is_final || known.is_settled && known.stamp.has_same_write(&stamp))
    });
    let table = match known {
        Some(known) if *known.table.get_header() != header => {
            extend_table(&known.table, &file, header, path)?.into()
        }
        Some(known) if !is_final && !known.is_final => return Ok(Some(known.clone())),
        Some(known) => known.table.clone(),
        None => match stored_table::load_table(cache, &header, &stamp).filter(|_| !is_stale) {
            Some(table) => table.into(),
            None => {
                stored_table::remove_table(cache, &header, &stamp);
                extend_table(&EntryTable::new(header), &file, header, path)?.into()
            }
        },
    };
    Ok(Some(Arc::new(JournalFile {
        table,
        stamp,
        is_final,
        is_settled,
        is_stale: false.into(),
    })))
}

/// `None` if `file` is text.
fn read_header(file: &LogFile) -> Result<Option<Header>, ReadError> {
    match Header::read(file) {
        Ok(header) => Ok(Some(header)),
        Err(JournalError::Io(error)) => Err(error.into()),
        Err(error @ JournalError::Damaged(_)) => {
            let mut bytes = [0; 512];
            let length = file.read_at(0, &mut bytes)?;
            let bytes = &bytes[..length];
            let is_text = !bytes.starts_with(&SIGNATURE) && !bytes.contains(&0);
            (is_text.then_some(None)).ok_or_else(|| ReadError::Damaged(error.to_string()))
        }
        Err(error) => Err(ReadError::Unreadable(error.to_string())),
    }
}

/// `known`, with the further entries of `file`, which has `header` and is at `path`.
fn extend_table(
    known: &EntryTable,
    file: &LogFile,
    header: Header,
    path: &Path,
) -> Result<EntryTable, ReadError> {
    let limits = rate_limits::RateLimits::load_cached(path);
    let work = get_current_work().unwrap_or_default();
    let extend = |header| {
        let mut table = known.clone();
        table.extend(
            file,
            header,
            |unit, time| limits.get_limit(unit, time),
            || work.report_progress(),
        )?;
        Ok(table)
    };
    let table: EntryTable = extend(header)?;
    if !table.has_skipped_entry(known.get_entry_count()) {
        return Ok(table);
    }
    // A header that is read while journald writes it can count too many entries.
    match read_header(file)?.filter(|later| later.file_id == header.file_id) {
        Some(later) if later == header => Ok(table),
        Some(later) if later.entry_count >= known.get_entry_count() => extend(later),
        _ => Err(ReadError::Gone),
    }
}

impl BinaryLog for JournalFile {
    fn refresh(
        self: Arc<Self>,
        path: &Path,
        stamp: Stamp,
        cache: &Cache,
    ) -> Result<Option<Arc<dyn BinaryLog>>, ReadError> {
        if self.is_final && self.is_settled && self.stamp == stamp && !self.is_stale.load(Relaxed) {
            return Ok(Some(self));
        }
        Ok(read_journal(path, Some(&self), cache)?.map(|journal| journal as _))
    }

    fn create_text_file(self: Arc<Self>, file: Arc<LogFile>) -> Box<dyn TextFile> {
        Box::new(JournalText {
            reader: TextReader::new(self.table.clone()).into(),
            journal: self,
            file,
        })
    }

    fn list_losses(&self, path: &Path, files: &[&Generation]) -> Vec<FileLoss> {
        losses::list_losses(self, path, files)
    }

    fn save_table(&self, cache: &Cache) -> Option<PathBuf> {
        (self.is_final && !self.is_stale.load(Relaxed))
            .then(|| stored_table::save_table(cache, &self.table, &self.stamp))?
    }
}

impl TextFile for JournalText {
    fn get_stamp(&self) -> Stamp {
        let JournalFile { table, stamp, .. } = &*self.journal;
        Stamp {
            size: table.get_text_length(),
            modified: (table.get_max_time()).map_or(stamp.modified, |it| it.saturating_mul(1000)),
            ..*stamp
        }
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
        let result = self.reader.lock().read_at(&*self.file, offset, buffer);
        result.map_err(|error| match error {
            JournalError::Io(error) => error,
            JournalError::Replaced => io::ErrorKind::NotFound.into(),
            error => {
                self.journal.is_stale.store(true, Relaxed);
                io::Error::new(io::ErrorKind::InvalidData, error)
            }
        })
    }
}
