//! What a node reports of the query that has saved its events, for `--from`.

use super::Leaf;
use insitu_join::{ClockOffset, OffsetPeriod};
use insitu_model::record::ClockPeriod;
use insitu_model::request::Operation;
use insitu_model::store::SnapshotReport;
use insitu_protocol::LeafReport;

impl Leaf {
    /// Changes nothing for a store of logs.
    pub(super) fn report_saved_result(&self, report: &mut LeafReport, store: &mut SnapshotReport) {
        let (request, logs) = (&self.request, &self.resources.store);
        // A lookup's window is only where to look, and its timeline says whether it is whole.
        if !matches!(
            request.operation,
            Operation::Trace { .. } | Operation::Context { .. }
        ) {
            store.gaps.extend(logs.list_unsaved_gaps(request.window));
        }
        if let Some(clock) = logs.get_saved_clock()
            && request.options.clock_skew.is_none()
            && matches!(
                request.operation,
                Operation::Search { .. } | Operation::Traces { .. } | Operation::Trace { .. }
            )
        {
            let convert = |&ClockPeriod { low, high, window }| OffsetPeriod { low, high, window };
            let lists = [&clock.periods, &clock.runs, &clock.slews];
            let [periods, runs, slews] = lists.map(|list| list.iter().map(convert).collect());
            report.clock_offset = Some(ClockOffset {
                periods,
                runs,
                slews,
            });
        }
    }
}
