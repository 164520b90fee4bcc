//! Files whose names or bytes suggest a rotation, a copy or a rewrite, with and without further evidence.

use crate::support::*;
use insitu_logfiles::{Catalog, SourcePaths};
use rustix::fs::{AtFlags, CWD, Timespec, Timestamps, UTIME_NOW};
use std::fs::{self, File};
use std::os::unix::fs::PermissionsExt;
use std::time::Duration;

pub fn list_settled_ids(logs: &LogDirectory, catalog: &Catalog) -> Vec<u64> {
    logs.wait_for_settled_stamps();
    list_ids(catalog)
}

#[test]
fn new_log_does_not_take_the_id_of_a_deleted_file_with_its_text() {
    for (deleted_name, new_name) in [
        ("partner/access.log.1", "shop/access.log"),
        ("partner/access.log", "shop/access.log"),
        ("backup.log.2", "backup.log"),
        ("backup.log.2", "backup.log.1"),
        ("backup.log", "backup-replica.log"),
    ] {
        let logs = LogDirectory::new();
        logs.write(deleted_name, "backup failed\n");
        let catalog = logs.open_catalog();
        let ids = list_settled_ids(&logs, &catalog);
        logs.remove(deleted_name);
        logs.write(new_name, "backup failed\n");
        assert_ne!(list_ids(&catalog), ids, "{deleted_name}, {new_name}");
    }
}

#[test]
fn equal_undated_output_of_two_jobs_is_no_copy() {
    let logs = LogDirectory::new();
    let text = "applying a migration: done\n".repeat(3000);
    logs.write("migrate.log", &text);
    let catalog = logs.open_catalog();
    list_settled_ids(&logs, &catalog);
    logs.write("migrate-replica.log", &text);
    assert_eq!(list_ids(&catalog).len(), 2);
}

#[test]
fn equal_undated_output_is_a_copy_only_under_a_name_that_no_instance_has() {
    let text = "applying a migration: done\n".repeat(3000);
    for (name, expected_count) in [
        ("worker-2.log", 2),
        ("worker2.log", 2),
        ("worker.8080.log", 2),
        ("worker.1934567.log", 2),
        ("worker-202701.log", 1),
        ("worker-270107.log", 1),
    ] {
        for globs in [&["worker.log", name][..], &["*"]] {
            let logs = LogDirectory::new();
            logs.write("worker.log", &text);
            let sources = globs.iter().map(|glob| {
                SourcePaths::Globs(vec![logs.get_path(glob).to_str().unwrap().to_owned()])
            });
            let catalog = Catalog::new(sources.collect(), None).unwrap();
            list_settled_ids(&logs, &catalog);
            logs.write(name, &text);
            assert_eq!(
                list_ids(&catalog).len(),
                expected_count,
                "{name}, {globs:?}"
            );
        }
    }
}

#[test]
fn touched_log_keeps_its_id_after_a_change_of_mode_or_a_read() {
    for is_read in [false, true] {
        let logs = LogDirectory::new();
        logs.write("a.log", "started\n");
        let (catalog, path) = (logs.open_catalog(), logs.get_path("a.log"));
        let ids = list_settled_ids(&logs, &catalog);
        let now = Timespec {
            tv_sec: 0,
            tv_nsec: UTIME_NOW,
        };
        let times = Timestamps {
            last_access: now,
            last_modification: now,
        };
        rustix::fs::utimensat(CWD, &path, &times, AtFlags::empty()).unwrap();
        logs.wait_for_settled_stamps();
        match is_read {
            true => drop(fs::read(&path).unwrap()),
            false => File::open(&path)
                .unwrap()
                .set_permissions(fs::Permissions::from_mode(0o640))
                .unwrap(),
        }
        assert_eq!(list_ids(&catalog), ids);
    }
}

#[test]
fn instance_log_that_is_newer_than_its_archive_is_no_rotation() {
    let logs = LogDirectory::new();
    logs.write("app.log", generate_lines(0..5));
    logs.write("app-1.log.gz", compress_gzip(generate_lines(5..10)));
    logs.wait_for_settled_stamps();
    logs.write("app-1.log", generate_lines(10..15));
    let streams = logs.open_glob_catalog(&["app.log"]).list().streams;
    assert_eq!(streams[0].generations.len(), 1);
}

