//! Queries on a history that has no index yet.

use crate::indexer::{Node, create_content};
use crate::support::*;
use insitu_model::store::{LogStore, Snapshot, Work};
use insitu_query::Micros;
use insitu_query::syntax::parse_filter;
use insitu_query::time::Window;
use insitu_storage::open_store;
use std::fs::{self, File, OpenOptions};
use std::io::Write;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, SystemTime};

/// About 45 MB, and 50 minutes.
const LINES_PER_FILE: u64 = 300_000;

fn get_line_time(number: u64) -> Micros {
    (1_700_000_000_000 + number as Micros * 10) * 1_000
}

fn get_window_from(number: u64) -> Window {
    Window {
        since: get_line_time(number),
        until: Micros::MAX,
    }
}

/// Writes a file whose modification time is that of the line after `numbers`.
fn write_rotation(path: &Path, numbers: Range<u64>) {
    let modified = Duration::from_micros(get_line_time(numbers.end) as u64);
    write_log(path, &create_content(numbers));
    let file = File::open(path).unwrap();
    file.set_modified(SystemTime::UNIX_EPOCH + modified)
        .unwrap();
}

/// Two archives and a plain file, with a backfill rate that allows only the first MiB.
fn create_history() -> Node {
    let mut node = Node::new(0);
    for (index, name) in (0..).zip(["app.log.2.gz", "app.log.1.gz", "app.log"]) {
        let numbers = index * LINES_PER_FILE..(index + 1) * LINES_PER_FILE;
        write_rotation(&node.logs.join(name), numbers);
    }
    node.index.backfill_bytes_per_second = Some(1);
    node
}

fn open_node(node: &Node) -> Arc<dyn LogStore> {
    open_store(create_config(&node.logs, Some(node.index.clone()))).unwrap()
}

fn count_retries(snapshot: &Arc<dyn Snapshot>, window: Window) -> u64 {
    let newer_snapshot =
        snapshot.wait_for_index(window, &[&parse_filter("retrying").unwrap()], window.since);
    find_lines(
        &**newer_snapshot.as_ref().unwrap_or(snapshot),
        "retrying",
        window,
        0,
    )
    .0
}

fn list_assumed_names(snapshot: &dyn Snapshot, window: Window) -> Vec<String> {
    let paths = snapshot.get_report(window).assumed.into_iter();
    Vec::from_iter(paths.map(|path| path.rsplit('/').next().unwrap().to_owned()))
}

#[test]
fn concurrent_queries_share_one_read_of_the_files_in_their_window() {
    let node = create_history();
    let store = open_node(&node);
    let window = get_window_from(LINES_PER_FILE * 3 / 2);
    let works = [(); 8].map(|()| Arc::new(Work::default()));
    let snapshots = works
        .each_ref()
        .map(|work| store.open_snapshot(work.clone()));
    snapshots.iter().for_each(|it| it.allow_assumptions());
    std::thread::scope(|scope| {
        for snapshot in &snapshots {
            scope.spawn(|| {
                assert_eq!(count_retries(snapshot, window), LINES_PER_FILE * 3 / 2 / 50);
                assert_eq!(list_assumed_names(&**snapshot, window), ["app.log.2.gz"]);
            });
        }
    });
    for work in works {
        let byte_count = work.log_bytes_read.load(Relaxed);
        assert!(byte_count < 4 << 20, "a query read {byte_count} bytes");
    }
    let oldest_size = node.logs.join("app.log.2.gz").metadata().unwrap().len();
    assert!(store.get_status().index_lag_bytes >= oldest_size);
}

#[test]
fn snapshot_keeps_its_lengths_and_answers_when_it_takes_a_newer_index() {
    let node = create_history();
    let snapshot = open_scanning(&node.logs).open_snapshot(Arc::default());
    let expected = find_lines(&*snapshot, "retrying wait>900", Window::ALL, 100_000);
    let store = open_node(&node);
    let work = Arc::new(Work::default());
    let snapshot = store.open_snapshot(work.clone());
    let mut file = OpenOptions::new()
        .append(true)
        .open(node.logs.join("app.log"))
        .unwrap();
    file.write_all(&create_content(3 * LINES_PER_FILE..4 * LINES_PER_FILE))
        .unwrap();
    let snapshot = snapshot
        .wait_for_index(
            Window::ALL,
            &[&parse_filter("retrying").unwrap()],
            Micros::MIN,
        )
        .unwrap();
    assert!(find_lines(&*snapshot, "retrying wait>900", Window::ALL, 100_000) == expected);
    assert!(work.log_bytes_read.load(Relaxed) < 4 << 20);
    assert!(list_assumed_names(&*snapshot, Window::ALL).is_empty());
}

