//! What a node's first reply states about its clock.

use super::Leaf;
use insitu_join::ClockOffset;
use insitu_protocol::statement::find_offset_window;

impl Leaf {
    /// The measured offset, and the steps and slews that the node knows without a measurement.
    pub(super) fn report_clock_offset(&self) -> Option<ClockOffset> {
        let window = find_offset_window(&self.request, self.start.parameters.started)?;
        let steps = self.resources.sample_own_clock();
        let offset = ClockOffset {
            runs: steps.list_runs(window),
            slews: steps.fast_slews.list_slews(window),
            ..self.start.clock_offset.clone().unwrap_or_default()
        };
        (self.start.clock_offset.is_some() || offset.has_own_changes()).then_some(offset)
    }
}