#[test]
fn copy_that_another_source_reads_takes_over_the_id() {
    let logs = LogDirectory::new();
    logs.write("secure", generate_lines(0..20));
    let sources = ["secure", "*"].map(|glob| logs.get_path(glob).to_str().unwrap().to_owned());
    let sources = sources.map(|glob| SourcePaths::Globs(vec![glob]));
    let catalog = Catalog::new(sources.into(), None).unwrap();
    let ids = list_settled_ids(&logs, &catalog);
    logs.copy("secure", "secure-202701");
    assert_eq!(list_ids(&catalog), ids);
    logs.write("secure", "");
    assert_eq!(list_ids(&catalog), ids);
}

#[test]
fn large_new_file_that_differs_between_the_samples_is_no_copy() {
    let (logs, content) = (LogDirectory::new(), generate_lines(0..450_000));
    logs.write("a.log", &content);
    logs.write("a.log.1", &content[..10_000_000]);
    let catalog = logs.open_catalog();
    assert_eq!(list_names(&catalog), ["a.log"]);
    logs.append("a.log.1", &content[10_000_000..20_000_000]);
    assert_eq!(list_names(&catalog), ["a.log"]);
    logs.append(
        "a.log.1",
        content[20_000_000..].replace("line=300000 ", "line=XXXXXX "),
    );
    assert_eq!(list_names(&catalog), ["a.log.1", "a.log"]);
}

#[test]
fn restart_with_a_dated_banner_gets_a_new_id_but_a_returned_file_does_not() {
    let banner = "server 4.2, built 2026-11-03 10:15:00\n";
    let logs = LogDirectory::new();
    let catalog = logs.open_catalog();
    let list_run_ids = |numbers| {
        logs.write("a.log", "");
        assert!(list_ids(&catalog).is_empty());
        logs.write("a.log", banner.to_owned() + &generate_lines(numbers));
        list_ids(&catalog)
    };
    let first_ids = list_run_ids(0..3);
    assert_eq!(list_run_ids(0..4), first_ids);
    assert_ne!(list_run_ids(10..13), first_ids);
}

#[test]
fn undated_rotation_that_is_shifted_by_copying_keeps_its_id() {
    for name in [
        "job.log.2",
        "old/job.log.1",
        "old/job.log.2",
        "attic/job.log.1",
    ] {
        let logs = LogDirectory::new();
        logs.write("job.log.1", "job failed\n");
        logs.write("job.log", "");
        let catalog = logs.open_catalog();
        let ids = list_settled_ids(&logs, &catalog);
        logs.copy("job.log.1", name);
        logs.remove("job.log.1");
        assert_eq!(list_ids(&catalog), ids, "{name}");
    }
}

#[test]
fn equal_outputs_that_are_shifted_together_by_copying_keep_their_ids() {
    let logs = LogDirectory::new();
    let catalog = logs.open_catalog();
    for run_count in 1..=4 {
        logs.write("job.log", "job failed\n");
        let ids = list_settled_ids(&logs, &catalog);
        assert_eq!(ids.len(), run_count);
        for number in (1..run_count).rev() {
            let [from, to] = [number, number + 1].map(|number| format!("job.log.{number}"));
            logs.copy(&from, &to);
        }
        logs.copy("job.log", "job.log.1");
        logs.remove("job.log");
        assert_eq!(list_settled_ids(&logs, &catalog), ids);
    }
}

#[test]
fn instance_log_is_no_rotation_after_a_change_of_its_archives_mode() {
    let logs = LogDirectory::new();
    logs.write("app.log", generate_lines(0..5));
    logs.write("app-1.log.gz", compress_gzip(generate_lines(5..10)));
    logs.wait_for_settled_stamps();
    logs.write("app-1.log", generate_lines(10..15));
    let permissions = fs::Permissions::from_mode(0o640);
    fs::set_permissions(logs.get_path("app-1.log.gz"), permissions).unwrap();
    let streams = logs.open_glob_catalog(&["app.log"]).list().streams;
    assert_eq!(streams[0].generations.len(), 1);
}

