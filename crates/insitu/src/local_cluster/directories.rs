//! Finds each node's log directory, and keeps the state out of them.

use super::LOCK_FILE_NAME;
use crate::deployment::{NODES_DIRECTORY_NAME, USERS_DIRECTORY_NAME};
use anyhow::{Context, ensure};
use std::collections::BTreeMap;
use std::path::{Component, Path, PathBuf};

/// The deepest files of a node's state are in `index/files`.
const MAX_STATE_DEPTH: usize = 3;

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

/// The absolute form of `path` without symlinks. Its last components need not exist.
fn resolve_links(path: &Path) -> anyhow::Result<PathBuf> {
    let path = resolve_path(path)?;
    let resolve_ancestor = |ancestor: &Path| {
        Some(
            ancestor
                .canonicalize()
                .ok()?
                .join(path.strip_prefix(ancestor).ok()?),
        )
    };
    let resolved = path.ancestors().find_map(resolve_ancestor);
    resolved.with_context(|| format!("cannot resolve {}", path.display()))
}

/// Fails if a directory that the cluster writes to lies in a log directory, or a log directory in one that holds only
/// the cluster's files.
pub fn check_state_location(
    state_directory: &Path,
    logs_directory: &Path,
    log_directories: &BTreeMap<String, PathBuf>,
) -> anyhow::Result<()> {
    let nodes_directory = state_directory.join(NODES_DIRECTORY_NAME);
    let mut own_directories = (log_directories
        .keys()
        .map(|name| nodes_directory.join(name)))
    .chain([
        nodes_directory.clone(),
        state_directory.join(USERS_DIRECTORY_NAME),
    ])
    .map(|directory| resolve_links(&directory))
    .collect::<anyhow::Result<Vec<_>>>()?;
    let node_directories = log_directories
        .keys()
        .map(|name| nodes_directory.join(name));
    let other_paths = [LOCK_FILE_NAME, USERS_DIRECTORY_NAME].map(|name| state_directory.join(name));
    for path in node_directories.chain(other_paths) {
        add_linked_directories(&path, MAX_STATE_DEPTH, &mut own_directories)?;
    }
    let resolved_state = resolve_links(state_directory)?;
    for log_directory in log_directories
        .values()
        .map(PathBuf::as_path)
        .chain([logs_directory])
    {
        let log_directory = resolve_links(log_directory)?;
        let (state, logs) = (state_directory.display(), log_directory.display());
        ensure!(
            !resolved_state.starts_with(&log_directory),
            "--state {state} lies in {logs}, but nothing may be written below --logs"
        );
        for own in &own_directories {
            ensure!(
                !own.starts_with(&log_directory) && !log_directory.starts_with(own),
                "--state {state} needs {} for its own files, which overlaps the logs in {logs}: choose another --state",
                own.display()
            );
        }
    }
    Ok(())
}

/// Adds the target of each symlink from `path` down to `depth` levels below it. Fails if a target is no directory,
/// since a write would overwrite or create a file that is not the cluster's.
fn add_linked_directories(
    path: &Path,
    depth: usize,
    targets: &mut Vec<PathBuf>,
) -> anyhow::Result<()> {
    if path.is_symlink() {
        ensure!(
            path.is_dir(),
            "{} is a symlink below --state that leads to no directory, so its target could be overwritten: remove the link",
            path.display()
        );
        targets.push(resolve_links(path)?);
    }
    let entries = path.read_dir().into_iter().filter(|_| depth > 0).flatten();
    for entry in entries {
        add_linked_directories(&entry?.path(), depth - 1, targets)?;
    }
    Ok(())
}
