//! Before the index exists, an early answer reads only the archives of its window. After a restart, it reads none.

use crate::support::{
    count_matches, create_index_config, find_lines, open_indexed, open_scanning, wait_until,
    write_log,
};
use insitu_model::store::Work;
use insitu_query::time::{HOUR, MINUTE, Window};
use std::fs::File;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, UNIX_EPOCH};

/// 2023-11-14T00:00:00Z.
const START: i64 = 1_699_920_000_000_000;
const HOUR_COUNT: i64 = 20;
const LINE_COUNT: usize = 2_500;

fn format_record(hour: i64, minute: usize, text: &str) -> String {
    let time = format!("2023-11-14T{hour:02}:{minute:02}:00.000000000Z");
    format!("{{\"log\":\"{text}\",\"stream\":\"stdout\",\"time\":\"{time}\"}}\n")
}

/// Docker's JSON, in which each rotation splits the line `first second`. Returns the length of one file.
fn write_hourly_archives(directory: &Path) -> u64 {
    let mut state = 1u64;
    let mut length = 0;
    for hour in 0..HOUR_COUNT {
        let mut content = format_record(hour, 0, "second\\n");
        for index in 0..LINE_COUNT {
            let words = String::from_iter((0..20).map(|_| {
                state = state
                    .wrapping_mul(6_364_136_223_846_793_005)
                    .wrapping_add(1);
                format!(" {state:016x}")
            }));
            let text = format!("INFO served{words}\\n");
            content += &format_record(hour, index * 60 / LINE_COUNT, &text);
        }
        content += &format_record(hour, 59, "INFO first ");
        let path = directory.join(format!("app.log.{}.gz", HOUR_COUNT - hour));
        write_log(&path, content.as_bytes());
        let modified = UNIX_EPOCH + Duration::from_micros((START + (hour + 1) * HOUR) as u64);
        File::open(path).unwrap().set_modified(modified).unwrap();
        length = content.len() as u64;
    }
    length
}

#[test]
fn early_snapshot_of_hourly_docker_archives_joins_only_the_files_of_its_window() {
    let logs = tempfile::tempdir().unwrap();
    let file_length = write_hourly_archives(logs.path());
    let (store, work) = (open_scanning(logs.path()), Arc::new(Work::default()));
    // Reads the start of each file.
    store.get_status();
    let snapshot = store.open_early_snapshot(work.clone());
    assert_eq!(work.log_bytes_read.load(Relaxed), 0);
    snapshot.allow_assumptions();
    let window = Window {
        since: START + (HOUR_COUNT - 2) * HOUR + 30 * MINUTE,
        until: START + HOUR_COUNT * HOUR,
    };
    let snapshot = snapshot.join_files(window).unwrap();
    assert_eq!(find_lines(&*snapshot, "first second", window, 0).0, 1);
    let read_length = work.log_bytes_read.load(Relaxed);
    assert!(read_length < 8 * file_length, "{read_length} bytes read");
    assert!(snapshot.has_assumptions(window));

    let (snapshot, _) = snapshot.end_assumptions(window).unwrap();
    assert!(snapshot.join_files(Window::ALL).is_none());
    let count = find_lines(&*snapshot, "first second", Window::ALL, 0).0;
    assert_eq!(count, HOUR_COUNT as u64 - 1);
}

#[test]
fn first_query_after_a_restart_reads_only_the_rotation_that_has_split_a_line() {
    let (logs, index) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let mut file_length = 0;
    for hour in 0..HOUR_COUNT {
        let mut content = format_record(hour, 0, "second\\n");
        content.extend((0..60).map(|minute| format_record(hour, minute, "INFO served\\n")));
        if hour == 5 {
            content += &format_record(hour, 59, "INFO first ");
        }
        let name = format!("app.log.{}.gz", HOUR_COUNT - hour);
        write_log(&logs.path().join(name), content.as_bytes());
        file_length = content.len() as u64;
    }
    let store = open_indexed(logs.path(), create_index_config(index.path()));
    // Each rotation but one has a key of at least 8 bytes.
    let state_path = index.path().join("boundaries.state");
    wait_until(|| state_path.metadata().is_ok_and(|it| it.len() >= 18 * 8));
    drop(store);
    let store = open_indexed(logs.path(), create_index_config(index.path()));
    let (count, read_length) = count_matches(&*store, "first second");
    assert_eq!(count, 1);
    assert!(read_length < 10 * file_length, "{read_length} bytes read");
}
