//! The segments of past days have one large stream each.

use crate::support::*;
use insitu_index::segment::Segment;
use insitu_query::time::{DAY, HOUR, format_utc};
use std::collections::BTreeSet;
use std::path::Path;

const FIRST_MIDNIGHT: i64 = 19_675 * DAY;

/// Six hours from `start`, in lines of about 40 KB.
fn write_generation(path: &Path, start: i64, line_count: i64) {
    let name = path.file_name().unwrap().to_str().unwrap();
    let format_line = |number: i64| {
        let time = start + number * (6 * HOUR / line_count);
        format!(
            "{} {} trace_id={:016x} order o-{} of {}{}\n",
            format_utc(time),
            ["INFO", "ERROR"][usize::from(number % 7 == 0)],
            (time as u64 / HOUR as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15),
            time / 1_000,
            &name[..3],
            " ".repeat(40 << 10)
        )
    };
    write_log(
        path,
        String::from_iter((0..line_count).map(format_line)).as_bytes(),
    );
}

#[test]
fn past_days_are_split_by_stream_and_give_the_same_answers() {
    let (logs, index) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let starts = [12 * HOUR, 18 * HOUR, DAY].map(|offset| FIRST_MIDNIGHT + offset);
    let streams = [
        ("payment", 1_200),
        ("checkout", 600),
        ("cron", 5),
        ("audit", 5),
    ];
    let write_generations = |generation: usize| {
        for (name, line_count) in streams {
            let path = logs.path().join(format!("{name}.log.{}", 3 - generation));
            write_generation(&path, starts[generation], line_count);
        }
    };
    let list_file_counts = || {
        let count_files = |path| {
            let extents = Segment::open(0, path).ok()?.header.extents;
            let generations = BTreeSet::from_iter(extents.iter().map(|extent| extent.generation));
            Some(generations.len()).filter(|&count| count > 0)
        };
        let mut counts = Vec::from_iter(
            list_segments(index.path())
                .into_iter()
                .filter_map(count_files),
        );
        counts.sort_unstable();
        counts
    };
    (0..2).for_each(write_generations);
    let store = open_indexed(logs.path(), create_index_config(index.path()));
    assert_eq!(list_file_counts(), [8]);
    drop(store);

    write_generations(2);
    let store = open_indexed(logs.path(), create_index_config(index.path()));
    // The two large streams and the small ones of the first day, and all of the second.
    assert_eq!(list_file_counts(), [2, 2, 4, 4]);
    let scanning = open_scanning(logs.path());
    let order = format!("o-{}", starts[1] / 1_000);
    for filter in ["service:payment level:error", "cro or aud", &order] {
        let query = Query::new(filter, "service");
        assert_same_answer(
            &run_query(&*store, &query),
            &run_query(&*scanning, &query),
            filter,
        );
    }
}
