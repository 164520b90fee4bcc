//! Small logs without dates, whose text can be a copy or the output of another run.

use crate::discovery::run_without_privileges;
use crate::support::*;
use insitu_logfiles::Catalog;
use std::fs::{File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::time::{Duration, UNIX_EPOCH};

pub const OUTPUT: &str = "job failed\n";
const OLD_SECONDS: u64 = 1_700_000_000;

pub fn write_old_file(logs: &LogDirectory, name: &str, content: impl AsRef<[u8]>) {
    logs.write(name, content);
    let file = File::open(logs.get_path(name)).unwrap();
    file.set_modified(UNIX_EPOCH + Duration::from_secs(OLD_SECONDS))
        .unwrap();
}

/// For each generation, whether its first line has the time of `write_old_file`. Then `flagged`, if the listing has a
/// repetition.
pub fn describe_ages(logs: &LogDirectory, catalog: &Catalog) -> String {
    logs.wait_for_settled_stamps();
    let listing = catalog.list();
    let files = get_generations(&listing);
    let times = files.iter().map(|it| it.write_history.get_write_time(0));
    let ages = times.map(|time| match time as u64 / 1_000_000 {
        OLD_SECONDS => "old",
        _ => "new",
    });
    let flag = (!listing.repetitions.is_empty()).then_some("flagged");
    Vec::from_iter(ages.chain(flag)).join(" ")
}

pub fn list_old_log(name: &str) -> (LogDirectory, Catalog) {
    let logs = LogDirectory::new();
    logs.write("job.log", "");
    write_old_file(&logs, name, OUTPUT);
    let catalog = logs.open_catalog();
    assert_eq!(describe_ages(&logs, &catalog), "old");
    (logs, catalog)
}

/// As by `sed -i`, `cp` and `mv`, or `rsync` without `-t`.
#[test]
fn copy_that_is_renamed_over_a_log_is_flagged() {
    for added_text in ["", "done\n"] {
        let (logs, catalog) = list_old_log("job.log");
        logs.write(".edited", OUTPUT.to_owned() + added_text);
        logs.wait_for_settled_stamps();
        logs.rename(".edited", "job.log");
        assert_eq!(describe_ages(&logs, &catalog), "new flagged");
    }
}

#[test]
fn lines_that_are_written_at_their_path_are_a_flagged_new_run() {
    let logs = LogDirectory::new();
    write_old_file(&logs, "job.log", OUTPUT.repeat(2));
    let catalog = logs.open_catalog();
    describe_ages(&logs, &catalog);
    // That keeps the new file from reusing the inode.
    let _old_file = File::open(logs.get_path("job.log")).unwrap();
    logs.remove("job.log");
    logs.write("job.log", "");
    logs.wait_for_settled_stamps();
    logs.append("job.log", OUTPUT.repeat(2));
    assert_eq!(describe_ages(&logs, &catalog), "new flagged");
}

#[test]
fn log_of_many_runs_keeps_its_times_if_it_is_rewritten_at_once() {
    for is_recreated in [false, true] {
        let (logs, catalog) = list_old_log("job.log");
        logs.append("job.log", OUTPUT);
        describe_ages(&logs, &catalog);
        if is_recreated {
            logs.remove("job.log");
        }
        logs.write("job.log", OUTPUT.repeat(2));
        assert_eq!(describe_ages(&logs, &catalog), "old");
    }
}

#[test]
fn archived_copy_of_a_rotation_is_flagged_and_then_takes_over_its_times() {
    let (logs, catalog) = list_old_log("job.log.1");
    logs.copy("job.log.1", "old/job.log.1");
    assert_eq!(describe_ages(&logs, &catalog), "old new flagged");
    logs.remove("job.log.1");
    assert_eq!(describe_ages(&logs, &catalog), "old");
}

#[test]
fn equal_output_under_the_next_number_or_date_is_no_copy() {
    for (name, next_name) in [
        ("job.log.1", "job.log.2"),
        ("job.1.log", "job.2.log"),
        ("job-20270107.log", "job-20270108.log"),
        ("2027-01-07/job.log", "2027-01-08/job.log"),
    ] {
        let (logs, catalog) = list_old_log(name);
        logs.write(next_name, OUTPUT);
        assert_eq!(list_ids(&catalog).len(), 2, "{name}");
    }
}

/// As by logrotate's `copy` and `compress`.
#[test]
fn compressed_copy_of_a_live_log_adds_nothing() {
    let (logs, catalog) = list_old_log("job.log");
    logs.write("job.log.1.gz", compress_gzip(OUTPUT));
    assert_eq!(describe_ages(&logs, &catalog), "old");
    assert_eq!(describe_ages(&logs, &logs.open_catalog()), "old");
    logs.append("job.log", "done\n");
    logs.rename("job.log.1.gz", "job.log.2.gz");
    assert_eq!(describe_ages(&logs, &catalog), "old");
}

#[test]
fn late_archive_of_an_earlier_run_is_no_copy() {
    let (logs, catalog) = list_old_log("job.log.1");
    logs.append("job.log", OUTPUT);
    assert_eq!(describe_ages(&logs, &catalog), "old new");
    logs.write("job.log.2.gz", compress_gzip(OUTPUT));
    assert_eq!(describe_ages(&logs, &catalog), "new old new flagged");
    logs.remove("job.log.1");
    for _ in 0..2 {
        assert_eq!(describe_ages(&logs, &catalog), "old new");
    }
}

#[test]
fn restored_archive_of_an_earlier_run_is_no_copy() {
    let logs = LogDirectory::new();
    logs.write("job.log", OUTPUT);
    let catalog = logs.open_catalog();
    describe_ages(&logs, &catalog);
    write_old_file(&logs, "job.log.1.gz", compress_gzip(OUTPUT));
    assert_eq!(describe_ages(&logs, &catalog), "old new");
}

#[test]
fn output_after_a_copytruncate_does_not_hide_the_rotation() {
    for is_listed_empty in [true, false] {
        let (logs, catalog) = list_old_log("job.log");
        logs.copy("job.log", "job.log.1");
        logs.write("job.log", "");
        logs.wait_for_settled_stamps();
        if is_listed_empty {
            catalog.list();
        }
        for _ in 0..2 {
            logs.append("job.log", OUTPUT);
            assert_eq!(describe_ages(&logs, &catalog), "old new");
        }
    }
}

fn set_mode(logs: &LogDirectory, name: &str, mode: u32) {
    std::fs::set_permissions(logs.get_path(name), Permissions::from_mode(mode)).unwrap();
}

/// The IDs of a listing in which exactly one file is unreadable.
fn list_readable_ids(catalog: &Catalog) -> Vec<u64> {
    let ids = std::sync::Mutex::new(Vec::new());
    run_without_privileges(|| {
        let listing = catalog.list();
        assert_eq!(listing.problems.len(), 1);
        let files = listing.streams.iter().flat_map(|it| &it.generations);
        ids.lock().unwrap().extend(files.map(|file| file.id));
    });
    ids.into_inner().unwrap()
}

#[test]
fn log_that_is_copied_while_unreadable_keeps_its_id() {
    for (name, content) in [
        ("job.log.1", OUTPUT.into()),
        ("job.log.1.gz", compress_gzip(OUTPUT)),
    ] {
        let (logs, catalog) = list_old_log("job.log");
        let ids = list_ids(&catalog);
        logs.write(name, content);
        logs.write("job.log", "");
        set_mode(&logs, name, 0o000);
        assert!(list_readable_ids(&catalog).is_empty());
        drop(catalog);
        let catalog = logs.open_catalog();
        assert!(list_readable_ids(&catalog).is_empty());
        set_mode(&logs, name, 0o600);
        assert_eq!(list_ids(&catalog), ids, "the log has lost its ID");
        assert_eq!(describe_ages(&logs, &catalog), "old");
    }
}

#[test]
fn later_run_does_not_take_the_id_of_an_unreadable_rotation() {
    let (logs, catalog) = list_old_log("job.log");
    let ids = list_ids(&catalog);
    logs.copy("job.log", "job.log.2");
    logs.write("job.log", "");
    set_mode(&logs, "job.log.2", 0o000);
    list_readable_ids(&catalog);
    logs.append("job.log", OUTPUT.repeat(2));
    let later_ids = list_readable_ids(&catalog);
    assert_ne!(later_ids, ids);
    logs.compress("job.log", "job.log.1.gz");
    assert_eq!(list_readable_ids(&catalog), later_ids);
    set_mode(&logs, "job.log.2", 0o600);
    assert_eq!(list_ids(&catalog), [ids, later_ids].concat());
}

#[test]
fn copy_stands_in_for_its_unreadable_source() {
    for (content, name) in [
        (OUTPUT.into(), "job.log.1.gz"),
        (generate_lines(0..30), "old/job.log.1"),
    ] {
        let logs = LogDirectory::new();
        logs.write("job.log", "");
        write_old_file(&logs, "job.log.1", content);
        let catalog = logs.open_catalog();
        let ids = list_ids(&catalog);
        match name.ends_with(".gz") {
            true => logs.write(name, compress_gzip(OUTPUT)),
            false => logs.copy("job.log.1", name),
        }
        assert_eq!(describe_ages(&logs, &catalog), "old");
        set_mode(&logs, "job.log.1", 0o000);
        for _ in 0..2 {
            assert_eq!(list_readable_ids(&catalog), ids);
        }
        set_mode(&logs, "job.log.1", 0o600);
        assert_eq!(list_ids(&catalog), ids);
    }
}

#[test]
fn archive_of_a_temporary_file_adds_nothing() {
    let archive_name = "job.2027-01-07.log.gz";
    for name in ["job.log8812345.tmp", "job.2027-01-07.log8812345678901.tmp"] {
        for is_known in [true, false] {
            let logs = LogDirectory::new();
            write_old_file(&logs, "job.log", OUTPUT);
            let catalog = logs.open_catalog();
            if is_known {
                describe_ages(&logs, &catalog);
            }
            logs.rename("job.log", name);
            logs.write("job.log", "");
            logs.write(archive_name, compress_gzip(OUTPUT));
            assert_eq!(describe_ages(&logs, &catalog), "old", "{name} {is_known}");
            logs.remove(name);
            assert_eq!(describe_ages(&logs, &catalog), "old", "{name} {is_known}");
        }
    }
}

#[test]
fn archive_that_precedes_a_temporary_file_is_another_run() {
    let logs = LogDirectory::new();
    logs.write("job.log", OUTPUT);
    logs.write("job.2027-01-06.log.gz", compress_gzip(OUTPUT));
    logs.wait_for_settled_stamps();
    logs.rename("job.log", "job.2027-01-07.log8812345.tmp");
    assert_eq!(list_ids(&logs.open_catalog()).len(), 2);
}

#[test]
fn log_that_no_source_reads_for_a_while_keeps_its_times() {
    for (is_recreated, expected) in [(false, "old"), (true, "new")] {
        let (logs, catalog) = list_old_log("job.log");
        drop(catalog);
        assert!(list_ids(&logs.open_glob_catalog(&["*.lgo"])).is_empty());
        if is_recreated {
            logs.remove("job.log");
            logs.write("job.log", OUTPUT);
        }
        logs.append("job.log", "done\n");
        assert_eq!(describe_ages(&logs, &logs.open_catalog()), expected);
    }
}

#[test]
fn state_has_no_text_of_a_deleted_log() {
    let (logs, catalog) = list_old_log("job.log");
    logs.remove("job.log");
    catalog.list();
    drop(catalog);
    let state = std::fs::read(logs.get_cache_path().join("files.state")).unwrap();
    assert!(!String::from_utf8_lossy(&state).contains(OUTPUT));
}

#[test]
fn archived_copy_with_the_exact_time_of_its_source_adds_nothing() {
    for name in ["old/job.log.1", "old/job.log.2"] {
        let logs = LogDirectory::new();
        for name in ["job.log.1", name] {
            logs.write(name, OUTPUT);
            let time = UNIX_EPOCH + Duration::new(OLD_SECONDS, 123_456_789);
            File::open(logs.get_path(name))
                .unwrap()
                .set_modified(time)
                .unwrap();
        }
        assert_eq!(describe_count(&logs.open_catalog()), "1");
    }
}

#[test]
fn new_copy_of_an_unreadable_dated_log_has_its_id() {
    check_copy_of_unreadable_log(generate_lines(0..30));
}

#[test]
fn new_copy_of_an_unreadable_undated_log_or_large_archive_has_its_id() {
    check_copy_of_unreadable_log(OUTPUT);
    check_copy_of_unreadable_log(OUTPUT.repeat(10_000));
    check_copy_of_unreadable_log(compress_gzip(generate_lines(0..3000)));
}

#[test]
fn rotated_file_that_is_unreadable_is_not_gone() {
    check_unreadable_rotations(&["rename", "compress", "copy", "remove"]);
}

#[test]
#[should_panic(expected = "compress later")]
fn known_issue_1363_unreadable_archive_with_a_new_time_is_not_gone() {
    check_unreadable_rotations(&["compress later"]);
}

fn check_unreadable_rotations(operations: &[&str]) {
    for &operation in operations {
        let (logs, catalog) = list_old_log("job.log.1");
        let file = list_generations(&catalog).remove(0);
        match operation {
            "rename" => logs.rename("job.log.1", "job.log.2"),
            "compress" => write_old_file(&logs, "job.log.2", compress_gzip(OUTPUT)),
            "compress later" => logs.write("job.log.2", compress_gzip(OUTPUT)),
            "copy" => logs.copy("job.log.1", "job.log.2"),
            _ => logs.write("job.log.2", "another run\n"),
        }
        if operation != "rename" {
            logs.remove("job.log.1");
        }
        set_mode(&logs, "job.log.2", 0o000);
        let error = std::sync::OnceLock::new();
        run_without_privileges(|| error.set(read_until_error(&file).1.unwrap()).unwrap());
        let is_gone = *error.get().unwrap() == insitu_logfiles::ReadError::Gone;
        assert_eq!(is_gone, operation == "remove", "{operation}");
    }
}

fn check_copy_of_unreadable_log(content: impl AsRef<[u8]>) {
    let logs = LogDirectory::new();
    logs.write("job.log", "");
    logs.write("job.log.1", content);
    let catalog = logs.open_catalog();
    let ids = list_ids(&catalog);
    logs.copy("job.log.1", "old/job.log.1");
    set_mode(&logs, "job.log.1", 0o000);
    assert_eq!(list_readable_ids(&catalog), ids, "the copy has a new ID");
}

#[test]
fn equal_runs_without_a_final_newline_each_count() {
    let logs = LogDirectory::new();
    for (name, count) in [
        ("a/job.log.1", 1),
        ("a/job.log.2", 1),
        ("a/job.log.3", 2),
        ("b/job.log.1", 1),
    ] {
        logs.write(name, r#"{"status":"error"}"#.repeat(count));
    }
    assert_eq!(list_ids(&logs.open_catalog()).len(), 4);
}

#[test]
fn new_archive_of_an_unreadable_plain_log_has_its_id() {
    let (logs, content) = (LogDirectory::new(), generate_lines(0..3000));
    logs.write("job.log.1", &content);
    let catalog = logs.open_catalog();
    let ids = list_ids(&catalog);
    logs.write("old/job.log.1.gz", compress_gzip(content));
    set_mode(&logs, "job.log.1", 0o000);
    assert_eq!(list_readable_ids(&catalog), ids);
}

#[test]
fn long_equal_outputs_that_precede_the_first_listing_each_count() {
    let logs = LogDirectory::new();
    write_old_file(&logs, "job.log.2", OUTPUT.repeat(10_000));
    logs.write("job.log.1", OUTPUT.repeat(10_000));
    assert_eq!(
        list_ids(&logs.open_catalog()).len(),
        2,
        "a run is dropped as a copy"
    );
}

#[test]
fn backup_of_a_long_log_is_flagged_after_that_is_rewritten() {
    let logs = LogDirectory::new();
    write_old_file(&logs, "job.log", OUTPUT.repeat(10_000));
    logs.copy("job.log", "job.log.1");
    let catalog = logs.open_catalog();
    describe_ages(&logs, &catalog);
    logs.copy("job.log", ".edited");
    logs.rename(".edited", "job.log");
    assert_eq!(describe_count(&catalog), "2?");
    logs.rename("job.log", "job.log.bak");
    logs.copy("job.log.bak", "job.log");
    assert_eq!(describe_count(&catalog), "3?");
}

#[test]
fn long_equal_outputs_keep_their_ids_at_each_step_of_a_rotation() {
    for is_copied in [false, true] {
        let (logs, text) = (LogDirectory::new(), OUTPUT.repeat(10_000));
        let catalog = logs.open_catalog();
        for run_count in 1..=3 {
            logs.write("job.log", &text);
            let ids = list_ids(&catalog);
            assert_eq!(ids.len(), run_count);
            let check_ids = || {
                logs.wait_for_settled_stamps();
                assert_eq!(list_ids(&catalog), ids, "{is_copied}");
            };
            check_ids();
            let name = format!("job.log-2027010{run_count}");
            match is_copied {
                true => logs.copy("job.log", &name),
                false => logs.rename("job.log", &name),
            }
            check_ids();
            logs.write("job.log", "");
            check_ids();
            logs.write(&format!("{name}.gz"), compress_gzip(&text));
            check_ids();
            logs.remove(&name);
            check_ids();
        }
    }
}

/// As by logrotate's `copy`.
#[test]
fn copies_of_a_long_log_count_once_also_after_its_truncation() {
    let logs = LogDirectory::new();
    logs.write("job.log", OUTPUT.repeat(10_000));
    let catalog = logs.open_catalog();
    catalog.list();
    for name in ["job.log-20270101", "job.log-20270102"] {
        logs.append("job.log", OUTPUT);
        logs.copy("job.log", name);
        assert_eq!(describe_ages(&logs, &catalog), "new");
    }
    logs.write("job.log", "");
    for _ in 0..2 {
        assert_eq!(describe_ages(&logs, &catalog), "new");
    }
}

/// The interval between the log's creation and its first copy decides which of the two verdicts applies.
#[test]
fn copies_of_a_long_log_that_was_never_listed_count_once_or_are_flagged() {
    let logs = LogDirectory::new();
    logs.write("job.log", OUTPUT.repeat(10_000));
    let catalog = logs.open_catalog();
    let check_ages = || {
        let ages = describe_ages(&logs, &catalog);
        assert!(ages == "new" || ages == "new new flagged", "{ages}");
    };
    for name in ["job.log-20270101", "job.log-20270102"] {
        logs.append("job.log", OUTPUT);
        logs.copy("job.log", name);
        check_ages();
    }
    logs.write("job.log", "");
    for _ in 0..2 {
        check_ages();
    }
}

/// As by `sed -i.20270109`.
fn check_edit_with_backup(is_listed_before: bool) {
    let logs = LogDirectory::new();
    write_old_file(&logs, "job.log", OUTPUT.repeat(10_000));
    let catalog = logs.open_catalog();
    if is_listed_before {
        describe_ages(&logs, &catalog);
    }
    logs.wait_for_settled_stamps();
    logs.copy("job.log", ".edited");
    logs.rename("job.log", "job.log.20270109");
    let backup = insitu_logfiles::Stamp::read(&logs.get_path("job.log.20270109")).unwrap();
    let file = File::open(logs.get_path(".edited")).unwrap();
    file.set_modified(UNIX_EPOCH + Duration::from_nanos(backup.changed as u64))
        .unwrap();
    logs.rename(".edited", "job.log");
    assert_eq!(describe_count(&catalog), "2?", "the backup counts as a run");
}

#[test]
fn backup_that_an_editor_makes_is_flagged() {
    check_edit_with_backup(true);
    check_edit_with_backup(false);
}
