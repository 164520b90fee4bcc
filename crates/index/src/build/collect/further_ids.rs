//! The IDs of rows other than the one in their trace column, which most logs do not have.

use insitu_formats::{Event, Reading, fingerprint_trace_id};
use std::ops::Range;

struct FurtherId {
    row: u32,
    is_request: bool,
    fingerprint: u64,
}

/// In the order of the rows.
#[derive(Default)]
pub struct FurtherIds(Vec<FurtherId>);

impl FurtherIds {
    /// Adds the request ID beside a trace ID, the later trace IDs, and the IDs of the other readings of `event`.
    pub fn add_event(&mut self, row: usize, event: &Event<'_>, seed: u64) {
        let candidates =
            event
                .alternatives
                .iter()
                .flat_map(|alternative| match alternative.reading {
                    Reading::Ids {
                        trace_id,
                        request_id,
                    } => [trace_id, request_id],
                    _ => [None; 2],
                });
        let others = (event.more_trace_ids.iter().copied()).chain(candidates.flatten());
        let request_id = event.request_id.filter(|_| event.has_trace_id);
        let ids = others
            .map(|id| (id, false))
            .chain(request_id.map(|id| (id, true)));
        self.0.extend(ids.filter_map(|(id, is_request)| {
            Some(FurtherId {
                row: row as u32,
                is_request,
                fingerprint: fingerprint_trace_id(seed, id)?,
            })
        }));
    }

    pub fn get_memory_size(&self) -> usize {
        size_of_val(self.0.as_slice())
    }

    /// Keeps the IDs of the first `row_count` rows.
    pub fn discard_rows(&mut self, row_count: usize) {
        self.0.truncate(self.find_position(row_count));
    }

    /// The request's fingerprint or 0 for each of `rows`, or nothing if none has one, and their other IDs.
    pub fn select_rows(&self, rows: Range<usize>) -> (Vec<u64>, Vec<u64>) {
        let mut requests = Vec::new();
        let mut traces = Vec::new();
        for id in &self.0[self.find_position(rows.start)..self.find_position(rows.end)] {
            if id.is_request {
                requests.resize(rows.len(), 0);
                requests[id.row as usize - rows.start] = id.fingerprint;
            } else {
                traces.push(id.fingerprint);
            }
        }
        (requests, traces)
    }

    fn find_position(&self, row: usize) -> usize {
        self.0.partition_point(|id| (id.row as usize) < row)
    }
}
