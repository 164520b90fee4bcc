//! Reads a file through a temporary mapping, whose page faults do not take the inode lock.
//!
//! Only the kernel accesses the mapping, so a truncated file gives `EFAULT` and never `SIGBUS`.

use crate::file::clip_buffer;
use memmap2::MmapOptions;
use nix::sys::uio::{RemoteIoVec, process_vm_readv};
use nix::unistd::Pid;
use rustix::fs::{AtFlags, StatxFlags};
use std::fs::File;
use std::io::{self, IoSliceMut};

/// Mapped pages count toward the process's resident memory.
const MAX_MAPPING_LENGTH: u64 = 1 << 20;

/// Like `pread`: returns 0 only at the end of the file.
pub(super) fn read_at(file: &File, offset: u64, buffer: &mut [u8]) -> io::Result<usize> {
    let end = get_size(file)?.min(offset + MAX_MAPPING_LENGTH);
    let buffer = clip_buffer(buffer, offset, end);
    if buffer.is_empty() {
        return Ok(0);
    }
    let mapping = MmapOptions::new()
        .offset(offset)
        .len(buffer.len())
        .map_raw_read_only(file)?;
    let source = RemoteIoVec {
        base: mapping.as_ptr().addr(),
        len: buffer.len(),
    };
    let count = process_vm_readv(Pid::this(), &mut [IoSliceMut::new(buffer)], &[source])?;
    // After a truncation, the rest of the file's last page reads as NUL bytes.
    Ok(clip_buffer(&mut buffer[..count], offset, get_size(file)?).len())
}

/// Unlike `fstat`, does not make NFS write back the file's dirty pages. It does refresh expired attributes, which
/// `mmap` would otherwise do while it holds the lock on the process's address space, even if the server hangs.
fn get_size(file: &File) -> io::Result<u64> {
    Ok(rustix::fs::statx(file, "", AtFlags::EMPTY_PATH, StatxFlags::SIZE)?.stx_size)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::Write;

    #[test]
    fn mapped_read_equals_pread_and_survives_truncation() {
        let content: Vec<u8> = (0..20_000u32)
            .map(|index| (index % 251) as u8 + 1)
            .collect();
        let mut file = tempfile::tempfile().unwrap();
        file.write_all(&content).unwrap();
        let mut buffer = vec![0; 9000];
        for (size, offset, expected_count) in [
            (20_000, 4097, 9000),
            (20_000, 19_000, 1000),
            (20_000, 20_000, 0),
            (5000, 4097, 903),
            (0, 4097, 0),
        ] {
            file.set_len(size).unwrap();
            assert_eq!(
                read_at(&file, offset as u64, &mut buffer).unwrap(),
                expected_count
            );
            assert_eq!(
                buffer[..expected_count],
                content[offset..][..expected_count]
            );
        }
    }
}
