//! Expands the sources into files, and groups the files into streams by name.

mod archived_namesakes;
mod claims;
mod closed_directories;
mod counted_files;
mod dangling_links;
mod directory;
mod failures;
mod linked_files;
mod namesakes;
mod numbered_files;
mod rivals;
mod unmatched;
mod walk;

pub(crate) use closed_directories::report_closed_olddirs;

use crate::access::{Access, PathGroups};
use crate::binary::BinaryFormat;
use crate::error::{Problem, SkippedFile};
use crate::identity::Identity;
use crate::mounts::MountGuard;
use crate::names::NameRank;
use crate::pattern::Pattern;
use crate::reconcile::{StreamStates, find_last_change_time};
use crate::stamp::{FileId, Stamp};
use closed_directories::ClosedDirectory;
use directory::ParsedNames;
use foldhash::HashMap;
use insitu_streams::order::FileNaming;
use namesakes::Namesakes;
use std::collections::BTreeSet;
use std::ffi::{OsStr, OsString};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};
use walk::Walk;

/// The most files that a catalog lists, and the most directories that it searches.
pub const MAX_FILE_COUNT: usize = 20_000;

/// The files of one stream.
#[derive(Debug, PartialEq)]
pub(crate) struct StreamFiles {
    /// That of the last member.
    pub source_index: usize,
    /// The stream's path without symlinks, which identifies it.
    pub real_path: PathBuf,
    /// The stream's path as the source spells it.
    pub path: PathBuf,
    /// Oldest first by name.
    pub members: Vec<Member>,
}

#[derive(Debug, PartialEq)]
pub(crate) struct Member {
    /// The first source that matches the file, or takes it for a rotation of this stream.
    pub source_index: usize,
    pub real_path: PathBuf,
    pub path: PathBuf,
    pub rank: NameRank,
    /// The file is in a subdirectory of the stream's directory, as with logrotate's `olddir`.
    pub is_archived: bool,
    /// Only `*` selects the file, and its extension is usually not a log's. Its first line decides.
    pub is_tentative: bool,
    /// What the file is by its name, if its source reads that format.
    pub binary_format: Option<BinaryFormat>,
    /// Makes two discoveries differ if another file has taken the name.
    pub inode: u64,
    /// Another user's symlink has led to the path, and only this file may be read there.
    pub checked_id: Option<FileId>,
    pub groups: PathGroups,
    /// The real path of another stream that the file may be a rotation of.
    pub parent_stream: Option<PathBuf>,
}

impl StreamFiles {
    /// Identifies the stream.
    pub fn get_key(&self) -> &OsStr {
        self.real_path.as_os_str()
    }

    pub fn get_name(&self) -> &OsStr {
        self.real_path.file_name().unwrap_or_default()
    }

    /// A stream without a live file may be the `olddir` of a stream with its name in another directory.
    pub fn has_live_file(&self) -> bool {
        self.members
            .last()
            .is_some_and(|member| member.rank == NameRank::Live)
    }

    pub fn get_naming(&self) -> FileNaming {
        let may_name_writer = |member: &Member| member.rank.may_name_writer(member.get_name());
        match self.members.iter().any(may_name_writer) {
            false => FileNaming::Rotations,
            true if self.has_live_file() => FileNaming::RotationsOrWriters,
            true => FileNaming::Writers,
        }
    }
}

impl Member {
    pub fn get_name(&self) -> &OsStr {
        self.real_path.file_name().unwrap_or_default()
    }
}

/// The result of one walk over the sources.
#[derive(Clone, Default)]
pub(crate) struct Discovery {
    pub streams: Vec<Arc<StreamFiles>>,
    pub problems: Vec<Problem>,
    pub skipped: Vec<SkippedFile>,
    /// Also those that may be no logs of the sources. They lack their modification times, which change unseen.
    pub unsupported_files: Vec<Problem>,
    /// By the mount point of each mount that has not responded, the sources that lead into it.
    pub mount_accesses: HashMap<PathBuf, Access>,
    /// The real paths of the subdirectories without an archive's name that hold rotations, or held some when they
    /// were last readable.
    pub olddirs: BTreeSet<OsString>,
    closed_directories: Vec<ClosedDirectory>,
    /// The real paths of the numbered files that no source matches, and that are other instances' logs.
    instance_paths: BTreeSet<PathBuf>,
    /// The targets of dangling symlinks that an earlier walk has listed.
    pub deleted_link_targets: BTreeSet<OsString>,
    /// The directories and symlinks that the result depends on. `None` if their stamps prove nothing.
    dependencies: Option<Vec<(PathBuf, Option<Stamp>)>>,
    /// The real paths of the files whose groups hold only up to a modification time, each with that time.
    idle_files: Vec<(PathBuf, i64)>,
    /// The mounts that the walk has seen, and the remote ones among them that it has entered.
    mount_table_version: u64,
    remote_mount_points: Vec<PathBuf>,
    parsed_names: ParsedNames,
    end_time: Option<SystemTime>,
}

