//! Detects a file whose timestamps are read in another zone than they were written in.

use super::ambiguous_times::AmbiguousTimes;
use crate::cache::scans::ScanCache;
use crate::content::Content;
use crate::snapshot::log_file::{LogFile, Part};
use insitu_formats::{Micros, ReadState, TimeSource};
use insitu_model::store::Work;
use insitu_query::time::{DAY, HOUR, MINUTE, SECOND, Window};
use std::ops::ControlFlow;
use std::sync::Arc;

/// How much of a file's end is searched for its last timestamp.
const SEARCHED_BYTES: u64 = 8 << 10;
/// Nearly all zones differ by a multiple of this.
const OFFSET_STEP: Micros = 30 * MINUTE;
/// How long a logger may buffer a line before it writes it.
const MAX_WRITE_DELAY: Micros = 2 * MINUTE;
/// The same where the zone has other evidence.
const MAX_BUFFERED_DELAY: Micros = 15 * MINUTE;
/// The same for a logger without a buffer.
const MAX_DIRECT_DELAY: Micros = 2 * SECOND;
/// The largest difference between two zones.
const MAX_OFFSET: Micros = 26 * HOUR;

/// A last timestamp that is a zone's offset away from its time of writing.
#[derive(Clone)]
pub struct WrongZone {
    detail: String,
    /// Of all files of the stream. `None` if a copy of the file, or later output without a timestamp, explains it too.
    pub times: Option<AmbiguousTimes>,
}

/// A notice about the zone of `file`, the newest of its stream, where that causes no gap.
pub fn describe_wrong_zone(
    file: &LogFile,
    window: Window,
    now: Micros,
    scan_cache: &ScanCache,
    work: &Arc<Work>,
) -> Option<String> {
    let (format, modified) = (&file.content.format, file.content.generation.modified);
    let is_affected = |known_window: Window| {
        !ends_at_last_write(file, known_window)
            && known_window.since.saturating_sub(MAX_OFFSET) < window.until
            && known_window.until.min(modified).saturating_add(MAX_OFFSET) > window.since
    };
    let detail = match format.find_ignored_zone(modified) {
        Some(name) if is_affected(file.get_known_window(scan_cache)) => format!(
            "{name} after each timestamp is read as a word, and the timestamp as {}; if {name} is its time zone, set the source's `timezone`",
            format.get_zone_name(),
        ),
        _ if !window.contains(modified) => return None,
        _ => {
            check_zone(file, now, scan_cache, work)
                .filter(|zone| zone.times.is_none())?
                .detail
        }
    };
    Some(format!("in {}, {detail}", file.get_stream_path()))
}

fn ends_at_last_write(file: &LogFile, known_window: Window) -> bool {
    (known_window.until).abs_diff(file.content.generation.modified) < (OFFSET_STEP / 2) as u64
}

/// Unless `file` itself suggests an offset, it must have been written in the day before `now`.
pub fn check_zone(
    file: &LogFile,
    now: Micros,
    scan_cache: &ScanCache,
    work: &Arc<Work>,
) -> Option<WrongZone> {
    let (format, generation) = (&file.content.format, &file.content.generation);
    let modified = generation.modified;
    let number_shift = format
        .measure_doubtful_zone(modified)
        .filter(|&shift| shift != 0);
    if generation.is_compressed || modified <= now - DAY && number_shift.is_none() {
        return None;
    }
    let (indexed_state, is_all_indexed) = match file.parts.as_slice() {
        [.., Part::Indexed(extent)] => (Some(&extent.chunk.end.state), true),
        [.., Part::Unindexed { start, .. }] => (Some(&start.state), false),
        [] => return None,
    };
    let indexed =
        indexed_state.and_then(|state| Some((state.get_time()?, state.is_zone_assumed())));
    let has_times = |is_zone_assumed: bool| {
        format.has_sampled_times(is_zone_assumed)
            || indexed.is_some_and(|last| last.1 == is_zone_assumed)
    };
    // A logger that states its zone hides the other one's from the index and from the file's time range.
    let is_ruled_out = match indexed {
        _ if has_times(true) && has_times(false) => false,
        Some((_, false)) if number_shift.is_none() => true,
        Some((time, true))
            if is_all_indexed && find_offset(time - modified, MAX_BUFFERED_DELAY).is_none() =>
        {
            true
        }
        _ => ends_at_last_write(file, file.get_known_window(scan_cache)),
    };
    if is_ruled_out {
        return None;
    }
    scan_cache.get_zone_check(generation).or_else(|| {
        let wrong_zone = compare_times(
            &file.content,
            &read_last_events(&file.content, work)?,
            number_shift,
        );
        scan_cache.set_zone_check(generation, wrong_zone.clone());
        Some(wrong_zone)
    })?
}

