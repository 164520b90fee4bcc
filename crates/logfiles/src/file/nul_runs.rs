//! Finds the ends of the NUL bytes that a file starts or ends with.
//!
//! Only reads are used: `SEEK_DATA` and `FS_IOC_FIEMAP` take the inode lock.

pub(crate) mod skipped_holes;

use super::LogFile;
use std::io;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;

const MIN_PADDING_LENGTH: u64 = 64;
const PADDING_READ_LENGTH: u64 = 64 << 10;
/// A leading run of NUL bytes is always read up to this length.
const MIN_SKIPPED_OFFSET: u64 = 256 << 20;
const BLOCK_LENGTH: u64 = 4096;
/// A file system's metadata takes at most the allocated bytes divided by this.
const METADATA_DIVISOR: u64 = 1024;

impl LogFile {
    /// The offset of the NUL bytes that a preallocated file ends with, or `size` if it has only a few.
    /// `previous_offset` is the last result for this size, which saves reading all the padding again.
    pub fn find_padding(&self, size: u64, previous_offset: Option<u64>) -> io::Result<u64> {
        let mut end = size;
        if self
            .find_last_data(size.saturating_sub(MIN_PADDING_LENGTH), size)?
            .is_some()
        {
            return Ok(size);
        }
        if let Some(mut start) = previous_offset {
            while let Some(data_end) =
                self.find_last_data(start, size.min(start + PADDING_READ_LENGTH))?
            {
                start = data_end;
            }
            end = start;
        }
        while end > 0 {
            let start = end.saturating_sub(PADDING_READ_LENGTH);
            match self.find_last_data(start, end)? {
                Some(data_end) => return Ok(data_end),
                None => end = start,
            }
        }
        Ok(0)
    }

    /// The offset at which to continue after `hole`, the last read of a leading run of NUL bytes.
    ///
    /// The rest of a long run is skipped if the data after it accounts for the file's allocated blocks. That is tested
    /// whenever the run has doubled, since it can fail during a write. [`skipped_holes`] reads the rest later.
    pub fn skip_hole(&self, hole: Range<u64>) -> io::Result<u64> {
        if hole.end < MIN_SKIPPED_OFFSET || hole.start.leading_zeros() == hole.end.leading_zeros() {
            return Ok(hole.end);
        }
        let file = self.open_file.file.metadata()?;
        if let Some(offset) = skipped_holes::get_data_offset((file.dev(), file.ino()))
            && offset >= hole.end
        {
            return Ok(hole.end);
        }
        let allocated_length = file.blocks() * 512;
        let start = (file.size().next_multiple_of(BLOCK_LENGTH)).saturating_sub(allocated_length);
        let max_start = start + allocated_length / METADATA_DIVISOR;
        let has_data = |offset| {
            io::Result::Ok(
                self.find_last_data(offset, offset + BLOCK_LENGTH)?
                    .is_some(),
            )
        };
        let is_only_hole =
            start > hole.end && !has_data(start - BLOCK_LENGTH)? && has_data(max_start)?;
        Ok(if is_only_hole { start } else { hole.end })
    }

    /// The offset after the last byte from `start` to `end` that is not NUL.
    fn find_last_data(&self, start: u64, end: u64) -> io::Result<Option<u64>> {
        let mut buffer = vec![0; (end - start) as usize];
        self.read_at(start, &mut buffer)?;
        Ok(buffer
            .iter()
            .rposition(|&byte| byte != 0)
            .map(|index| start + index as u64 + 1))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::unix::fs::FileExt;

    /// `SEEK_DATA` and `SEEK_HOLE` would move the descriptor's position.
    #[test]
    fn holes_are_skipped_without_seeking() {
        const DATA_OFFSET: u64 = 8 << 20;
        let file = tempfile::NamedTempFile::new().unwrap();
        file.as_file().write_all_at(b"line\n", DATA_OFFSET).unwrap();
        file.as_file().set_len(2 * DATA_OFFSET).unwrap();
        let log_file = LogFile::open(file.path()).unwrap();
        let used_size = log_file.find_padding(2 * DATA_OFFSET, None).unwrap();
        assert_eq!(used_size, DATA_OFFSET + 5);
        assert!(log_file.skip_hole(0..4096).unwrap() <= DATA_OFFSET);
        log_file
            .wait_for_append(log_file.get_stamp().unwrap())
            .unwrap();
        assert_eq!(rustix::fs::tell(&log_file.open_file.file).unwrap(), 0);
    }

    #[test]
    fn skipping_stops_just_before_the_first_data() {
        for (data_offset, data_length) in [(20 << 30, 10), ((3 << 30) + 12_345, 30 << 20)] {
            let file = tempfile::NamedTempFile::new().unwrap();
            file.as_file()
                .write_all_at(&vec![b'x'; data_length], data_offset)
                .unwrap();
            let log_file = LogFile::open(file.path()).unwrap();
            let offset = log_file.skip_hole(0..MIN_SKIPPED_OFFSET).unwrap();
            assert!((data_offset - 2 * PADDING_READ_LENGTH..=data_offset).contains(&offset));
        }
    }
}
