//! Finds the lines that several traces of one result have, so that the output has each line's text once.

mod spilled_lines;

use foldhash::HashMap;
use insitu_model::record::{LineKey, Record};
use spilled_lines::{LinePosition, SpilledLines};
use std::io;

/// More lines move to temporary files. If that fails, they stay in memory until they have doubled.
const MAX_BUFFERED_LINES: usize = 50_000;

/// The first trace of each line that may be in several.
#[derive(Default)]
pub struct SharedLines {
    /// By a key without a time and an offset.
    file_numbers: HashMap<LineKey, u64>,
    /// The trace's index in `trace_ids`.
    buffered_lines: HashMap<LinePosition, usize>,
    trace_ids: Vec<Box<str>>,
    spilled_lines: Option<SpilledLines>,
    /// The length of `buffered_lines` after the last attempt to spill them.
    unspilled_count: usize,
}

impl SharedLines {
    /// Marks the lines of `record` that an earlier trace of the same revision has.
    pub fn mark_record(&mut self, record: &mut Record) -> io::Result<()> {
        if let Record::Summary(_) = record {
            *self = SharedLines::default();
        }
        let Record::Trace(trace) = record else {
            return Ok(());
        };
        if self.buffered_lines.len() > MAX_BUFFERED_LINES.max(2 * self.unspilled_count) {
            self.spill_lines().ok();
            self.unspilled_count = self.buffered_lines.len();
        }
        let trace_index = self.trace_ids.len();
        for line in &mut trace.events {
            let Some(ids) = line.ids.as_mut().filter(|ids| ids.may_be_shared) else {
                continue;
            };
            let position = self.assign_position(&line.key);
            if let Some(trace_id) = self.find_trace_id(position)? {
                ids.shared_with = Some(trace_id);
            } else {
                self.buffered_lines.insert(position, trace_index);
                if self.trace_ids.len() == trace_index {
                    self.trace_ids.push(trace.trace_id.as_str().into());
                }
            }
        }
        Ok(())
    }

    fn assign_position(&mut self, key: &LineKey) -> LinePosition {
        let mut file = LineKey {
            time: 0,
            ..key.clone()
        };
        let offset = std::mem::take(&mut file.id.offset);
        let next_number = self.file_numbers.len() as u64;
        [
            *self.file_numbers.entry(file).or_insert(next_number),
            offset,
        ]
    }

    fn find_trace_id(&self, position: LinePosition) -> io::Result<Option<String>> {
        match (self.buffered_lines.get(&position), &self.spilled_lines) {
            (Some(&index), _) => Ok(Some(self.trace_ids[index].to_string())),
            (None, Some(spilled_lines)) => spilled_lines.find_trace_id(position),
            (None, None) => Ok(None),
        }
    }

    fn spill_lines(&mut self) -> io::Result<()> {
        let spilled_lines = self
            .spilled_lines
            .take()
            .map_or_else(SpilledLines::new, Ok)?;
        self.spilled_lines
            .insert(spilled_lines)
            .insert_lines(&self.buffered_lines, &self.trace_ids)?;
        self.buffered_lines.clear();
        self.trace_ids.clear();
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::follow::returned_lines::tests::create_line;
    use insitu_model::record::{Certainty, Line, LineIds, Trace};

    fn measure_memory(lines: &SharedLines) -> usize {
        let SharedLines {
            file_numbers,
            buffered_lines,
            trace_ids,
            spilled_lines,
            unspilled_count: _,
        } = lines;
        file_numbers.capacity() * size_of::<(LineKey, u64)>()
            + buffered_lines.capacity() * size_of::<(LinePosition, usize)>()
            + trace_ids.capacity() * size_of::<Box<str>>()
            + trace_ids.iter().map(|id| id.len()).sum::<usize>()
            + spilled_lines
                .as_ref()
                .map_or(0, SpilledLines::measure_memory)
    }

    #[test]
    fn lines_leave_memory_and_keep_their_first_trace() {
        let mut shared_lines = SharedLines::default();
        let mut peaks = [0; 2];
        let line_count = 3 * MAX_BUFFERED_LINES as u64;
        for index in 0..2 * line_count {
            let ids = LineIds {
                may_be_shared: true,
                ..LineIds::default()
            };
            let mut record = Record::Trace(Trace {
                clocks: Default::default(),
                trace_id: index.to_string(),
                events: vec![Line {
                    ids: Some(Box::new(ids)),
                    ..create_line(index % line_count, 0, "")
                }],
                certainty: Certainty::Certain,
                reason: None,
                match_time: 0,
                is_whole: true,
                is_truncated: false,
                spans: Vec::new(),
            });
            shared_lines.mark_record(&mut record).unwrap();
            let expected = index.checked_sub(line_count).map(|first| first.to_string());
            assert_eq!(
                record.as_trace().unwrap().events[0].get_shared_with(),
                expected.as_deref()
            );
            if index % 1_000 == 0 {
                let peak = &mut peaks[usize::from(index > MAX_BUFFERED_LINES as u64)];
                *peak = measure_memory(&shared_lines).max(*peak);
            }
        }
        let further_line_count = line_count as usize - MAX_BUFFERED_LINES;
        assert!(peaks[1] < peaks[0] + 2 * further_line_count, "{peaks:?}");
    }
}
