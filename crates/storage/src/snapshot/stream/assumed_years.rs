//! Dates the events of a file whose timestamps have no year, such as syslog's, if it spans most of a year or more.
//!
//! The parser gives each date the year that is nearest to the file's modification time, which is right for the last
//! months of a file. Here samples of the file measure its span. If that puts the first event in another year, parsing
//! starts from that time, and each date follows from the one before it. A jump back is a long pause or a stale clock.
//! Where it is taken for a stale clock that does not return to where it left, the lines before it have both readings.

use super::ambiguous_times::AmbiguousTimes;
use crate::cache::scans::{HEAD_BYTES, ScanCache};
use crate::cache::time_checks::YearCheck;
use crate::content::{Content, parse_events};
use insitu_formats::{MAX_DAYS_BACK, Micros, ReadState, TimeSource, YearStart};
use insitu_index::SegmentSet;
use insitu_index::chunk::{Chunk, Head};
use insitu_index::events::LocatedEvent;
use insitu_logfiles::{Generation, ReadError, Stream};
use insitu_model::store::Work;
use insitu_query::time::{DAY, HOUR, MINUTE, Window};
use jiff::{Timestamp, ToSpan, tz::TimeZone};
use std::sync::Arc;

const YEAR: Micros = 365 * DAY + 6 * HOUR;
/// A large archive that seems to start at most this long before its modification time is not sampled, since that takes
/// a pass over all of it.
const MAX_ROTATION_PERIOD: Micros = 8 * DAY;
/// It is sampled all the same if its first lines suggest a span of this length.
const MAX_ESTIMATED_SPAN: Micros = 90 * DAY;
/// Like [`MAX_ROTATION_PERIOD`] for a large plain file, if a few samples agree.
const MAX_UNSAMPLED_SPAN: Micros = 2 * DAY;
/// How far the first event may be after the last, and the last after the modification time.
const TOLERANCE: Micros = 7 * DAY;
const MAX_STEP_BACK: Micros = MAX_DAYS_BACK as Micros * DAY;
const SAMPLE_BYTES: u64 = 8 << 10;
const SAMPLE_COUNT: u64 = 64;
/// The samples that show whether a large plain file needs more.
const FIRST_SAMPLE_COUNT: u64 = 3;
/// A stale clock may jump this many times before it returns.
const MAX_STALE_RUNS: usize = 8;
/// How much the start of a periodic job varies, and how far a clock may be set back when it is corrected.
const MAX_JITTER: Micros = 5 * MINUTE;

const UNDECIDED_DETAIL: &str = "its timestamps have no year, and a jump back in them is either a stale clock or a pause of months, \
     which puts the lines before it in an earlier year; put the date of its first line in its name";

/// The times of some events without a year in file order, and the offsets of their lines.
#[derive(Default)]
struct Samples {
    times: Vec<Micros>,
    offsets: Vec<u64>,
}

/// Sets the `year_start` of `content` if it needs one, and moves the times of `head` to it.
pub fn assume_years(
    content: &mut Content,
    head: &mut Head,
    stream: &Stream,
    segments: &SegmentSet,
    scan_cache: &ScanCache,
    work: &Arc<Work>,
) {
    let Some(first_time) = head.first_time else {
        return;
    };
    let generation = &content.generation;
    let modified = generation.modified;
    let extents = segments.get_extents(generation.id).iter();
    let indexed_start = (extents.clone())
        .max_by_key(|extent| extent.segment.id)
        .map(|extent| extent.chunk.start.state.get_year_start());
    let may_have_jump = |chunk: &Chunk| {
        let start = chunk.start.state.get_time().unwrap_or(chunk.times.min);
        chunk
            .times
            .max
            .max(start)
            .saturating_sub(chunk.times.min.min(start))
            > MAX_STEP_BACK
    };
    let cached = scan_cache.get_year_check(generation);
    let check = match (cached, indexed_start) {
        (Some(check), _) if check.modified.abs_diff(modified) < DAY as u64 => Some(check),
        // Sampling an archive takes a pass over it.
        (_, Some(_))
            if generation.is_compressed
                && !extents.clone().any(|extent| may_have_jump(&extent.chunk)) =>
        {
            None
        }
        // A read error becomes a gap when the file is scanned.
        _ => sample_years(content, first_time, work).ok().map(|samples| {
            // A start stays right as the file grows, but a file without one may come to need it.
            let known_start =
                (indexed_start.flatten()).or(cached.and_then(|check| check.year_start));
            let check = check_years(content, stream, &samples, known_start);
            scan_cache.set_year_check(generation, check);
            check
        }),
    };
    content.year_start = (indexed_start
        .filter(|start| start.is_some() || generation.is_compressed))
    .unwrap_or(check.or(cached).and_then(|check| check.year_start));
    content.ambiguous_times =
        (check.and_then(|check| check.ambiguous_events)).map(|(window, end_offset)| {
            AmbiguousTimes::from_window(window, end_offset, UNDECIDED_DETAIL)
        });
    if let Some(start) = content.year_start {
        head.move_to(start.time);
    }
}

