//! Patterns: what one trace must satisfy.

use crate::Micros;
use crate::filter::Filter;

/// Bit `i` stands for step `i`.
pub type StepMask = u16;
pub const MAX_STEPS: usize = StepMask::BITS as usize;

#[derive(Clone, Debug)]
pub struct Pattern {
    /// One per `{…}`, in the order of the text.
    pub steps: Vec<Step>,
    pub root: Expression,
}

#[derive(Clone, Debug)]
pub struct Step {
    pub filter: Filter,
    /// The text between the braces.
    pub text: String,
    /// The step is inside the right operand of an `and not`.
    pub is_negated: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Expression {
    Sequence(Sequence),
    And(Box<Expression>, Box<Expression>),
    AndNot(Box<Expression>, Box<Expression>),
    Or(Box<Expression>, Box<Expression>),
    /// The trace's duration is at least this. It is always the right operand of `And` or `AndNot`.
    MinDuration(Micros),
}

impl Pattern {
    /// The index of the step that has the events with undecided IDs, unless the pattern leaves no room for it. The step
    /// before it is the auxiliary one.
    pub fn get_undecided_step(&self) -> Option<usize> {
        Some(self.steps.len() + 1).filter(|&step| step < MAX_STEPS)
    }

    /// The bit of that step, or 0.
    pub fn get_undecided_mask(&self) -> StepMask {
        self.get_undecided_step().map_or(0, |step| 1 << step)
    }
}

impl Expression {
    /// Those of [`Expression::MinDuration`].
    pub fn list_duration_bounds(&self) -> Vec<Micros> {
        match self {
            Expression::Sequence(_) => Vec::new(),
            Expression::MinDuration(duration) => vec![*duration],
            Expression::And(left, right)
            | Expression::AndNot(left, right)
            | Expression::Or(left, right) => {
                [left.list_duration_bounds(), right.list_duration_bounds()].concat()
            }
        }
    }

    /// The longest time that the `within`s of one sequence allow between its events. 0 without any.
    pub fn get_max_span(&self) -> Micros {
        match self {
            Expression::Sequence(sequence) => sequence.get_max_span(),
            Expression::And(left, right)
            | Expression::AndNot(left, right)
            | Expression::Or(left, right) => left.get_max_span().max(right.get_max_span()),
            Expression::MinDuration(_) => 0,
        }
    }

    /// How long before and how long after an event the matches that depend on it can end.
    pub fn get_event_reach(&self) -> (Micros, Micros) {
        match self {
            Expression::Sequence(sequence) => (0, sequence.get_max_length()),
            Expression::Or(left, right) => {
                let (left, right) = (left.get_event_reach(), right.get_event_reach());
                (left.0.max(right.0), left.1.max(right.1))
            }
            _ => (Micros::MAX, Micros::MAX),
        }
    }

    /// Whether it tests the trace's duration anywhere.
    pub fn has_duration(&self) -> bool {
        match self {
            Expression::Sequence(_) => false,
            Expression::And(left, right)
            | Expression::AndNot(left, right)
            | Expression::Or(left, right) => left.has_duration() || right.has_duration(),
            Expression::MinDuration(_) => true,
        }
    }
}

/// A flattened chain of `times`, `then` and `within`. All its events are distinct, and every event of a
/// group precedes every event of the next group.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sequence {
    pub groups: Vec<Group>,
    pub limits: Vec<Within>,
}

impl Sequence {
    /// The longest time from the first event to the last. It is `Micros::MAX` unless one limit covers both.
    fn get_max_length(&self) -> Micros {
        if let [Group { count: 1, .. }] = self.groups[..] {
            return 0;
        }
        let is_outermost =
            |limit: &&Within| limit.first_group == 0 && limit.last_group + 1 == self.groups.len();
        let durations = self
            .limits
            .iter()
            .filter(is_outermost)
            .map(|limit| limit.duration);
        durations.min().unwrap_or(Micros::MAX)
    }

    /// The sum of the limits that lie inside no limit on more groups.
    fn get_max_span(&self) -> Micros {
        let is_nested = |inner: &&Within| {
            self.limits.iter().any(|outer| {
                let groups = outer.first_group..=outer.last_group;
                groups != (inner.first_group..=inner.last_group)
                    && groups.contains(&inner.first_group)
                    && groups.contains(&inner.last_group)
            })
        };
        let outermost = self.limits.iter().filter(|limit| !is_nested(limit));
        outermost.fold(0, |span, limit| span.saturating_add(limit.duration))
    }
}

/// `{step} times count`. A plain step has a `count` of 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Group {
    pub step: usize,
    pub count: usize,
}

/// Every event of `first_group` is at most `duration` from every event of `last_group`, which may be the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Within {
    pub first_group: usize,
    pub last_group: usize,
    pub duration: Micros,
}
