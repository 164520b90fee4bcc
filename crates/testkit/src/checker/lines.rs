//! Checks the answer to a line search, an export or `stats`.

use super::evidence::{Case, require};
use super::schedule::Event;
use super::{Schedule, Violation};
use crate::time::Micros;
use std::collections::HashSet;

impl Case<'_> {
    pub fn check_search(&self) -> Result<(), Violation> {
        let returned = self.resolve_lines(&self.answer.lines)?;
        for event in &returned {
            require!(self.is_match(event), Authenticity, "not a match: {event:?}");
        }
        for pair in returned.windows(2) {
            require!(
                pair[0].time >= pair[1].time,
                Order,
                "not newest first: {pair:?}"
            );
        }

        let numbers: HashSet<u64> = returned.iter().map(|event| event.number).collect();
        let cutoff = if self.is_cut_off() {
            returned.last().map_or(Micros::MAX, |event| event.time)
        } else {
            Micros::MIN
        };
        let (mut required_count, mut allowed_count) = (0, 0);
        for event in self.list_matches() {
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

    pub fn check_stats(&self) -> Result<(), Violation> {
        let mut bounds = vec![(0, 0); self.evidence.schedule.node_count as usize];
        for event in self.list_matches() {
            let (required_count, allowed_count) = &mut bounds[event.node as usize];
            *required_count += u64::from(self.is_required_in_count(&event));
            *allowed_count += u64::from(self.is_allowed(&event));
        }
        let (rows, total) = (&self.answer.rows, self.answer.summary.count.total);
        let mut sum = 0;
        for (node, (required_count, allowed_count)) in
            (0..).map(Schedule::get_node_name).zip(bounds)
        {
            let count = rows
                .iter()
                .find(|row| row.0.as_ref() == Some(&node))
                .map_or(0, |row| row.1);
            require!(
                count >= required_count,
                Completeness,
                "{node} has {count}, expected at least {required_count}"
            );
            require!(
                count <= allowed_count,
                Authenticity,
                "{node} has {count}, expected at most {allowed_count}"
            );
            sum += count;
        }
        let is_consistent = total == sum && sum == rows.iter().map(|row| row.1).sum::<u64>();
        require!(
            is_consistent,
            Authenticity,
            "the count is {total}, and the rows are {rows:?}"
        );
        Ok(())
    }

    fn is_match(&self, event: &Event) -> bool {
        let request = &self.record.request;
        request.window.contains(&event.time) && request.probe.matches_line(event)
    }

    /// Whether or not they were written.
    fn list_matches(&self) -> impl Iterator<Item = Event> {
        let schedule = &self.evidence.schedule;
        let traces = schedule.get_traces_near(&self.record.request.window);
        traces
            .flat_map(|trace| schedule.get_trace(trace))
            .filter(|event| self.is_match(event))
    }
}