#[test]
fn rotated_log_is_no_copy_of_another_that_starts_like_it() {
    for content in [
        generate_lines(0..2000),
        "applying a migration: done\n".repeat(3000),
    ] {
        for operation in ["compress", "copytruncate", "rename"] {
            let logs = LogDirectory::new();
            logs.write("us/app.log", &content);
            logs.wait_for_settled_stamps();
            logs.write(
                "eu/app.log",
                String::from_iter(content.split_inclusive('\n').take(80)),
            );
            let catalog = logs.open_catalog();
            let ids = list_settled_ids(&logs, &catalog);
            assert_eq!(ids.len(), 2);
            match operation {
                "compress" => logs.compress("eu/app.log", "eu/app.log.1.gz"),
                "rename" => logs.rename("eu/app.log", "eu/app-202701.log"),
                _ => logs.copy("eu/app.log", "eu/app.log.1"),
            }
            logs.write("eu/app.log", "");
            assert_eq!(list_ids(&catalog), ids, "{operation}");
        }
    }
}

/// The steps of Python's concurrent-log-handler with `use_gzip`.
#[test]
fn log_is_read_under_a_temporary_name_with_a_random_number() {
    for number in ["00412345", "1799385600123456789", "18446744073709551615"] {
        let logs = LogDirectory::new();
        logs.write("app.log", generate_lines(0..20));
        let catalog = logs.open_glob_catalog(&["app.log"]);
        let ids = list_ids(&catalog);
        let name = format!("app.log.rotate.{number}");
        logs.rename("app.log", &name);
        assert_eq!(list_ids(&catalog), ids);
        logs.compress(&name, &format!("{name}.gz"));
        assert_eq!(list_ids(&catalog), ids);
    }
}

#[test]
fn rotation_with_only_a_banner_does_not_take_the_id_of_the_next() {
    let logs = LogDirectory::new();
    logs.write("a.log", "");
    logs.write("a.log-20270107", "starting\n");
    logs.append("a.log", "starting\n".to_owned() + &generate_lines(0..20));
    let catalog = logs.open_catalog();
    let id = list_settled_ids(&logs, &catalog).pop();
    logs.copy("a.log", "a.log-20270108");
    logs.write("a.log", "");
    assert_eq!(list_ids(&catalog).pop(), id);
}

#[test]
fn brotli_archive_with_a_number_in_its_stem_is_a_problem() {
    let logs = LogDirectory::new();
    logs.write("api-out.log", generate_lines(0..5));
    logs.write("api-out-1.log.br", [0x1b, 0x03, 0x00, 0xf8, 0x25, 0x01]);
    let problems = logs.open_glob_catalog(&["api-out.log"]).list().problems;
    assert_eq!(problems.len(), 1);
}

#[test]
fn directory_without_a_live_file_is_no_olddir_of_a_log_that_was_listed_beside_it() {
    for name in ["eu/app.log", "us/app.log"] {
        let logs = LogDirectory::new();
        logs.write("eu/app.log", generate_lines(0..2));
        logs.write("us/app.log", generate_lines(0..20));
        let catalog = logs.open_catalog();
        let ids = list_ids(&catalog);
        logs.rename(name, &format!("{name}.1"));
        assert_eq!(list_ids(&catalog), ids, "{name}");
    }
}

#[test]
fn undated_text_in_another_instances_directory_is_no_copy() {
    for (first_name, line_count, second_name) in [
        ("us/job.log", 100, "eu/job.log.1"),
        ("us/job.log", 100, "eu/job-20270107.log"),
        ("us/job-20270107.log", 5000, "eu/job-20270107.log"),
    ] {
        let logs = LogDirectory::new();
        logs.write(first_name, "database unavailable\n".repeat(line_count));
        let catalog = logs.open_catalog();
        list_settled_ids(&logs, &catalog);
        logs.write(second_name, "database unavailable\n".repeat(100));
        assert_eq!(list_ids(&catalog).len(), 2, "{first_name}, {second_name}");
    }
}

#[test]
fn short_rotation_keeps_its_id_while_its_backup_is_compressed() {
    let logs = LogDirectory::new();
    logs.write("app.log.1", generate_lines(0..1));
    let catalog = logs.open_catalog();
    let ids = list_settled_ids(&logs, &catalog);
    logs.copy("app.log.1", "archive/app.log.1");
    assert_eq!(list_settled_ids(&logs, &catalog), ids);
    logs.compress("archive/app.log.1", "archive/app.log.1.gz");
    assert_eq!(list_ids(&catalog), ids);
}

