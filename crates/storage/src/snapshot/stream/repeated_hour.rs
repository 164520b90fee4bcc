//! Dates a file that starts in the hour that daylight saving repeats.
//!
//! The parser takes the first pass, and learns of the second from a step back. A file that a rotation starts in the
//! second pass has no such step, so the last write time of the previous file decides. A compression or a late
//! writer can give it such a time too, so the lines of both files must agree. If nothing decides, the file has both readings.

use super::ambiguous_times::AmbiguousTimes;
use crate::cache::scans::{HEAD_BYTES, ScanCache, read_head};
use crate::cache::time_checks::Pass;
use crate::content::{Content, parse_events};
use insitu_formats::{Micros, ReadState, TimeSource};
use insitu_index::SegmentSet;
use insitu_index::chunk::Head;
use insitu_index::events::LocatedEvent;
use insitu_logfiles::{Generation, ReadError, Stream};
use insitu_model::store::Work;
use insitu_query::time::{MINUTE, SECOND, Window};
use std::sync::Arc;

const UNDECIDED_DETAIL: &str = "it starts in the hour that daylight saving repeats, and its lines fit either pass; \
     no setting decides that, so log the offset with each timestamp";

/// Sets `starts_in_second_pass` or `ambiguous_times` of `content`, a file of `stream`, and reads `head` again if it moves.
pub fn choose_pass(
    content: &mut Content,
    head: &mut Head,
    stream: &Stream,
    segments: &SegmentSet,
    scan_cache: &ScanCache,
    work: &Arc<Work>,
) {
    let Some(first) = head.first_time.filter(|_| !head.is_date_assumed) else {
        return;
    };
    let Some(second) = content.format.find_second_pass(first) else {
        return;
    };
    let generation = &content.generation;
    let is_near = |time: Micros| time.abs_diff(second) < (second - first) as u64 / 2;
    // A compressor may set the modification time a little after the rotation.
    let is_rotation = |other: &&Arc<Generation>| {
        let times = [other.modified, other.write_history.get_write_time(u64::MAX)];
        other.id != generation.id
            && times
                .iter()
                .any(|&time| time <= generation.modified && is_near(time))
    };
    let open_content = |other: &Arc<Generation>| {
        let mut other = Content::new(other.clone(), content.source.clone(), second);
        other.format = scan_cache.get_format(&other, segments, work);
        other
    };
    // A file whose first record is late steps back by under half the shift, and its next record is about at the end of its predecessor.
    let starts_late = |files: [&Arc<Generation>; 2], start: Micros| {
        let is_past_hour = |time| content.format.find_second_pass(time).is_none();
        let previous_end = find_last_time(&open_content(files[0]), is_past_hour, work)?;
        let next = find_last_time(&open_content(files[1]), |time| time != start, work)?;
        Ok::<_, ReadError>(
            previous_end < Some(start + (second - first) / 2)
                && next >= previous_end.map(|end| end - MINUTE),
        )
    };
    // The clock goes back only once.
    let precedes_step_back = || {
        let later = stream
            .generations
            .iter()
            .skip_while(|other| other.id != generation.id);
        let (mut previous, mut predecessor) = (first, generation);
        for other in later
            .skip(1)
            .take_while(|other| other.modified >= generation.modified)
        {
            match find_last_time(&open_content(other), |_| true, work)? {
                Some(start) if content.format.find_second_pass(start).is_none() => break,
                Some(start)
                    if start < previous - MINUTE && !starts_late([predecessor, other], start)? =>
                {
                    return Ok(true);
                }
                start => previous = start.unwrap_or(previous),
            }
            predecessor = other;
        }
        Ok::<_, ReadError>(false)
    };
    // A later file has lines of the first pass.
    let precedes_first_pass = || {
        let later = (stream.generations.iter()).skip_while(|other| other.id != generation.id);
        for other in later
            .skip(1)
            .filter(|other| other.modified >= generation.modified)
        {
            let other = open_content(other);
            let start = find_last_time(&other, |_| true, work)?;
            if start.is_some_and(|start| content.format.find_second_pass(start).is_none()) {
                break;
            }
            if start >= Some(first) && !fits_second_pass(&other, second - first, work)? {
                return Ok(true);
            }
        }
        Ok::<_, ReadError>(false)
    };
    let read_moved_head = || {
        let moved = Content {
            starts_in_second_pass: true,
            ..content.clone()
        };
        // A timestamp that states its zone does not move.
        read_head(&moved, work)
            .map(|head| Some(head).filter(|head| head.first_time == Some(second)))
    };
    let check_lines = || {
        if read_moved_head()?.is_none() || !fits_second_pass(content, second - first, work)? {
            return Ok(Pass::First);
        }
        let mut pass = Pass::Undecided;
        for other in stream.generations.iter().filter(is_rotation) {
            if !other.is_compressed {
                return Ok(Pass::Second);
            }
            if let Some(last) = find_last_time(&open_content(other), |_| false, work)?
                && (is_near(last) || content.format.find_second_pass(last).is_some_and(is_near))
            {
                pass = Pass::Second;
                break;
            }
        }
        Ok::<_, ReadError>(match pass {
            _ if precedes_step_back()? => Pass::First,
            Pass::Undecided if precedes_first_pass()? => Pass::First,
            pass => pass,
        })
    };
    // A read error becomes a gap when the file is scanned.
    let make_choice = || {
        let pass = check_lines().ok()?;
        scan_cache.set_pass_choice(generation, pass);
        Some(pass)
    };
    // The index remembers the choice after the previous file is deleted.
    let mut extents = segments.get_extents(generation.id).iter();
    let pass = if extents.any(|extent| extent.chunk.start.state.starts_in_second_pass) {
        Some(Pass::Second)
    } else if generation.write_history.get_write_time(0) >= second - SECOND {
        scan_cache.get_pass_choice(generation).or_else(make_choice)
    } else {
        None
    };
    match pass {
        Some(Pass::Second) if let Ok(Some(moved)) = read_moved_head() => {
            (*head, content.starts_in_second_pass) = (moved, true);
        }
        Some(Pass::Undecided) => {
            let assumed = Window {
                since: first,
                until: second,
            };
            content.ambiguous_times = Some(AmbiguousTimes::from_shift(
                assumed,
                second - first,
                UNDECIDED_DETAIL,
            ));
        }
        _ => {}
    }
}