/// The offset between two zones that explains `lead`, if a line was written up to `max_delay` after its time.
fn find_offset(lead: Micros, max_delay: Micros) -> Option<Micros> {
    let offset = (lead + OFFSET_STEP / 2).div_euclid(OFFSET_STEP) * OFFSET_STEP;
    let is_zone = (-max_delay..=MAX_WRITE_DELAY).contains(&(lead - offset));
    (offset != 0 && offset.abs() <= MAX_OFFSET && is_zone).then_some(offset)
}

/// One of the last events of a file with a timestamp.
#[derive(Clone, Copy)]
struct LastEvent {
    time: Micros,
    is_zone_assumed: bool,
    /// Its first line is the file's last, so the modification time is that of its write.
    is_last_line: bool,
}

/// `number_shift` is the result of [`insitu_formats::Format::measure_doubtful_zone`].
fn compare_times(
    content: &Content,
    events: &[LastEvent],
    number_shift: Option<Micros>,
) -> Option<WrongZone> {
    let generation = &content.generation;
    let create_result = |detail: String, shift: Option<Micros>| WrongZone {
        times: shift.map(|shift| AmbiguousTimes::from_shift(Window::ALL, shift, &detail)),
        detail,
    };
    let lead = events.last()?.time - generation.modified;
    if let Some(shift) = number_shift.filter(|shift| (lead + shift).abs() <= MAX_WRITE_DELAY) {
        let detail = "the number after each timestamp is read as its time zone, but the time of writing suggests that it starts the message; give the source a `pattern`";
        return Some(create_result(detail.to_owned(), Some(shift)));
    }
    let index = events.iter().rposition(|event| event.is_zone_assumed)?;
    let (event, next) = (events[index], events.get(index + 1));
    let lead = event.time - next.map_or(generation.modified, |next| next.time);
    let is_utc = |offset: Micros| offset == -content.format.get_zone_offset(generation.modified);
    // No delay puts a line after its write, and UTC is the usual other zone.
    let offset_from_write = find_offset(lead, MAX_WRITE_DELAY).or_else(|| {
        find_offset(lead, MAX_BUFFERED_DELAY)
            .filter(|&offset| offset > 0 || is_utc(offset) && next.is_none())
    });
    // No pause puts a line before the previous one.
    let previous = events[..index].iter().rfind(|event| !event.is_zone_assumed);
    let offset_from_order = (previous.map(|previous| event.time - previous.time))
        .and_then(|lead| find_offset(lead, MAX_WRITE_DELAY))
        .filter(|&offset| offset < 0);
    let offset = offset_from_order.or(offset_from_write)?;
    let was_seen_growing = generation.write_history.get_duration() > 0;
    let is_written_last = event.is_last_line || (lead - offset).abs() <= MAX_DIRECT_DELAY;
    let is_evident = offset > 0
        || offset_from_order.is_some()
        || match next {
            Some(_) => is_utc(offset),
            None => is_written_last && (is_utc(offset) || was_seen_growing),
        };
    let detail = format!(
        "timestamps without a time zone are read as {}, which puts the newest line {} h {} it was written; set the source's `timezone`",
        content.format.get_zone_name(),
        offset.abs() as f64 / HOUR as f64,
        if offset < 0 { "before" } else { "after" },
    );
    (is_evident || next.is_none()).then(|| create_result(detail, is_evident.then_some(-offset)))
}

/// `None` after a read error, which becomes a gap when the file is scanned.
fn read_last_events(content: &Content, work: &Arc<Work>) -> Option<Vec<LastEvent>> {
    let generation = &content.generation;
    let offset = (generation.length?.saturating_sub(SEARCHED_BYTES)).max(generation.start);
    let length = generation.length?.checked_sub(offset)? as usize;
    let bytes = content.open_reader(work).read_prefix(offset, length).ok()?;
    let mut parser = content.create_parser(match content.assumed_start {
        Some(_) => ReadState::assume_last_day(generation.modified),
        None => ReadState::default(),
    });
    let mut rest = match offset > generation.start {
        true => &bytes[memchr::memchr(b'\n', &bytes).map_or(0, |index| index + 1)..],
        false => &bytes[..],
    };
    let mut events = Vec::new();
    while !rest.is_empty() {
        let mut time = None;
        let length = parser.read(rest, true, |event| {
            time = (event.time_source == TimeSource::Own).then_some(event.time);
            ControlFlow::Break(())
        });
        events.extend(time.map(|time| LastEvent {
            time,
            is_zone_assumed: parser.get_state().is_zone_assumed(),
            is_last_line: !rest.trim_ascii().contains(&b'\n'),
        }));
        rest = &rest[length.max(1)..];
    }
    Some(events)
}
