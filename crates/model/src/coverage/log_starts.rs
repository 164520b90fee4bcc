//! Bounds a node's [`GapReason::BeforeOldestLog`] gaps, of which a long window has one for each stream.

use super::{Gap, GapReason};
use std::cmp::Reverse;

const MAX_NAMED_COUNT: usize = 32;
const MAX_PATH_BYTES: usize = 8 << 10;

/// Keeps those of the first stream to start, of the last ones, and of the paths that pass `is_needed`. The others become one
/// gap with a `detail`, which contains them all, and whose path is their common directory and `*`.
pub fn merge_log_starts(gaps: &mut Vec<Gap>, is_needed: impl Fn(&str) -> bool) {
    let is_mergeable = |gap: &Gap| {
        gap.reason == GapReason::BeforeOldestLog
            && gap.path.as_deref().is_some_and(|path| !is_needed(path))
    };
    let measure_path = |gap: &Gap| gap.path.as_ref().map_or(0, String::len);
    let sizes = gaps
        .iter()
        .filter(|gap| is_mergeable(gap))
        .map(measure_path);
    if sizes.clone().count() <= MAX_NAMED_COUNT && sizes.sum::<usize>() <= MAX_PATH_BYTES {
        return;
    }
    let mut starts = Vec::from_iter(gaps.extract_if(.., |gap| is_mergeable(gap)));
    starts.sort_by_key(|gap| Reverse(gap.window.until));
    gaps.extend(starts.pop());
    let mut byte_count = 0;
    let is_within_limit = |gap: &&Gap| {
        byte_count += measure_path(gap);
        byte_count <= MAX_PATH_BYTES
    };
    let named_count = starts
        .iter()
        .take(MAX_NAMED_COUNT - 2)
        .take_while(is_within_limit)
        .count();
    let mut unnamed = starts.split_off(named_count).into_iter();
    gaps.append(&mut starts);
    let unnamed_count = unnamed.len();
    let Some(mut merged) = unnamed.next() else {
        return;
    };
    if unnamed_count > 1 {
        let mut prefix = merged.path.take().unwrap_or_default();
        for gap in unnamed {
            merged.window = merged.window.unite(gap.window);
            while !gap
                .path
                .as_ref()
                .is_none_or(|path| path.starts_with(&prefix))
            {
                prefix.pop();
            }
        }
        prefix.truncate(prefix.rfind('/').map_or(0, |index| index + 1));
        merged.path = Some(prefix + "*");
        merged.detail = Some(format!("the last start of {unnamed_count} further streams"));
    }
    gaps.push(merged);
}

#[cfg(test)]
mod tests {
    use super::*;
    use insitu_query::time::Window;

    #[test]
    fn gaps_of_any_number_of_streams_are_bounded_and_keep_their_extremes() {
        for (stream_count, name_bytes) in [
            (1, 9_000),
            (3, 3_000),
            (32, 10),
            (33, 10),
            (5_000, 10),
            (500, 3_600),
        ] {
            let build_gap = |index: i64| Gap {
                window: Window {
                    since: 0,
                    until: 1 + index * 7_919 % stream_count,
                },
                reason: GapReason::BeforeOldestLog,
                path: Some(format!("/var/log/é{index}/{}", "x".repeat(name_bytes))),
                round: None,
                detail: None,
            };
            let mut original = Vec::from_iter((0..stream_count).map(build_gap));
            let needed = original[original.len() / 2].clone();
            original.push(Gap {
                reason: GapReason::Unreadable,
                ..build_gap(0)
            });
            let mut gaps = original.clone();
            merge_log_starts(&mut gaps, |path| Some(path) == needed.path.as_deref());
            let path_bytes: usize = gaps.iter().flat_map(|gap| &gap.path).map(String::len).sum();
            assert!(
                gaps.len() <= MAX_NAMED_COUNT + 2
                    && path_bytes <= MAX_PATH_BYTES + 4 * (name_bytes + 20)
            );
            assert!(gaps.contains(&needed) && gaps.contains(original.last().unwrap()));
            let starts = gaps
                .iter()
                .filter(|gap| !gap.is_loss())
                .map(|gap| gap.window.until);
            assert_eq!(
                (starts.clone().min(), starts.max()),
                (Some(1), Some(stream_count))
            );
            for gap in original.iter().filter(|gap| !gaps.contains(gap)) {
                let merged = gaps.last().unwrap();
                assert_eq!(merged.path.as_deref(), Some("/var/log/*"));
                assert!(merged.window.until >= gap.window.until);
            }
        }
    }
}
