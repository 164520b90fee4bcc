//! The index in memory of a live file's newest events changes no answer, and saves parsing them again.

use crate::indexer::create_content;
use crate::random::{LogGenerator, QueryGenerator};
use crate::support::*;
use insitu_logfiles::Stamp;
use insitu_model::store::LogStore;
use insitu_query::time::Window;
use insitu_storage::{IndexConfig, Scheduler, open_store};
use std::fs::{self, OpenOptions};
use std::io::Write;
use std::path::Path;
use std::sync::Arc;
use std::time::{Instant, SystemTime};

fn append(path: &Path, bytes: &[u8]) {
    let file = OpenOptions::new().create(true).append(true).open(path);
    file.unwrap().write_all(bytes).unwrap();
}

/// With `is_paused`, the indexer never has the free space to write, so all content stays in the tail.
fn open_live(logs: &Path, directory: &Path, is_paused: bool) -> Arc<dyn LogStore> {
    let index = IndexConfig {
        min_free_bytes: if is_paused { 1 << 60 } else { 0 },
        ..create_index_config(directory)
    };
    open_store(create_config(logs, Some(index))).unwrap()
}

#[test]
fn a_growing_file_gives_one_answer() {
    for seed in 0..get_seed_count(6) {
        let logs = tempfile::tempdir().unwrap();
        let directory = tempfile::tempdir().unwrap();
        let content = LogGenerator::new(seed).create_log(seed as u32 % 6, 240_000);
        let lines = Vec::from_iter(content.split_inclusive(|&byte| byte == b'\n'));
        let mut queries = QueryGenerator::new(seed, [&content]);
        let store = open_live(logs.path(), directory.path(), seed % 4 != 3);
        let scanning = open_scanning(logs.path());
        for lines in lines.chunks(lines.len().div_ceil(16)) {
            append(&logs.path().join("app.log"), &lines.concat());
            let query = queries.create_query();
            let case = format!("seed {seed}, {:?}", query.filters);
            assert_same_answer(
                &run_query(&*store, &query),
                &run_query(&*scanning, &query),
                &case,
            );
        }
    }
}

#[test]
fn a_later_query_parses_only_new_bytes_and_sees_an_edit() {
    let logs = tempfile::tempdir().unwrap();
    let directory = tempfile::tempdir().unwrap();
    let path = logs.path().join("app.log");
    append(&path, &create_content(0..4_000));
    let store = open_live(logs.path(), directory.path(), true);
    let mut line_count = 4_000;
    // A file counts as live for a second after a write, which a busy machine may take for one query.
    wait_until(|| {
        append(&path, &create_content(line_count..line_count + 1));
        line_count += 1;
        let (count, log_bytes) = count_matches(&*store, "level:error or service:billing");
        assert_eq!(count, 0);
        log_bytes < 50_000
    });
    assert_eq!(
        count_matches(&*store, "retrying").0,
        line_count.div_ceil(50)
    );
    let edited = fs::read_to_string(&path)
        .unwrap()
        .replacen("\"warn\"", "\"crit\"", 1);
    let mut file = OpenOptions::new().write(true).open(&path).unwrap();
    file.write_all(edited.as_bytes()).unwrap();
    assert_eq!(count_matches(&*store, "level>=error").0, 1);
}

#[test]
fn a_long_tail_is_parsed_and_searched_once_by_overlapping_queries() {
    let logs = tempfile::tempdir().unwrap();
    let directory = tempfile::tempdir().unwrap();
    let path = logs.path().join("app.log");
    let store = open_live(logs.path(), directory.path(), true);
    let mut line_count = 0;
    let mut snapshots = Vec::new();
    while fs::metadata(&path).map_or(0, |file| file.len()) < 20 << 20 {
        append(&path, &create_content(line_count..line_count + 10_000));
        line_count += 10_000;
        snapshots.push((store.open_snapshot(Arc::default()), line_count));
    }
    // The older snapshots end inside the pieces that the newer ones have recorded.
    for (snapshot, line_count) in snapshots.iter().rev().step_by(3) {
        let (count, _) = find_lines(&**snapshot, "retrying", Window::ALL, 0);
        assert_eq!(count, line_count / 50);
    }
    assert_eq!(count_matches(&*store, "overheated").0, 0);
    let (count, log_bytes) = count_matches(&*store, "overheated");
    assert_eq!(count, 0);
    assert!(log_bytes < 1 << 20, "{log_bytes} bytes were read again");
}

#[test]
fn checksums_read_a_changed_tail_once_and_an_unchanged_one_never() {
    assert!(
        (0..10).any(|_| check_tail_reads()),
        "no attempt ended within a minute"
    );
}

/// Returns false if it has taken so long that the index in memory may have expired.
fn check_tail_reads() -> bool {
    let start = Instant::now();
    let logs = tempfile::tempdir().unwrap();
    let directory = tempfile::tempdir().unwrap();
    let path = logs.path().join("app.log");
    let index = IndexConfig {
        min_free_bytes: 1 << 60,
        ..create_index_config(directory.path())
    };
    // With one slot, all reads of a query are on the calling thread.
    let mut config = create_config(logs.path(), Some(index));
    config.scheduler = Scheduler::new(1, 0).unwrap();
    let store = open_store(config).unwrap();
    let append_lines = |numbers| {
        append(&path, &create_content(numbers));
        wait_until(|| Stamp::read(&path).unwrap().is_settled());
    };
    let count_reads = || {
        count_thread_reads(|| {
            let snapshot = store.open_snapshot(Arc::default());
            for _ in 0..3 {
                assert_eq!(find_lines(&*snapshot, "overheated", Window::ALL, 0).0, 0);
            }
        })
    };
    append_lines(0..40_000);
    // Only a snapshot within a second of the last write starts an index in memory.
    wait_until(|| {
        let time = SystemTime::now();
        fs::File::open(&path).unwrap().set_modified(time).unwrap();
        let snapshot = store.open_snapshot(Arc::default());
        time.elapsed().is_ok_and(|age| age.as_millis() < 900)
            && find_lines(&*snapshot, "overheated", Window::ALL, 0).0 == 0
    });
    wait_until(|| Stamp::read(&path).unwrap().is_settled());
    count_reads();
    let tail_length = fs::metadata(&path).unwrap().len();
    for number in 40_000..40_003 {
        let unchanged_bytes = count_reads();
        append_lines(number..number + 1);
        let changed_bytes = count_reads();
        if start.elapsed().as_secs() >= 59 {
            return false;
        }
        assert!(unchanged_bytes < 1 << 20, "{unchanged_bytes}");
        assert!(changed_bytes < tail_length + (1 << 20), "{changed_bytes}");
    }
    true
}
