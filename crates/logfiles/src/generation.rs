//! The content that was written between two rotations, as one listing saw it.

use crate::access::{Access, GroupSet};
use crate::cache::Cache;
use crate::catalog::SharedCatalog;
use crate::decode::{Checkpoints, Compression, MAX_SMALL_CONTENT_LENGTH};
use crate::error::ReadError;
use crate::file::LogFile;
use crate::fingerprint::Fingerprint;
use crate::mark::{ContentMark, MARK_LENGTH};
use crate::mounts::RemoteMount;
use crate::reader::ContentReader;
use insitu_streams::write_history::WriteHistory;
use std::path::PathBuf;
use std::sync::{Arc, Weak};

/// Holds no descriptor. Its readers follow rotation for as long as its [`Catalog`](crate::Catalog) exists.
#[derive(Clone, Debug)]
pub struct Generation {
    /// Unique on the node, and the same across rotation, compression, growth and restarts.
    pub id: u64,
    /// The source whose options apply. The files of one stream can have different ones.
    pub source_index: usize,
    /// Where the content was when it was listed.
    pub path: PathBuf,
    /// Microseconds since the Unix epoch.
    pub modified: i64,
    /// The uncompressed length. `None` for a compressed file that was never read to its end, or is damaged.
    pub length: Option<u64>,
    /// The size of the file.
    pub file_size: u64,
    pub is_compressed: bool,
    /// The content is the text of a binary log, such as systemd's journal. `modified` and `file_size` are those of that text.
    pub is_binary: bool,
    /// The offset after a leading hole of NUL bytes, usually 0.
    pub start: u64,
    /// When the content was written, as far as the catalog has seen it grow.
    pub write_history: Arc<WriteHistory>,
    /// Changes when the file is rewritten, which invalidates all its marks. Usually 0.
    pub(crate) revision: u64,
    pub(crate) access: Access,
    /// Those of the limited user whose listing this is part of. Readers follow the content only within them.
    pub(crate) reader_groups: Option<Arc<GroupSet>>,
    pub(crate) real_path: PathBuf,
    pub(crate) remote_mount: Option<RemoteMount>,
    pub(crate) fingerprint: Arc<Fingerprint>,
    pub(crate) cache: Arc<Cache>,
    pub(crate) catalog: Weak<SharedCatalog>,
}

impl Generation {
    pub fn open_reader(self: &Arc<Self>) -> ContentReader {
        ContentReader::new(self.clone())
    }

    /// The same generation, with its length if a reader has decoded it to its end since the listing.
    pub fn refresh_length(self: &Arc<Self>) -> Arc<Generation> {
        match (self.length, self.fingerprint.get_length()) {
            (None, length @ Some(_)) => Arc::new(Generation {
                length,
                ..Generation::clone(self)
            }),
            _ => self.clone(),
        }
    }

    /// The same generation as it was when it had `length`. Its readers end there, but later marks still hold.
    pub fn limit_length(self: &Arc<Self>, length: Option<u64>) -> Arc<Generation> {
        match length.is_some() && (self.length.is_none() || length < self.length) {
            true => Arc::new(Generation {
                length,
                ..Generation::clone(self)
            }),
            false => self.clone(),
        }
    }

    /// Whether the content before the mark's offset is still what was marked. False past the listed length.
    /// Needs no read if the file has only grown since the last check, for compressed files also after a restart.
    pub fn has_mark(self: &Arc<Self>, mark: &ContentMark) -> bool {
        self.has_mark_with_progress(mark, &|| ())
    }

    /// Whether [`Generation::has_mark`] would decode an archive from its start, or from a distant checkpoint.
    pub fn needs_pass_for(&self, mark: &ContentMark) -> bool {
        let mark = mark.toggle_revision(self.revision);
        self.is_compressed && !self.is_seekable() && self.fingerprint.look_up_mark(&mark).is_none()
    }

    /// Like [`Generation::has_mark`], and calls `report_progress` often if that takes a pass over an archive.
    pub fn has_mark_with_progress(
        self: &Arc<Self>,
        mark: &ContentMark,
        report_progress: &dyn Fn(),
    ) -> bool {
        self.fingerprint
            .look_up_mark(&mark.toggle_revision(self.revision))
            .unwrap_or_else(|| {
                // With checkpoints, the file's other marks cost a short read each instead of a pass each.
                let is_readable = self.run_checkpoint_pass(report_progress).is_ok();
                let mut reader = self.open_reader();
                while reader.step_toward(mark.offset.saturating_sub(MARK_LENGTH as u64)) == Ok(true)
                {
                    report_progress();
                }
                is_readable && reader.has_mark(mark)
            })
    }

