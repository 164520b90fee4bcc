//! What a node's first reply states about its clock.

use super::Leaf;
use insitu_join::ClockOffset;
use insitu_model::request::Operation;
use insitu_protocol::statement::find_offset_window;

impl Leaf {
    /// The measured offset, and the steps and slews that the node knows without a measurement. A search gets only
    /// an offset that the skew bound does not cover.
    pub(super) fn report_clock_offset(&self) -> Option<ClockOffset> {
        let window = find_offset_window(&self.request, self.start.parameters.started)?;
        let steps = self.resources.sample_own_clock();
        let offset = ClockOffset {
            runs: steps.list_runs(window),
            slews: steps.fast_slews.list_slews(window),
            ..self.start.clock_offset.clone().unwrap_or_default()
        };
        // Two clocks within half the bound of a third are within the bound.
        let max_offset = self.resources.config.clock_skew / 2;
        let needs_periods = match self.request.operation {
            Operation::Search { .. } => (offset.periods.iter()).any(|period| {
                period.window.overlaps(window)
                    && period.get_least_offset().saturating_abs() > max_offset
            }),
            _ => self.start.clock_offset.is_some(),
        };
        (needs_periods || offset.has_own_changes()).then_some(offset)
    }
}
