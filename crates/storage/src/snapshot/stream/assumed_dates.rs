//! Dates the events of a file that has only times of day, such as logback writes by default.
//!
//! Each step back in the time of day starts the next day, and the last event lies in the day before the file's
//! modification time. Together these fix the time of the first event, which parsing starts from. It changes only
//! after a pause of a whole day, and then the chunks that were parsed from another time no longer apply.
//! A recorded time of the last write replaces the modification time, which may be that of a compression.
//! If neither is that of the last event, a date in the file's name is that of the first event. If that
//! puts the last event after the last write, the name may also be that of the rotation, and the file has both readings.

use super::ambiguous_times::AmbiguousTimes;
use crate::cache::scans::{ScanCache, read_head};
use crate::content::{Content, EventStream};
use crate::snapshot::log_file::{Part, split_content};
use insitu_formats::{Micros, ReadState};
use insitu_index::SegmentSet;
use insitu_index::chunk::Head;
use insitu_index::events::EventSource;
use insitu_logfiles::ReadError;
use insitu_model::store::Work;
use insitu_query::time::{DAY, HOUR, MINUTE, Window};
use std::ops::ControlFlow;
use std::sync::Arc;

/// How far after its file's modification time the last event may be.
const CLOCK_TOLERANCE: Micros = HOUR;
/// The same if the file's name has a date, since its writer may be in a zone further east than the host.
const MAX_ZONE_OFFSET: Micros = 14 * HOUR;
/// A modification time this near the last time of day is that of the last write, and not that of a copy.
const MAX_WRITE_DELAY: Micros = 5 * MINUTE;

const UNDECIDED_DETAIL: &str = "it has only times of day, and the date in its name puts the last one after the last write, \
     so that date may be the rotation's; set the source's `timezone`";

/// Sets the assumed time of `content`, and moves the times of `head` to it.
pub fn assume_dates(
    content: &mut Content,
    head: &mut Head,
    segments: &SegmentSet,
    scan_cache: &ScanCache,
    work: &Arc<Work>,
) {
    let Some(first_time) = head.first_time else {
        return;
    };
    let newest_extent = segments
        .get_extents(content.generation.id)
        .iter()
        .max_by_key(|extent| extent.segment.id);
    let indexed_time =
        newest_extent.and_then(|extent| extent.chunk.start.state.get_assumed_start());
    let guess = scan_cache
        .get_assumed_start(&content.generation)
        .or(indexed_time)
        .unwrap_or(first_time);
    content.assumed_start = Some(guess);
    // A read error becomes a gap when the file is scanned.
    let start = correct_start(content, segments, scan_cache, work)
        .ok()
        .flatten()
        .unwrap_or(guess);
    content.assumed_start = Some(start);
    scan_cache.set_assumed_start(&content.generation, start);
    head.move_to(start);
}

/// The time of the first event, if the assumed one puts the last event on another day than the file's time. Sets
/// `ambiguous_times` of `content`.
fn correct_start(
    content: &mut Content,
    segments: &SegmentSet,
    scan_cache: &ScanCache,
    work: &Arc<Work>,
) -> Result<Option<Micros>, ReadError> {
    let state = read_last_state(content, segments, scan_cache, work)?;
    let Some(last_time) = state.get_time().filter(|_| state.is_date_assumed()) else {
        return Ok(None);
    };
    let generation = content.generation.refresh_length();
    let is_last_write =
        |time: &Micros| (time - last_time + MAX_WRITE_DELAY).rem_euclid(DAY) <= 2 * MAX_WRITE_DELAY;
    let modified = (generation.length)
        .and_then(|length| generation.write_history.find_last_write_time(length))
        .filter(|time| is_last_write(time) || !is_last_write(&generation.modified))
        .unwrap_or(generation.modified);
    let count_days = |tolerance: Micros| (modified + tolerance - last_time).div_euclid(DAY);
    let mut day_count = count_days(CLOCK_TOLERANCE);
    if let Some((day_start, first_time)) =
        (content.format.get_file_day_start()).zip(content.assumed_start)
        && !is_last_write(&modified)
    {
        // logrotate's `dateext` names the day after the events.
        let max_day_count = match content.format.has_configured_zone() {
            true => day_count,
            false => count_days(MAX_ZONE_OFFSET),
        };
        let named_day_count = max_day_count.min(-(first_time - day_start).div_euclid(DAY));
        if named_day_count > day_count {
            let shift = named_day_count * DAY;
            let times = Window {
                since: first_time + shift,
                until: last_time + shift,
            };
            // The lines may be out of order, and daylight saving changes the length of a day.
            let assumed = times.widen(2 * HOUR, 2 * HOUR);
            content.ambiguous_times =
                Some(AmbiguousTimes::from_shift(assumed, -DAY, UNDECIDED_DETAIL));
        }
        day_count = named_day_count;
    }
    if day_count == 0 {
        return Ok(None);
    }
    // Daylight saving changes the length of a day, so the first event is parsed again, from well before it.
    let assumed_start = content
        .assumed_start
        .map(|start| start + day_count * DAY - DAY / 2);
    Ok(read_head(
        &Content {
            assumed_start,
            ..content.clone()
        },
        work,
    )?
    .first_time)
}

/// Parses only what follows the last known chunk.
fn read_last_state(
    content: &Content,
    segments: &SegmentSet,
    scan_cache: &ScanCache,
    work: &Arc<Work>,
) -> Result<ReadState, ReadError> {
    let start = match split_content(content, segments, work).pop() {
        None => return Ok(ReadState::default()),
        Some(Part::Indexed(extent)) => return Ok(extent.chunk.end.state.clone()),
        Some(Part::Unindexed { start, .. }) => start,
    };
    let start = match scan_cache.get_chunks(content, start.offset, None).pop() {
        Some(chunk) if chunk.is_last_frame => return Ok(chunk.end.state),
        last_chunk => last_chunk.map_or(start, |chunk| chunk.end),
    };
    let mut stream = EventStream::new(content, work, start, None);
    let _ = scan_cache.record_chunks(&mut stream, false, |_| ControlFlow::Continue(()))?;
    Ok(stream.get_cursor().state)
}
