//! Reads and writes the files that hold keys and inventories.

use crate::TrustError;
use std::fs::Permissions;
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

/// Who may read a file. The discriminant is its mode.
#[derive(Clone, Copy, Debug)]
pub enum Visibility {
    Private = 0o600,
    Public = 0o644,
}

/// Replaces `path` in one step, so that a concurrent reader sees the old or the new content, and creates its
/// directory. With `is_durable` the new content survives a power loss once this returns.
pub fn write_atomically(
    path: &Path,
    content: &[u8],
    visibility: Visibility,
    is_durable: bool,
) -> Result<(), TrustError> {
    let write = || -> std::io::Result<()> {
        let directory = path
            .parent()
            .filter(|parent| *parent != "")
            .unwrap_or(Path::new("."));
        let new_directories = directory
            .ancestors()
            .take_while(|it| *it != "" && !it.exists());
        let new_directory_count = new_directories.count();
        std::fs::create_dir_all(directory)?;
        let permissions = Permissions::from_mode(visibility as u32);
        let mut file = tempfile::Builder::new()
            .permissions(permissions)
            .tempfile_in(directory)?;
        file.write_all(content)?;
        if is_durable {
            file.as_file().sync_all()?;
        }
        file.persist(path)?;
        if is_durable {
            for ancestor in directory.ancestors().take(new_directory_count + 1) {
                std::fs::File::open(ancestor.join("."))?.sync_all()?;
            }
        }
        Ok(())
    };
    write()
        .map_err(|error| TrustError::with_cause(format!("cannot write {}", path.display()), error))
}

/// Reads `path` and parses its content. Both kinds of error name the path.
pub(crate) fn parse_file<T>(
    path: &Path,
    parse: impl FnOnce(&[u8]) -> Result<T, TrustError>,
) -> Result<T, TrustError> {
    let content = std::fs::read(path).map_err(|error| {
        TrustError::with_cause(format!("cannot read {}", path.display()), error)
    })?;
    parse(&content).map_err(|error| TrustError::with_cause(path.display(), error))
}
