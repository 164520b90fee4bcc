//! What a node's first reply states about its clock.

use super::Leaf;
use insitu_join::ClockOffset;
use insitu_protocol::statement::find_offset_window;

impl Leaf {
    /// The measured offset, and the steps that the node knows without a measurement.
    pub(super) fn report_clock_offset(&self) -> Option<ClockOffset> {
        let window = find_offset_window(&self.request, self.start.parameters.started)?;
        let runs = self.resources.sample_own_clock().list_runs(window);
        match self.start.clock_offset.clone() {
            None if runs.is_empty() => None,
            offset => Some(ClockOffset {
                runs,
                ..offset.unwrap_or_default()
            }),
        }
    }
}
