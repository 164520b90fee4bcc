//! Finds each node's log directory, and keeps the state out of them.

use anyhow::{Context, ensure};
use std::collections::BTreeMap;
use std::path::{Component, Path, PathBuf};

/// The absolute path of each subdirectory by its name, without hidden ones.
pub fn list_log_directories(logs_directory: &Path) -> anyhow::Result<BTreeMap<String, PathBuf>> {
    let describe_error = || format!("cannot read --logs {}", logs_directory.display());
    let mut directories = BTreeMap::new();
    for entry in resolve_path(logs_directory)?
        .read_dir()
        .with_context(describe_error)?
    {
        let entry = entry.with_context(describe_error)?;
        let (path, name) = (entry.path(), entry.file_name());
        if !path.exists() {
            eprintln!(
                "warning: {} is a broken symlink, so it is not a node",
                path.display()
            );
        } else if name.as_encoded_bytes().starts_with(b".") {
            continue;
        } else if !path.is_dir() {
            if insitu_logfiles::may_be_log(&name) && name != insitu_generator::Manifest::FILE_NAME {
                eprintln!(
                    "warning: {} is not read, because it is not in a node's directory",
                    path.display()
                );
            }
        } else {
            directories.insert(
                name.to_str()
                    .with_context(|| format!("{path:?} is not UTF-8"))?
                    .to_owned(),
                path,
            );
        }
    }
    let path = logs_directory.display();
    ensure!(
        !directories.is_empty(),
        "--logs {path} has no subdirectory: put each node's logs in one of its own"
    );
    Ok(directories)
}

/// The absolute form of `path` without `..`, which keeps symlinks as the user wrote them where it can.
fn resolve_path(path: &Path) -> anyhow::Result<PathBuf> {
    let mut resolved = PathBuf::new();
    for component in std::path::absolute(path)?.components() {
        resolved.push(component);
        if component == Component::ParentDir {
            resolved = resolved
                .canonicalize()
                .with_context(|| format!("cannot resolve {}", path.display()))?;
        }
    }
    Ok(resolved)
}

pub fn check_state_location<'a>(
    state_directory: &Path,
    log_directories: impl Iterator<Item = &'a Path>,
) -> anyhow::Result<()> {
    let existing_ancestor = resolve_path(state_directory)?
        .ancestors()
        .find_map(|path| path.canonicalize().ok());
    for log_directory in log_directories.filter_map(|directory| directory.canonicalize().ok()) {
        let is_inside = existing_ancestor
            .as_ref()
            .is_some_and(|ancestor| ancestor.starts_with(&log_directory));
        let (state, logs) = (state_directory.display(), log_directory.display());
        ensure!(
            !is_inside,
            "--state {state} lies in {logs}, but nothing may be written below --logs"
        );
    }
    Ok(())
}
