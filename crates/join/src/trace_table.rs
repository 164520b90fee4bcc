//! Groups the decoded tuples of one hash range by trace.
//!
//! Whether a tuple starts a trace cannot be predicted, so it is no branch. Only a collision is, and the table is
//! sparse enough to have few.

use crate::batch_reader::DecodedTuple;
use insitu_query::pattern::StepMask;
use multiversion::multiversion;
use std::iter::successors;

const MIN_SLOTS_PER_TUPLE: usize = 3;
const NONE: u32 = u32::MAX;

#[derive(Clone, Copy, Default)]
pub(crate) struct Trace {
    pub fingerprint: u64,
    /// The trace's steps. Above them are the steps that have several events, and all but the first of each event.
    step_bits: u32,
    last_tuple: u32,
}

impl Trace {
    #[inline]
    pub fn get_steps(&self) -> StepMask {
        self.step_bits as StepMask
    }

    /// False if the trace lacks one of `steps`, and usually if it has only one event for one of `repeated_steps`.
    #[inline]
    pub fn may_have(&self, steps: StepMask, repeated_steps: StepMask) -> bool {
        let expected = u32::from(repeated_steps) << StepMask::BITS | u32::from(steps);
        self.step_bits & expected == expected
    }

    /// Whether the trace has exactly one event for each of `steps`, and no other.
    #[inline]
    pub fn is_one_to_one(&self, steps: StepMask) -> bool {
        self.step_bits == u32::from(steps)
    }
}

/// The vectors only grow, so that a pass does not have to initialize them.
#[derive(Default)]
pub(crate) struct TraceTable {
    step_count: usize,
    trace_count: usize,
    /// Open addressing. Holds indexes into `traces`.
    slots: Vec<u32>,
    traces: Vec<Trace>,
    /// By tuple, the previous one of its trace.
    previous_tuples: Vec<u32>,
    /// By trace and step, a tuple whose first step that is, if there is one.
    step_tuples: Vec<u32>,
}

impl TraceTable {
    /// [`Self::get_step_tuple`] is available for the steps below `step_count`.
    pub fn new(step_count: usize) -> TraceTable {
        TraceTable { step_count, ..TraceTable::default() }
    }

    pub fn group_tuples(&mut self, tuples: &[DecodedTuple]) {
        self.slots.clear();
        self.slots.resize((tuples.len() * MIN_SLOTS_PER_TUPLE).next_power_of_two(), NONE);
        if self.traces.len() < tuples.len() {
            self.traces.resize(tuples.len(), Trace::default());
            self.previous_tuples.resize(tuples.len(), NONE);
            self.step_tuples.resize(tuples.len() * self.step_count, NONE);
        }
        self.trace_count = link_tuples(
            tuples,
            self.step_count,
            &mut self.slots,
            &mut self.traces,
            &mut self.previous_tuples,
            &mut self.step_tuples,
        );
    }

    #[inline]
    pub fn get_traces(&self) -> &[Trace] {
        &self.traces[..self.trace_count]
    }

    /// The index of the tuple of `step` in a trace that is one to one and has that step.
    #[inline(always)]
    pub fn get_step_tuple(&self, trace: u32, step: usize) -> usize {
        self.step_tuples[trace as usize * self.step_count + step] as usize
    }

    /// The indexes of the tuples of `trace`, from the last to the first.
    #[inline]
    pub fn iterate_tuples(&self, trace: &Trace) -> impl Iterator<Item = usize> {
        let get_previous =
            |&tuple: &u32| Some(self.previous_tuples[tuple as usize]).filter(|&tuple| tuple != NONE);
        successors(Some(trace.last_tuple), get_previous).map(|tuple| tuple as usize)
    }
}

/// Returns the number of traces. `slots` are empty, and their number is a power of two above that of `tuples`.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2"))]
fn link_tuples(
    tuples: &[DecodedTuple],
    step_count: usize,
    slots: &mut [u32],
    traces: &mut [Trace],
    previous_tuples: &mut [u32],
    step_tuples: &mut [u32],
) -> usize {
    let (slot_mask, mut trace_count) = (slots.len() - 1, 0);
    for (index, (tuple, previous_tuple)) in tuples.iter().zip(previous_tuples).enumerate() {
        // An empty slot yields `trace_count`, so the tuple then finds this new trace.
        traces[trace_count] = Trace { fingerprint: tuple.fingerprint, step_bits: 0, last_tuple: NONE };
        let mut slot = tuple.fingerprint as usize & slot_mask;
        let mut trace_index = trace_count.min(slots[slot] as usize);
        while traces[trace_index].fingerprint != tuple.fingerprint {
            std::hint::cold_path();
            slot = (slot + 1) & slot_mask;
            trace_index = trace_count.min(slots[slot] as usize);
        }
        slots[slot] = trace_index as u32;
        trace_count += usize::from(trace_index == trace_count);
        let (trace, steps) = (&mut traces[trace_index], u32::from(tuple.get_steps()));
        let repeated_steps = (trace.step_bits | steps.wrapping_sub(1)) & steps;
        trace.step_bits |= repeated_steps << StepMask::BITS | steps;
        *previous_tuple = std::mem::replace(&mut trace.last_tuple, index as u32);
        if let step = steps.trailing_zeros() as usize
            && step < step_count
        {
            step_tuples[trace_index * step_count + step] = index as u32;
        }
    }
    trace_count
}