#[test]
fn undated_rotation_that_was_never_listed_is_no_copy_of_another_instances_log() {
    let (logs, text) = (LogDirectory::new(), "database unavailable\n".repeat(5000));
    logs.write("us/job.log", &text);
    let catalog = logs.open_catalog();
    list_settled_ids(&logs, &catalog);
    logs.write("eu/job.log.1", &text);
    logs.write("eu/job.log", "");
    assert_eq!(list_ids(&catalog).len(), 2);
    logs.write("asia/archive/job.log.1", &text);
    logs.write("asia/job.log", "");
    assert_eq!(list_ids(&catalog).len(), 3);
}

#[test]
fn small_copy_in_an_olddir_elsewhere_adds_nothing() {
    for (content, name) in [
        ("10:00:01.123 INFO served\n".repeat(200), "attic/app.log.1"),
        (
            format!("{} started\n", jiff::Timestamp::now()),
            "kept/app.log.1",
        ),
        ("job failed\n".to_owned(), "archive/app/app.log.1"),
    ] {
        let logs = LogDirectory::new();
        logs.write("live/app.log", &content);
        let catalog = logs.open_catalog();
        let ids = list_settled_ids(&logs, &catalog);
        logs.copy("live/app.log", name);
        assert_eq!(list_ids(&catalog), ids, "{name}");
        logs.append("live/app.log", "done\n");
        logs.compress(name, &format!("{name}.gz"));
        assert_eq!(list_ids(&catalog), ids, "{name}");
    }
}

#[test]
fn small_copy_without_a_current_date_in_an_unknown_olddir_is_flagged() {
    for content in [
        "10:00:01.123 INFO served\n".repeat(200),
        generate_lines(0..1),
    ] {
        let logs = LogDirectory::new();
        logs.write("live/app.log", &content);
        let catalog = logs.open_catalog();
        list_settled_ids(&logs, &catalog);
        logs.copy("live/app.log", "kept/app.log.1");
        assert_eq!(describe_count(&catalog), "2?", "{content}");
        logs.append("live/app.log", "done\n");
        logs.compress("kept/app.log.1", "kept/app.log.1.gz");
        assert_eq!(describe_count(&catalog), "2?", "{content}");
    }
}

#[test]
fn large_copy_in_an_olddir_elsewhere_adds_nothing_although_its_start_was_listed() {
    let content = "starting\n".to_owned() + &generate_lines(0..2000);
    let logs = LogDirectory::new();
    logs.write("live/app.log", &content);
    let catalog = logs.open_catalog();
    let ids = list_settled_ids(&logs, &catalog);
    let (banner, lines) = content.split_at("starting\n".len());
    logs.write("kept/app.log.1", banner);
    catalog.list();
    logs.append("kept/app.log.1", lines);
    assert_eq!(list_ids(&catalog), ids);
}

#[test]
fn listing_known_rotations_without_a_live_file_takes_linear_time() {
    let logs = LogDirectory::new();
    let lines = generate_lines(0..800);
    for index in 0..600 {
        let name = format!("{}/app.log.{}", index % 4, 1 + index / 4);
        logs.write(&name, generate_lines(index..index + 1) + &lines);
    }
    let catalog = logs.open_catalog();
    let measure_cpu_time = || {
        list_settled_ids(&logs, &catalog);
        let measure_listing = |_| {
            let start = read_cpu_clock();
            catalog.list();
            read_cpu_clock() - start
        };
        (0..5).map(measure_listing).min().unwrap()
    };
    let duration = measure_cpu_time();
    (0..4).for_each(|index| logs.write(&format!("{index}/app.log"), ""));
    let max_duration = 10 * measure_cpu_time() + Duration::from_millis(10);
    assert!(duration < max_duration, "{duration:?} >= {max_duration:?}");
}

#[test]
fn unchanged_runs_with_one_banner_are_not_compared_again() {
    let logs = LogDirectory::new();
    for index in 1..20 {
        let text = "setting is on\n".repeat(100) + &generate_lines(index..2 * index);
        logs.write(&format!("a.log.{index}"), text);
    }
    let catalog = logs.open_catalog();
    logs.wait_for_settled_stamps();
    assert_eq!(list_ids(&catalog).len(), 19);
    let byte_count = count_bytes_read(|| drop(catalog.list()));
    assert!(byte_count < 64 << 10, "{byte_count} bytes");
    logs.copy("a.log.7", "old/a.log.7");
    assert_eq!(list_ids(&catalog).len(), 19);
}