/// The result of [`sample_times`], or nothing if the file evidently spans only days.
fn sample_years(
    content: &Content,
    first_time: Micros,
    work: &Arc<Work>,
) -> Result<Samples, ReadError> {
    let generation = &content.generation;
    let max_span = match generation.is_compressed {
        true => MAX_ROTATION_PERIOD,
        false => MAX_UNSAMPLED_SPAN,
    };
    let is_recent = |time: Micros| time.abs_diff(first_time) <= max_span as u64;
    let has_short_span = is_recent(generation.modified)
        || content.format.get_file_day_start().is_some_and(is_recent);
    // A file that starts a whole number of years ago also seems to be recent.
    if has_short_span
        && generation.file_size > HEAD_BYTES as u64
        && match generation.is_compressed {
            true => {
                first_time < generation.modified
                    && estimate_span(content, first_time, work)? < MAX_ESTIMATED_SPAN
            }
            false => sample_times(content, FIRST_SAMPLE_COUNT, work)?
                .times
                .into_iter()
                .all(is_recent),
        }
    {
        return Ok(Samples::default());
    }
    sample_times(content, SAMPLE_COUNT, work)
}

/// Chooses the start of `content` from its `samples`, unless that is `known_start`.
fn check_years(
    content: &Content,
    stream: &Stream,
    samples: &Samples,
    known_start: Option<YearStart>,
) -> YearCheck {
    let (times, modified) = (&samples.times[..], content.generation.modified);
    let mut check = YearCheck {
        modified,
        year_start: known_start,
        ambiguous_events: None,
    };
    let (Some(&first), Some(&last)) = (times.first(), times.last()) else {
        return check;
    };
    let [start_without_pauses, start_with_pauses] =
        [false, true].map(|has_long_pauses| find_year_start(times, modified, has_long_pauses));
    let get_time = |start: Option<YearStart>| start.map_or(first, |start| start.time);
    let is_named = |start: Option<YearStart>| {
        let day_start = content.format.get_file_day_start();
        day_start
            .is_some_and(|day_start| day_start.abs_diff(get_time(start)) <= MAX_STEP_BACK as u64)
    };
    let has_long_pauses = match [start_without_pauses, start_with_pauses].map(is_named) {
        [false, true] => true,
        // A copy may be a concatenation in any order.
        _ => last.abs_diff(modified) <= TOLERANCE as u64 && has_long_pauses(times),
    };
    let start = if has_long_pauses {
        start_with_pauses
    } else {
        start_without_pauses
    };
    check.year_start = known_start.or(start);
    let earliest = get_time(start_with_pauses);
    if get_time(check.year_start) - earliest > YEAR / 2
        && !is_named(check.year_start)
        && let Some(index) = find_last_unexplained_jump(
            times,
            !fits_earlier_start(
                &content.generation,
                stream,
                earliest,
                get_time(check.year_start),
            ),
        )
    {
        // The parser gives a line the year nearest to the modification time, or to the previous line.
        let steps = times[..=index].array_windows().scan(
            get_time(check.year_start),
            |time, &[from, to]| {
                *time += measure_step(from, to, YEAR / 2);
                Some(*time + DAY * Micros::from(check.year_start.is_some()))
            },
        );
        let latest = times[..=index]
            .iter()
            .copied()
            .chain(steps)
            .fold(first, Micros::max);
        check.ambiguous_events = Some((
            Window {
                since: earliest - DAY,
                until: latest + measure_sample_distance(times) + 1,
            },
            samples.offsets[index + 1],
        ));
    }
    check
}

