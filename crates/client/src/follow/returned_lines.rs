//! Records how much of each event was returned, so that a fetch returns only new events and new lines of events.
//!
//! An ID alone does not tell that. The last event of a file can gain lines, and a file that is truncated and then
//! starts with the same banner can get the same IDs for other events. So each event has a hash of its text.

mod edited_copies;

use foldhash::HashMap;
use foldhash::fast::FixedState;
use insitu_model::record::{ContentFields, Line, Part};
use insitu_query::Micros;
use insitu_query::time::SECOND;
use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::ops::Range;

/// How long a line without its newline is held back, because a buffered writer may have flushed only a part.
const FRAGMENT_TIMEOUT: Micros = 5 * SECOND;
/// The events of all files that are recorded one by one, in about 60 MB. Past it, each file's older half is
/// reduced to an offset and a time, once a sweep has shown that no match before that offset is missing.
const MAX_EVENT_COUNT: usize = 500_000;

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct Digest {
    length: usize,
    hash: u64,
}

impl Digest {
    fn new(text: &[u8]) -> Digest {
        Digest {
            length: text.len(),
            hash: FixedState::default().hash_one(text),
        }
    }

    /// The offset of the next line, if `text` has the digested lines at `start`.
    fn skip_lines(self, text: &[u8], start: usize) -> Option<usize> {
        let end = start + self.length;
        let is_equal = Digest::new(text.get(start..end)?) == self;
        (is_equal && matches!(text.get(end), None | Some(b'\n'))).then_some(end + 1)
    }
}

/// What was returned of one event.
#[derive(Clone, Copy)]
struct ReturnedEvent {
    time: Micros,
    /// Its leading lines that had their newlines.
    whole_lines: Option<Digest>,
    fragment: Fragment,
    /// Of [`Line::columns`], once some of its text is returned.
    columns_hash: Option<u32>,
}

/// The line after an event's whole lines, which had no newline.
#[derive(Clone, Copy)]
enum Fragment {
    Absent,
    HeldSince(Micros),
    Returned(Digest),
}

#[derive(Default)]
struct FileEvents {
    /// By offset.
    events: BTreeMap<u64, ReturnedEvent>,
    /// An offset and a time: every match before the offset was returned, and none of them is after the time.
    covered: Option<(u64, Micros)>,
    /// The last offset in `events` when the last sweep began.
    swept_offset: u64,
    /// The time of its newest recorded event.
    max_time: Option<Micros>,
    /// It has taken over an event of a file that is gone.
    is_edited_copy: bool,
}

/// The parts of an event that were not returned before.
pub struct NewText {
    pub lines: Vec<Line>,
    /// Nothing of the event was returned before.
    pub is_new_event: bool,
    /// The returned events that have turned out to be lines of this one.
    pub absorbed_count: u64,
}

/// By node and generation. A line's time is no part of its identity, since it changes if it is the file's.
#[derive(Default)]
pub struct ReturnedLines(HashMap<FileKey, FileEvents>);

/// A node and a generation.
pub type FileKey = (String, u64);

pub fn get_file_key(line: &Line) -> FileKey {
    (line.key.node.to_string(), line.key.id.generation)
}

impl ReturnedLines {
    /// Whether some event with the ID of `line` was returned or is held back.
    pub fn contains(&self, line: &Line) -> bool {
        let file = self.0.get(&get_file_key(line));
        file.is_some_and(|file| file.events.contains_key(&line.key.id.offset))
    }

    /// Whether `line` is recorded, alone or as a part of its file's covered range.
    pub fn is_known(&self, line: &Line) -> bool {
        self.contains(line)
            || (self.0.get(&get_file_key(line))).is_some_and(|file| file.covers(line))
    }