#[test]
fn files_of_another_service_get_an_outline_that_rules_them_out() {
    let node = create_history();
    let store = open_node(&node);
    let filter = "service:billing retrying";
    let snapshot = store.open_snapshot(Arc::default());
    let filters = [&parse_filter(filter).unwrap()];
    snapshot
        .wait_for_index(Window::ALL, &filters, Micros::MIN)
        .unwrap();
    let (count, log_bytes) = count_matches(&*store, filter);
    assert!(
        count == 0 && log_bytes < 4 << 20,
        "{log_bytes} bytes were read"
    );
    let (count, log_bytes) = count_matches(&*store, "retrying");
    assert_eq!(count, 3 * LINES_PER_FILE / 50);
    assert!(log_bytes > 100 << 20, "only {log_bytes} bytes were read");
}

#[test]
fn archive_is_read_unless_both_its_dates_are_before_the_window() {
    let node = create_history();
    let window = get_window_from(LINES_PER_FILE * 5 / 2);
    let list_names = || {
        let snapshot = open_scanning(&node.logs).open_snapshot(Arc::default());
        snapshot.allow_assumptions();
        assert_eq!(count_retries(&snapshot, window), LINES_PER_FILE / 2 / 50);
        list_assumed_names(&*snapshot, window)
    };
    let set_modified = |name, time| File::open(node.logs.join(name))?.set_modified(time);
    assert_eq!(list_names(), ["app.log.2.gz", "app.log.1.gz"]);
    set_modified("app.log.1.gz", SystemTime::now()).unwrap();
    assert_eq!(list_names(), ["app.log.2.gz"]);

    set_modified("app.log.1.gz", SystemTime::UNIX_EPOCH).unwrap();
    let snapshot = open_scanning(&node.logs).open_snapshot(Arc::default());
    snapshot.allow_assumptions();
    let window = get_window_from(LINES_PER_FILE * 3 / 2);
    assert_eq!(
        count_retries(&snapshot, window),
        LINES_PER_FILE * 3 / 2 / 50
    );
}

#[test]
fn query_scans_what_the_indexer_cannot_store() {
    let mut node = create_history();
    let expected_count = 3 * LINES_PER_FILE / 50;
    for (max_bytes, min_free_bytes) in [(100_000, 0), (1 << 30, u64::MAX)] {
        node.index.max_bytes = max_bytes;
        node.index.min_free_bytes = min_free_bytes;
        let store = open_node(&node);
        let snapshot = store.open_snapshot(Arc::default());
        assert_eq!(count_retries(&snapshot, Window::ALL), expected_count);
    }
}

#[test]
fn burst_of_a_live_file_is_not_held_to_the_backfill_rate() {
    let mut node = Node::new(0);
    node.index.backfill_bytes_per_second = Some(1);
    let path = node.logs.join("app.log");
    fs::write(&path, create_content(0..100)).unwrap();
    let store = node.open();
    let mut file = OpenOptions::new().append(true).open(path).unwrap();
    file.write_all(&create_content(100..LINES_PER_FILE))
        .unwrap();
    wait_until_indexed(&*store);
    assert_eq!(count_matches(&*store, "retrying"), (LINES_PER_FILE / 50, 0));
}

#[test]
fn extents_have_all_bytes_and_let_a_slice_end_between_unread_files() {
    let node = create_history();
    let snapshot = open_scanning(&node.logs).open_snapshot(Arc::default());
    snapshot.allow_assumptions();
    let extents = snapshot.list_extents(Window::ALL);
    assert_eq!(extents.len(), 3);
    let newest_window = Window {
        since: extents[2].window.since,
        until: Micros::MAX,
    };
    assert!(count_retries(&snapshot, newest_window) > LINES_PER_FILE / 50 * 9 / 10);
    assert_eq!(list_assumed_names(&*snapshot, newest_window).len(), 2);

    let mut node = node;
    node.index.backfill_bytes_per_second = None;
    let extents = node
        .open()
        .open_snapshot(Arc::default())
        .list_extents(Window::ALL);
    let byte_count: u64 = extents.iter().map(|extent| extent.byte_count).sum();
    assert_eq!(
        byte_count,
        create_content(0..3 * LINES_PER_FILE).len() as u64
    );
    assert!(extents.iter().all(|extent| extent.is_indexed));
}