/// Whether the creation of `generation`, its first listing or the end of its predecessor in `stream` suggests that it
/// starts at `earliest`, and not at `assumed`.
fn fits_earlier_start(
    generation: &Generation,
    stream: &Stream,
    earliest: Micros,
    assumed: Micros,
) -> bool {
    let own_times = [
        generation.get_birth_time(),
        Some(generation.write_history.get_write_time(0)),
    ];
    let previous_end = (stream.generations.iter())
        .filter(|other| other.id != generation.id && other.modified <= generation.modified)
        .map(|other| other.modified)
        .max();
    (own_times.into_iter().flatten()).any(|time| time.abs_diff(earliest) <= MAX_STEP_BACK as u64)
        || previous_end.is_some_and(|end| end < assumed - YEAR / 2)
}

/// The time of the first event, if the modification time alone would put it in another year. `times` is not empty.
fn find_year_start(times: &[Micros], modified: Micros, has_long_pauses: bool) -> Option<YearStart> {
    let (first, last) = (times[0], times[times.len() - 1]);
    let max_step_back = if has_long_pauses {
        MAX_STEP_BACK
    } else {
        YEAR / 2
    };
    let steps = times
        .array_windows()
        .map(|&[from, to]| measure_step(from, to, max_step_back));
    let mut start = last - steps.sum::<Micros>();
    // A long pause reads as a step back.
    if start > last.max(modified) + TOLERANCE {
        start -= YEAR;
    }
    let year_count = (first - start + YEAR / 2).div_euclid(YEAR);
    let subtract_years = || {
        let time = TimeZone::UTC.to_datetime(Timestamp::from_microsecond(first)?);
        TimeZone::UTC.to_timestamp(time.checked_sub(year_count.years())?)
    };
    let start = subtract_years().ok().filter(|_| year_count > 0)?;
    Some(YearStart {
        time: start.as_microsecond(),
        has_long_pauses,
    })
}

/// The longest step between two of `times` that is no jump. The lines between two samples can span that much.
fn measure_sample_distance(times: &[Micros]) -> Micros {
    let steps = (times.array_windows()).map(|&[from, to]| measure_step(from, to, YEAR / 2));
    steps
        .filter(|&step| step <= MAX_STEP_BACK)
        .fold(0, Micros::max)
}

/// The index in `times` of the time before the last jump back after which the clock does not return to where it left.
/// Without `accepts_returns`, a return explains no jump.
fn find_last_unexplained_jump(times: &[Micros], accepts_returns: bool) -> Option<usize> {
    let measure = |from: usize, to: usize| measure_step(times[from], times[to], YEAR / 2);
    let jumps = Vec::from_iter(
        (1..times.len()).filter(|&index| measure(index - 1, index).abs() > MAX_STEP_BACK),
    );
    // Each of the two jumps also has the time between two samples, unless the samples are all lines.
    let tolerance = DAY
        + 2 * measure_sample_distance(times) * Micros::from(times.len() > SAMPLE_COUNT as usize);
    let has_same_time_of_day = |from: usize, to: usize| {
        (times[to] - times[from] + MAX_JITTER).rem_euclid(DAY) <= 2 * MAX_JITTER
    };
    // A correct clock does not go back, and a stale one does not keep the time of day of a periodic job.
    let is_return = |departure: usize, index: usize| {
        let is_periodic = has_same_time_of_day(departure - 1, departure)
            && has_same_time_of_day(departure - 1, index);
        accepts_returns
            && !is_periodic
            && (-MAX_JITTER..=tolerance).contains(&measure(departure - 1, index))
    };
    let has_return = |position: usize| {
        let mut departures = jumps[..=position].iter().rev().take(MAX_STALE_RUNS);
        departures.any(|&departure| {
            let mut returns = jumps[position..].iter().take(MAX_STALE_RUNS);
            returns.any(|&index| index > departure && is_return(departure, index))
        })
    };
    let is_back = |position: usize| measure(jumps[position] - 1, jumps[position]) < 0;
    let position =
        (0..jumps.len()).rfind(|&position| is_back(position) && !has_return(position))?;
    Some(jumps[position] - 1)
}

/// The time that the whole file spans if it grows at the rate of its head, whose first event is at `first_time`.
fn estimate_span(
    content: &Content,
    first_time: Micros,
    work: &Arc<Work>,
) -> Result<Micros, ReadError> {
    let start = content.generation.start;
    let bytes = content.open_reader(work).read_prefix(start, HEAD_BYTES)?;
    let mut parser = content.create_parser(ReadState::default());
    parse_events(&mut parser, &bytes, start, false, |_| {});
    let head_span = parser
        .get_state()
        .get_time()
        .map_or(0, |time| time.abs_diff(first_time));
    let scale = content.estimate_length(start, None) as f64 / bytes.len().max(1) as f64;
    Ok((head_span as f64 * scale) as Micros)
}

