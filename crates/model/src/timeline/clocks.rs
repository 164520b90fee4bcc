//! Puts the events of all nodes on one clock.

use super::spans::SpanTree;
use super::{GetClock, OutlineEvent};
use crate::record::ClockCorrection;
use insitu_query::Micros;
use insitu_query::time::{MILLISECOND, SECOND};

/// Limits the work on a trace whose spans contradict each other.
const MAX_FITTING_PASSES: usize = 16;

/// What is known of one node's clock. The default takes its timestamps as logged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct NodeClock {
    /// The best estimate of the node's clock minus the reference clock.
    pub offset: Micros,
    /// How far a time that is corrected by `offset` can still be from another node's.
    pub error: Micros,
    /// Bounds on the node's clock minus the reference clock, if they were measured at that time.
    measured: Option<(Micros, Micros)>,
    /// The configured bound on the difference between two nodes' clocks.
    pub(super) skew: Micros,
}

/// Bounds on when something happened. Unlike a [`Schedule`], they rest on no estimate.
#[derive(Clone, Copy, Debug)]
pub(super) struct EventTime {
    pub node: u32,
    /// The first and the last microsecond that the timestamp can stand for, by the node's clock.
    pub logged: (Micros, Micros),
    /// The same by the reference clock, if the node's clock was measured at that time.
    pub measured: Option<(Micros, Micros)>,
    /// See [`NodeClock::error`].
    pub error: Micros,
}

impl EventTime {
    /// The start and the end of what `line` reports.
    pub fn bound_range(line: &OutlineEvent, clock: NodeClock) -> (EventTime, EventTime) {
        let resolution = line.resolution.remove_request_timing();
        let bound = |time: Micros| {
            let start = time.saturating_sub(resolution.get_max_lead());
            let end = time.saturating_add(resolution.get_max_delay() - 1);
            let correct = |(low, high)| (start.saturating_sub(high), end.saturating_sub(low));
            EventTime {
                node: line.node,
                logged: (start, end),
                measured: clock.measured.map(correct),
                error: clock.error,
            }
        };
        let (start, end) = line.get_range(line.time);
        (bound(start), bound(end))
    }

    pub fn is_certainly_before(&self, other: &EventTime) -> bool {
        match self.measured.zip(other.measured) {
            _ if self.node == other.node => self.logged.1 < other.logged.0,
            Some((own, other)) => own.1 < other.0,
            None => self.logged.1.saturating_add(self.error.max(other.error)) < other.logged.0,
        }
    }
}

impl NodeClock {
    /// `measured` holds the bounds on the node's clock minus the reference clock. Unless the measurement
    /// `is_covering` the events' time, `skew` bounds the error, and only an offset within it is an estimate.
    pub fn new(measured: Option<(Micros, Micros)>, is_covering: bool, skew: Micros) -> NodeClock {
        let measured = measured.filter(|(low, high)| is_covering || *low <= skew && -skew <= *high);
        let Some((low, high)) = measured else {
            return NodeClock {
                offset: 0,
                error: skew,
                measured: None,
                skew,
            };
        };
        // Zero where possible, and else whole milliseconds, keeps a ping's jitter out of the output.
        let offset = if low <= 0 && 0 <= high {
            0
        } else {
            let middle = low.midpoint(high).saturating_add(MILLISECOND / 2);
            middle - middle.rem_euclid(MILLISECOND)
        };
        let measured_error = high.saturating_sub(low).saturating_add(MILLISECOND);
        let error = if is_covering {
            measured_error.min(skew)
        } else {
            skew
        };
        NodeClock {
            offset,
            error,
            measured: measured.filter(|_| is_covering),
            skew,
        }
    }

    /// How far the corrected times of two simultaneous events can be apart.
    pub(super) fn get_tolerance(self, other: NodeClock, is_same_node: bool) -> Micros {
        if is_same_node {
            0
        } else {
            self.error.max(other.error)
        }
    }
}

