//! Stores the state on a full disk. The state file and a spare file both have blocks allocated past their end. The spare is
//! overwritten in place and then exchanged with the state file, so neither step allocates or frees a block.

use super::{STATE_FILE_NAME, write_body};
use rustix::fs::{CWD, FallocateFlags, RenameFlags};
use std::fs::File;
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;

const SPARE_FILE_NAME: &str = "files.spare";
/// On a full disk, the state can grow by its own length and by this many bytes.
const MIN_RESERVED_BYTES: usize = 128 << 10;

/// Follows a write of `state_length` bytes. Does nothing if the disk is full or its file system cannot preallocate.
pub(super) fn reserve_space(directory: &Path, state_length: usize) {
    let reserve_file = |name: &str| -> io::Result<()> {
        let is_spare = name == SPARE_FILE_NAME;
        let file = File::options()
            .write(true)
            .create(is_spare)
            .mode(0o600)
            .open(directory.join(name))?;
        // An earlier state has text of logs that may be deleted by now.
        if is_spare && file.metadata()?.len() > 0 {
            file.set_len(0)?;
        }
        let length = (2 * state_length + MIN_RESERVED_BYTES) as u64;
        Ok(rustix::fs::fallocate(
            &file,
            FallocateFlags::KEEP_SIZE,
            0,
            length,
        )?)
    };
    if let Err(error) = [SPARE_FILE_NAME, STATE_FILE_NAME]
        .into_iter()
        .try_for_each(reserve_file)
    {
        tracing::debug!(%error, "cannot reserve space for the state");
    }
}

pub(super) fn write_state(directory: &Path, body: &[u8]) -> io::Result<()> {
    let [spare_path, state_path] =
        [SPARE_FILE_NAME, STATE_FILE_NAME].map(|name| directory.join(name));
    let file = File::options().write(true).open(&spare_path)?;
    // A truncation would free the reserved blocks. Decoding ignores the padding.
    let padded_length = (file.metadata()?.len() as usize).saturating_sub(size_of::<u64>());
    let mut body = body.to_vec();
    body.resize(body.len().max(padded_length), 0);
    write_body(&file, &body)?;
    Ok(rustix::fs::renameat_with(
        CWD,
        &spare_path,
        CWD,
        &state_path,
        RenameFlags::EXCHANGE,
    )?)
}
