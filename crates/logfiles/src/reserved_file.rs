//! Replaces a state file also on a full disk. The file and a spare both have blocks allocated past their end. The spare is
//! overwritten in place and then exchanged with the file, so neither step allocates or frees a block.

use rustix::fs::{CWD, FallocateFlags, RenameFlags};
use rustix::io::Errno;
use std::fs::File;
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

/// On a full disk, the content can grow by its own length and by this many bytes.
const MIN_RESERVED_BYTES: usize = 128 << 10;

fn get_spare_path(path: &Path) -> PathBuf {
    path.with_extension("spare")
}

/// Follows a write of `length` bytes to `path`, which need not exist. Does nothing if the disk is full or its file system cannot
/// preallocate.
pub fn reserve_space(path: &Path, length: usize) {
    let reserve_file = |(path, is_spare): (&Path, bool)| -> io::Result<()> {
        let file = File::options()
            .write(true)
            .create(is_spare)
            .mode(0o600)
            .open(path)?;
        // An earlier state has text of logs that may be deleted by now.
        if is_spare && file.metadata()?.len() > 0 {
            file.set_len(0)?;
        }
        let length = (2 * length + MIN_RESERVED_BYTES) as u64;
        Ok(rustix::fs::fallocate(
            &file,
            FallocateFlags::KEEP_SIZE,
            0,
            length,
        )?)
    };
    let spare_path = get_spare_path(path);
    let files = [(&*spare_path, true), (path, false)];
    if let Err(error) = files.into_iter().try_for_each(reserve_file)
        && error.kind() != io::ErrorKind::NotFound
    {
        tracing::debug!(%error, "cannot reserve space for the state");
    }
}

/// Writes `content` into the space that [`reserve_space`] has allocated. A truncation would free that, so NUL bytes may follow
/// it. `encode_header` gives the bytes before the padded content.
pub fn write_reserved<const N: usize>(
    path: &Path,
    content: &[u8],
    encode_header: impl Fn(&[u8]) -> [u8; N],
) -> io::Result<()> {
    let overwrite_file = |path: &Path| {
        let mut file = File::options().write(true).open(path)?;
        let padded_length = (file.metadata()?.len() as usize).saturating_sub(N);
        let mut content = content.to_vec();
        content.resize(content.len().max(padded_length), 0);
        file.write_all(&encode_header(&content))?;
        file.write_all(&content)?;
        file.sync_data()
    };
    let spare_path = get_spare_path(path);
    // The spare has become the first version of the file. In place, a failed write would damage that.
    if !spare_path.exists() && path.metadata()?.blocks() * 512 >= (N + content.len()) as u64 {
        return overwrite_file(path);
    }
    overwrite_file(&spare_path)?;
    match rustix::fs::renameat_with(CWD, &spare_path, CWD, path, RenameFlags::EXCHANGE) {
        Err(Errno::NOENT) => std::fs::rename(spare_path, path),
        result => Ok(result?),
    }
}
