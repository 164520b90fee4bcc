//! Tells the files of several writers, such as `worker.log` and `worker.1.log`, from the rotations of one.

use crate::content::{Content, parse_events};
use crate::layout::{LogFile, Part};
use crate::scan_cache::ScanCache;
use insitu_formats::{Micros, ReadState, TimeSource};
use insitu_logfiles::ReadError;
use insitu_model::store::Work;
use std::sync::Arc;

/// The lengths of a file's end that are searched for a timestamp, in turn.
const TAIL_LENGTHS: [u64; 2] = [8 << 10, 1 << 20];

/// Whether one of `files`, which are sorted oldest first, has an event after the first event of the next.
pub fn has_overlap(files: &[LogFile], scan_cache: &ScanCache, work: &Arc<Work>) -> bool {
    files.array_windows().any(|[older, newer]| {
        newer.head.first_time.is_some()
            && find_last_time(older, scan_cache, work) > newer.head.first_time
    })
}

/// The latest time in the index, or else at the end of the file. A modification time may be that of a copy.
fn find_last_time(file: &LogFile, scan_cache: &ScanCache, work: &Arc<Work>) -> Option<Micros> {
    let get_part_time = |part: &Part| match part {
        Part::Indexed(extent) => Some(extent.chunk.times.max),
        Part::Unindexed { end: Some(_), .. } => None,
        Part::Unindexed { end: None, .. } => scan_cache
            .get_tail_time(&file.content.generation, || {
                read_tail_time(&file.content, file.head.is_date_assumed, work)
            }),
    };
    file.parts
        .iter()
        .map(get_part_time)
        .max()
        .flatten()
        .max(file.head.first_time)
}

/// The latest timestamp of the last lines. `None` for a compressed file, whose end may cost a pass over it.
fn read_tail_time(
    content: &Content,
    is_date_assumed: bool,
    work: &Arc<Work>,
) -> Result<Option<Micros>, ReadError> {
    let generation = &content.generation;
    let Some(end) = generation.length.filter(|_| !generation.is_compressed) else {
        return Ok(None);
    };
    for length in TAIL_LENGTHS {
        let start = end.saturating_sub(length).max(generation.start);
        let tail = content
            .open_reader(work)
            .read_prefix(start, (end - start) as usize)?;
        // The first line may be incomplete.
        let Some(newline) = memchr::memchr(b'\n', &tail) else {
            continue;
        };
        let state = if is_date_assumed {
            ReadState::assume_last_day(generation.modified)
        } else {
            ReadState::default()
        };
        let mut last_time = None;
        parse_events(
            &mut content.create_parser(state),
            &tail[newline + 1..],
            0,
            true,
            |located| {
                let event = located.event;
                last_time =
                    last_time.max((event.time_source == TimeSource::Own).then_some(event.time));
            },
        );
        if last_time.is_some() {
            return Ok(last_time);
        }
    }
    Ok(None)
}
