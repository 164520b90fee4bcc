//! Checks the answer to a line search or export.

use super::Violation;
use super::evidence::{Case, require};
use super::schedule::Event;
use crate::time::Micros;
use std::collections::HashSet;

impl Case<'_> {
    pub fn check_search(&self) -> Result<(), Violation> {
        let (schedule, request) = (&self.evidence.schedule, &self.record.request);
        let is_match =
            |event: &Event| request.window.contains(&event.time) && request.probe.matches_line(event);
        let returned = self.resolve_lines(&self.answer.lines)?;
        for event in &returned {
            require!(is_match(event), Authenticity, "not a match: {event:?}");
        }
        for pair in returned.windows(2) {
            require!(pair[0].time >= pair[1].time, Order, "not newest first: {pair:?}");
        }

        let numbers: HashSet<u64> = returned.iter().map(|event| event.number).collect();
        let cutoff = if self.is_cut_off() {
            returned.last().map_or(Micros::MAX, |event| event.time)
        } else {
            Micros::MIN
        };
        let (mut required_count, mut allowed_count) = (0, 0);
        let events = schedule.get_traces_near(&request.window).flat_map(|trace| schedule.get_trace(trace));
        for event in events.filter(is_match) {
            let is_due = event.time > cutoff && self.is_required(&event);
            require!(
                !is_due || numbers.contains(&event.number),
                Completeness,
                "lacks {}",
                self.describe_event(&event)
            );
            required_count += usize::from(self.is_required_in_count(&event));
            allowed_count += usize::from(self.is_allowed(&event));
        }
        self.check_count(required_count, allowed_count)
    }
}
