//! Groups the decoded tuples of one hash range by trace. A trace is named by the index of its last tuple.
//!
//! Whether a tuple starts a trace cannot be predicted, so it is no branch. Only a collision is, and the table is
//! sparse enough to have few.

use crate::clocks::TraceEvent;
use insitu_query::pattern::StepMask;
use std::iter::successors;

const MIN_SLOTS_PER_TUPLE: usize = 3;
const EMPTY_SLOT: u32 = u32::MAX;

/// A trace's steps. Above them are the steps that have several events, and all but the first of each event.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct TraceSteps(u32);

impl TraceSteps {
    /// Exactly one event for each of `steps`, and no other.
    pub fn from_one_to_one(steps: StepMask) -> TraceSteps {
        TraceSteps(steps.into())
    }

    #[inline]
    fn add_event(self, steps: StepMask) -> TraceSteps {
        let steps = u32::from(steps);
        TraceSteps(self.0 | steps | ((self.0 | steps.wrapping_sub(1)) & steps) << StepMask::BITS)
    }

    #[inline]
    pub fn get_steps(self) -> StepMask {
        self.0 as StepMask
    }

    /// False if the trace has no event or lacks one of `steps`, and usually if it has only one event for one of
    /// `repeated_steps`.
    #[inline]
    pub fn may_have(self, steps: StepMask, repeated_steps: StepMask) -> bool {
        let expected = u32::from(repeated_steps) << StepMask::BITS | u32::from(steps);
        (self.0 != 0) & (self.0 & expected == expected)
    }
}

#[derive(Default)]
pub(crate) struct TraceTable {
    /// Open addressing. Holds the index of each trace's last tuple.
    slots: Vec<u32>,
    /// By tuple, the previous one of its trace. The first refers to itself.
    previous_tuples: Vec<u32>,
    /// By tuple: those of the whole trace for its last tuple, and none for the others.
    pub trace_steps: Vec<TraceSteps>,
}

impl TraceTable {
    /// Each tuple has one entry in `fingerprints` and one in `events`.
    pub fn group_tuples(&mut self, fingerprints: &[u64], events: &[TraceEvent]) {
        self.slots.clear();
        self.slots.resize(
            (events.len() * MIN_SLOTS_PER_TUPLE).next_power_of_two(),
            EMPTY_SLOT,
        );
        self.previous_tuples.resize(events.len(), 0);
        link_tuples(fingerprints, &mut self.slots, &mut self.previous_tuples);
        self.trace_steps.clear();
        self.trace_steps.resize(events.len(), TraceSteps::default());
        let trace_steps = &mut self.trace_steps[..events.len()];
        for (index, (event, &previous)) in events.iter().zip(&self.previous_tuples).enumerate() {
            trace_steps[index] =
                std::mem::take(&mut trace_steps[previous as usize]).add_event(event.steps);
        }
    }

    /// The tuple of the same trace before `tuple`, or `tuple` if it is the first.
    #[inline]
    pub fn get_previous(&self, tuple: u32) -> u32 {
        self.previous_tuples[tuple as usize]
    }

    /// The indexes of the tuples of `trace`, from the last to the first.
    #[inline]
    pub fn iterate_tuples(&self, trace: u32) -> impl Iterator<Item = usize> {
        let get_previous =
            |&tuple: &u32| Some(self.get_previous(tuple)).filter(|&previous| previous != tuple);
        successors(Some(trace), get_previous).map(|tuple| tuple as usize)
    }
}

/// `slots` are empty, and their number is a power of two above that of `fingerprints`.
fn link_tuples(fingerprints: &[u64], slots: &mut [u32], previous_tuples: &mut [u32]) {
    let slot_mask = slots.len() - 1;
    for (index, (&fingerprint, previous_tuple)) in
        fingerprints.iter().zip(previous_tuples).enumerate()
    {
        let mut slot = fingerprint as usize & slot_mask;
        // An empty slot yields `index`, so the tuple then matches itself.
        let mut previous = index.min(slots[slot] as usize);
        while fingerprints[previous] != fingerprint {
            std::hint::cold_path();
            slot = (slot + 1) & slot_mask;
            previous = index.min(slots[slot] as usize);
        }
        (slots[slot], *previous_tuple) = (index as u32, previous as u32);
    }
}