    /// Takes what was returned of `line` as a line of the file `alias` for returned under its own file too.
    pub fn copy_from_alias(&mut self, line: &Line, alias: &FileKey) {
        let Some(other) = self.0.get(alias) else {
            return;
        };
        let (offset, text) = (line.key.id.offset, line.content.get_text());
        let event = match other.covers(line) {
            true => Some(ReturnedEvent {
                time: line.key.time,
                whole_lines: Some(Digest::new(text)),
                fragment: Fragment::Absent,
                columns_hash: None,
            }),
            false => other.events.get(&offset).copied(),
        };
        let measure_returned_text = |event: &ReturnedEvent| {
            let (start, fragment) = event.find_rest(text)?;
            Some((start, matches!(fragment, Fragment::Returned(_))))
        };
        let events = &mut self.0.entry(get_file_key(line)).or_default().events;
        if let Some(event) = event
            && measure_returned_text(&event) > events.get(&offset).and_then(measure_returned_text)
        {
            events.insert(offset, event);
        }
    }

    /// Records `line`, which was fetched at `now`, and returns its lines that are new. A line without its newline
    /// counts as written at `fragment_time`, unless it was fetched before.
    pub fn take_new_text(
        &mut self,
        line: Line,
        fragment_time: Micros,
        now: Micros,
    ) -> Option<NewText> {
        let file = self.0.entry(get_file_key(&line)).or_default();
        let offset = line.key.id.offset;
        if file.covers(&line) {
            return None;
        }
        let text = line.content.get_text();
        let (mut start, fragment) = file
            .events
            .get(&offset)
            .and_then(|known| known.find_rest(text))
            .unwrap_or((0, Fragment::Absent));
        let is_new_event = start == 0 && !matches!(fragment, Fragment::Returned(_));
        let whole_length = match line.is_unterminated && line.is_last_in_file {
            true => find_whole_length(text, start),
            false => Some(text.len()),
        };
        let fragment_start = whole_length.map_or(0, |length| length + 1);
        let mut held_since = fragment_time;
        match fragment {
            Fragment::Returned(digest) => start = digest.skip_lines(text, start).unwrap_or(start),
            Fragment::HeldSince(time) if start == fragment_start => held_since = time,
            _ => {}
        }
        let (end, fragment) = match text.get(fragment_start..) {
            None => (text.len(), Fragment::Absent),
            Some(rest) if start > fragment_start || now - held_since >= FRAGMENT_TIMEOUT => {
                (text.len(), Fragment::Returned(Digest::new(rest)))
            }
            Some(_) => (whole_length.unwrap_or(0), Fragment::HeldSince(held_since)),
        };
        let (ranges, absorbed_count) = file.list_new_ranges(&line, start..end);
        let columns_hash = Some(FixedState::default().hash_one(&line.columns) as u32);
        let previous_hash = (file.events.get(&offset))
            .and_then(|known| known.columns_hash.filter(|_| !is_new_event));
        let event = ReturnedEvent {
            time: line.key.time,
            whole_lines: whole_length.map(|length| Digest::new(&text[..length])),
            fragment,
            columns_hash: if ranges.is_empty() {
                previous_hash
            } else {
                columns_hash
            },
        };
        file.events.insert(offset, event);
        file.max_time = file.max_time.max(Some(event.time));
        let copies = std::iter::repeat_n(line, ranges.len()).zip(ranges);
        let mut lines =
            Vec::from_iter(copies.map(|(line, range)| slice_line(line, range.start, range.end)));
        // A row of `--fields` is returned again only if it has changed.
        (lines
            .iter_mut()
            .skip(usize::from(columns_hash != previous_hash)))
        .for_each(|line| line.columns.clear());
        (start < end).then_some(NewText {
            lines,
            is_new_event,
            absorbed_count,
        })
    }

    pub fn begin_sweep(&mut self) {
        for file in self.0.values_mut() {
            file.swept_offset = file
                .events
                .last_key_value()
                .map_or(0, |(&offset, _)| offset);
        }
    }

    /// Call it if the sweep has returned every match. Files only grow, so that includes all before an offset that
    /// was returned before it began.
    pub fn finish_sweep(&mut self) {
        if self.0.values().map(|file| file.events.len()).sum::<usize>() > MAX_EVENT_COUNT {
            self.0.values_mut().for_each(FileEvents::cover_older_half);
        }
    }
}

impl ReturnedEvent {
    /// The offset in `text` after the returned whole lines, and the fragment there. `None` if `text` is another event.
    fn find_rest(&self, text: &[u8]) -> Option<(usize, Fragment)> {
        let start = (self.whole_lines).map_or(Some(0), |lines| lines.skip_lines(text, 0))?;
        Some((start, self.fragment))
    }
}