/// Whether `content`, which starts in the repeated hour, can start `shift` later: it has no step back into that hour,
/// and would not end after its modification time.
fn fits_second_pass(content: &Content, shift: Micros, work: &Arc<Work>) -> Result<bool, ReadError> {
    let is_in_first_pass = |time| content.format.find_second_pass(time).is_some();
    let last = find_last_time(content, |time| !is_in_first_pass(time), work)?;
    Ok(last.is_some_and(|time| match is_in_first_pass(time) {
        true => time + shift <= content.generation.modified + MINUTE,
        false => !is_in_first_pass(time - shift),
    }))
}

/// The first timestamp of `content` that `is_final` accepts, or else its last.
fn find_last_time(
    content: &Content,
    is_final: impl Fn(Micros) -> bool,
    work: &Arc<Work>,
) -> Result<Option<Micros>, ReadError> {
    let mut reader = content.open_reader(work);
    let mut parser = content.create_parser(ReadState::default());
    let (mut offset, mut last, mut buffer) = (content.generation.start, None, Vec::new());
    loop {
        let bytes = reader.read_prefix(offset, HEAD_BYTES)?;
        offset += bytes.len() as u64;
        buffer.extend(&bytes);
        let length = parse_events(
            &mut parser,
            &buffer,
            0,
            bytes.is_empty(),
            |LocatedEvent { event, .. }| {
                if event.time_source == TimeSource::Own && !last.is_some_and(&is_final) {
                    last = Some(event.time);
                }
            },
        );
        buffer.drain(..length);
        if bytes.is_empty() || last.is_some_and(&is_final) {
            return Ok(last);
        }
    }
}
