//! Checks the answer to a line search.

use super::claims::Inclusion;
use super::{Case, KnownEvent, require, violation};
use crate::answer::Status;
use crate::time::Micros;
use anyhow::Result;
use std::collections::HashSet;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

impl Case<'_> {
    pub(super) fn check_search(&self) -> Result<()> {
        let lines = &self.answer.lines;
        let returned = self.resolve_lines(&Vec::from_iter(lines))?;
        let positions: HashSet<_> = returned.iter().map(KnownEvent::get_position).collect();
        let [min_count, max_count, matching_count] = [0; 3].map(AtomicU64::new);
        let absent_event = OnceLock::new();
        self.source.visit_matches(&self.query, &|events| {
            let mut counts = [0; 3];
            for event in events {
                let inclusions = self.claims.get_inclusions(&event);
                let is_returned = positions.contains(&event.get_position());
                counts[0] += u64::from(inclusions.count == Inclusion::Required);
                counts[1] += u64::from(inclusions.count != Inclusion::Forbidden);
                counts[2] += u64::from(is_returned);
                if !is_returned && inclusions.fetch == Inclusion::Required && self.is_due(&event) {
                    absent_event.get_or_init(|| event);
                }
            }
            for (sum, count) in [&min_count, &max_count, &matching_count].iter().zip(counts) {
                sum.fetch_add(count, Relaxed);
            }
        })?;
        let other_count = lines.len() as u64 - matching_count.into_inner();
        require!(
            other_count == 0,
            Authenticity,
            "{other_count} returned lines do not match"
        );
        for pair in lines.windows(2) {
            require!(
                !self.precedes((pair[1].time, &pair[1].id), (pair[0].time, &pair[0].id)),
                Order,
                "not in the result's order: {pair:?}"
            );
        }
        if let Some(event) = absent_event.get() {
            let event = self.claims.describe_event(event);
            return Err(violation!(Completeness, "the result lacks {event}"));
        }
        self.check_total(min_count.into_inner(), max_count.into_inner())?;
        if self.answer.summary.status == Status::Complete {
            self.check_result_count()?;
        }
        Ok(())
    }

    /// Whether `event` comes before the point at which the result ends.
    fn is_due(&self, event: &KnownEvent) -> bool {
        let last = self.answer.lines.last();
        !self.is_cut_off()
            || last.is_some_and(|last| {
                self.precedes(
                    (event.occurrence.time, &event.line_id),
                    (last.time, &last.id),
                )
            })
    }

    fn precedes(&self, left: (Micros, &str), right: (Micros, &str)) -> bool {
        match self.query.is_reversed {
            // The reference may not know a line's ID.
            true if left.1.is_empty() => left.0 < right.0,
            true => left < right,
            false => left > right,
        }
    }
}
