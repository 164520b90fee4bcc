//! Which of a node's events an answer must and may reflect, according to its coverage.

use insitu_generator::Micros;
use insitu_model::coverage::{Gap, GapReason, NodeCoverage, Round};

/// Each bound is the earliest logged time of a set of events. `Micros::MAX` makes the set empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Claim {
    /// The events that may be counted or returned.
    pub allowed_since: Micros,
    /// The events that must be counted.
    pub counted_since: Micros,
    /// The events that the returned timelines must have.
    pub fetched_since: Micros,
}

impl Claim {
    pub const COMPLETE: Claim = Claim::since(Micros::MIN);
    pub const MISSING: Claim = Claim::since(Micros::MAX);
    /// Any of the node's events may take part.
    pub const UNKNOWN: Claim = Claim {
        allowed_since: Micros::MIN,
        ..Claim::MISSING
    };

    /// Exactly the events from `time` on.
    pub const fn since(time: Micros) -> Claim {
        Claim {
            allowed_since: time,
            counted_since: time,
            fetched_since: time,
        }
    }

    /// The claim of a node that is not complete. A node works newest first, so what it has not read is older
    /// than its range. The time before `budget_since` is outside the window, and still read as its lookback.
    pub fn from_coverage(node: &NodeCoverage, budget_since: Option<Micros>) -> Claim {
        let Some(range_start) = node.ranges.iter().map(|range| range.since).min() else {
            return Claim::MISSING;
        };
        let gaps = node
            .gaps
            .iter()
            .filter(|gap| gap.reason != GapReason::BeforeOldestLog);
        let (unread_gaps, losses): (Vec<&Gap>, Vec<&Gap>) = gaps.partition(|gap| {
            gap.round.is_none() && gap.path.is_none() && gap.window.until <= range_start
        });
        let mut claim = match unread_gaps.iter().map(|gap| gap.window.until).max() {
            Some(frontier) if Some(frontier) == budget_since => Claim::COMPLETE,
            Some(frontier) => Claim::since(frontier),
            // The node may be in the lookback or the margin, where no gap is listed.
            None if losses.is_empty() => Claim {
                allowed_since: Micros::MIN,
                ..Claim::since(range_start)
            },
            None => Claim::COMPLETE,
        };
        for loss in losses {
            claim.fetched_since = Micros::MAX;
            if loss.round != Some(Round::Fetch) {
                claim.counted_since = Micros::MAX;
            }
        }
        claim
    }
}
