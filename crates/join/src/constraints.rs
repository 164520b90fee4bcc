//! The pairs of events that a sequence tests. Every search enumerates them here.

use insitu_query::Micros;
use insitu_query::pattern::Sequence;

/// What two events must satisfy.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct PairTest {
    /// The first event is no later than the second.
    pub is_ordered: bool,
    pub max_distance: Micros,
}

impl PairTest {
    pub const ORDER: PairTest = PairTest {
        is_ordered: true,
        max_distance: Micros::MAX,
    };

    pub fn from_distance(max_distance: Micros) -> PairTest {
        PairTest {
            is_ordered: false,
            max_distance,
        }
    }

    /// The test that a pair passes if it passes both.
    pub fn intersect(self, other: PairTest) -> PairTest {
        PairTest {
            is_ordered: self.is_ordered || other.is_ordered,
            max_distance: self.max_distance.min(other.max_distance),
        }
    }
}

/// The tests that each event of `group` must pass as the second of a pair, each with the group that all its
/// first events come from. That is `group` itself for a `within` on a `times`.
#[inline]
pub(crate) fn iterate_constraints(
    sequence: &Sequence,
    group: usize,
) -> impl Iterator<Item = (usize, PairTest)> {
    let (mut previous_group, mut limits) = (group.checked_sub(1), sequence.limits.iter());
    // A chain of adapters is not inlined into the searches' loops.
    std::iter::from_fn(
        #[inline(always)]
        move || {
            if let Some(previous) = previous_group.take() {
                return Some((previous, PairTest::ORDER));
            }
            let limit = limits.find(|limit| limit.last_group == group)?;
            Some((limit.first_group, PairTest::from_distance(limit.duration)))
        },
    )
}
