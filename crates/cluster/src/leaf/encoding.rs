//! Encodes a selection's tuples for their owners.

use super::{Leaf, Selection};
use bytes::Bytes;
use insitu_join::presence::prefixes::{PrefixBits, shorten_set};
use insitu_join::presence::{PresenceSpec, PresenceWriter};
use insitu_join::{
    BatchWriter, filter_run, get_existence_steps, get_positive_steps, measure_groups,
    retain_candidate_groups, scale_hash,
};
use insitu_model::store::TupleRun;
use insitu_protocol::tag_struct;
use insitu_protocol::{Frame, FrameKind};
use insitu_query::Micros;
use insitu_query::pattern::StepMask;
use parking_lot::Mutex;
use std::cmp::Reverse;
use std::num::NonZero;
use std::ops::Range;

const MIN_LONG_VALUE_BYTES: usize = 16;
/// The start of the newest tuples is found among the times of one in this many.
const TIME_SAMPLE_STEP: usize = 16;

/// The fields of [`insitu_join::presence::PresenceSpec`] that a node does not know.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Presence {
    pub steps: StepMask,
    pub settled_until: Micros,
    /// Unless it is 0, each set also has a prefix set with this many bits.
    pub prefix_bits: u8,
}
tag_struct!(Presence {
    1: steps,
    2: settled_until,
    3: prefix_bits
});

impl Leaf {
    /// The selected tuples that have one of `steps`, for a single owner.
    pub fn encode_steps(&self, selection: &Selection, steps: StepMask) -> Vec<Frame> {
        let batches = Mutex::new(Vec::new());
        self.encode_tuples(selection, (1, 0..1), steps, None, |_, batch| {
            batches.lock().push(batch)
        });
        batches.into_inner()
    }

    /// About the newest of each `divisor` held tuples, for a single owner, and the time from which they are all.
    pub fn encode_newest(&self, selection: &Selection, divisor: u64) -> (Micros, Vec<Bytes>) {
        let runs = selection.held_runs.iter().flat_map(|(runs, _)| runs);
        let sampled = (runs.clone()).flat_map(|run| run.tuples.iter().step_by(TIME_SAMPLE_STEP));
        let mut times = Vec::from_iter(sampled.map(|tuple| Reverse(tuple.time)));
        let since = match (times.len().checked_sub(1)).zip(NonZero::new(divisor as usize)) {
            Some((last_index, divisor)) => times.select_nth_unstable(last_index / divisor).1.0,
            None => Micros::MAX,
        };
        let batches = Mutex::new(Vec::new());
        let emit = |_, batch: Vec<u8>| batches.lock().push(batch.into());
        let writer = BatchWriter::new(1, 0..1, 0, &emit);
        runs.for_each(|run| writer.push_run(&filter_run(run, |_, tuple| tuple.time >= since)));
        writer.finish();
        (since, batches.into_inner())
    }

    /// Emits the batches of `partitions`, with the selected tuples that have one of `steps`. Those that `presence`
    /// names go into sets.
    pub fn encode_tuples(
        &self,
        selection: &Selection,
        (partition_count, partitions): (u32, Range<u32>),
        steps: StepMask,
        presence: Option<Presence>,
        emit: impl Fn(u32, Frame) + Sync,
    ) {
        let pattern = self.statement.get_pattern();
        let existence_steps = pattern.map_or(0, |pattern| get_existence_steps(&pattern.root));
        let emit_frame = |partition: usize, kind, bytes: Vec<u8>| {
            emit(partition as u32, Frame::new(self.node, kind, bytes))
        };
        let emit_batch = |partition, bytes| emit_frame(partition, FrameKind::Binary, bytes);
        let partitions = partitions.start as usize..partitions.end as usize;
        let is_encoded = |trace| partitions.contains(&scale_hash(trace, partition_count as usize));
        let writer = BatchWriter::new(
            partition_count as usize,
            partitions.clone(),
            existence_steps,
            &emit_batch,
        );
        let facts = self.get_facts(selection.key);
        let visit_selected = |push_run: &(dyn Fn(&TupleRun) + Sync)| {
            self.visit_runs(selection, steps, &is_encoded, &facts, &|run| match steps {
                StepMask::MAX => push_run(run),
                _ => push_run(&filter_run(run, |_, tuple| tuple.steps & steps != 0)),
            })
        };
        let Some(presence) = presence.filter(|_| facts.is_empty()) else {
            // No plan can split the values of one trace, so long ones are sent only where they may be its group.
            let has_long_values = |run: &TupleRun| {
                !facts.is_encoded() && measure_groups(run) > MIN_LONG_VALUE_BYTES * run.tuples.len()
            };
            let positive_steps = pattern.map_or(0, get_positive_steps);
            visit_selected(&|run| match has_long_values(run) {
                true => writer.push_run(&retain_candidate_groups(run, positive_steps)),
                false => writer.push_run(run),
            });
            return writer.finish();
        };
        let spec = PresenceSpec {
            steps: presence.steps & existence_steps,
            positive_steps: pattern.map_or(0, get_positive_steps),
            since: selection.key.since,
            settled_until: presence.settled_until,
            aggregate: self.request.operation.get_aggregate(),
        };
        let writer = PresenceWriter::new(spec, writer, selection.tuple_count);
        visit_selected(&|run| writer.push_run(run));
        writer.finish(|partition, bytes| {
            if let Some(bits) = PrefixBits::new(presence.prefix_bits) {
                let prefix_set = shorten_set(&bytes, bits).expect("this node has encoded the set");
                emit_frame(partition, FrameKind::PrefixSet, prefix_set);
            }
            emit_frame(partition, FrameKind::PresenceSet, bytes)
        });
    }
}
