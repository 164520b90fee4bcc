//! Patterns: what one trace must satisfy.

use crate::Micros;
use crate::filter::Filter;
use crate::time::MINUTE;
use std::ops::Range;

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

    /// The longest time that the `within`s and `after`s of one sequence expect between its events. 0 without any.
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
            Expression::Sequence(sequence) if !sequence.has_spans => (0, sequence.get_max_length()),
            Expression::Or(left, right) => {
                let (left, right) = (left.get_event_reach(), right.get_event_reach());
                (left.0.max(right.0), left.1.max(right.1))
            }
            _ => (Micros::MAX, Micros::MAX),
        }
    }

    /// Also those under `or` and `not`.
    pub fn list_sequences(&self) -> Vec<&Sequence> {
        match self {
            Expression::Sequence(sequence) => vec![sequence],
            Expression::And(left, right)
            | Expression::AndNot(left, right)
            | Expression::Or(left, right) => {
                [left.list_sequences(), right.list_sequences()].concat()
            }
            Expression::MinDuration(_) => Vec::new(),
        }
    }

    /// Whether it has `>`, `>>` or `span_duration` anywhere.
    pub fn has_spans(&self) -> bool {
        self.list_sequences().iter().any(|it| it.has_spans)
    }

    /// Whether it has `and not` anywhere, as `duration<D` does too.
    pub fn has_negation(&self) -> bool {
        match self {
            Expression::Sequence(_) | Expression::MinDuration(_) => false,
            Expression::And(left, right) | Expression::Or(left, right) => {
                left.has_negation() || right.has_negation()
            }
            Expression::AndNot(..) => true,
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

/// A flattened chain of `times`, `>`, `then`, `within` and `after`. All its events are distinct. An *operand* is a group
/// with the callees that follow it, and every event of an operand precedes every event of the next.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sequence {
    pub groups: Vec<Group>,
    /// Of `within`: every event of the first operand is at most the duration from every event of the last.
    pub limits: Vec<Limit>,
    /// Of `after`: some event of the first operand is at least the duration before some event of the last.
    pub lower_limits: Vec<Limit>,
    /// Some group is a callee or has a `span_duration`.
    pub has_spans: bool,
}

impl Sequence {
    /// Whether it has only `times`, `then` and `within`.
    #[inline]
    pub fn is_plain(&self) -> bool {
        self.lower_limits.is_empty() && !self.has_spans
    }

    /// The groups of the operand of `then` that has `group`.
    pub fn get_operand(&self, group: usize) -> Range<usize> {
        let is_callee = |group: &&Group| group.call.is_some();
        let (earlier, later) = self.groups.split_at(group + 1);
        let caller_count = earlier.iter().rev().take_while(is_callee).count();
        group - caller_count..group + 1 + later.iter().take_while(is_callee).count()
    }

    /// The longest time from the first event to the last. It is `Micros::MAX` unless one limit covers both.
    fn get_max_length(&self) -> Micros {
        if let [Group { count: 1, .. }] = self.groups[..] {
            return 0;
        }
        let is_outermost =
            |limit: &&Limit| limit.first_group == 0 && limit.last_group + 1 == self.groups.len();
        let durations = self
            .limits
            .iter()
            .filter(is_outermost)
            .map(|limit| limit.duration);
        durations.min().unwrap_or(Micros::MAX)
    }

    /// The sum of the limits that lie inside no limit on more groups. An `after` without a `within` gets a minute more.
    fn get_max_span(&self) -> Micros {
        let is_unbounded = |lower: &&Limit| !self.limits.iter().any(|limit| limit.contains(lower));
        let unbounded = self.lower_limits.iter().filter(is_unbounded);
        let extended = unbounded.map(|lower| Limit {
            duration: lower.duration.saturating_add(MINUTE),
            ..*lower
        });
        let limits = Vec::from_iter(self.limits.iter().copied().chain(extended));
        let is_nested = |inner: &&Limit| {
            (limits.iter()).any(|outer| outer.contains(inner) && !inner.contains(outer))
        };
        let outermost = limits.iter().filter(|limit| !is_nested(limit));
        outermost.fold(0, |span, limit| span.saturating_add(limit.duration))
    }
}

/// `{step} times count`. A plain step has a `count` of 1.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Group {
    pub step: usize,
    pub count: usize,
    /// The previous group's events are then in one span, which has this relation to the span of each of this group's.
    pub call: Option<Call>,
    /// Of the span of each of its events.
    pub span_duration: Option<DurationRange>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Call {
    /// `>`, and not `>>`.
    pub is_direct: bool,
    /// With a leading `~`, the only inferred calls that match are those that the timeline shows.
    pub follows_timeline: bool,
}

/// Includes both bounds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DurationRange {
    pub min: Micros,
    pub max: Micros,
}

impl DurationRange {
    pub const ALL: DurationRange = DurationRange {
        min: 0,
        max: Micros::MAX,
    };

    pub fn contains(self, duration: Micros) -> bool {
        (self.min..=self.max).contains(&duration)
    }
}

/// A bound on the time from `first_group` to `last_group`, which may be the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limit {
    pub first_group: usize,
    pub last_group: usize,
    pub duration: Micros,
}

impl Limit {
    /// Whether it covers all groups of `other`.
    pub fn contains(&self, other: &Limit) -> bool {
        self.first_group <= other.first_group && other.last_group <= self.last_group
    }
}
