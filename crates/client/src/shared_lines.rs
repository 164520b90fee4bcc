//! Finds the lines that several traces of one result have, so that the output has each line's text once.

use foldhash::HashMap;
use insitu_model::record::{LineKey, Record};
use std::collections::hash_map::Entry;
use std::sync::Arc;

/// The first trace of each line that may be in several.
#[derive(Default)]
pub struct SharedLines(HashMap<LineKey, Arc<str>>);

impl SharedLines {
    /// Marks the lines of `record` that an earlier trace of the same revision has.
    pub fn mark_record(&mut self, record: &mut Record) {
        let trace = match record {
            Record::Trace(trace) => trace,
            Record::Summary(_) => return self.0.clear(),
            _ => return,
        };
        let mut trace_id: Option<Arc<str>> = None;
        for line in &mut trace.events {
            let Some(ids) = line.ids.as_mut().filter(|ids| ids.may_be_shared) else {
                continue;
            };
            match self.0.entry(line.key.clone()) {
                Entry::Occupied(entry) => ids.shared_with = Some(entry.get().to_string()),
                Entry::Vacant(entry) => {
                    let trace_id =
                        trace_id.get_or_insert_with(|| Arc::from(trace.trace_id.as_str()));
                    entry.insert(trace_id.clone());
                }
            }
        }
    }
}
