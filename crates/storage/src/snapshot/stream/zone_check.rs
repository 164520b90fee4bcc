//! Detects a file whose timestamps are read in another zone than they were written in.

use crate::cache::scans::ScanCache;
use crate::content::parse_events;
use crate::snapshot::log_file::{LogFile, Part};
use insitu_formats::{Micros, ReadState};
use insitu_model::store::Work;
use insitu_query::time::{DAY, HOUR, MINUTE, Window};
use std::sync::Arc;

/// How much of a file's end is searched for its last timestamp.
const SEARCHED_BYTES: u64 = 8 << 10;
/// Nearly all zones differ by a multiple of this.
const OFFSET_STEP: Micros = 30 * MINUTE;
/// How long a logger may buffer a line before it writes it.
const MAX_WRITE_DELAY: Micros = 2 * MINUTE;
/// The same where the zone has other evidence.
const MAX_BUFFERED_DELAY: Micros = 15 * MINUTE;
/// The largest difference between two zones.
const MAX_OFFSET: Micros = 26 * HOUR;

/// A notice if `file` was written in `window`, and its last timestamp is a zone's offset away from that time. Unless
/// the file itself suggests that offset, it must have been written in the day before `now`. Also a notice if a word that
/// may be a zone follows its timestamps.
pub fn describe_wrong_zone(
    file: &LogFile,
    window: Window,
    now: Micros,
    scan_cache: &ScanCache,
    work: &Arc<Work>,
) -> Option<String> {
    let content = &file.content;
    let generation = &content.generation;
    let modified = generation.modified;
    let number_shift = content
        .format
        .measure_doubtful_zone(modified)
        .filter(|&shift| shift != 0);
    let known_window = file.get_known_window(scan_cache);
    if known_window.until.abs_diff(modified) < (OFFSET_STEP / 2) as u64 {
        return None;
    }
    if let Some(name) = content.format.find_ignored_zone(modified)
        && known_window.since.saturating_sub(MAX_OFFSET) < window.until
        && known_window.until.min(modified).saturating_add(MAX_OFFSET) > window.since
    {
        return Some(format!(
            "in {}, {name} after each timestamp is read as a word, and the timestamp as {}; if {name} is its time zone, set the source's `timezone`",
            file.get_stream_path(),
            content.format.get_zone_name(),
        ));
    }
    if generation.is_compressed
        || !window.contains(modified)
        || modified <= now - DAY && number_shift.is_none()
    {
        return None;
    }
    let state = find_last_state(file, work)?;
    let lead = state.get_time()? - modified;
    if !state.is_zone_assumed() {
        return number_shift.filter(|shift| (lead + shift).abs() <= MAX_WRITE_DELAY).map(|_| {
            format!(
                "in {}, the number after each timestamp is read as its time zone, but the time of writing suggests that it starts the message; give the source a `pattern`",
                file.get_stream_path(),
            )
        });
    }
    let zone_offset = (lead + OFFSET_STEP / 2).div_euclid(OFFSET_STEP) * OFFSET_STEP;
    // No delay puts a line after its write, and UTC is the usual other zone.
    let max_delay =
        match zone_offset > 0 || zone_offset == -content.format.get_zone_offset(modified) {
            true => MAX_BUFFERED_DELAY,
            false => MAX_WRITE_DELAY,
        };
    let is_zone = (-max_delay..=MAX_WRITE_DELAY).contains(&(lead - zone_offset));
    (zone_offset != 0 && zone_offset.abs() <= MAX_OFFSET && is_zone).then(|| {
        format!(
            "in {}, timestamps without a time zone are read as {}, which puts the newest line {} h {} it was written; set the source's `timezone`",
            file.get_stream_path(),
            content.format.get_zone_name(),
            zone_offset.abs() as f64 / HOUR as f64,
            if zone_offset < 0 { "before" } else { "after" },
        )
    })
}

/// The parser's state after the last timestamp of `file`. Reads nothing if the index has that, or shows that the file's
/// timestamps state their zone.
fn find_last_state(file: &LogFile, work: &Arc<Work>) -> Option<ReadState> {
    match file.parts.as_slice() {
        [.., Part::Indexed(extent)] => return Some(extent.chunk.end.state.clone()),
        [.., Part::Indexed(_), Part::Unindexed { start, .. }]
            if start
                .state
                .get_time()
                .is_some_and(|time| file.content.format.measure_doubtful_zone(time).is_none())
                && !start.state.is_zone_assumed() =>
        {
            return None;
        }
        _ => {}
    }
    let generation = &file.content.generation;
    let offset = (generation.length?.saturating_sub(SEARCHED_BYTES)).max(generation.start);
    let length = generation.length?.checked_sub(offset)? as usize;
    let bytes = file
        .content
        .open_reader(work)
        .read_prefix(offset, length)
        .ok()?;
    let mut parser = file.content.create_parser(ReadState::default());
    parse_events(&mut parser, &bytes, offset, true, |_| {});
    Some(parser.get_state().clone())
}
