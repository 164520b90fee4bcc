//! Recognises a line that a rotation has split, as `copytruncate` does between two blocks of a buffered writer.
//!
//! A crash leaves a line without its newline too, but the next file then starts with a whole record.

use crate::content::{Content, parse_events};
use insitu_formats::{Micros, TimeSource};
use insitu_query::filter::{Filter, SourceFields};
use insitu_query::time::Window;
use serde::de::IgnoredAny;

/// The number of bytes in which the starts of two lines are compared.
const SHAPE_LENGTH: usize = 6;
/// The buffer of a writer, and the size limit of a rotator that counts bytes, are multiples of this.
const BLOCK_LENGTH: u64 = 512;
/// The number of bytes in which a part of a line is compared with the start or the end of another line.
const AFFIX_LENGTH: usize = 4;

pub enum LineRest {
    /// Only both parts together are valid JSON, or have a timestamp and start like the next line.
    Certain,
    /// The part is no record of its own, or only both parts together start like the previous record.
    Possible,
}

/// The end of a file without timestamps that lacks its last newline, and the start of the next file. They are read
/// as two events, but may be one.
pub struct PossibleSplit {
    bytes: Vec<u8>,
    /// The length of the older file's part of `bytes`.
    older_length: usize,
    /// See [`has_cut_evidence`].
    has_cut_evidence: bool,
    /// Contains the write times of both parts.
    pub window: Window,
}

impl PossibleSplit {
    pub fn new(
        older_frame: &[u8],
        newer_lines: &[u8],
        has_cut_evidence: bool,
        window: Window,
    ) -> PossibleSplit {
        PossibleSplit {
            bytes: [older_frame, newer_lines].concat(),
            older_length: older_frame.len(),
            has_cut_evidence,
            window,
        }
    }

    /// Whether both parts together match `filter` and neither does alone or, with evidence of a cut, any of them matches.
    /// With `needs_id`, a part must also be in the same trace. `content` and `fields` are of the older file.
    pub fn affects_matches(
        &self,
        (content, fields): (&Content, &SourceFields),
        filter: &Filter,
        needs_id: bool,
    ) -> bool {
        let list_matches = |bytes: &[u8]| {
            let mut parser = content.create_parser(content.get_start().state);
            let mut ids = Vec::new();
            parse_events(&mut parser, bytes, 0, true, |located| {
                let id = located.event.trace_id.filter(|_| needs_id);
                if filter.matches(located.event, fields) && id.is_some() == needs_id {
                    ids.push(id.map(<[u8]>::to_vec));
                }
            });
            ids
        };
        let parts = <[&[u8]; 2]>::from(self.bytes.split_at(self.older_length));
        let part_matches = parts.map(list_matches).concat();
        // The older frame can start with whole events, which both readings have.
        let whole_length = memchr::memrchr(b'\n', parts[0]).map_or(0, |index| index + 1);
        self.has_cut_evidence && part_matches.len() > list_matches(&parts[0][..whole_length]).len()
            || (list_matches(&self.bytes).iter()).any(|id| !part_matches.contains(id))
    }
}

/// Whether the last line of `older_frame` and the first of `newer_lines` look like the parts of one line: the older
/// file ends at a block boundary, or they resemble the start or the end of the whole lines in `heads`, the first bytes of
/// the older and the newer file.
pub fn has_cut_evidence(
    older_frame: &[u8],
    older_length: u64,
    newer_lines: &[u8],
    heads: [&[u8]; 2],
) -> bool {
    let split_lines = |bytes| <[u8]>::split(bytes, |&byte| byte == b'\n');
    let fragment = split_lines(older_frame).next_back().unwrap_or_default();
    let rest = split_lines(newer_lines).next().unwrap_or_default();
    // The last element of a split has no newline, and the first of the newer file is `rest`.
    let lines = (heads.into_iter().zip([0, 1])).flat_map(|(head, skipped_count)| {
        let mut lines = split_lines(head);
        lines.next_back();
        lines.skip(skipped_count)
    });
    let lines = Vec::from_iter(lines);
    let mask_digit = |byte: &u8| if byte.is_ascii_digit() { b'0' } else { *byte };
    let starts_like = |part: &[u8], line: &[u8]| {
        let length = part.len().min(AFFIX_LENGTH);
        (line.iter().take(length).map(mask_digit)).eq(part[..length].iter().map(mask_digit))
    };
    let ends_like_rest = |line: &&[u8]| {
        let length = rest.len().min(AFFIX_LENGTH);
        let [own, other] = [rest, line].map(|line| line.iter().rev().take(length).map(mask_digit));
        line.len() > rest.len() && own.eq(other)
    };
    let starts_like_fragment =
        |line: &&[u8]| line.len() > fragment.len() && starts_like(fragment, line);
    let is_rest_a_line_start =
        rest.len() >= AFFIX_LENGTH && lines.iter().any(|line| starts_like(rest, line));
    older_length.is_multiple_of(BLOCK_LENGTH)
        || !is_rest_a_line_start
            && (lines.iter().any(starts_like_fragment) || lines.iter().any(ends_like_rest))
}

