//! The directory in which the logs of deleted pods are kept.

use std::borrow::Cow;
use std::path::{Path, PathBuf};

/// No wildcard matches the leading dot.
const KEPT_DIRECTORY_NAME: &str = ".insitu-kept";

/// Where the logs of `directory` are kept, in the same layout.
pub fn get_kept_directory(directory: &Path) -> PathBuf {
    (directory.with_file_name(KEPT_DIRECTORY_NAME)).join(directory.file_name().unwrap_or_default())
}

/// The path that a kept log had, from which its IDs derive. Any other path is unchanged.
pub fn get_original_path(path: &Path) -> Cow<'_, Path> {
    match path.iter().any(|name| name == KEPT_DIRECTORY_NAME) {
        true => Cow::Owned(
            path.iter()
                .filter(|name| *name != KEPT_DIRECTORY_NAME)
                .collect(),
        ),
        false => Cow::Borrowed(path),
    }
}