impl FileEvents {
    /// The parts of `range` in the text of `line` that were not returned as events of their own, and the number of those
    /// events. A later line can join them to the event before.
    fn list_new_ranges(&self, line: &Line, range: Range<usize>) -> (Vec<Range<usize>>, u64) {
        let (text, offset) = (line.content.get_text(), line.key.id.offset);
        let (mut ranges, mut absorbed_count, mut start) = (Vec::new(), 0, range.start);
        let whole = [Part {
            path: String::new(),
            offset,
            length: text.len() as u64,
        }];
        let parts = if line.parts.is_empty() {
            &whole[..]
        } else {
            &line.parts
        };
        let mut part_start = 0;
        for part in parts.iter().filter(|_| !range.is_empty()) {
            for (&other_offset, other) in self.events.range(part.offset..part.offset + part.length)
            {
                let index = (part_start + other_offset - part.offset) as usize;
                if other_offset != offset
                    && (start..range.end).contains(&index)
                    && let Some(next) =
                        (other.whole_lines).and_then(|lines| lines.skip_lines(text, index))
                {
                    ranges.extend((start < index).then(|| start..index - 1));
                    (start, absorbed_count) = (next, absorbed_count + 1);
                }
            }
            part_start += part.length;
        }
        ranges.extend((start < range.end).then_some(start..range.end));
        (ranges, absorbed_count)
    }

    fn covers(&self, line: &Line) -> bool {
        (self.covered).is_some_and(|(end, time)| line.key.id.offset < end && line.key.time <= time)
    }

    fn cover_older_half(&mut self) {
        let Some(&middle) = self.events.keys().nth(self.events.len() / 2) else {
            return;
        };
        let end = middle.min(self.swept_offset);
        for (_, event) in self.events.extract_if(..end, |_, _| true) {
            let (covered_end, time) = self.covered.unwrap_or((end, event.time));
            self.covered = Some((covered_end.max(end), time.max(event.time)));
        }
    }
}

/// The length of the lines of `text` before its last, which is a fragment. It leaves out trailing blank lines from the
/// offset `start` on, since the event loses them if the fragment begins the next one.
fn find_whole_length(text: &[u8], start: usize) -> Option<usize> {
    let find_newline = |end: usize| text[..end].iter().rposition(|&byte| byte == b'\n');
    let mut length = find_newline(text.len())?;
    while let Some(newline) = find_newline(length)
        && newline + 1 >= start
        && text[newline..length].trim_ascii().is_empty()
    {
        length = newline;
    }
    Some(length)
}

/// The lines of `line` from the offset `start` to `end` of its text, with their own ID and location.
fn slice_line(mut line: Line, start: usize, end: usize) -> Line {
    let fields = line.content.get_fields();
    if end - start == fields.text.len() {
        return line;
    }
    line.is_unterminated &= end == fields.text.len();
    line.key.id.offset += start as u64;
    let mut part_start = 0;
    for part in &mut line.parts {
        let [first, last] =
            [start, end].map(|index| (index as u64).saturating_sub(part_start).min(part.length));
        part_start += part.length;
        part.offset += first;
        part.length = last - first;
    }
    line.parts.retain(|part| part.length > 0);
    let text = &fields.text[start..end];
    line.content = ContentFields { text, ..fields }.into();
    line
}

#[cfg(test)]
pub(crate) mod tests {
    use super::*;
    use insitu_model::record::{EventId, LineKey};
    use insitu_query::Resolution;

    /// The last event of its file, whose bytes are `text`.
    pub fn create_line(offset: u64, time: Micros, text: &str) -> Line {
        let fields = ContentFields {
            text: text.trim_end().as_bytes(),
            ..ContentFields::default()
        };
        Line {
            key: LineKey {
                time,
                node: "a".into(),
                id: EventId {
                    generation: 1,
                    offset,
                },
            },
            stream: 0,
            position: offset,
            resolution: Resolution::Second,
            level: None,
            content: fields.into(),
            parts: Vec::new(),
            is_unterminated: !text.ends_with('\n'),
            is_last_in_file: true,
            columns: Default::default(),
            steps: 0,
            is_matched: false,
            is_context: false,
            duration: None,
            ids: None,
            placement: Default::default(),
        }
    }

