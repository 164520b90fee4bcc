//! Finds the ends of the NUL bytes that a file starts or ends with.
//!
//! Only reads are used: `SEEK_DATA` and `FS_IOC_FIEMAP` take the inode lock.

use super::LogFile;
use std::io;

const MIN_PADDING_LENGTH: u64 = 64;
const PADDING_READ_LENGTH: u64 = 64 << 10;
/// A leading run of NUL bytes is read in full up to this length, and then sampled.
const MAX_UNSAMPLED_LENGTH: u64 = 64 << 20;
/// The distance between two samples is at most their offset divided by this.
const SAMPLE_DISTANCE_DIVISOR: u64 = 256;
const SAMPLE_LENGTH: u64 = 4096;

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

    /// An offset from `offset` to `size` that is not past the first data. Only NUL bytes precede `offset`.
    ///
    /// Advances while samples are NUL bytes, and halves their distance at each sample that is not.
    pub fn skip_hole(&self, mut offset: u64, size: u64) -> io::Result<u64> {
        if offset < MAX_UNSAMPLED_LENGTH {
            return Ok(offset);
        }
        let mut max_distance = size;
        while max_distance >= PADDING_READ_LENGTH {
            let distance = max_distance.min(offset / SAMPLE_DISTANCE_DIVISOR);
            let end = offset + distance;
            if end < size && self.find_last_data(end - SAMPLE_LENGTH, end)?.is_none() {
                offset = end;
            } else {
                max_distance = distance / 2;
            }
        }
        Ok(offset)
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
        assert!(log_file.skip_hole(4096, used_size).unwrap() <= DATA_OFFSET);
        log_file
            .wait_for_append(log_file.get_stamp().unwrap())
            .unwrap();
        assert_eq!(rustix::fs::tell(&log_file.open_file.file).unwrap(), 0);
    }

    #[test]
    fn sampling_stops_just_before_the_first_data() {
        for (data_offset, data_length) in [(20 << 30, 10), ((3 << 30) + 12_345, 30 << 20)] {
            let file = tempfile::NamedTempFile::new().unwrap();
            file.as_file()
                .write_all_at(&vec![b'x'; data_length], data_offset)
                .unwrap();
            let size = data_offset + data_length as u64;
            let log_file = LogFile::open(file.path()).unwrap();
            let offset = log_file.skip_hole(MAX_UNSAMPLED_LENGTH, size).unwrap();
            assert!((data_offset - 2 * PADDING_READ_LENGTH..=data_offset).contains(&offset));
        }
    }
}
