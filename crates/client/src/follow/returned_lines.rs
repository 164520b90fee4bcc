//! Records how much of each event was returned, so that a fetch returns only new events and new lines of events.
//!
//! A node repeats events after a poll that did not arrive whole, and when they gain lines. A file that is truncated and
//! then starts with the same banner can get the same IDs for other events. So each event has a hash of its text.

use foldhash::HashMap;
use foldhash::fast::FixedState;
use insitu_model::follow::MAX_RETESTED_BYTES;
use insitu_model::record::{ContentFields, Line, Part};
use insitu_query::Micros;
use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::ops::Range;

/// The events of all files that are recorded one by one, in about 40 MB. Past it, each file's older half is
/// reduced to an offset and a time.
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
    text: Digest,
    /// Of [`Line::columns`], once some of its text is returned.
    columns_hash: Option<u32>,
}

#[derive(Default)]
struct FileEvents {
    /// By offset.
    events: BTreeMap<u64, ReturnedEvent>,
    /// An offset and a time: every match before the offset was returned, and none of them is after the time.
    covered: Option<(u64, Micros)>,
    /// The offsets of the covered events that a change of the file's format can put new matches between, ascending.
    early_offsets: Vec<u32>,
    /// The node has sent every match before this offset, and none of them can gain lines.
    confirmed_offset: u64,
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
    /// Takes what was returned of `line` as a line of the file `alias` for returned under its own file too.
    pub fn copy_from_alias(&mut self, line: &Line, alias: &FileKey) {
        let Some(other) = self.0.get(alias) else {
            return;
        };
        let (offset, text) = (line.key.id.offset, line.content.get_text());
        let event = match other.covers(line) {
            true => Some(ReturnedEvent {
                time: line.key.time,
                text: Digest::new(text),
                columns_hash: None,
            }),
            false => other.events.get(&offset).copied(),
        };
        // The other reader's snapshot may have had further lines of the event.
        let measure_returned_text = |event: &ReturnedEvent| {
            let is_longer = event.text.length > text.len()
                && event.time == line.key.time
                && line.is_last_in_file;
            (event.text.skip_lines(text, 0)).or(is_longer.then_some(event.text.length))
        };
        let events = &mut self.0.entry(get_file_key(line)).or_default().events;
        if let Some(event) = event
            && measure_returned_text(&event) > events.get(&offset).and_then(measure_returned_text)
        {
            let text = if event.text.length > text.len() {
                Digest::new(text)
            } else {
                event.text
            };
            events.insert(offset, ReturnedEvent { text, ..event });
        }
    }

    /// Records `line`, and returns its lines that are new. `is_confirmed` says that its poll has all earlier matches of its file.
    pub fn take_new_text(&mut self, line: Line, is_confirmed: bool) -> Option<NewText> {
        let file = self.0.entry(get_file_key(&line)).or_default();
        let offset = line.key.id.offset;
        if file.covers(&line) {
            return None;
        }
        if is_confirmed && !line.is_last_in_file {
            file.confirmed_offset = file.confirmed_offset.max(offset);
        }
        let text = line.content.get_text();
        let known = file.events.get(&offset);
        let start = known
            .and_then(|known| known.text.skip_lines(text, 0))
            .unwrap_or(0);
        let is_new_event = start == 0;
        let previous_hash = known.and_then(|known| known.columns_hash.filter(|_| !is_new_event));
        let (ranges, absorbed_count) = file.list_new_ranges(&line, start..text.len());
        let columns_hash = Some(FixedState::default().hash_one(&line.columns) as u32);
        let event = ReturnedEvent {
            time: line.key.time,
            text: Digest::new(text),
            columns_hash: if ranges.is_empty() {
                previous_hash
            } else {
                columns_hash
            },
        };
        file.events.insert(offset, event);
        let has_new_text = start < text.len();
        let copies = std::iter::repeat_n(line, ranges.len()).zip(ranges);
        let mut lines =
            Vec::from_iter(copies.map(|(line, range)| slice_line(line, range.start, range.end)));
        // A row of `--fields` is returned again only if it has changed.
        (lines
            .iter_mut()
            .skip(usize::from(columns_hash != previous_hash)))
        .for_each(|line| line.columns.clear());
        has_new_text.then_some(NewText {
            lines,
            is_new_event,
            absorbed_count,
        })
    }

