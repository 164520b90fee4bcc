//! Small logs without dates, whose text can be a copy or the output of another run.

use crate::discovery::run_without_privileges;
use crate::support::*;
use insitu_logfiles::Catalog;
use std::fs::{File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::time::{Duration, UNIX_EPOCH};

const OUTPUT: &str = "job failed\n";
const OLD_SECONDS: u64 = 1_700_000_000;

fn write_old_file(logs: &LogDirectory, name: &str, content: impl AsRef<[u8]>) {
    logs.write(name, content);
    let file = File::open(logs.get_path(name)).unwrap();
    file.set_modified(UNIX_EPOCH + Duration::from_secs(OLD_SECONDS))
        .unwrap();
}

/// For each generation, whether its first line has the time of `write_old_file`.
fn describe_ages(logs: &LogDirectory, catalog: &Catalog) -> String {
    logs.wait_for_settled_stamps();
    let files = list_generations(catalog);
    let times = files.iter().map(|it| it.write_history.get_write_time(0));
    let ages = times.map(|time| match time as u64 / 1_000_000 {
        OLD_SECONDS => "old",
        _ => "new",
    });
    Vec::from_iter(ages).join(" ")
}

fn list_old_log(name: &str) -> (LogDirectory, Catalog) {
    let logs = LogDirectory::new();
    logs.write("job.log", "");
    write_old_file(&logs, name, OUTPUT);
    let catalog = logs.open_catalog();
    assert_eq!(describe_ages(&logs, &catalog), "old");
    (logs, catalog)
}

/// As by `sed -i`, `cp` and `mv`, or `rsync` without `-t`.
#[test]
fn copy_that_is_renamed_over_a_log_keeps_its_times() {
    for added_text in ["", "done\n"] {
        let (logs, catalog) = list_old_log("job.log");
        logs.write(".edited", OUTPUT.to_owned() + added_text);
        logs.wait_for_settled_stamps();
        logs.rename(".edited", "job.log");
        assert_eq!(describe_ages(&logs, &catalog), "old");
    }
}

#[test]
fn lines_that_are_written_at_their_path_are_a_new_run() {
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
    assert_eq!(describe_ages(&logs, &catalog), "new");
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
fn archived_copy_of_a_rotation_adds_nothing_and_takes_over_its_times() {
    let (logs, catalog) = list_old_log("job.log.1");
    logs.copy("job.log.1", "old/job.log.1");
    assert_eq!(describe_ages(&logs, &catalog), "old");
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
    assert_eq!(describe_ages(&logs, &catalog), "old new");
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

#[test]
#[should_panic(expected = "`touch -m` dates the log anew")]
fn known_issue_1018_new_modification_time_alone_keeps_the_write_times() {
    let (logs, catalog) = list_old_log("job.log");
    let file = File::open(logs.get_path("job.log")).unwrap();
    file.set_modified(std::time::SystemTime::now()).unwrap();
    let ages = describe_ages(&logs, &catalog);
    assert_eq!(ages, "old", "`touch -m` dates the log anew");
}

#[test]
#[should_panic(expected = "the copy counts as another run")]
fn known_issue_1023_copy_that_precedes_the_first_listing_adds_nothing() {
    let logs = LogDirectory::new();
    write_old_file(&logs, "job.log.1", OUTPUT);
    logs.copy("job.log.1", "old/job.log.1");
    let ages = describe_ages(&logs, &logs.open_catalog());
    assert_eq!(ages, "old", "the copy counts as another run");
}

#[test]
#[should_panic(expected = "the log has lost its ID")]
fn known_issue_1049_log_that_is_copied_while_unreadable_keeps_its_id() {
    let (logs, catalog) = list_old_log("job.log");
    let ids = list_ids(&catalog);
    let set_mode = |mode| {
        std::fs::set_permissions(logs.get_path("job.log.1"), Permissions::from_mode(mode)).unwrap()
    };
    logs.copy("job.log", "job.log.1");
    logs.write("job.log", "");
    set_mode(0o000);
    run_without_privileges(|| drop(catalog.list()));
    set_mode(0o600);
    assert_eq!(list_ids(&catalog), ids, "the log has lost its ID");
}
