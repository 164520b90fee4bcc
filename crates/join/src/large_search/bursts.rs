//! Finds a *burst*: `count` events of which every two may lie within `duration`.
//!
//! Give each event the interval from its start to its end plus `duration`. Events of one node are pairwise
//! close enough exactly if their intervals share a point, and those of several nodes if the nodes' points lie
//! within the skew. So the largest burst at time `x` has, from each node, as many events as cover its best point
//! in `x - skew..=x`. One sweep over `x` replaces a search over subsets.

use crate::clocks::TraceEvent;
use foldhash::HashMap;
use insitu_query::Micros;

pub(super) enum Preference {
    Earliest,
    Latest,
}

/// The intervals of at least `level` events of `node` cover all of `start..end`.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Plateau {
    node: u32,
    level: usize,
    start: Micros,
    end: Micros,
}

/// Returns at least `count` of `candidates`, which are indexes into `events`, in their order. The events are a
/// burst if any two clocks may differ by `max_skew`. `None` proves that there is no burst.
pub(super) fn find_burst(
    events: &[TraceEvent],
    candidates: &[u32],
    count: usize,
    duration: Micros,
    max_skew: Micros,
    preference: Preference,
) -> Option<Vec<u32>> {
    let get_interval = |index: u32| {
        let event = &events[index as usize];
        (
            event.node,
            event.get_start(),
            event.get_end().saturating_add(duration).saturating_add(1),
        )
    };
    let plateaus = list_plateaus(candidates.iter().map(|&index| get_interval(index)));
    let time = find_burst_time(&plateaus, count, max_skew, preference)?;
    let earliest_point = time.saturating_sub(max_skew);
    // The plateaus of a node ascend by level, so the highest one is inserted last.
    let near_plateaus = plateaus
        .iter()
        .filter(|plateau| plateau.start <= time && earliest_point < plateau.end);
    let points: HashMap<u32, Micros> = near_plateaus
        .map(|plateau| (plateau.node, plateau.start.max(earliest_point)))
        .collect();
    let covers_point = |&index: &u32| {
        let (node, start, end) = get_interval(index);
        points
            .get(&node)
            .is_some_and(|point| (start..end).contains(point))
    };
    Some(candidates.iter().copied().filter(covers_point).collect())
}

/// One plateau for each of `intervals`, which have a node, a start and an exclusive end. The result is sorted.
fn list_plateaus(intervals: impl Iterator<Item = (u32, Micros, Micros)>) -> Vec<Plateau> {
    let mut bounds: Vec<(u32, Micros, bool)> = intervals
        .flat_map(|(node, start, end)| [(node, start, true), (node, end, false)])
        .collect();
    bounds.sort_unstable();
    let (mut plateaus, mut open_starts) = (Vec::new(), Vec::new());
    for (node, time, is_start) in bounds {
        if is_start {
            open_starts.push(time);
        } else if let Some(start) = open_starts.pop() {
            plateaus.push(Plateau {
                node,
                level: open_starts.len() + 1,
                start,
                end: time,
            });
        }
    }
    plateaus.sort_unstable();
    plateaus
}

/// A time at which the levels that the nodes have reached within the last `max_skew` add up to `count`.
fn find_burst_time(
    plateaus: &[Plateau],
    count: usize,
    max_skew: Micros,
    preference: Preference,
) -> Option<Micros> {
    let mut changes: Vec<(Micros, isize)> = Vec::new();
    for level in
        plateaus.chunk_by(|left, right| (left.node, left.level) == (right.node, right.level))
    {
        let overlaps =
            |left: &Plateau, right: &Plateau| right.start <= left.end.saturating_add(max_skew);
        for near in level.chunk_by(overlaps) {
            changes.extend([
                (near[0].start, 1),
                (near[near.len() - 1].end.saturating_add(max_skew), -1),
            ]);
        }
    }
    changes.sort_unstable();
    let mut total = 0;
    let mut times = changes
        .chunk_by(|left, right| left.0 == right.0)
        .filter_map(|changes| {
            total += changes.iter().map(|change| change.1).sum::<isize>();
            (total >= count as isize).then_some(changes[0].0)
        });
    match preference {
        Preference::Earliest => times.next(),
        Preference::Latest => times.max(),
    }
}
