//! Errors, IDs and rare messages lie all over a log, and a query for them reads little of it and of the index.

use crate::support::*;
use insitu_index::parts::list_parts;
use insitu_index::segment::Segment;
use insitu_model::store::LogStore;
use insitu_storage::open_store;
use rand::prelude::*;
use std::fs;
use std::path::Path;

const LINE_COUNT: u64 = 24_000;
const MESSAGE_COUNT: u64 = 480;
const ERROR_REGEX: &str = r#"level:error ~"(?i)time[ds]? ?out|refus\w+""#;

/// A word of letters for each `number`.
fn format_name(number: u64) -> String {
    let letters = [0, 4, 8].map(|shift| char::from(b'g' + (number >> shift & 15) as u8));
    String::from_iter(letters).repeat(3)
}

fn format_line(number: u64, random: &mut StdRng) -> String {
    let time = 1_700_000_000_000 + number * 10;
    let customer = match random.random_range(0..4_000) {
        0 => 7_000_001,
        _ => random.random_range(1_000_000..2_000_000),
    };
    let cause = ["timed out", "refused", "was reset"]
        .choose(random)
        .unwrap();
    let name = format_name(random.random_range(0..MESSAGE_COUNT));
    let (level, message) = match random.random_range(0..200) {
        0 => (
            "error",
            format!("the call {cause} for {}", format_name(number % 12)),
        ),
        1 => ("fatal", format!("the call {cause}\n\tat Call.run\n")),
        2 => ("warn", format!("the call {cause}")),
        _ => (
            "info",
            format!("{name} is ready{}", " and still waits".repeat(6)),
        ),
    };
    let trace = number / 3 + 1;
    format!("ts={time} level={level} trace_id={trace:016x} customer=c-{customer} msg={message}\n")
}

/// Two files of one stream, of which the older is an archive.
fn create_logs(seed: u64) -> tempfile::TempDir {
    let (logs, mut random) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(seed));
    let half = LINE_COUNT / 2;
    for (name, numbers) in [("app.log.1.gz", 0..half), ("app.log", half..LINE_COUNT)] {
        let content = String::from_iter(numbers.map(|number| format_line(number, &mut random)));
        write_log(&logs.path().join(name), content.as_bytes());
    }
    logs
}

fn list_queries() -> Vec<Query> {
    let filters = [
        ERROR_REGEX,
        r#"level>=error ~"Call\.run""#,
        r#"level>=warn ~"refus\w+""#,
        "level:error call",
        "c-7000001",
        "7000001 ready",
        "not 7000001 level:error",
        &format_name(5),
    ];
    Vec::from(filters.map(|filter| Query::new(filter, "message")))
}

/// Waits until queries know that the files agree with the index.
fn wait_until_checked(store: &dyn LogStore) {
    wait_until(|| count_matches(store, ERROR_REGEX).1 == 0);
}

#[test]
fn errors_and_ids_take_few_log_bytes_and_equal_a_scan() {
    for seed in 0..get_seed_count(2) {
        let (logs, index) = (create_logs(seed), tempfile::tempdir().unwrap());
        let store = open_indexed(logs.path(), create_index_config(index.path()));
        wait_until_checked(&*store);
        let scanning = open_scanning(logs.path());
        for query in list_queries() {
            let case = format!("seed {seed}, {:?}", query.filters);
            assert_same_answer(
                &run_query(&*store, &query),
                &run_query(&*scanning, &query),
                &case,
            );
        }
        assert!(count_matches(&*store, ERROR_REGEX).0 > 0);
        let (count, log_bytes) = count_matches(&*store, "c-7000001");
        assert!(
            count > 0 && log_bytes <= count * (80 << 10),
            "{count}, {log_bytes}"
        );
    }
}

#[test]
fn an_edited_error_is_not_taken_from_the_index() {
    let (logs, index) = (create_logs(0), tempfile::tempdir().unwrap());
    let store = open_indexed(logs.path(), create_index_config(index.path()));
    wait_until_checked(&*store);
    let (old_count, _) = count_matches(&*store, ERROR_REGEX);
    let path = logs.path().join("app.log");
    let mut content = fs::read_to_string(&path).unwrap();
    // The file keeps its start, its end and its length.
    let middle = content.len() / 4..content.len() * 3 / 4;
    let edited = content[middle.clone()].replace("refused", "XXXXXXX");
    content.replace_range(middle, &edited);
    fs::write(&path, content).unwrap();
    let (count, _) = count_matches(&*store, ERROR_REGEX);
    assert_eq!(
        count,
        count_matches(&*open_scanning(logs.path()), ERROR_REGEX).0
    );
    assert!(count < old_count);
}

/// The start of each run of the part `name` in the segment at `path`.
fn find_part(path: &Path, name: &str) -> Vec<usize> {
    let parts = list_parts(&Segment::open(0, path.into()).unwrap()).unwrap();
    let runs = parts.into_iter().filter(|(_, known)| *known == name);
    runs.map(|(start, _)| start as usize).collect()
}

#[test]
fn damaged_error_lines_texts_and_lists_change_no_answer() {
    let (logs, index) = (create_logs(1), tempfile::tempdir().unwrap());
    let config = create_index_config(index.path());
    drop(open_indexed(logs.path(), config.clone()));
    let read_segment = |path| (fs::read(&path).unwrap(), path);
    let originals = Vec::from_iter(list_segments(index.path()).into_iter().map(read_segment));
    let scanning = open_scanning(logs.path());
    let queries = list_queries();
    for (part, query) in [
        ("error lines", &queries[0]),
        ("template texts", &queries[5]),
        ("postings", &queries[3]),
        ("stored keys", &queries[2]),
        ("stored details", &queries[2]),
    ] {
        (list_segments(index.path()).iter()).for_each(|path| fs::remove_file(path).unwrap());
        let mut damage_count = 0;
        for (bytes, path) in &originals {
            fs::write(path, bytes).unwrap();
            let mut damaged = bytes.clone();
            for start in find_part(path, part) {
                damaged[start + 1] ^= 1;
                damage_count += 1;
            }
            fs::write(path, damaged).unwrap();
        }
        assert!(damage_count > 0, "{part}");
        let store = open_store(create_config(logs.path(), Some(config.clone()))).unwrap();
        assert_same_answer(
            &run_query(&*store, query),
            &run_query(&*scanning, query),
            part,
        );
    }
}
