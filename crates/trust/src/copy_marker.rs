//! Tells a directory from its copies, such as a restored backup.
//!
//! A marker file holds its own creation time, which no copy of it has. A snapshot of the file system keeps that time.

use crate::TrustError;
use std::fs::{Metadata, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

const FILE_NAME: &str = "copy-marker";
/// A file system can round a modification time down by this much.
const TIME_RESOLUTION: Duration = Duration::from_secs(1);

pub fn get_marker_path(directory: &Path) -> PathBuf {
    directory.join(FILE_NAME)
}

/// False if `directory` has no marker, or if neither its file system nor the original's has creation times.
pub fn is_copy(directory: &Path) -> bool {
    let path = get_marker_path(directory);
    match (std::fs::read(&path), path.metadata()) {
        (Ok(content), Ok(metadata)) => content != format_creation_time(&metadata).as_bytes(),
        _ => false,
    }
}

/// Whether `path`, which was written once and hard-linked as `link_path`, has been copied since. A copy either splits
/// the link or keeps a modification time from before its own creation.
pub fn is_copied_file(path: &Path, link_path: &Path) -> bool {
    let Ok(metadata) = path.metadata() else {
        return false;
    };
    let is_split = (link_path.metadata()).is_ok_and(|link| link.ino() != metadata.ino())
        && metadata.nlink() == 1;
    let times = metadata.created().ok().zip(metadata.modified().ok());
    is_split || times.is_some_and(|(created, modified)| created > modified + TIME_RESOLUTION)
}

/// Call it after each change of `directory`, so that an earlier backup is a copy even if it is restored into the same files.
pub fn renew_marker(directory: &Path) -> Result<(), TrustError> {
    let path = get_marker_path(directory);
    let write = || -> io::Result<()> {
        let mut file = (tempfile::Builder::new().permissions(Permissions::from_mode(0o644)))
            .tempfile_in(directory)?;
        let content = format_creation_time(&file.as_file().metadata()?);
        file.write_all(content.as_bytes())?;
        file.persist(&path)?.sync_all()
    };
    write()
        .map_err(|error| TrustError::with_cause(format!("cannot write {}", path.display()), error))
}

fn format_creation_time(metadata: &Metadata) -> String {
    let time = metadata.created().unwrap_or(UNIX_EPOCH);
    format!(
        "{}\n",
        time.duration_since(UNIX_EPOCH)
            .unwrap_or_default()
            .as_nanos()
    )
}