/// Whether the first line of `head` looks unlike a whole line of its file.
pub fn may_start_inside_line(head: &[u8]) -> bool {
    let mut lines = head.split_inclusive(|&byte| byte == b'\n');
    let first_line = lines.next().unwrap_or_default();
    match first_line.trim_ascii_end().ends_with(b"}") {
        true => !is_json(first_line),
        false => lines
            .next()
            .is_some_and(|line| !have_same_shape(first_line, line, SHAPE_LENGTH)),
    }
}

/// Whether `content` is known, from a short read, to lack its last newline.
pub fn ends_inside_line(content: &Content) -> bool {
    let (generation, mut byte) = (&content.generation, [b'\n']);
    let length = generation.length.filter(|_| generation.is_seekable());
    length.is_some_and(|length| {
        let result = (generation.open_reader()).read_at(length.saturating_sub(1), &mut byte);
        result.is_ok() && byte != [b'\n']
    })
}

/// The length of the first line of `head`, the start of `content`, if it completes the last line of `frame`.
pub fn find_line_rest(content: &Content, frame: &[u8], head: &[u8]) -> Option<(usize, LineRest)> {
    let fragment = (frame.rsplit(|&byte| byte == b'\n').next()).filter(|line| !line.is_empty())?;
    let (rest, next_lines) = head.split_at(memchr::memchr(b'\n', head)? + 1);
    let line = [fragment, rest].concat();
    // The end of a timestamp can pass for a whole one.
    let completes_header = |whole_line: &[u8]| {
        !have_same_shape(rest, whole_line, SHAPE_LENGTH)
            && have_same_shape(&line, whole_line, fragment.len() + SHAPE_LENGTH)
    };
    let line_rest = if rest.trim_ascii().is_empty() {
        Some(LineRest::Possible)
    } else if fragment.starts_with(b"{") {
        is_json(&line).then_some(LineRest::Certain)
    } else if completes_header(next_lines) && find_timestamp(content, &line).is_some() {
        Some(LineRest::Certain)
    } else if completes_header(frame) {
        Some(LineRest::Possible)
    } else {
        let is_record =
            (rest.starts_with(b"{") && is_json(rest)) || find_timestamp(content, rest).is_some();
        (!is_record).then_some(LineRest::Possible)
    };
    Some((rest.len(), line_rest?))
}

/// The time of the last line of `frame`, if `rest` changes it: a timestamp that is cut after `10:5` reads as 10:05.
pub fn complete_timestamp(content: &Content, frame: &[u8], rest: &[u8]) -> Option<Micros> {
    let fragment = frame.rsplit(|&byte| byte == b'\n').next()?;
    let cut_time = find_timestamp(content, fragment)?;
    find_timestamp(content, &[fragment, rest].concat()).filter(|&time| time != cut_time)
}

fn is_json(line: &[u8]) -> bool {
    serde_json::from_slice::<IgnoredAny>(line).is_ok()
}

/// The first timestamp of `lines`, as if they started `content`.
fn find_timestamp(content: &Content, lines: &[u8]) -> Option<Micros> {
    let mut parser = content.create_parser(content.get_start().state);
    let mut time = None;
    parse_events(&mut parser, lines, 0, true, |located| {
        let event = located.event;
        time = time.or((event.time_source == TimeSource::Own).then_some(event.time));
    });
    time
}

fn have_same_shape(line: &[u8], other: &[u8], length: usize) -> bool {
    let [own, other] = [line, other].map(|line| line.iter().take(length).map(get_byte_class));
    own.eq(other)
}

fn get_byte_class(byte: &u8) -> u8 {
    match byte {
        b'0'..=b'9' => b'0',
        b'a'..=b'z' | b'A'..=b'Z' => b'a',
        _ => *byte,
    }
}
