//! Remembers the mounts that held logs, so that an unmounted volume is a problem and not an empty directory.

use crate::access::Access;
use crate::error::{Problem, ReadError};
use crate::identity::Identity;
use crate::mounts::MountTable;
use crate::observe::StreamObservation;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::ffi::OsString;
use std::path::Path;

/// How long a volume is reported after it was first missed, in microseconds, if its mount point holds logs again.
const MISSING_VOLUME_TIMEOUT: i64 = 7 * 86_400_000_000;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Volume {
    /// The latest modification time of its logs, or the maximum if other hosts can write them. Both times are microseconds since the Unix epoch.
    modified: i64,
    missing_since: Option<i64>,
}

/// By mount point.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Volumes(BTreeMap<OsString, Volume>);

impl Volumes {
    pub fn list_mount_points(&self) -> impl Iterator<Item = &Path> {
        self.0.keys().map(Path::new)
    }

    /// Whether the file of `identity` is on a missing volume. A later file is in the directory that the mount had hidden.
    pub fn is_unmounted(&self, identity: &Identity) -> bool {
        self.0.iter().any(|(mount_point, volume)| {
            volume
                .missing_since
                .is_some_and(|time| identity.fingerprint.stamp.changed / 1000 <= time)
                && Path::new(&identity.real_path).starts_with(mount_point)
        })
    }

    /// Forgets the volumes for which `is_obsolete` holds.
    pub fn remove_volumes(&mut self, is_obsolete: impl Fn(&Path) -> bool) {
        self.0.retain(|path, _| !is_obsolete(path.as_ref()));
    }

    /// Records the volumes of `streams`, by `table` from before they were observed.
    pub fn add_streams(&mut self, streams: &[StreamObservation], table: &MountTable) {
        let mut directory_times = BTreeMap::new();
        for stream in streams {
            for (member_index, fingerprint) in &stream.contents {
                let member = &stream.files.members[*member_index];
                let directory = member.real_path.parent().unwrap_or(&member.real_path);
                let time = directory_times
                    .entry(directory.as_os_str())
                    .or_insert(i64::MIN);
                *time = fingerprint.stamp.get_modified_micros().max(*time);
            }
        }
        for (directory, modified) in directory_times {
            let Some(mount_point) = table.find_mount_point(directory.as_ref()) else {
                continue;
            };
            let modified = match table.is_remote(mount_point) {
                true => i64::MAX,
                false => modified,
            };
            let volume = self.0.entry(mount_point.into()).or_insert(Volume {
                modified,
                missing_since: None,
            });
            volume.modified = volume.modified.max(modified);
        }
    }

    /// Records a write to the file of `identity`.
    pub fn add_write(&mut self, identity: &Identity) {
        let mut ancestors = Path::new(&identity.real_path).ancestors();
        let mount_point = ancestors.find(|path| self.0.contains_key(path.as_os_str()));
        if let Some(volume) = mount_point.and_then(|path| self.0.get_mut(path.as_os_str())) {
            let modified = identity.fingerprint.stamp.get_modified_micros();
            volume.modified = volume.modified.max(modified);
        }
    }

    /// One problem for each volume that `table` lacks at the time `now`.
    pub fn find_missing(
        &mut self,
        table: &MountTable,
        now: i64,
        streams: &[StreamObservation],
        get_access: impl Fn(&Path) -> Access,
    ) -> Vec<Problem> {
        let mut problems = Vec::new();
        self.0.retain(|mount_point, volume| {
            if table.is_mount_point(mount_point.as_ref()) {
                volume.missing_since = None;
                return true;
            }
            let has_replaced_volume =
                |stream: &StreamObservation| stream.files.real_path.starts_with(mount_point);
            let is_reported = now - *volume.missing_since.get_or_insert(now)
                < MISSING_VOLUME_TIMEOUT
                || !streams.iter().any(has_replaced_volume);
            problems.extend(is_reported.then(|| Problem {
                path: mount_point.into(),
                modified: Some(volume.modified),
                error: ReadError::Unreadable(
                    "the volume held logs and is no longer mounted".to_owned(),
                ),
                access: get_access(mount_point.as_ref()),
            }));
            is_reported
        });
        problems
    }
}
