//! Gives a file the access group of each log in another directory whose rotation it may be by its name, as with an `olddir`
//! elsewhere. That matters only if the agent has not seen where the file came from, as after a loss of its state.

use super::{Member, StreamFiles};
use crate::access::GroupSet;
use crate::names::{self, NameRank};
use crate::pattern::{Component, Pattern};
use crate::stamp::{Stamp, get_birth_time};
use foldhash::{HashMap, HashSet};
use std::ffi::{OsStr, OsString};
use std::os::unix::fs::MetadataExt;
use std::path::Path;

/// The named groups of the logs with one name.
#[derive(Default)]
struct LogGroups {
    all: GroupSet,
    /// Of the logs that are written under that name, and not under a date.
    live: GroupSet,
}

/// Adds to the `ambiguous` groups of the members. It needs their other groups, and the members in order.
pub(super) fn assign_archived_groups(patterns: &[Pattern], streams: &mut [StreamFiles]) {
    let mut groups_by_name: HashMap<OsString, LogGroups> = HashMap::default();
    let mut add_log = |name: &OsStr, groups: &GroupSet, is_live: bool| {
        if !groups.is_empty() {
            let log = groups_by_name.entry(name.to_owned()).or_default();
            log.all.insert_all(groups);
            if is_live {
                log.live.insert_all(groups);
            }
        }
    };
    for pattern in patterns {
        if let Component::Literal(name) = &pattern.file {
            add_log(name, &pattern.groups, true);
        }
    }
    for stream in &*streams {
        if let Some(member) = stream.members.last() {
            add_log(
                stream.get_name(),
                &member.groups.matched,
                stream.has_live_file(),
            );
        }
    }
    let live_streams = streams.iter().filter(|it| it.has_live_file());
    let live_paths = HashSet::from_iter(live_streams.map(|it| it.real_path.clone()));
    for stream in streams {
        let Some(newest) = stream.members.last() else {
            continue;
        };
        let directory = newest.real_path.parent().unwrap_or(&newest.real_path);
        let has_live_file = stream.has_live_file();
        let directory_name = directory.file_name().unwrap_or_default();
        if newest.groups.is_exempt
            || (has_live_file
                && (!names::is_archive_directory(directory_name) || is_linked_run_log(newest)))
        {
            continue;
        }
        // An `olddir` elsewhere has no live file. Neither has a log with a date in its name, but that is written in place.
        let mut groups = GroupSet::default();
        let log_names = names::list_log_names(&[stream.get_name().to_owned()]);
        for log in log_names.iter().filter_map(|it| groups_by_name.get(it)) {
            let is_moved = !is_written_in_place(newest);
            let archive_name = find_undated_name(directory).filter(|_| !has_live_file);
            if archive_name.is_some_and(|name| {
                names::is_archive_directory(name) || (is_moved && names::suggests_archive(name))
            }) {
                groups.insert_all(&log.all);
            } else if is_moved {
                groups.insert_all(&log.live);
            }
        }
        for member in &mut stream.members {
            let has_live_parent =
                (member.parent_stream.as_ref()).is_some_and(|it| live_paths.contains(it));
            if !has_live_parent && !member.groups.is_exempt {
                member.groups.ambiguous.insert_all(&groups);
            }
        }
    }
}

/// The name of `directory`, or of the nearest one above it that is no date.
fn find_undated_name(directory: &Path) -> Option<&OsStr> {
    (directory.iter().rev()).find(|name| !names::is_date_directory(name, true))
}

/// Whether `member` is named by a number alone, as a container's `0.log` is, is no copy, and has a second hard link. That name
/// shows no log, and the link explains its change time.
fn is_linked_run_log(member: &Member) -> bool {
    let stem = member.real_path.file_stem().unwrap_or_default();
    stem.as_encoded_bytes().iter().all(u8::is_ascii_digit)
        && member.real_path.metadata().is_ok_and(|file| {
            let modified = Stamp::read(&member.real_path).map_or(i64::MIN, |it| it.modified);
            file.nlink() > 1 && get_birth_time(&file).is_none_or(|born| born <= modified)
        })
}

/// A rename sets the change time, and a copy that keeps the modification time has a later one too.
fn is_written_in_place(member: &Member) -> bool {
    let name = member.get_name();
    !matches!(member.rank, NameRank::Numbered(_))
        && names::strip_compression(name).len() == name.len()
        && Stamp::read(&member.real_path).is_ok_and(|it| it.changed == it.modified)
}
