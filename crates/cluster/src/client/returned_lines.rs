//! Remembers the first lines that an export has returned, so that a resumption repeats none.
//!
//! The cursor is a time. A line without a timestamp gets another time if its node loses its write times, and can so
//! move behind the cursor.

use crate::protocol::Resume;
use compact_str::CompactString;
use foldhash::HashMap;
use insitu_model::record::{Record, Status, Summary};

/// Each takes 8 bytes.
const MAX_LINE_COUNT: u64 = 1_000_000;

#[derive(Default)]
pub(super) struct ReturnedLines {
    /// By node and generation.
    files: HashMap<(CompactString, u64), FileOffsets>,
    /// With those that are not remembered.
    line_count: u64,
    /// The value of `line_count` at the last resumption.
    earlier_line_count: u64,
}

#[derive(Default)]
struct FileOffsets {
    offsets: Vec<u64>,
    /// So many leading `offsets` were returned before the last resumption, and are sorted.
    earlier_count: usize,
}

impl ReturnedLines {
    pub fn begin_attempt(&mut self) {
        self.earlier_line_count = self.line_count;
        for file in self.files.values_mut() {
            file.offsets.sort_unstable();
            file.earlier_count = file.offsets.len();
        }
    }

    /// Removes the lines of earlier attempts from `records`, and remembers the others.
    pub fn remove_repeated_lines(&mut self, records: &mut Vec<Record>) {
        records.retain(|record| {
            let Record::Line(line) = record else {
                return true;
            };
            let (node, id) = (line.key.node.clone(), line.key.id);
            let file = self.files.entry((node, id.generation)).or_default();
            if file.offsets[..file.earlier_count]
                .binary_search(&id.offset)
                .is_ok()
            {
                return false;
            }
            self.line_count += 1;
            (file.offsets).extend((self.line_count <= MAX_LINE_COUNT).then_some(id.offset));
            true
        });
    }

    /// Takes the removed lines out of the `summary` of a resumed search, whose records `resume` describes.
    pub fn amend_summary(&self, summary: &mut Summary, resume: &Resume) {
        let first_total = resume.lost.first_total;
        if summary.returned > resume.returned_count {
            if summary.count.total == summary.returned {
                summary.count.total = resume.returned_count.max(first_total.min(summary.returned));
                summary.count.certain = summary.count.total;
            }
            summary.returned = resume.returned_count;
        }
        if self.earlier_line_count > MAX_LINE_COUNT
            && resume.returned_count > first_total
            && summary.status != Status::Truncated
        {
            (summary.status, summary.count.exact) = (Status::Truncated, false);
            summary.reason = Some(format!(
                "the query was resumed after over {MAX_LINE_COUNT} lines and has more than were counted, so some may be repeated"
            ));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use insitu_model::record::{ContentFields, EventId, Line, LineKey};

    fn create_record(generation: u64, text: &[u8]) -> Record {
        Record::Line(Line {
            key: LineKey {
                time: 1,
                node: "web".into(),
                id: EventId {
                    generation,
                    offset: 0,
                },
            },
            stream: 0,
            position: 0,
            resolution: Default::default(),
            level: None,
            content: ContentFields {
                text,
                ..ContentFields::default()
            }
            .into(),
            parts: Vec::new(),
            is_unterminated: false,
            is_last_in_file: false,
            columns: Default::default(),
            steps: 0,
            is_matched: false,
            is_context: false,
            duration: None,
            ids: None,
            placement: Default::default(),
        })
    }

    #[test]
    #[should_panic(expected = "the edited line of the cursor is returned again")]
    fn known_issue_1213_edited_line_of_the_cursor_is_returned_once() {
        let mut returned = ReturnedLines::default();
        returned.remove_repeated_lines(&mut vec![create_record(2, b"token=abc")]);
        returned.begin_attempt();
        let mut records = vec![create_record(1, b"token=REDACTED")];
        returned.remove_repeated_lines(&mut records);
        assert!(
            records.is_empty(),
            "the edited line of the cursor is returned again"
        );
    }
}
