//! Removes the steps of the coordinator's own clock from the offsets that were measured against it.
//!
//! The time between two events is computed on the reference clock, so that clock must not have stepped between them.

use insitu_join::{ClockOffset, OffsetPeriod};
use insitu_query::Micros;
use insitu_query::time::Window;

/// A node reports too few periods for more.
const MAX_STEP_COUNT: usize = 5;

/// A change of one node's offset.
#[derive(Clone, Copy)]
struct Step {
    /// The later offset minus the earlier.
    size: Micros,
    /// The end of the last period before it, on the node's clock.
    period_end: Micros,
    /// Contains its time, on the reference clock as that was afterwards.
    window: Window,
}

/// If the offsets of most nodes have changed by one amount over `skew` at one time, the reference clock has stepped.
/// The earlier periods of all `offsets` then become relative to that clock as it was afterwards.
pub(super) fn remove_reference_steps(offsets: &mut [Option<ClockOffset>], skew: Micros) {
    for _ in 0..MAX_STEP_COUNT {
        let steps_by_node = Vec::from_iter(
            offsets
                .iter()
                .flatten()
                .map(|offset| list_steps(offset, skew)),
        );
        let find_equal_step = |steps: &[Step], step: &Step| {
            let mut steps = steps.iter().copied();
            steps.find(|other| {
                other.size.abs_diff(step.size) <= skew.unsigned_abs()
                    && other.window.overlaps(step.window)
            })
        };
        let has_majority = |step: &&Step| {
            let equal_steps = steps_by_node
                .iter()
                .filter_map(|steps| find_equal_step(steps, step));
            2 * equal_steps.count() > steps_by_node.len()
        };
        let Some(step) = steps_by_node.iter().flatten().find(has_majority) else {
            return;
        };
        for (offset, steps) in offsets.iter_mut().flatten().zip(&steps_by_node) {
            let own_step = find_equal_step(steps, step);
            let parts = offset
                .periods
                .iter()
                .flat_map(|period| split_period(period, step, own_step));
            offset.periods = parts
                .filter(|part| part.window.since < part.window.until)
                .collect();
        }
    }
}

fn list_steps(offset: &ClockOffset, skew: Micros) -> Vec<Step> {
    // The period between the two pings around a step has the offsets of both sides.
    let precise =
        (offset.periods.iter()).filter(|period| period.high.saturating_sub(period.low) <= skew);
    let steps = precise
        .clone()
        .zip(precise.skip(1))
        .map(|(before, after)| Step {
            size: after
                .low
                .midpoint(after.high)
                .saturating_sub(before.low.midpoint(before.high)),
            period_end: before.window.until,
            window: Window {
                since: before.window.until.saturating_sub(after.high),
                until: after.window.since.saturating_sub(after.low),
            },
        });
    steps
        .filter(|step| step.size.saturating_abs() > skew)
        .collect()
}

/// The parts of `period` before `step`, on either side of it, and after it. `own_step` is set if its node has measured it.
fn split_period(period: &OffsetPeriod, step: &Step, own_step: Option<Step>) -> [OffsetPeriod; 3] {
    let (min_shift, max_shift) = (step.size.min(0), step.size.max(0));
    let (first, last) = match own_step {
        Some(own) => (own.period_end, own.period_end),
        None => (
            (step.window.since).saturating_add(period.low.saturating_add(min_shift)),
            (step.window.until).saturating_add(period.high.saturating_add(max_shift)),
        ),
    };
    let build_part = |since, until, low_shift, high_shift| OffsetPeriod {
        low: period.low.saturating_add(low_shift),
        high: period.high.saturating_add(high_shift),
        window: period.window.intersect(Window { since, until }),
    };
    [
        build_part(Micros::MIN, first, step.size, step.size),
        build_part(first, last, min_shift, max_shift),
        build_part(last, Micros::MAX, 0, 0),
    ]
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The offset changes from `before` to `after` between the times 1,000 and 1,015.
    fn build_offset((before, after): (Micros, Micros)) -> Option<ClockOffset> {
        let build_period = |since, until, low, high| OffsetPeriod {
            low,
            high,
            window: Window { since, until },
        };
        let periods = vec![
            build_period(0, 1_000, before, before),
            build_period(1_000, 1_015, before.min(after), before.max(after)),
            build_period(1_015, 2_000, after, after),
        ];
        ClockOffset { periods }.into()
    }

    #[test]
    fn step_of_most_offsets_is_that_of_the_coordinator() {
        for size in [120, -120] {
            let mut offsets = [(0, 0), (-size, 0), (7 - size, 7)].map(build_offset);
            remove_reference_steps(&mut offsets, 1);
            let list_bounds = |time| {
                let periods = offsets
                    .iter()
                    .flatten()
                    .filter_map(|offset| offset.find_period(time));
                Vec::from_iter(periods.map(|period| (period.low, period.high)))
            };
            assert_eq!(list_bounds(500), [(size, size), (0, 0), (7, 7)]);
            assert_eq!(list_bounds(1_005 + size / 2)[0], (size.min(0), size.max(0)));
            assert_eq!(list_bounds(1_500), [(0, 0), (0, 0), (7, 7)]);
        }
    }

    #[test]
    fn steps_of_other_clocks_change_no_offset() {
        for changes in [
            &[(0, 0), (120, 0)][..],
            &[(0, 0), (120, 0), (60, 0)],
            &[(0, 0), (0, 0), (120, 0), (120, 0)],
        ] {
            let expected = Vec::from_iter(changes.iter().copied().map(build_offset));
            let mut offsets = expected.clone();
            remove_reference_steps(&mut offsets, 1);
            assert_eq!(offsets, expected);
        }
    }
}
