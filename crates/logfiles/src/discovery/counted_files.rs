//! Keeps `app3.log` and `app4.log` in the stream `app.log` after their logger has deleted its first files.

use super::Discovery;
use super::directory::{Directory, Entry};
use crate::names::{StemNumber, list_base_names};
use crate::stamp::MODIFICATION_TIME_RESOLUTION;
use crate::stamp::{Stamp, get_birth_time};
use foldhash::{HashMap, HashSet};
use std::ffi::OsStr;

/// The names of the files with a counter in `directory` that belong to the stream without it, by `previous` or by their times.
pub(super) fn find_counted_files<'a>(
    directory: &'a Directory,
    previous: &Discovery,
) -> HashSet<&'a OsStr> {
    let mut sequences: HashMap<&OsStr, Vec<(u32, &Entry)>> = HashMap::default();
    for entry in &directory.entries {
        if let Some(stem) = &entry.numbered_stem
            && let Some(counter) = stem.counter
        {
            sequences
                .entry(&stem.stream_name)
                .or_default()
                .push((counter, entry));
        }
    }
    let mut names = HashSet::default();
    for (stream_name, mut files) in sequences {
        files.sort_by_key(|(counter, _)| *counter);
        let find_stream = |name: &OsStr| previous.find_stream(&directory.real_path.join(name));
        let members = find_stream(stream_name).map_or(&[][..], |stream| &stream.members);
        let members = members
            .iter()
            .filter(|it| it.real_path.parent() == Some(&directory.real_path));
        let known_names = HashSet::from_iter(members.clone().filter_map(|member| {
            let name = list_base_names(member.get_name()).pop()?;
            (name != stream_name && !StemNumber::parse(&name)?.1.is_instance_style).then_some(name)
        }));
        // A logger that keeps one file replaces `app.log` with `app1.log`.
        let is_replaced =
            matches!(files[..], [(1, _)]) && members.map(|it| it.get_name()).eq([stream_name]);
        let lacks_first_file = !directory.has_file(stream_name);
        let is_continued = lacks_first_file && (is_replaced || !known_names.is_empty());
        let has_one_writer =
            lacks_first_file && are_written_in_turn(directory, &files) == Some(true);
        names.extend(files.iter().filter_map(|(_, entry)| {
            let own_name = entry.get_stream_name();
            (has_one_writer
                || known_names.contains(own_name)
                || (is_continued && find_stream(own_name).is_none()))
            .then(|| entry.get_name())
        }));
    }
    names
}

/// Whether `files` have consecutive counters above 1, and the last was created when the writes to the others ended.
fn are_written_in_turn(directory: &Directory, files: &[(u32, &Entry)]) -> Option<bool> {
    let [older @ .., (_, earlier), (_, last)] = files else {
        return None;
    };
    if files[0].0 == 1 || files.windows(2).any(|pair| pair[0].0 + 1 != pair[1].0) {
        return Some(false);
    }
    let get_path = |entry: &Entry| directory.real_path.join(entry.get_name());
    let read_birth_time = |entry| get_birth_time(&get_path(entry).metadata().ok()?);
    let read_modified = |entry| Some(Stamp::read(&get_path(entry)).ok()?.modified);
    let (start_time, end_time) = (read_birth_time(last)?, read_modified(earlier)?);
    // Instances that start together, and `cp -r`, write all their files at once.
    let has_lasted = earlier.base_names.len() > 1
        || end_time.saturating_sub(read_birth_time(earlier)?) > 2 * MODIFICATION_TIME_RESOLUTION;
    Some(
        has_lasted
            && last.base_names.len() == 1
            && start_time.abs_diff(end_time) <= MODIFICATION_TIME_RESOLUTION as u64
            && older
                .iter()
                .all(|(_, entry)| read_modified(entry) < Some(end_time)),
    )
}
