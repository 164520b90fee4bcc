//! Detects a file whose timestamps are read in another zone than they were written in.

use super::ambiguous_times::AmbiguousTimes;
use crate::cache::scans::ScanCache;
use crate::cache::time_checks::WrongZone;
use crate::content::Content;
use crate::snapshot::log_file::{LogFile, Part};
use insitu_formats::{
    Micros, ReadState, Role, SHARED_ABBREVIATIONS, TimeSource, find_abbreviation_offset,
};
use insitu_logfiles::Generation;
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

/// The other reading of all times of `files`, which are one stream's, if there is evidence of another zone.
pub fn find_ambiguous_zone(
    files: &[LogFile],
    now: Micros,
    scan_cache: &ScanCache,
    work: &Arc<Work>,
) -> Option<AmbiguousTimes> {
    let check_file = |file| check_zone(file, now, scan_cache, work);
    let (newest, older) = files.split_last()?;
    let Some(zone) = check_file(newest) else {
        // A live file is empty after a rotation.
        let dated = files.iter().rfind(|file| file.head.first_time.is_some())?;
        let has_word = measure_ignored_zone(&dated.content).is_some();
        return has_word.then(|| check_file(dated))??.times;
    };
    // Copies of two files do not both end the same time after their last events.
    zone.times.or_else(|| {
        (check_file(older.last()?)?.shift == zone.shift)
            .then(|| AmbiguousTimes::from_shift(Window::ALL, zone.shift, &zone.detail))
    })
}

/// The word after each timestamp of `content`, and how far the events move if it is their zone.
fn measure_ignored_zone(content: &Content) -> Option<(&'static str, Micros)> {
    let (format, modified) = (&content.format, content.generation.modified);
    let name = format.find_ignored_zone(modified)?;
    let offset = Micros::from(find_abbreviation_offset(name)?) * SECOND;
    Some((name, format.get_zone_offset(modified) - offset))
}

fn describe_ignored_zone(content: &Content, name: &str) -> String {
    format!(
        "{name} after each timestamp is read as a word, and the timestamp as {}; if {name} is its time zone, set the source's `timezone`",
        content.format.get_zone_name(),
    )
}

