//! Sets of times, as windows that ascend and neither overlap nor touch.

use insitu_query::Micros;
use insitu_query::time::Window;

/// Makes a set of any `windows`.
pub fn normalize_times(mut windows: Vec<Window>) -> Vec<Window> {
    windows.retain(|window| window.since < window.until);
    windows.sort_unstable_by_key(|window| window.since);
    windows.dedup_by(|next, merged| {
        let is_adjacent = next.since <= merged.until;
        if is_adjacent {
            merged.until = merged.until.max(next.until);
        }
        is_adjacent
    });
    windows
}

/// The times that are not in the set `times`.
pub(super) fn invert_times(times: &[Window]) -> Vec<Window> {
    let starts = [Micros::MIN]
        .into_iter()
        .chain(times.iter().map(|window| window.until));
    let ends = times.iter().map(|window| window.since).chain([Micros::MAX]);
    let windows = starts
        .zip(ends)
        .map(|(since, until)| Window { since, until });
    normalize_times(windows.collect())
}
