//! Tells a directory from its copies, such as a restored backup.
//!
//! A marker file holds its own creation time, which no copy of it has. A snapshot of the file system keeps that time.

use anyhow::Context;
use std::fs::{Metadata, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

const FILE_NAME: &str = "copy-marker";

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

/// Call it after each change of `directory`, so that an earlier backup is a copy even if it is restored into the same files.
pub fn renew_marker(directory: &Path) -> anyhow::Result<()> {
    let path = get_marker_path(directory);
    let write = || -> io::Result<()> {
        let mut file = (tempfile::Builder::new().permissions(Permissions::from_mode(0o644)))
            .tempfile_in(directory)?;
        let content = format_creation_time(&file.as_file().metadata()?);
        file.write_all(content.as_bytes())?;
        file.persist(&path)?.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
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