pub const BANNERS: [&str; 4] = [
    "server 4.2, built 2026-11-03 10:15:00\n",
    "server 4.2 built 03.11.26 10:15:00\nready\n",
    "Build: 2026-12-01 10:00:00\nCommit date: Mon Nov 30 09:00:00 2026\n",
    "Python 3.11.2 (main, Mar 13 2023, 12:18:29) [GCC 12.2.0]\n",
];

#[test]
fn copy_of_a_dated_banner_adds_nothing() {
    for banner in BANNERS {
        let logs = LogDirectory::new();
        logs.write("a.log", banner);
        let catalog = logs.open_catalog();
        let ids = list_settled_ids(&logs, &catalog);
        logs.copy("a.log", "a.log.1");
        assert_eq!(list_ids(&catalog), ids, "{banner}");
        logs.write("a.log", "");
        assert_eq!(list_ids(&catalog), ids, "{banner}");
        logs.compress("a.log.1", "a.log.2.gz");
        assert_eq!(list_ids(&catalog), ids, "{banner}");
    }
}

#[test]
fn files_that_return_to_a_source_are_listed_in_linear_time() {
    let logs = LogDirectory::new();
    for index in 0..12_000 {
        logs.write(&format!("{index}x.log"), format!("job {index} failed\n"));
    }
    let measure_listing = |glob| {
        let catalog = logs.open_glob_catalog(&[glob]);
        let start = read_cpu_clock();
        catalog.list();
        read_cpu_clock() - start
    };
    logs.wait_for_settled_stamps();
    let max_duration = 4 * measure_listing("*.log");
    let is_linear = |_| {
        measure_listing("*.lgo");
        measure_listing("*.log") < max_duration
    };
    // Other processes can only increase the CPU time, so the least of three counts.
    assert!((0..3).any(is_linear), "over {max_duration:?}");
}

fn read_cpu_clock() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    Duration::try_from(time).unwrap()
}

pub fn set_modified(logs: &LogDirectory, name: &str, seconds: u64) {
    let file = File::open(logs.get_path(name)).unwrap();
    file.set_modified(std::time::UNIX_EPOCH + Duration::from_secs(seconds))
        .unwrap();
}

/// 2023-11-14 22:13:20 UTC.
pub const WRITE_SECONDS: u64 = 1_700_000_000;

#[test]
fn compressed_copy_of_a_log_that_has_grown_adds_nothing_or_is_flagged() {
    for (text, expected) in [
        ("licensed until 2028-11-03 10:15:00\n".to_owned(), "2?"),
        (
            "option = default value\n".repeat(80) + "2023-11-14T22:13:19.250Z INFO served\n",
            "1",
        ),
    ] {
        let logs = LogDirectory::new();
        logs.write("a.log", &text);
        set_modified(&logs, "a.log", WRITE_SECONDS);
        let catalog = logs.open_catalog();
        let ids = list_settled_ids(&logs, &catalog);
        logs.write("a.log.1.gz", compress_gzip(&text));
        set_modified(&logs, "a.log.1.gz", WRITE_SECONDS + 100);
        logs.append("a.log", "done\n");
        assert_eq!(describe_count(&catalog), expected, "{text}");
        assert_eq!(list_ids(&catalog).last(), ids.last());
    }
}

#[test]
fn equal_reports_of_two_jobs_that_end_with_a_recent_time_each_count() {
    let logs = LogDirectory::new();
    let report = "table checked\n".repeat(100) + "2023-11-14 21:13:19.250|import|done\n";
    logs.write("east.log", &report);
    set_modified(&logs, "east.log", WRITE_SECONDS);
    let catalog = logs.open_catalog();
    list_settled_ids(&logs, &catalog);
    logs.write("west.log", &report);
    assert_eq!(list_ids(&catalog).len(), 2);
}

#[test]
fn equal_reports_that_quote_a_log_line_each_count() {
    let report = "table checked\n".repeat(100) + "2023-11-14 22:13:19.250 last backup\n";
    let logs = LogDirectory::new();
    logs.write("job.log", &report);
    let catalog = logs.open_catalog();
    list_settled_ids(&logs, &catalog);
    logs.rename("job.log", "job.log.1");
    logs.write("job.log", &report);
    assert_eq!(list_settled_ids(&logs, &catalog).len(), 2);
    logs.compress("job.log.1", "job.log.1.gz");
    assert_eq!(list_ids(&catalog).len(), 2);
}
