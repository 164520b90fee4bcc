//! Tests the order and the distance of two events, given what is known of their clocks.

use insitu_query::pattern::StepMask;
use insitu_query::record::Certainty;
use insitu_query::time::Window;
use insitu_query::{Micros, Resolution};
use serde::{Deserialize, Serialize};

/// What the evaluator knows of an event.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TraceEvent {
    pub time: Micros,
    /// An index into [`Clocks::offsets`].
    pub node: u32,
    pub stream: u32,
    /// Increases in file order within the stream.
    pub position: u64,
    pub steps: StepMask,
    pub resolution: Resolution,
}

impl TraceEvent {
    pub(crate) fn has_step(&self, step: usize) -> bool {
        self.steps >> step & 1 == 1
    }

    /// The last microsecond that the timestamp can stand for.
    pub(crate) fn get_end(&self) -> Micros {
        self.time.saturating_add(self.resolution.as_micros() - 1)
    }
}

/// A node's clock minus the query's reference clock was within `low..=high` throughout `window`, except
/// in `interruptions`, for which there is no measurement.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClockOffset {
    pub low: Micros,
    pub high: Micros,
    pub window: Window,
    pub interruptions: Vec<Window>,
}

impl ClockOffset {
    #[inline]
    pub fn covers(&self, time: Micros) -> bool {
        self.window.contains(time) && !self.interruptions.iter().any(|window| window.contains(time))
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Clocks {
    /// The bound on the difference between two nodes' clocks.
    pub skew: Micros,
    /// By node index. A node past the end has no measurement.
    pub offsets: Vec<Option<ClockOffset>>,
}

/// Bounds on the true time from one event to another. 128 bits, so that no timestamp or bound overflows.
struct Elapsed {
    /// The range that a certain match must pass throughout. The true time may lie up to 1 µs beyond either end,
    /// because a timestamp stands for an interval, however short.
    worst: (i128, i128),
    /// The range that a possible match must pass somewhere in. It contains `worst`.
    best: (i128, i128),
}

impl Clocks {
    /// Whether `first` is no later than `second`.
    #[inline(always)]
    pub(crate) fn test_order(&self, first: &TraceEvent, second: &TraceEvent) -> Option<Certainty> {
        if (first.node, first.stream) == (second.node, second.stream) {
            return (first.position < second.position).then_some(Certainty::Certain);
        }
        let Elapsed { worst, best } = self.get_elapsed(first, second);
        classify_certainty(best.1 >= 0, worst.0 > 0)
    }

    /// Whether the events are at most `duration` apart.
    #[inline(always)]
    pub(crate) fn test_distance(
        &self,
        first: &TraceEvent,
        second: &TraceEvent,
        duration: Micros,
    ) -> Option<Certainty> {
        let Elapsed { worst, best } = self.get_elapsed(first, second);
        let duration = i128::from(duration);
        classify_certainty(
            best.0 <= duration && best.1 >= -duration,
            worst.0 > -duration && worst.1 < duration,
        )
    }

    /// The largest difference between two clocks that any test allows for.
    pub(crate) fn get_max_skew(&self) -> Micros {
        let offsets = self.offsets.iter().flatten();
        let (high, low) =
            (offsets.clone().map(|offset| offset.high).max(), offsets.map(|offset| offset.low).min());
        self.skew.max(high.unwrap_or(0).saturating_sub(low.unwrap_or(0)))
    }

    #[inline(always)]
    fn get_elapsed(&self, first: &TraceEvent, second: &TraceEvent) -> Elapsed {
        let low = i128::from(second.time) - i128::from(first.get_end());
        let high = i128::from(second.get_end()) - i128::from(first.time);
        if first.node == second.node {
            return Elapsed { worst: (low, high), best: (low, high) };
        }
        let bounded = (low - i128::from(self.skew), high + i128::from(self.skew));
        let (Some(from), Some(to)) = (self.get_offset(first), self.get_offset(second)) else {
            return Elapsed { worst: bounded, best: bounded };
        };
        let worst = (
            low - i128::from(to.high) + i128::from(from.low),
            high - i128::from(to.low) + i128::from(from.high),
        );
        Elapsed { worst, best: (worst.0.min(bounded.0), worst.1.max(bounded.1)) }
    }

    #[inline]
    pub(crate) fn get_offset(&self, event: &TraceEvent) -> Option<&ClockOffset> {
        self.offsets.get(event.node as usize)?.as_ref().filter(|offset| offset.covers(event.time))
    }
}

fn classify_certainty(is_possible: bool, is_certain: bool) -> Option<Certainty> {
    is_possible.then_some(if is_certain { Certainty::Certain } else { Certainty::Possible })
}
