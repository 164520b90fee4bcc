//! Records every source that selects a file, not only the one that reads it, and derives the file's access groups.

use super::StreamFiles;
use super::walk::Selector;
use crate::access::{GroupSet, PathGroups};
use crate::names::has_ambiguous_extension;
use foldhash::HashMap;
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

/// How well a path shows that its file is a rotation, if another source finds a log of its own in it.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Evidence {
    /// The directory has the name of an archive, and no live file of that log.
    Strong,
    Weak,
}

/// By the real path of a file.
#[derive(Default)]
pub(super) struct Claims(HashMap<PathBuf, FileClaims>);

#[derive(Default)]
struct FileClaims {
    matched: GroupSet,
    /// A source spells out the path of the file's log.
    is_named: bool,
    rotations: Vec<RotationClaim>,
}

struct RotationClaim {
    source_index: usize,
    names_live_file: bool,
    groups: GroupSet,
    stream_path: PathBuf,
    evidence: Evidence,
}

impl Claims {
    /// A source of `groups` matches the file at `real_path`.
    pub fn add_match(&mut self, real_path: &Path, groups: &GroupSet, is_named: bool) {
        if is_named || !groups.is_empty() {
            let claims = self.0.entry(real_path.into()).or_default();
            claims.matched.insert_all(groups);
            claims.is_named |= is_named;
        }
    }

    /// Whether the sources that match the file at `real_path` have all of `groups`.
    pub fn has_groups(&self, real_path: &Path, groups: &GroupSet) -> bool {
        (self.0.get(real_path)).map_or(groups.is_empty(), |it| groups.is_subset(&it.matched))
    }

    /// `selector` takes the file at `real_path` for a rotation of the stream at `stream_path`.
    pub fn add_rotation(
        &mut self,
        real_path: &Path,
        selector: Selector<'_>,
        stream_path: &Path,
        evidence: Evidence,
    ) {
        let claims = self.0.entry(real_path.into()).or_default();
        claims.rotations.push(RotationClaim {
            source_index: selector.source_index,
            names_live_file: stream_path
                .file_name()
                .is_some_and(|name| selector.file.is_literal(name)),
            groups: selector.groups.clone(),
            stream_path: stream_path.into(),
            evidence,
        });
    }

    /// Sets the `groups` and the `parent_stream` of each member, and gives a rotation to an earlier source that reads it and
    /// names its live file, or has its stream's first file or one outside the archive directories.
    pub fn assign_groups(&self, stream: &mut StreamFiles) {
        let unarchived = stream.members.iter().filter(|it| !it.is_archived);
        let source_indexes = BTreeSet::from_iter(
            unarchived
                .map(|it| it.source_index)
                .chain([stream.source_index]),
        );
        for member in &mut stream.members {
            let Some(claims) = self.0.get(&member.real_path) else {
                continue;
            };
            member.groups = PathGroups {
                matched: claims.matched.clone(),
                is_exempt: claims.is_named,
                ..PathGroups::default()
            };
            for rotation in &claims.rotations {
                let is_own_stream = rotation.stream_path == stream.real_path;
                if is_own_stream
                    && !claims.is_named
                    && (source_indexes.contains(&rotation.source_index)
                        || (rotation.names_live_file && rotation.evidence == Evidence::Strong))
                    && !has_ambiguous_extension(stream.real_path.as_os_str())
                {
                    member.source_index = member.source_index.min(rotation.source_index);
                }
                let is_other_log =
                    |other: &RotationClaim| other.stream_path != rotation.stream_path;
                let is_contested = !is_own_stream || claims.rotations.iter().any(is_other_log);
                let groups = match (claims.is_named, rotation.evidence) {
                    (true, Evidence::Weak) => continue,
                    (true, Evidence::Strong) => &mut member.groups.ambiguous,
                    (false, Evidence::Weak) if is_contested => &mut member.groups.ambiguous,
                    (false, _) => &mut member.groups.inferred,
                };
                groups.insert_all(&rotation.groups);
                if !is_own_stream {
                    member.parent_stream = Some(rotation.stream_path.clone());
                }
            }
        }
    }
}