    /// The mark at the end of the content, for [`Generation::has_end_mark`] of this or any other generation.
    pub fn get_end_mark(&self) -> Option<ContentMark> {
        (self.fingerprint.get_end_mark()).filter(|mark| Some(mark.offset) == self.length)
    }

    /// Whether the content has the bytes that another one had at its end.
    pub fn has_end_mark(self: &Arc<Self>, mark: &ContentMark, report_progress: &dyn Fn()) -> bool {
        self.has_mark_with_progress(&mark.toggle_revision(self.revision), report_progress)
    }

    /// The file's `ctime`, in microseconds since the Unix epoch.
    pub fn get_change_time(&self) -> i64 {
        self.fingerprint.stamp.changed.div_euclid(1000)
    }

    /// Whether `touch` may have set the modification time after the last write.
    pub fn may_be_touched(&self) -> bool {
        self.fingerprint.stamp.has_equal_times
    }

    /// When the file was created, in microseconds since the Unix epoch, if its file system records that.
    pub fn get_birth_time(&self) -> Option<i64> {
        (self.fingerprint.stamp.born).map(|time| time.div_euclid(1000))
    }

    /// Whether the file is on a network or FUSE mount.
    pub fn is_remote(&self) -> bool {
        self.remote_mount.is_some()
    }

    /// The device and the inode of the file.
    pub fn get_file_id(&self) -> (u64, u64) {
        self.fingerprint.stamp.get_file_id()
    }

    /// The CRC-32 of the whole content, if the file is a gzip file of one member whose length is known.
    pub fn read_content_checksum(&self) -> Option<u32> {
        let length =
            (self.length).filter(|_| self.fingerprint.compression == Some(Compression::Gzip))?;
        let file = LogFile::open_on_mount(&self.real_path, self.remote_mount.as_ref()).ok()?;
        let mut trailer = [[0; 4]; 2];
        file.read_at(self.file_size.checked_sub(8)?, trailer.as_flattened_mut())
            .ok()?;
        let [checksum, member_length] = trailer.map(u32::from_le_bytes);
        (member_length == length as u32 && self.fingerprint.matches(&file).ok()?)
            .then_some(checksum)
    }

    /// Decodes a compressed file to its end, where its damage shows.
    pub fn check_archive(self: &Arc<Self>) -> Result<(), ReadError> {
        if self.is_compressed {
            self.open_reader().decode_to_end(&|| ())?;
        }
        (self.fingerprint.get_damage()).map_or(Ok(()), |cause| Err(ReadError::Damaged(cause)))
    }

    /// Whether [`Generation::build_checkpoints`] would read the file.
    pub fn needs_checkpoints(&self) -> bool {
        let end = self.fingerprint.decoded_end.lock();
        self.fingerprint
            .compression
            .is_some_and(Compression::allows_checkpoints)
            && self.cache.is_enabled()
            && end.as_ref().is_none_or(|end| {
                end.checkpoints == Checkpoints::Absent && end.mark.offset > MAX_SMALL_CONTENT_LENGTH
            })
    }

    /// Whether a reader holds a part of the memory that the decoders of all formats but gzip share.
    pub fn needs_decoder_memory(&self) -> bool {
        self.is_compressed && self.fingerprint.compression != Some(Compression::Gzip)
    }

    /// Whether a reader returns LF for a lone CR at `offset`.
    pub fn translates_line_ends(&self, offset: u64) -> bool {
        offset < self.fingerprint.cr_lines_end
    }

    /// Whether a read at any offset is cheap: the file is plain, small, or has dense checkpoints.
    pub fn is_seekable(&self) -> bool {
        let end = self.fingerprint.decoded_end.lock();
        !self.is_compressed
            || end.as_ref().is_some_and(|end| {
                end.checkpoints == Checkpoints::Dense || end.mark.offset <= MAX_SMALL_CONTENT_LENGTH
            })
    }

    /// Stores the checkpoints of a gzip or zstd file, by one pass over it. Does nothing for other files, or without a cache directory.
    pub fn build_checkpoints(self: &Arc<Self>) -> Result<(), ReadError> {
        self.run_checkpoint_pass(&|| ())
    }

    fn run_checkpoint_pass(self: &Arc<Self>, report_progress: &dyn Fn()) -> Result<(), ReadError> {
        if !self.needs_checkpoints() {
            return Ok(());
        }
        self.open_reader().decode_to_end(report_progress)
    }
}