/// The birth time of `generation`, unless its bytes were written as fast as those of a copy.
fn get_growth_start(generation: &Generation) -> Option<Micros> {
    (generation.get_birth_time()).filter(|&birth| generation.modified - birth > MAX_DIRECT_DELAY)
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
        Some(name)
            if format.has_configured_zone() && is_affected(file.get_known_window(scan_cache)) =>
        {
            describe_ignored_zone(&file.content, name)
        }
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

/// Unless `file` itself suggests an offset, or grew on this host, it must have been written in the day before `now`.
fn check_zone(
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
    let has_word = format.find_ignored_zone(modified).is_some();
    if generation.is_compressed {
        let is_confirmed = || ends_at_last_write(file, file.get_known_window(scan_cache));
        return (has_word && !is_confirmed()).then(|| compare_word(&file.content, None))?;
    }
    let has_grown =
        generation.write_history.get_duration() > 0 || get_growth_start(generation).is_some();
    if modified <= now - DAY && number_shift.is_none() && !has_word && !has_grown {
        return None;
    }
    let state = match file.parts.last()? {
        Part::Indexed(extent) => &extent.chunk.end.state,
        Part::Unindexed { start, .. } => &start.state,
    };
    let indexed = state.get_time().map(|time| (time, state.is_zone_assumed()));
    let has_times = |is_zone_assumed: bool| {
        format.has_sampled_times(is_zone_assumed)
            || indexed.is_some_and(|last| last.1 == is_zone_assumed)
    };
    // A logger that states its zone hides the other one's from the index and from the file's time range.
    let has_two_loggers = has_times(true) && has_times(false);
    let is_near_write = |time: Micros| time.abs_diff(modified) < (OFFSET_STEP / 2) as u64;
    let is_ruled_out = match indexed {
        _ if has_two_loggers => false,
        Some((_, false)) if number_shift.is_none() => true,
        Some((time, true)) if is_near_write(time) => true,
        // The file's time range includes the write times of its later lines without a timestamp.
        _ if file.head.first_time.is_some() && generation.write_history.get_duration() > 0 => false,
        _ => ends_at_last_write(file, file.get_known_window(scan_cache)),
    };
    if is_ruled_out {
        return None;
    }
    scan_cache.get_zone_check(generation).or_else(|| {
        let events = read_last_events(&file.content, work)?;
        let max_time = events.iter().map(|event| event.time).max();
        let wrong_zone = compare_word(&file.content, events.last())
            .or_else(|| compare_times(&file.content, &events, number_shift))
            .filter(|_| has_two_loggers || !max_time.is_some_and(is_near_write));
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
    /// See [`insitu_formats::Format::measure_inferred_zone`].
    inferred_shift: Option<Micros>,
    /// Its timestamp has a word that is a zone's abbreviation.
    has_abbreviation: bool,
    /// The modification time of the first listing that had it, if an earlier listing lacked it.
    append_time: Option<Micros>,
    /// Its first line is the file's last, so the modification time is that of its write.
    is_last_line: bool,
}

/// The other reading if the word after each timestamp is its zone, unless the time of writing of `last_event` or the
/// source's `timezone` decides against it.
fn compare_word(content: &Content, last_event: Option<&LastEvent>) -> Option<WrongZone> {
    let (name, shift) = measure_ignored_zone(content)?;
    let fits_write = |shift: Micros| {
        last_event.is_some_and(|event| {
            let write_time = event.append_time.unwrap_or(content.generation.modified);
            (event.time + shift - write_time).abs() < OFFSET_STEP / 2
        })
    };
    let is_decided = fits_write(0) || content.format.has_configured_zone();
    (fits_write(shift) || !is_decided).then(|| {
        let detail = describe_ignored_zone(content, name);
        WrongZone {
            times: Some(AmbiguousTimes::from_shift(Window::ALL, shift, &detail)),
            detail,
            shift,
        }
    })
}

/// The offset of a western zone in which the first event of `content` was written at the file's creation, and `last_event`
/// no later than its last write.
fn find_offset_from_birth(content: &Content, last_event: LastEvent) -> Option<Micros> {
    let lead = content.first_time? - get_growth_start(&content.generation)?;
    find_offset(lead, MAX_DIRECT_DELAY).filter(|&offset| {
        offset < 0
            && (lead - offset).abs() <= MAX_DIRECT_DELAY
            && last_event.time - offset <= content.generation.modified + MAX_DIRECT_DELAY
    })
}

/// `number_shift` is the result of [`insitu_formats::Format::measure_doubtful_zone`].
fn compare_times(
    content: &Content,
    events: &[LastEvent],
    number_shift: Option<Micros>,
) -> Option<WrongZone> {
    let generation = &content.generation;
    let create_result = |detail: String, shift: Micros, is_evident: bool| WrongZone {
        times: is_evident.then(|| AmbiguousTimes::from_shift(Window::ALL, shift, &detail)),
        detail,
        shift,
    };
    let lead = events.last()?.time - generation.modified;
    if let Some(shift) = number_shift.filter(|shift| (lead + shift).abs() <= MAX_WRITE_DELAY) {
        let detail = "the number after each timestamp is read as its time zone, but the time of writing suggests that it starts the message; give the source a `pattern`";
        return Some(create_result(detail.to_owned(), shift, true));
    }
    // A live log is copied soon after its last event, and no log before it.
    let is_copy_delay = |delay: Micros| (-MAX_WRITE_DELAY..HOUR).contains(&delay);
    if let Some(shift) = (events.last()?.inferred_shift)
        .filter(|shift| is_copy_delay(-lead - shift) && !is_copy_delay(-lead))
    {
        let detail = format!(
            "the time zone is taken from the field `date`, but the time of writing suggests {}; set the source's `timezone`",
            content.format.get_zone_name()
        );
        return Some(create_result(detail, shift, true));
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
    // Later output without a timestamp does not change these times.
    let offset_from_history = (event
        .append_time
        .filter(|_| !event.is_last_line && next.is_none()))
    .map(|write_time| event.time - write_time)
    .and_then(|lead| find_offset(lead, MAX_DIRECT_DELAY))
    .or_else(|| find_offset_from_birth(content, event));
    let evident_offset = offset_from_order.or(offset_from_history);
    let offset = evident_offset.or(offset_from_write)?;
    let was_seen_growing = generation.write_history.get_duration() > 0;
    let is_direct = (lead - offset).abs() <= MAX_DIRECT_DELAY;
    let is_written_last = event.is_last_line || is_direct;
    // In the other zone, the file existed when its first event was written. A copy is younger than that.
    let grew_since_birth = (get_growth_start(generation).zip(content.first_time))
        .is_some_and(|(birth, first_time)| birth <= first_time - offset + MAX_WRITE_DELAY);
    let is_evident = offset > 0
        || evident_offset.is_some()
        || match next {
            Some(_) => is_utc(offset),
            None => {
                is_written_last && (is_utc(offset) || was_seen_growing)
                    || is_direct && (grew_since_birth || content.format.has_inferred_zone())
            }
        };
    let reading = match event.has_abbreviation {
        true => "the abbreviation of the time zone has several meanings, and one was chosen".into(),
        false if content.format.has_inferred_zone() => {
            "the time zone is taken from the field `date`".into()
        }
        false => format!(
            "timestamps without a time zone are read as {}",
            content.format.get_zone_name()
        ),
    };
    let detail = format!(
        "{reading}, which puts the newest line {} h {} it was written; set the source's `timezone`",
        offset.abs() as f64 / HOUR as f64,
        if offset < 0 { "before" } else { "after" },
    );
    (is_evident || next.is_none()).then(|| create_result(detail, -offset, is_evident))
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
        let (mut time, mut has_abbreviation, mut inferred_shift) = (None, false, None);
        let length = parser.read(rest, true, |event| {
            time = (event.time_source == TimeSource::Own).then_some(event.time);
            inferred_shift = content.format.measure_inferred_zone(event);
            let field = event.fields().find(|field| field.role == Role::Time);
            let words = field
                .map_or(&[][..], |field| field.value)
                .split(|&byte| byte == b' ');
            has_abbreviation = words
                .filter_map(|word| str::from_utf8(word).ok())
                .any(|word| SHARED_ABBREVIATIONS.contains(&word));
            ControlFlow::Break(())
        });
        let history = &generation.write_history;
        let write_time = history.get_write_time(offset + (bytes.len() - rest.len()) as u64);
        events.extend(time.map(|time| LastEvent {
            time,
            inferred_shift,
            has_abbreviation,
            append_time: (write_time > history.get_write_time(0)).then_some(write_time),
            is_zone_assumed: parser.get_state().is_zone_assumed(),
            is_last_line: !rest.trim_ascii().contains(&b'\n'),
        }));
        rest = &rest[length.max(1)..];
    }
    Some(events)
}