    /// Call it after all lines of a poll.
    pub fn limit_memory(&mut self) {
        if self.0.values().map(|file| file.events.len()).sum::<usize>() > MAX_EVENT_COUNT {
            self.0.values_mut().for_each(FileEvents::cover_older_half);
        }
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
                    && let Some(next) = other.text.skip_lines(text, index)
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
        let offset = line.key.id.offset;
        (self.covered).is_some_and(|(end, time)| offset < end && line.key.time <= time)
            && (offset >= MAX_RETESTED_BYTES
                || self.early_offsets.binary_search(&(offset as u32)).is_ok())
    }

    fn cover_older_half(&mut self) {
        let Some(&middle) = self.events.keys().nth(self.events.len() / 2) else {
            return;
        };
        let end = middle.min(self.confirmed_offset);
        for (offset, event) in self.events.extract_if(..end, |_, _| true) {
            (self.early_offsets).extend((offset < MAX_RETESTED_BYTES).then_some(offset as u32));
            let (covered_end, time) = self.covered.unwrap_or((end, event.time));
            self.covered = Some((covered_end.max(end), time.max(event.time)));
        }
        self.early_offsets.sort_unstable();
    }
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
            parse: Default::default(),
            steps: 0,
            is_matched: false,
            is_context: false,
            duration: None,
            ids: None,
            placement: Default::default(),
        }
    }

    /// Each step has the event's bytes in a poll, and the text to return.
    #[track_caller]
    fn check_polls(steps: &[(&str, &str)]) {
        let mut lines = ReturnedLines::default();
        for &(text, expected) in steps {
            let new_text = lines.take_new_text(create_line(0, 0, text), true);
            let returned = new_text
                .as_ref()
                .map_or(&[][..], |new| new.lines[0].content.get_text());
            assert_eq!(str::from_utf8(returned).unwrap(), expected, "in {text:?}");
        }
    }

    #[test]
    fn late_lines_of_an_event_are_returned_once() {
        check_polls(&[
            ("failed\n", "failed"),
            ("failed\n at a\n", " at a"),
            ("failed\n at a\n", ""),
            ("failed\n at a\n at b\n at c\n", " at b\n at c"),
            ("failed\n at a\n at b\n at c\n", ""),
        ]);
    }

    #[test]
    fn other_content_under_a_known_id_is_new() {
        check_polls(&[
            ("first run\n", "first run"),
            ("first\n", "first"),
            ("first runs\n", "first runs"),
        ]);
    }

    #[test]
    fn only_older_lines_before_a_confirmed_one_are_covered() {
        let mut lines = ReturnedLines::default();
        let is_new = |lines: &mut ReturnedLines, offset, time, is_confirmed| {
            let line = Line {
                is_last_in_file: false,
                ..create_line(offset, time, "line\n")
            };
            lines.take_new_text(line, is_confirmed).is_some()
        };
        assert!(is_new(&mut lines, 5, 1, true) && is_new(&mut lines, 10, 2, true));
        assert!((0..MAX_EVENT_COUNT as u64).all(|index| is_new(&mut lines, 30 + index, 3, false)));
        lines.limit_memory();
        assert_eq!(
            lines.0[&("a".to_owned(), 1)].events.len(),
            MAX_EVENT_COUNT + 1
        );
        let results = [(5, 1), (10, 2), (20, 2), (30, 3), (5, 9)]
            .map(|(offset, time)| is_new(&mut lines, offset, time, false));
        assert_eq!(results, [false, false, true, false, true]);
    }
}
