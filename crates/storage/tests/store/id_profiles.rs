//! A file's profile follows its content, whichever way the store came to read it.

use crate::support::*;
use std::io::Write;

const OWN: &str = "3f2b8c1e-7a4d-4e9b-b1c6-5d8e2f0a9c47";

fn create_banner() -> String {
    "2023-11-14T22:00:00Z INFO loaded one more module of the shop\n".repeat(3_000)
}

/// Its ID counts only once the file shows the slot to be usual.
fn create_slow_query() -> String {
    format!("2023-11-14T22:00:01Z WARN database [{OWN}] slow query\n")
}

fn create_usual_lines() -> String {
    format!("2023-11-14T22:00:02Z INFO payments [{OWN}] paid\n").repeat(2)
}

#[test]
fn the_sample_continues_after_a_banner_as_the_file_grows() {
    let (logs, index) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    let path = logs.path().join("app.log");
    write_log(&path, (create_banner() + &create_slow_query()).as_bytes());
    let stores = [
        open_scanning(logs.path()),
        open_indexed(logs.path(), create_index_config(index.path())),
    ];
    let filter = format!("trace_id:{OWN}");
    for store in &stores {
        assert_eq!(count_matches(&**store, &filter).0, 0);
    }
    let mut file = std::fs::OpenOptions::new()
        .append(true)
        .open(&path)
        .unwrap();
    file.write_all(create_usual_lines().as_bytes()).unwrap();
    for store in &stores {
        assert_eq!(count_matches(&**store, &filter).0, 3);
        wait_until_indexed(&*stores[1]);
        assert_eq!(count_matches(&**store, &filter).0, 3);
    }
}

#[test]
fn an_archive_is_sampled_past_its_banner() {
    let logs = tempfile::tempdir().unwrap();
    let content = create_banner() + &create_slow_query() + &create_usual_lines();
    write_log(&logs.path().join("app.log.1.gz"), content.as_bytes());
    let store = open_scanning(logs.path());
    assert_eq!(count_matches(&*store, &format!("trace_id:{OWN}")).0, 3);
}
