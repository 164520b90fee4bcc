//! Logs in a binary format. The rest of this crate, and so `storage`, sees each as a plain file with its *text*, which only grows.
//!
//! A new format needs a [`BinaryLog`], a variant of [`BinaryFormat`], and a rule by which discovery selects its files.

mod journal;

pub(crate) use journal::names::{JournalScope, parse_journal_rotation};

use crate::access::Access;
use crate::cache::Cache;
use crate::catalog::Listing;
use crate::error::ReadError;
use crate::file::LogFile;
use crate::fingerprint::Fingerprint;
use crate::generation::Generation;
use crate::stamp::Stamp;
use std::any::Any;
use std::fmt::Debug;
use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) enum BinaryFormat {
    Journal,
}

/// The text of one file at one moment, in whole lines.
pub(crate) trait BinaryLog: Any + Debug + Send + Sync {
    /// The same file now that it is at `path` with its own `stamp`. It is `self` if nothing has changed, and `None` if the
    /// file is no longer in this format.
    fn refresh(
        self: Arc<Self>,
        path: &Path,
        stamp: Stamp,
        cache: &Cache,
    ) -> Result<Option<Arc<dyn BinaryLog>>, ReadError>;

    /// The text in `file`, which has been opened by a path and may be another file by now.
    fn create_text_file(self: Arc<Self>, file: Arc<LogFile>) -> Box<dyn TextFile>;

    /// The times of the events that the text lacks or may share with another, each with the cause. The file is at `path`, and
    /// the listing has the binary `files`.
    fn list_losses(&self, path: &Path, files: &[&Generation]) -> Vec<FileLoss>;

    /// Stores in `cache` what saves decoding the file again after a restart, and returns the path of that.
    fn save_table(&self, cache: &Cache) -> Option<PathBuf>;
}

/// The `times`, `error` and `doubt_time` of a [`Loss`].
pub(crate) type FileLoss = (Range<i64>, ReadError, i64);

/// Replaces the methods of [`LogFile`] that have these names.
pub(crate) trait TextFile: Send + Sync {
    /// That of the file, with the length of the text and the time of its last event. It never changes.
    fn get_stamp(&self) -> Stamp;

    /// Fails with [`io::ErrorKind::NotFound`] if the file has other content.
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<usize>;
}

/// Events that a listed file is known to lack, or to share with another.
#[derive(Clone, Debug)]
pub struct Loss {
    pub path: PathBuf,
    /// In microseconds since the Unix epoch.
    pub times: Range<i64>,
    pub error: ReadError,
    pub access: Access,
    doubt_time: i64,
}

impl Loss {
    /// `false` while the silence after a file's last events is too short to suggest the loss. A listing outlasts that.
    pub fn is_due(&self) -> bool {
        self.doubt_time <= crate::observe::read_clock()
    }
}

pub(crate) fn open_text(log: &Arc<dyn BinaryLog>, file: Arc<LogFile>) -> Arc<LogFile> {
    file.wrap_text(log.clone().create_text_file(file.clone()))
}

impl BinaryFormat {
    /// The fingerprint of the text of the file at `path`, which has `stamp`. `known` is an earlier one of that inode. `None` if
    /// it is a plain file that only has the name of this format.
    pub fn read_fingerprint(
        self,
        path: &Path,
        stamp: Stamp,
        known: Option<&Arc<Fingerprint>>,
        cache: &Cache,
    ) -> Result<Option<Arc<Fingerprint>>, ReadError> {
        let known_log = known.and_then(|known| known.binary_log.as_ref());
        let log = match (known_log, self) {
            (Some(log), _) => log.clone().refresh(path, stamp, cache)?,
            (None, BinaryFormat::Journal) => journal::open_journal(path, cache)?,
        };
        let Some(log) = log else {
            return Ok(None);
        };
        if known_log.is_some_and(|known| Arc::ptr_eq(known, &log)) {
            return Ok(known.cloned());
        }
        let file = open_text(&log, LogFile::open(path)?);
        let mut fingerprint = Fingerprint::read(&file, known.map(|known| &**known))?;
        (fingerprint.is_settled, fingerprint.binary_log) = (true, Some(log));
        if known.is_none() {
            cache.mark_dirty();
        }
        Ok(Some(Arc::new(fingerprint)))
    }
}

impl Listing {
    pub(crate) fn update_losses(&mut self) {
        self.losses.clear();
        let files = self.streams.iter().flat_map(|stream| &stream.generations);
        let files = Vec::from_iter(files.map(Arc::as_ref).filter(|file| file.is_binary));
        for file in &files {
            let logs = file.fingerprint.binary_log.iter();
            let losses = logs.flat_map(|log| log.list_losses(&file.path, &files));
            self.losses
                .extend(losses.map(|(times, error, doubt_time)| Loss {
                    doubt_time,
                    path: file.path.clone(),
                    times,
                    error,
                    access: file.access.clone(),
                }));
        }
    }
}