/// The corrected times of one trace.
pub(super) struct Schedule {
    /// By line.
    pub times: Vec<Micros>,
    /// By span: the earliest and the latest time, logged durations included.
    pub extents: Vec<(Micros, Micros)>,
    /// By node.
    clocks: Vec<NodeClock>,
    /// By node: what is added to its times beyond `clocks`, to put children inside their parents.
    shifts: Vec<Micros>,
}

/// The shift of the `child` node minus that of the `parent` node must be at least `least` for a span to start after
/// its parent does, and at most `most` for it to end before its parent does.
struct Constraint {
    parent: usize,
    child: usize,
    least: Micros,
    most: Micros,
    tolerance: Micros,
}

impl Schedule {
    pub fn new(lines: &[OutlineEvent], tree: &SpanTree, get_clock: GetClock<'_>) -> Schedule {
        let first_lines = tree.node_lines.iter().map(|range| &lines[range.start]);
        let mut schedule = Schedule {
            times: Vec::new(),
            extents: Vec::new(),
            clocks: first_lines
                .map(|line| get_clock(line.node, line.time))
                .collect(),
            shifts: Vec::new(),
        };
        schedule.fit_children(lines, tree);
        schedule
    }

    /// Shifts each node by the least that puts its spans inside their parents in `tree`.
    pub fn fit_children(&mut self, lines: &[OutlineEvent], tree: &SpanTree) {
        self.shifts = solve_constraints(&self.list_constraints(tree), self.clocks.len());
        self.times.clear();
        for (node, range) in tree.node_lines.iter().enumerate() {
            let offset = self.get_fitted_clock(node).offset;
            let times = lines[range.clone()].iter().map(|line| line.time - offset);
            self.times.extend(times);
        }
        place_coarse_events(lines, &mut self.times);
        self.extents = vec![(Micros::MAX, Micros::MIN); tree.spans.len()];
        for ((line, time), span) in lines.iter().zip(&self.times).zip(&tree.line_spans) {
            let (start, end) = line.get_range(*time);
            let extent = &mut self.extents[*span];
            *extent = (extent.0.min(start), extent.1.max(end));
        }
    }

    /// The start of the trace.
    pub fn get_start(&self) -> Micros {
        self.extents
            .iter()
            .map(|extent| extent.0)
            .min()
            .unwrap_or(0)
    }

    pub fn get_fitted_clock(&self, node: usize) -> NodeClock {
        NodeClock {
            offset: self.clocks[node].offset - self.shifts[node],
            ..self.clocks[node]
        }
    }

    pub fn get_correction(&self, node: usize) -> Option<ClockCorrection> {
        // A smaller shift only makes up for the rounding of a measurement.
        if self.shifts[node].abs() > MILLISECOND {
            return Some(ClockCorrection::Inferred);
        }
        (self.clocks[node].offset != 0).then_some(ClockCorrection::Measured)
    }

    pub fn has_shifts(&self) -> bool {
        self.shifts.iter().any(|shift| *shift != 0)
    }

    pub fn get_tolerance(&self, node: usize, other_node: usize) -> Micros {
        self.clocks[node].get_tolerance(self.clocks[other_node], node == other_node)
    }

