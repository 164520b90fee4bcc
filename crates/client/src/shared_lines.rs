//! Finds the lines that several traces of one result have, so that the output has each line's text once.

use foldhash::HashMap;
use insitu_model::record::{LineKey, Record};

/// The first trace of each line that may be in several.
#[derive(Default)]
pub struct SharedLines {
    /// By the key of its file, which has no time and no offset, and then by offset, the trace's index in `trace_ids`.
    by_file: HashMap<LineKey, HashMap<u64, usize>>,
    trace_ids: Vec<Box<str>>,
}

impl SharedLines {
    /// Marks the lines of `record` that an earlier trace of the same revision has.
    pub fn mark_record(&mut self, record: &mut Record) {
        let trace = match record {
            Record::Trace(trace) => trace,
            Record::Summary(_) => return *self = SharedLines::default(),
            _ => return,
        };
        let trace_index = self.trace_ids.len();
        for line in &mut trace.events {
            let Some(ids) = line.ids.as_mut().filter(|ids| ids.may_be_shared) else {
                continue;
            };
            let mut file = LineKey {
                time: 0,
                ..line.key.clone()
            };
            let offset = std::mem::take(&mut file.id.offset);
            if let Some(&index) = self.by_file.get(&file).and_then(|lines| lines.get(&offset)) {
                ids.shared_with = Some(self.trace_ids[index].to_string());
            } else if ids.may_be_shared {
                self.by_file
                    .entry(file)
                    .or_default()
                    .insert(offset, trace_index);
                if self.trace_ids.len() == trace_index {
                    self.trace_ids.push(trace.trace_id.as_str().into());
                }
            }
        }
    }
}
