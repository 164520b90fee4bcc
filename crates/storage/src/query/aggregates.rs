//! Computes an aggregate, and keeps the counts of a field's values for a round that asks for some of them.

pub mod causes;
pub mod field_counts;
pub mod last_count;
pub mod rollups;
pub mod value_counts;

use super::sinks::AggregateSink;
use crate::query::aggregates::last_count::LastCount;
use crate::query::node_snapshot::NodeSnapshot;
use crate::query::select::selection::{Projection, Selection};
use insitu_memory::LargeAggregatePermit;
use insitu_model::aggregate::{Aggregate, AggregateSpec};
use insitu_query::filter::Filter;
use insitu_query::time::Window;
use insitu_scheduler::is_cost_exceeded;
use value_counts::ValueCounts;

impl NodeSnapshot {
    pub(super) fn aggregate_matches(
        &self,
        filter: &Filter,
        window: Window,
        spec: &AggregateSpec,
    ) -> Aggregate {
        let aggregate = self.retry_on_damage(|| {
            let permit = LargeAggregatePermit::default();
            permit.run_with_retry(&self.work, || {
                self.compute_aggregate(filter, window, spec, &permit)
            })
        });
        if aggregate.value_kinds.has_ambiguous_numbers {
            self.report_ambiguous_summands(filter, window, spec);
        }
        aggregate
    }

    fn compute_aggregate(
        &self,
        filter: &Filter,
        window: Window,
        spec: &AggregateSpec,
        permit: &LargeAggregatePermit,
    ) -> Aggregate {
        let aggregate_with = |value_counts: Option<&ValueCounts>| {
            let projection = Projection {
                value_counts,
                ..Projection::from_aggregate(spec, &self.get_fields().extracts)
            };
            let sink = AggregateSink::new(spec, projection.clone(), permit);
            self.select_matches(&Selection::from_filter(filter, window, projection), &sink);
            sink.into_aggregate()
        };
        let is_recount = !spec.hash_ranges.is_empty();
        let is_reusable =
            |last: &LastCount| is_recount && last.window == window && last.by == spec.by;
        let Some(values) = ValueCounts::new(spec) else {
            return aggregate_with(None);
        };
        let last_count = self.last_count.lock().take().filter(is_reusable);
        let mut count = last_count.unwrap_or_else(|| LastCount {
            window,
            by: spec.by.clone(),
            others: aggregate_with(Some(&values)),
            values,
            reservation: None,
        });
        if permit.is_refused() || is_cost_exceeded() {
            return Aggregate::default();
        }
        count.values.finish_counting(&self.shared.pool);
        let is_capped = count.values.is_capped() || count.others.is_capped();
        // The selected groups need exact counts, for which the others must not take memory.
        if is_recount && is_capped {
            return aggregate_with(None);
        }
        let mut aggregate = count.others.clone();
        aggregate.retain_selected(spec);
        count.values.add_to_aggregate(&mut aggregate, spec);
        if spec.omits_small_groups && !is_capped && count.reserve_memory() {
            *self.last_count.lock() = Some(count);
        }
        aggregate
    }
}