    /// Each step has the second of a fetch, the event's bytes then, and the text to return.
    #[track_caller]
    fn check_fetches(steps: &[(Micros, &str, &str)]) {
        let mut lines = ReturnedLines::default();
        for &(second, text, expected) in steps {
            let now = second * SECOND;
            let new_text = lines.take_new_text(create_line(0, 0, text), now, now);
            let returned = new_text
                .as_ref()
                .map_or(&[][..], |new| new.lines[0].content.get_text());
            assert_eq!(
                str::from_utf8(returned).unwrap(),
                expected,
                "in {text:?} at {second} s"
            );
        }
    }

    #[test]
    fn cut_line_is_returned_once_it_is_whole() {
        check_fetches(&[
            (0, "requ", ""),
            (3, "requ", ""),
            (4, "request\n", "request"),
            (9, "request\n", ""),
        ]);
    }

    #[test]
    fn line_without_newline_is_returned_after_the_timeout() {
        check_fetches(&[
            (0, "panic", ""),
            (5, "panic", "panic"),
            (6, "panic", ""),
            (7, "panic\n", ""),
        ]);
        check_fetches(&[
            (0, "requ", ""),
            (5, "requ", "requ"),
            (60, "request\n", "request"),
        ]);
    }

    #[test]
    #[should_panic(expected = "the start of the line is returned twice")]
    fn known_issue_813_line_that_is_completed_late_is_returned_once() {
        let mut lines = ReturnedLines::default();
        let fetches = [
            (0, "requ"),
            (FRAGMENT_TIMEOUT, "requ"),
            (2 * FRAGMENT_TIMEOUT, "request\n"),
        ];
        let returned = fetches
            .into_iter()
            .filter_map(|(now, text)| lines.take_new_text(create_line(0, 0, text), now, now));
        let starts = returned
            .flat_map(|new| new.lines)
            .filter(|line| line.key.id.offset == 0);
        assert_eq!(starts.count(), 1, "the start of the line is returned twice");
    }

    #[test]
    fn late_lines_of_an_event_are_returned_once() {
        check_fetches(&[
            (0, "failed\n", "failed"),
            (2, "failed\n at a\n at", " at a"),
            (3, "failed\n at a\n", ""),
            (4, "failed\n at a\n at b\n at c\n", " at b\n at c"),
            (5, "failed\n at a\n at b\n at c\n", ""),
        ]);
    }

    #[test]
    fn event_is_returned_once_although_a_cut_line_had_joined_it_after_a_blank_line() {
        let first_fetch = (0, "failed\n at a\n\n\n2027-01", "failed\n at a");
        check_fetches(&[first_fetch, (1, "failed\n at a\n", "")]);
        check_fetches(&[
            first_fetch,
            (1, "failed\n at a\n\n\n2027-01 rows\n", "\n\n2027-01 rows"),
        ]);
    }

    #[test]
    fn other_content_under_a_known_id_is_new() {
        check_fetches(&[
            (0, "first run\n", "first run"),
            (1, "first\n", "first"),
            (2, "first runs\n", "first runs"),
        ]);
    }

    #[test]
    fn sweep_covers_only_older_lines_before_those_returned_when_it_began() {
        let mut lines = ReturnedLines::default();
        let is_new = |lines: &mut ReturnedLines, offset, time| {
            lines
                .take_new_text(create_line(offset, time, "line\n"), 0, 0)
                .is_some()
        };
        assert!(is_new(&mut lines, 5, 1) && is_new(&mut lines, 10, 2));
        lines.begin_sweep();
        assert!((0..MAX_EVENT_COUNT as u64).all(|index| is_new(&mut lines, 30 + index, 3)));
        lines.finish_sweep();
        assert_eq!(
            lines.0[&("a".to_owned(), 1)].events.len(),
            MAX_EVENT_COUNT + 1
        );
        let results = [(5, 1), (10, 2), (20, 2), (30, 3), (5, 9)]
            .map(|(offset, time)| is_new(&mut lines, offset, time));
        assert_eq!(results, [false, false, true, false, true]);
    }
}
