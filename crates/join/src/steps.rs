//! What a pattern needs of each of its steps.

use insitu_model::request::Options;
use insitu_model::store::StepScan;
use insitu_query::pattern::{Expression, Pattern, StepMask};
use insitu_query::time::Window;

/// The range in which a negated step must have no match.
pub fn get_negated_window(window: Window, options: &Options) -> Window {
    window.widen(options.margin.max(options.lookback), options.margin)
}

/// Each step's filter with the range that it is searched in, for a query over `window`.
pub fn get_step_scans(pattern: &Pattern, window: Window, options: &Options) -> Vec<StepScan> {
    let get_window = |is_negated| match is_negated {
        true => get_negated_window(window, options),
        false => window.widen(options.lookback, 0),
    };
    let steps = pattern.steps.iter();
    steps
        .map(|step| StepScan {
            filter: step.filter.clone(),
            window: get_window(step.is_negated),
        })
        .collect()
}

/// The steps with the fewest tuples such that every match has an event of one of them, and that number of
/// tuples. If it is 0, nothing matches. `tuple_counts` has one entry per step.
pub fn choose_source_steps(expression: &Expression, tuple_counts: &[u64]) -> (StepMask, u64) {
    list_source_steps(expression, tuple_counts)[0]
}

/// The result of [`choose_source_steps`], and then the next best choices.
pub fn list_source_steps(expression: &Expression, tuple_counts: &[u64]) -> Vec<(StepMask, u64)> {
    const MAX_CHOICE_COUNT: usize = 4;
    let list = |operand| list_source_steps(operand, tuple_counts);
    let mut choices = match expression {
        Expression::Sequence(sequence) => (sequence.groups.iter())
            .map(|group| (1 << group.step, tuple_counts[group.step]))
            .collect(),
        Expression::And(left, right) => [list(left), list(right)].concat(),
        Expression::AndNot(left, _) => list(left),
        Expression::MinDuration(_) => vec![(0, u64::MAX)],
        Expression::Or(left, right) => {
            let right = list(right);
            let unite = |(steps, count): (StepMask, u64)| {
                (right.iter()).map(move |other| (steps | other.0, count.saturating_add(other.1)))
            };
            list(left).into_iter().flat_map(unite).collect()
        }
    };
    choices.sort_by_key(|choice| choice.1);
    choices.dedup();
    choices.truncate(MAX_CHOICE_COUNT);
    choices
}

/// The steps outside any `times` and `then`, of which only each trace's latest event matters.
pub fn get_existence_steps(expression: &Expression) -> StepMask {
    match expression {
        Expression::Sequence(sequence) => match sequence.groups[..] {
            [group] if group.count == 1 && !sequence.has_spans => 1 << group.step,
            _ => 0,
        },
        Expression::And(left, right)
        | Expression::AndNot(left, right)
        | Expression::Or(left, right) => get_existence_steps(left) | get_existence_steps(right),
        Expression::MinDuration(_) => 0,
    }
}

/// Whether every trace with an event of any step matches.
pub fn is_union(expression: &Expression) -> bool {
    match expression {
        Expression::Sequence(_) => get_existence_steps(expression) != 0,
        Expression::Or(left, right) => is_union(left) && is_union(right),
        Expression::And(..) | Expression::AndNot(..) | Expression::MinDuration(_) => false,
    }
}

/// The steps that are not negated.
pub fn get_positive_steps(pattern: &Pattern) -> StepMask {
    let steps = pattern.steps.iter().enumerate();
    steps
        .filter(|(_, step)| !step.is_negated)
        .map(|(index, _)| 1 << index)
        .sum()
}

/// The steps of which every match has an event.
pub(crate) fn get_required_steps(expression: &Expression) -> StepMask {
    let is_required = |step: &u32| !could_match(expression, !(1 << step));
    (0..StepMask::BITS)
        .filter(is_required)
        .map(|step| 1 << step)
        .sum()
}

/// Steps of which every match has several events.
pub(crate) fn get_repeated_steps(expression: &Expression) -> StepMask {
    match expression {
        Expression::Sequence(sequence) => sequence
            .groups
            .iter()
            .filter(|group| group.count > 1)
            .map(|group| 1 << group.step)
            .sum(),
        Expression::And(left, right) => get_repeated_steps(left) | get_repeated_steps(right),
        Expression::AndNot(left, _) => get_repeated_steps(left),
        Expression::Or(..) | Expression::MinDuration(_) => 0,
    }
}

/// Whether a trace with events of exactly these steps could match.
pub fn could_match(expression: &Expression, steps: StepMask) -> bool {
    match expression {
        Expression::Sequence(sequence) => sequence
            .groups
            .iter()
            .all(|group| steps >> group.step & 1 == 1),
        Expression::And(left, right) => could_match(left, steps) && could_match(right, steps),
        Expression::AndNot(left, _) => could_match(left, steps),
        Expression::Or(left, right) => could_match(left, steps) || could_match(right, steps),
        Expression::MinDuration(_) => true,
    }
}
