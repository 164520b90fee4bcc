//! Groups the decoded tuples of one bucket by trace.
//!
//! Whether a record starts a trace, and whether a trace has the required steps, cannot be predicted, so neither
//! is a branch. Only a collision is, and the table is sparse enough to have few.

use crate::small_search::MAX_EVENTS;
use insitu_query::Micros;
use insitu_query::pattern::StepMask;
use std::iter::successors;

const SLOTS_PER_RECORD: usize = 4;
const EMPTY_SLOT: u32 = u32::MAX;

/// A decoded tuple, in 24 bytes.
pub(crate) struct Record {
    pub fingerprint: u64,
    pub time: Micros,
    pub run: u32,
    pub index_in_run: u16,
    pub steps: StepMask,
}

#[derive(Default)]
pub(crate) struct TraceTable {
    /// Open addressing. Holds the index of each trace's last record.
    slots: Vec<u32>,
    /// By record.
    links: Vec<Link>,
    /// The last record of each trace that has the required steps.
    last_records: Vec<u32>,
}

#[derive(Clone, Copy, Default)]
struct Link {
    /// The previous record of the same trace. The first record refers to itself.
    previous: u32,
    /// The steps of the whole trace in its last record, and 0 in the others.
    trace_steps: StepMask,
}

impl TraceTable {
    /// Links `records` by trace, and keeps the traces that have all of `required_steps`.
    pub fn group_records(&mut self, records: &[Record], required_steps: StepMask) {
        self.slots.clear();
        self.slots.resize((records.len() * SLOTS_PER_RECORD).next_power_of_two(), EMPTY_SLOT);
        self.links.clear();
        self.links.resize(records.len(), Link::default());
        link_records(records, &mut self.slots, &mut self.links);
        self.last_records.resize(records.len(), 0);
        let (last_records, mut trace_count) = (&mut self.last_records[..], 0);
        for (index, &Link { trace_steps, .. }) in (0..).zip(&self.links) {
            last_records[trace_count] = index;
            trace_count += usize::from((trace_steps != 0) & (trace_steps & required_steps == required_steps));
        }
        self.last_records.truncate(trace_count);
    }

    /// Visits the steps and the records of each trace that [`Self::group_records`] kept for `records`. Up to
    /// [`MAX_EVENTS`] records are in the order of their steps, which the search tries first.
    #[inline]
    pub fn visit_traces(&self, records: &[Record], mut visit: impl FnMut(StepMask, &[&Record])) {
        let get_previous =
            |&index: &u32| Some(self.links[index as usize].previous).filter(|&previous| previous != index);
        let mut trace: Vec<&Record> = Vec::new();
        for &last in &self.last_records {
            trace.clear();
            for record in successors(Some(last), get_previous).map(|index| &records[index as usize]) {
                let mut index = trace.len();
                trace.push(record);
                while (1..MAX_EVENTS).contains(&index) && trace[index - 1].steps > record.steps {
                    trace.swap(index - 1, index);
                    index -= 1;
                }
            }
            visit(self.links[last as usize].trace_steps, &trace);
        }
    }
}

/// `slots` are empty, and their number is a power of two above that of `records`.
fn link_records(records: &[Record], slots: &mut [u32], links: &mut [Link]) {
    let slot_mask = slots.len() - 1;
    for (index, record) in (0..).zip(records) {
        let mut slot = record.fingerprint as usize & slot_mask;
        // An empty slot yields `index`, so the record then matches itself.
        let mut previous = slots[slot].min(index);
        while records[previous as usize].fingerprint != record.fingerprint {
            slot = (slot + 1) & slot_mask;
            previous = slots[slot].min(index);
        }
        slots[slot] = index;
        let trace_steps = std::mem::take(&mut links[previous as usize].trace_steps) | record.steps;
        links[index as usize] = Link { previous, trace_steps };
    }
}
