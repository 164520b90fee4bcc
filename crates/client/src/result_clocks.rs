//! Merges the clocks of a result's pages, for its summary.

use insitu_model::record::{Record, ResultClocks};
use std::sync::Arc;

#[derive(Default)]
pub(crate) struct ClockCollector {
    pub merged: Option<ResultClocks>,
    /// Those of the last page, which its traces share.
    last: Option<Arc<ResultClocks>>,
}

impl ClockCollector {
    pub fn take_clocks(&mut self, record: &mut Record) {
        if let Record::Trace(trace) = record
            && let Some(clocks) = trace.clocks.0.take()
            && (self.last.as_ref()).is_none_or(|last| !Arc::ptr_eq(last, &clocks))
        {
            self.merged.get_or_insert_default().merge(&clocks);
            self.last = Some(clocks);
        }
    }
}