impl Discovery {
    /// Walks over `patterns`, and enters no mount that `mounts` finds unresponsive.
    pub fn new(patterns: &[Pattern], mounts: &MountGuard, previous: &Discovery) -> Discovery {
        let mut walk = Walk::new(mounts, previous);
        patterns
            .iter()
            .for_each(|pattern| walk.visit_pattern(pattern));
        let link_targets = std::mem::take(&mut walk.link_targets);
        let targets = link_targets.iter();
        (walk.selections).extend(targets.map(|it| (it.get_selector(), it.directory.clone())));
        walk.add_unmatched_rotations(previous);
        walk.report_denied_files();
        let deleted_link_targets = walk.report_dangling_links();
        let unsupported_files = walk.list_unsupported_files();
        let skipped = walk.list_skipped_files();
        let (problems, mount_accesses) = walk.failures.into_problems();
        let mut streams: Vec<_> = walk.streams.into_values().collect();
        let namesakes = Namesakes::new(patterns, &walk.selections);
        let mut idle_files = Vec::new();
        for stream in &mut streams {
            walk.claims.assign_groups(stream);
            if let Some(namesakes) = &namesakes {
                stream
                    .members
                    .iter_mut()
                    .for_each(|it| namesakes.assign_groups(it, &mut idle_files));
            }
            stream
                .members
                .sort_by(|a, b| (&a.rank, &a.real_path).cmp(&(&b.rank, &b.real_path)));
            if let Some(member) = stream.members.last() {
                stream.source_index = member.source_index;
            }
        }
        if namesakes.is_some() {
            archived_namesakes::assign_archived_groups(patterns, &mut streams);
        }
        Discovery {
            idle_files,
            streams: streams.into_iter().map(Arc::new).collect(),
            problems,
            skipped,
            unsupported_files,
            mount_accesses,
            olddirs: walk.olddirs,
            closed_directories: walk.closed_directories,
            instance_paths: walk.instance_paths,
            deleted_link_targets,
            dependencies: walk
                .is_reusable
                .then(|| walk.dependencies.into_iter().collect()),
            mount_table_version: mounts.table.version,
            remote_mount_points: mounts.list_mount_points(),
            parsed_names: walk.name_parser.current,
            end_time: Some(SystemTime::now()),
        }
    }

    /// What stands for the last walk after a restart.
    pub fn restore(
        olddirs: BTreeSet<OsString>,
        deleted_link_targets: BTreeSet<OsString>,
        states: &StreamStates,
    ) -> Discovery {
        let restore_member = |identity: &Identity| Member {
            source_index: 0,
            real_path: identity.real_path.as_ref().into(),
            path: identity.real_path.as_ref().into(),
            rank: NameRank::Renamed,
            is_archived: false,
            is_tentative: false,
            binary_format: None,
            inode: identity.fingerprint.stamp.inode,
            checked_id: None,
            groups: PathGroups::default(),
            parent_stream: None,
        };
        let mut streams = Vec::from_iter(states.iter().map(|(key, state)| {
            Arc::new(StreamFiles {
                source_index: 0,
                real_path: key.as_ref().into(),
                path: key.as_ref().into(),
                members: state.identities.values().map(restore_member).collect(),
            })
        }));
        streams.sort_by(|a, b| a.real_path.cmp(&b.real_path));
        let last_change = find_last_change_time(states);
        Discovery {
            streams,
            olddirs,
            deleted_link_targets,
            end_time: last_change.map(|time| UNIX_EPOCH + Duration::from_nanos(time.max(0) as u64)),
            ..Discovery::default()
        }
    }

    /// The streams by their key.
    pub fn index_streams(&self) -> HashMap<&OsStr, &Arc<StreamFiles>> {
        self.streams
            .iter()
            .map(|files| (files.get_key(), files))
            .collect()
    }

    /// Whether the file of `member` was in the stream at `real_path`, under any name. A later file can reuse an inode.
    fn has_member(&self, real_path: &Path, member: &Member) -> bool {
        let has_inode = |files: &StreamFiles| {
            files
                .members
                .iter()
                .any(|known| known.inode == member.inode)
        };
        let read_birth_time = || member.real_path.metadata()?.created();
        self.find_stream(real_path).is_some_and(has_inode)
            && read_birth_time().ok() <= self.end_time
    }

    fn find_stream(&self, real_path: &Path) -> Option<&StreamFiles> {
        let index =
            (self.streams).binary_search_by(|files| files.real_path.as_path().cmp(real_path));
        Some(&self.streams[index.ok()?])
    }

    /// Whether another walk is certain to give the same result.
    pub fn is_current(&self, mounts: &MountGuard) -> bool {
        let is_unchanged = |(path, stamp): &(PathBuf, _)| read_dependency(path).ok() == *stamp;
        let is_responsive = |path: &PathBuf| mounts.is_responsive(path);
        self.mount_table_version == mounts.table.version
            && self.remote_mount_points.iter().all(is_responsive)
            && self
                .dependencies
                .as_ref()
                .is_some_and(|dependencies| dependencies.iter().all(is_unchanged))
            && (self.idle_files.iter())
                .all(|(path, time)| Stamp::read(path).is_ok_and(|it| it.modified <= *time))
    }
}

/// The stamp of a directory, or only the identity of the file that a symlink leads to.
fn read_dependency(path: &Path) -> io::Result<Stamp> {
    let stamp = Stamp::read(path)?;
    Ok(if stamp.is_regular_file {
        Stamp {
            size: 0,
            modified: 0,
            changed: 0,
            ..stamp
        }
    } else {
        stamp
    })
}