    /// From the roots down. A bound that no clock error explains is left out: that child is asynchronous.
    fn list_constraints(&self, tree: &SpanTree) -> Vec<Constraint> {
        let create_constraint = |span: usize| {
            let child = &tree.spans[span];
            let parent = &tree.spans[child.parent?];
            if child.node == parent.node || child.is_coarse() || parent.is_coarse() {
                return None;
            }
            let tolerance = self.get_tolerance(parent.node, child.node);
            let difference = self.clocks[child.node].offset - self.clocks[parent.node].offset;
            // A timestamp stands for an interval, so a smaller violation shows no clock error.
            let start_slack = child.resolution.as_micros() - 1;
            let end_slack = parent.resolution.as_micros() - 1;
            let least = parent.extent.0 - child.extent.0 + difference;
            let least = if least > start_slack {
                least
            } else {
                least.min(0)
            };
            let most = parent.extent.1 + end_slack - child.extent.1 + difference;
            let can_end_inside = parent.has_duration && most >= least.max(-tolerance);
            (least <= tolerance).then_some(Constraint {
                parent: parent.node,
                child: child.node,
                least,
                most: if can_end_inside { most } else { Micros::MAX },
                tolerance,
            })
        };
        let spans = tree.list_top_down().into_iter();
        spans.filter_map(create_constraint).collect()
    }
}

/// Fixes one node after another in the order of `constraints`, each at the shift nearest to 0 that the fixed nodes
/// allow, within its tolerance. Then it delays nodes until no child starts before its parent, since starts matter more than ends.
fn solve_constraints(constraints: &[Constraint], node_count: usize) -> Vec<Micros> {
    let mut node_constraints = vec![Vec::new(); node_count];
    for constraint in constraints {
        node_constraints[constraint.parent].push(constraint);
        node_constraints[constraint.child].push(constraint);
    }
    let mut shifts: Vec<Option<Micros>> = vec![None; node_count];
    for node in constraints
        .iter()
        .flat_map(|constraint| [constraint.parent, constraint.child])
    {
        if shifts[node].is_some() {
            continue;
        }
        let mut low = Micros::MIN;
        let mut high = Micros::MAX;
        for constraint in &node_constraints[node] {
            if let Some(parent_shift) = shifts[constraint.parent] {
                low = low.max(parent_shift + constraint.least);
                high = high.min(parent_shift.saturating_add(constraint.most));
            } else if let Some(child_shift) = shifts[constraint.child] {
                low = low.max(child_shift.saturating_sub(constraint.most));
                high = high.min(child_shift - constraint.least);
            }
        }
        let tolerances = node_constraints[node].iter().map(|it| it.tolerance);
        let max_shift = tolerances.max().unwrap_or(0);
        shifts[node] = Some(high.min(0).max(low).min(max_shift).max(-max_shift));
    }
    let mut shifts = Vec::from_iter(shifts.into_iter().map(Option::unwrap_or_default));
    for _ in 0..MAX_FITTING_PASSES {
        let mut is_changed = false;
        for constraint in constraints {
            let required = shifts[constraint.parent] + constraint.least;
            if shifts[constraint.child] < required && required <= constraint.tolerance {
                shifts[constraint.child] = required;
                is_changed = true;
            }
        }
        if !is_changed {
            break;
        }
    }
    shifts
}

/// Moves each event with a whole-second timestamp, within that second, to the precise events around it. A logged
/// duration is centred on those that it can contain.
fn place_coarse_events(lines: &[OutlineEvent], times: &mut [Micros]) {
    let is_coarse = |line: &OutlineEvent| line.resolution.is_whole_second();
    if !lines.iter().any(is_coarse) {
        return;
    }
    let precise_events = lines
        .iter()
        .zip(&*times)
        .filter(|(line, _)| !is_coarse(line));
    let mut precise_times = Vec::from_iter(precise_events.flat_map(|(line, time)| {
        let (start, end) = line.get_range(*time);
        [start, end]
    }));
    precise_times.sort_unstable();
    for (line, time) in lines.iter().zip(times).filter(|(line, _)| is_coarse(line)) {
        let (start, end) = line.get_range(*time);
        let later_times = &precise_times[precise_times.partition_point(|other| *other < start)..];
        let Some(first) = later_times.first() else {
            continue;
        };
        let contained_count = later_times.partition_point(|other| *other <= first + (end - start));
        let middle = first.midpoint(later_times[contained_count - 1]);
        *time += (middle - start.midpoint(end)).clamp(0, SECOND - 1);
    }
}
