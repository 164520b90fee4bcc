//! Bounds the number of deleted logs, without changing who sees a gap or whether it is a hole.

use super::records::{DeletedLog, ListedLog};
use foldhash::HashMap;
use insitu_query::Micros;
use insitu_query::time::Window;

/// For each set of access groups, so that no group's deletions change another's gaps.
const MAX_DELETED_COUNT: usize = 1024;

/// Joins the oldest entries into one that spans their times. Holes are joined last, and only with each other.
pub fn enforce_count_limit(deleted: &mut Vec<DeletedLog>, listed: &HashMap<u64, ListedLog>) {
    if deleted.len() <= MAX_DELETED_COUNT {
        return;
    }
    let mut stream_starts = HashMap::<u64, Micros>::default();
    for log in listed.values() {
        let start = stream_starts.entry(log.stream_hash).or_insert(Micros::MAX);
        *start = log.window.since.min(*start);
    }
    let is_hole = |log: &DeletedLog| {
        let start = stream_starts.get(&log.stream_hash);
        (log.details.lost_window).is_some_and(|window| {
            log.evidence.is_hole
                || start.is_some_and(|&it| it < window.since || log.details.is_start_kept)
        })
    };
    let mut rest = std::mem::take(deleted);
    while let Some(access) = rest.first().map(|log| log.evidence.access.clone()) {
        let mut logs = Vec::from_iter(rest.extract_if(.., |log| log.evidence.access == access));
        if logs.len() > MAX_DELETED_COUNT {
            logs.sort_by_cached_key(|log| (is_hole(log), log.window.until));
            let oldest = logs.drain(..logs.len() + 2 - MAX_DELETED_COUNT);
            let (holes, others): (Vec<_>, Vec<_>) = oldest.partition(is_hole);
            logs.extend(merge_logs(&holes, true));
            logs.extend(merge_logs(&others, false));
        }
        deleted.extend(logs);
    }
}

fn merge_logs(logs: &[DeletedLog], is_hole: bool) -> Option<DeletedLog> {
    let windows = logs.iter().map(DeletedLog::get_possible_window);
    let mut merged = DeletedLog::from_window(windows.reduce(Window::unite)?);
    let lost_windows = logs.iter().filter_map(DeletedLog::get_lost_window);
    merged.details.lost_window = lost_windows.reduce(Window::unite);
    merged.evidence.access = logs[0].evidence.access.clone();
    merged.evidence.is_hole = is_hole;
    Some(merged)
}
