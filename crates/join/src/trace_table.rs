//! Groups the decoded tuples of one hash range by trace.
//!
//! Whether a tuple starts a trace, and whether a trace has the required steps, cannot be predicted, so neither
//! is a branch. Only a collision is, and the table is sparse enough to have few.

use crate::clocks::TraceEvent;
use crate::select_indexes;
use insitu_query::pattern::StepMask;
use std::iter::successors;

const MIN_SLOTS_PER_TUPLE: usize = 3;
const EMPTY_SLOT: u32 = u32::MAX;
/// Above the steps in [`Link::trace_steps`]: a step has several events, or an event has several steps.
const AMBIGUOUS: u32 = 1 << StepMask::BITS;
/// Marks the last tuple of a trace.
const LAST: u32 = AMBIGUOUS << 1;

/// The index of each trace's last tuple.
#[derive(Default)]
pub(crate) struct SelectedTraces {
    /// The traces with exactly one event for each required step, and no other.
    pub one_to_one: Vec<u32>,
    pub others: Vec<u32>,
}

#[derive(Default)]
pub(crate) struct TraceTable {
    /// Open addressing. Holds the index of each trace's last tuple.
    slots: Vec<u32>,
    /// By tuple.
    links: Vec<Link>,
}

#[derive(Clone, Copy, Default)]
struct Link {
    /// The previous tuple of the same trace. The first tuple refers to itself.
    previous: u32,
    /// The steps of the whole trace in its last tuple, and 0 in the others.
    trace_steps: u32,
}

impl TraceTable {
    /// Links the tuples, which have one entry in `fingerprints` and one in `events`, by trace.
    pub fn group_tuples(&mut self, fingerprints: &[u64], events: &[TraceEvent]) {
        self.slots.clear();
        self.slots.resize((events.len() * MIN_SLOTS_PER_TUPLE).next_power_of_two(), EMPTY_SLOT);
        self.links.resize(events.len(), Link::default());
        link_tuples(&fingerprints[..events.len()], events, &mut self.slots, &mut self.links);
    }

    /// Selects the traces that have all of `required_steps`. Unless `separates_one_to_one`, all are `others`.
    pub fn select_traces(
        &self,
        required_steps: StepMask,
        separates_one_to_one: bool,
        output: &mut SelectedTraces,
    ) {
        let required = u32::from(required_steps) | LAST;
        let one_to_one_steps = if separates_one_to_one { required } else { u32::MAX };
        let steps = self.links.iter().map(|link| link.trace_steps);
        select_indexes(steps.clone().map(|steps| steps == one_to_one_steps), &mut output.one_to_one);
        let is_other = |steps| (steps & required == required) & (steps != one_to_one_steps);
        output.others.clear();
        // This loop vectorizes, and the selection does not.
        if steps.clone().fold(false, |has_other, steps| has_other | is_other(steps)) {
            select_indexes(steps.map(is_other), &mut output.others);
        }
    }

    #[inline]
    pub fn get_steps(&self, last_tuple: u32) -> StepMask {
        self.links[last_tuple as usize].trace_steps as StepMask
    }

    /// The tuple of the same trace before `tuple`, or `tuple` if it is the first.
    #[inline]
    pub fn get_previous(&self, tuple: u32) -> u32 {
        self.links[tuple as usize].previous
    }

    /// The indexes of a trace's tuples, from the last to the first.
    #[inline]
    pub fn iterate_tuples(&self, last_tuple: u32) -> impl Iterator<Item = usize> {
        let get_previous =
            |&tuple: &u32| Some(self.get_previous(tuple)).filter(|&previous| previous != tuple);
        successors(Some(last_tuple), get_previous).map(|tuple| tuple as usize)
    }
}

/// `slots` are empty, and their number is a power of two above that of `events`.
fn link_tuples(fingerprints: &[u64], events: &[TraceEvent], slots: &mut [u32], links: &mut [Link]) {
    let slot_mask = slots.len() - 1;
    let links = &mut links[..fingerprints.len()];
    for (index, (&fingerprint, event)) in fingerprints.iter().zip(events).enumerate() {
        let mut slot = fingerprint as usize & slot_mask;
        // An empty slot yields `index`, so the tuple then matches itself.
        let mut previous = index.min(slots[slot] as usize);
        while fingerprints[previous] != fingerprint {
            slot = (slot + 1) & slot_mask;
            previous = index.min(slots[slot] as usize);
        }
        slots[slot] = index as u32;
        links[index].trace_steps = 0;
        let (earlier_steps, steps) =
            (std::mem::take(&mut links[previous].trace_steps), u32::from(event.steps));
        let is_ambiguous = ((earlier_steps | steps.wrapping_sub(1)) & steps != 0) | (steps == 0);
        let trace_steps = earlier_steps | steps | if is_ambiguous { LAST | AMBIGUOUS } else { LAST };
        links[index] = Link { previous: previous as u32, trace_steps };
    }
}
