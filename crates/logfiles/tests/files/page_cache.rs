//! A scan must not push the application's data out of the page cache with its own.

use crate::support::*;
use rustix::fs::{Advice, fadvise};
use std::fs::{File, FileTimes};
use std::time::UNIX_EPOCH;

#[test]
fn scan_of_a_cold_file_leaves_it_cold() {
    let logs = LogDirectory::new();
    let content = generate_lines(0..4000).repeat(200);
    logs.write("a.log", &content);
    let file = File::open(logs.get_path("a.log")).unwrap();
    file.sync_all().unwrap();
    fadvise(&file, 0, None, Advice::DontNeed).unwrap();
    let catalog = logs.open_catalog();
    let [first, second] =
        [0; 2].map(|_| measure_io("read_bytes", || assert_content(&catalog, &content)).0);
    if first == 0 {
        return insitu_testkit::skip_test(
            "block-device",
            "the temporary directory is not on a block device",
        );
    }
    assert!(
        second > first / 2,
        "the first scan read {first} bytes from the disk, and the second {second}"
    );
}

#[test]
fn reading_leaves_the_access_time_unchanged() {
    let logs = LogDirectory::new();
    let content = generate_lines(0..100);
    logs.write("a.log", &content);
    let file = File::open(logs.get_path("a.log")).unwrap();
    file.set_times(FileTimes::new().set_accessed(UNIX_EPOCH))
        .unwrap();
    assert_content(&logs.open_catalog(), &content);
    assert_eq!(file.metadata().unwrap().accessed().unwrap(), UNIX_EPOCH);
}