/// The time from `from` to `to`, which may each be off by whole years, if it is at most `max_step_back` backwards.
fn measure_step(from: Micros, to: Micros, max_step_back: Micros) -> Micros {
    (to - from + max_step_back).rem_euclid(YEAR) - max_step_back
}

/// Whether the jumps back in `times` are pauses of over half a year. They may also be a clock that is stale after a
/// boot, but that soon jumps forward again, in a file that otherwise has no jumps. If it is over half a year stale, the
/// two jumps seem to have the opposite directions.
fn has_long_pauses(times: &[Micros]) -> bool {
    let measure = |from: Micros, to: Micros| measure_step(from, to, YEAR / 2);
    let runs =
        Vec::from_iter(times.chunk_by(|&from, &to| measure(from, to).abs() <= MAX_STEP_BACK));
    let measure_run = |run: &[Micros]| measure(run[0], run[run.len() - 1]).abs();
    let jumps = Vec::from_iter(
        runs.array_windows()
            .map(|[from, to]| measure(from[from.len() - 1], to[0])),
    );
    let Some(first_back) = jumps.iter().position(|&jump| jump < 0) else {
        return false;
    };
    let is_sparse = runs.len() > 3 && runs.iter().all(|run| measure_run(run) < HOUR);
    // Each of the two jumps also has the time between two samples.
    let steps = runs
        .iter()
        .flat_map(|run| run.array_windows())
        .map(|&[from, to]| measure(from, to));
    let tolerance = TOLERANCE + 2 * steps.fold(0, Micros::max);
    let has_return = (jumps.array_windows()).any(|[out, back]| (out + back).abs() <= tolerance);
    match jumps[first_back..].iter().any(|&jump| jump > 0) {
        _ if has_return => false,
        true => is_sparse && first_back > 0,
        false => is_sparse || measure_run(runs[runs.len() - 1]) > DAY,
    }
}

/// The times of events without a year in evenly spaced samples, from the first event to the last.
fn sample_times(
    content: &Content,
    sample_count: u64,
    work: &Arc<Work>,
) -> Result<Samples, ReadError> {
    let generation = &content.generation;
    let mut reader = content.open_reader(work);
    let step = (content.estimate_length(generation.start, None) / sample_count).max(SAMPLE_BYTES);
    let mut parser = content.create_parser(ReadState::default());
    let mut samples = Samples::default();
    let mut sampled_end = generation.start;
    let mut add_sample = |mut offset: u64, bytes: &[u8]| {
        for (index, line) in bytes.split_inclusive(|&byte| byte == b'\n').enumerate() {
            let is_new = offset == sampled_end || offset > sampled_end && index > 0;
            offset += line.len() as u64;
            if is_new && line.ends_with(b"\n") {
                sampled_end = offset;
                let mut time = None;
                parse_events(
                    &mut parser,
                    line,
                    0,
                    true,
                    |LocatedEvent { event, .. }| {
                        time = (event.time_source == TimeSource::Own).then_some(event.time);
                    },
                );
                if let Some(time) = time.filter(|_| parser.get_state().is_year_assumed()) {
                    samples.times.push(time);
                    samples.offsets.push(offset - line.len() as u64);
                }
            }
        }
    };
    if let Some(length) = generation.length {
        let last_offset = length.saturating_sub(SAMPLE_BYTES).max(generation.start);
        let offsets = (generation.start..last_offset).step_by(step as usize);
        for offset in offsets.chain([last_offset]) {
            add_sample(offset, &reader.read_prefix(offset, SAMPLE_BYTES as usize)?);
        }
        return Ok(samples);
    }
    // The end of an archive is found only by reading all of it.
    let mut offset = generation.start;
    let mut last_bytes = Vec::new();
    loop {
        let bytes = reader.read_prefix(offset, HEAD_BYTES.min(step as usize))?;
        if bytes.is_empty() {
            add_sample(offset - last_bytes.len() as u64, &last_bytes);
            return Ok(samples);
        }
        add_sample(offset, &bytes[..bytes.len().min(SAMPLE_BYTES as usize)]);
        offset += bytes.len() as u64;
        last_bytes.extend(bytes);
        last_bytes.drain(..last_bytes.len().saturating_sub(SAMPLE_BYTES as usize));
    }
}
