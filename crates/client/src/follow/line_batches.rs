//! Holds the lines of a poll, which arrive newest first and are returned oldest first.

use crate::ClientError;
use crate::runner::Stop;
use insitu_model::record::Line;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;

/// All batches but the last are in a temporary file. Lines with one time are in one batch.
#[derive(Default)]
pub struct LineBatches {
    file: Option<File>,
    /// Of the batches in `file`.
    byte_ranges: Vec<Range<u64>>,
    /// After a failed write, `last_batch` takes all further lines.
    has_write_error: bool,
    pub last_batch: Vec<Line>,
}

impl LineBatches {
    /// Starts a new batch if the last one has `batch_length` lines.
    pub fn add_line(&mut self, line: Line, batch_length: u64) {
        if self.last_batch.len() as u64 >= batch_length
            && !self.has_write_error
            && (self.last_batch.last()).is_some_and(|last| last.key.time != line.key.time)
        {
            self.has_write_error = self.write_last_batch().is_err();
        }
        self.last_batch.push(line);
    }

    fn write_last_batch(&mut self) -> io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            absent => absent.insert(tempfile::tempfile()?),
        };
        let bytes = postcard::to_vec(&self.last_batch).map_err(io::Error::other)?;
        let start = self.byte_ranges.last().map_or(0, |range| range.end);
        file.write_all_at(&bytes, start)?;
        self.byte_ranges.push(start..start + bytes.len() as u64);
        self.last_batch.clear();
        Ok(())
    }

    /// In the order in which they were added.
    pub fn into_batches(self) -> impl DoubleEndedIterator<Item = Result<Vec<Line>, Stop>> {
        let read_batch = move |range: Range<u64>| -> io::Result<Vec<Line>> {
            let mut bytes = vec![0; (range.end - range.start) as usize];
            let file = self.file.as_ref().ok_or(io::ErrorKind::NotFound)?;
            file.read_exact_at(&mut bytes, range.start)?;
            postcard::from_bytes_exact(&bytes).map_err(io::Error::other)
        };
        let describe_error = |error| {
            Stop::Failed(ClientError::Failed(format!(
                "cannot read a temporary file: {error}"
            )))
        };
        (self.byte_ranges.into_iter())
            .map(move |range| read_batch(range).map_err(describe_error))
            .chain([Ok(self.last_batch)])
    }
}
