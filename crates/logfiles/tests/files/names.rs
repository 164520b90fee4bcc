//! The rotations of common loggers, and the files that are named because they are not read.

use crate::support::*;
use insitu_logfiles::{Catalog, ReadError};
use std::fs::File;
use std::time::{Duration, SystemTime};

/// A directory in which each of the space-separated `names` has a line of its own.
fn write_logs(names: &str) -> LogDirectory {
    let logs = LogDirectory::new();
    for (number, name) in (0..).zip(names.split_whitespace()) {
        let line = generate_lines(number..number + 1);
        match name.ends_with(".gz") {
            true => logs.write(name, compress_gzip(line)),
            false => logs.write(name, line),
        }
    }
    logs
}

fn list_skipped_names(catalog: &Catalog) -> Vec<String> {
    let skipped = catalog.list().skipped.into_iter();
    let mut names: Vec<_> = skipped
        .map(|file| file.path.file_name().unwrap().display().to_string())
        .collect();
    names.sort();
    names
}

#[test]
fn live_file_brings_the_rotations_of_common_loggers() {
    for rotations in [
        "api1.log api2.log.gz api3.log",
        "api_001.log api_002.log",
        "api-1.log.gz api-2.log.gz",
        "api20270106.log api20270107_001.log",
        "2027-01/api-01-06-2027-1.log.gz 2027-02/api-02-01-2027-1.log.gz",
        "2027/01/06/api.log 2027/01/07/api.log.gz",
        "archived/api-2027-01-06.0.log attic/api.log.1 attic/api.log.2.gz",
        "api-2027-01-06T09-30-00.000-time.log 20270106-0930-01-api.log.gz api.log-2027-w01",
    ] {
        let others = "web.log web.log.1 attic/web.log.1 tenant/api.log tenant/api.log.1";
        let logs = write_logs(&format!("api.log {rotations} {others}"));
        let catalog = logs.open_glob_catalog(&["api.log"]);
        let streams = catalog.list().streams;
        assert_eq!(streams.len(), 1, "{rotations}");
        assert_eq!(streams[0].get_default_service(), "api");
        let mut lines = Vec::from_iter(list_generations(&catalog).iter().map(read_generation));
        lines.sort();
        let file_count = 1 + rotations.split(' ').count() as u64;
        assert_eq!(lines.concat(), generate_lines(0..file_count), "{rotations}");
    }
}

#[test]
fn numbered_file_of_another_source_or_instance_is_no_rotation() {
    let logs = write_logs("api.log api1.log api-1.log api-2.log api-2.log.1 api7.log");
    logs.mark_written_later("api-1.log");
    logs.mark_written_later("api7.log");
    let catalog = logs.open_glob_catalog(&["api.log", "api1.log"]);
    assert_eq!(list_names(&catalog), ["api.log", "api1.log"]);
    assert_eq!(list_skipped_names(&catalog), ["api-1.log", "api7.log"]);
}

#[test]
fn numbered_stems_are_one_service_only_beside_the_file_without_a_number() {
    let logs =
        write_logs("api.log api1.log api2.log db1.log db2.log mq.txt mq_001.txt web.log web2.log");
    let streams = logs.open_catalog().list().streams;
    let services = streams.iter().map(|stream| stream.get_default_service());
    assert_eq!(
        Vec::from_iter(services),
        ["api", "db1", "db2", "mq", "web", "web2"]
    );
}

#[test]
fn directory_in_a_glob_stands_for_its_logs() {
    let logs = write_logs("shop/a.log shop/jobs/output shop/app.conf other/b.log");
    logs.create_symlink("link", "shop");
    for glob in ["shop", "shop/", "sh?p", "link"] {
        let catalog = logs.open_glob_catalog(&[glob]);
        assert_eq!(list_names(&catalog), ["a.log", "output"], "{glob}");
    }
}

#[test]
fn first_line_decides_about_an_ambiguous_extension() {
    let logs = write_logs("pg-2027-01-07.csv report.sh.2.gz www.example.rs");
    logs.write("deploy.sh", "#!/bin/sh\nat 03:00:00\n");
    logs.write("prices.csv", "item,price\nbolt,3\n");
    logs.write(
        "audit.csv",
        "# Audit\n\ntime,user\n2027-01-07 10:00:00,ada\n",
    );
    let catalog = logs.open_catalog();
    let mut listing = catalog.list();
    let problem = listing.problems.pop().unwrap();
    assert_eq!(problem.path, logs.get_path("audit.csv"));
    assert!(matches!(problem.error, ReadError::Ambiguous(_)));
    let content = String::from_iter(get_generations(&listing).iter().map(read_generation));
    assert_eq!(content, generate_lines(0..3));
    let catalog = logs.open_glob_catalog(&["*", "audit.csv"]);
    assert_eq!(list_names(&catalog)[0], "audit.csv");
}

#[test]
fn a_journal_or_a_tar_archive_in_a_directory_source_is_a_problem() {
    let logs = LogDirectory::new();
    let names = ["journal/user-1000.journal", "logs-2026.tar.gz"];
    logs.write(names[0], "LPKSHHRH\0\0\0\0");
    logs.write(names[1], compress_gzip("archive"));
    let problems = logs.open_catalog().list().problems;
    assert!(problems.iter().all(|problem| problem.modified.is_some()));
    let paths = Vec::from_iter(problems.into_iter().map(|problem| problem.path));
    assert_eq!(paths, names.map(|name| logs.get_path(name)));
}

#[test]
fn text_with_a_nul_byte_in_each_line_is_a_log() {
    let logs = LogDirectory::new();
    let content = generate_lines(0..60).replace("route=", "route=\0");
    logs.write("syslog", &content);
    assert_content(&logs.open_catalog(), &content);
}

#[test]
fn wrapped_archives_and_binary_logs_are_problems() {
    let lines = generate_lines(0..3);
    let mut tar = vec![0; 512];
    tar[..7].copy_from_slice(b"a.log.1");
    tar[257..263].copy_from_slice(b"ustar\0");
    let frame = zstd::encode_all(lines.as_bytes(), 1).unwrap();
    let framed = [&(frame.len() as u32).to_be_bytes()[..], &frame].concat();
    for (name, content, cause) in [
        (
            "a.log.1.gz.gz",
            compress_gzip(compress_gzip(&lines)),
            "twice",
        ),
        ("a.log.1.tgz", compress_gzip(tar), "tar"),
        ("a.json", framed, "length-prefixed"),
        ("a.journal", b"LPKSHHRH\0\0\0\0".to_vec(), "journal"),
    ] {
        let logs = LogDirectory::new();
        logs.write(name, content);
        let listing = logs.open_glob_catalog(&["a.*"]).list();
        assert!(listing.streams.is_empty(), "{name}");
        assert_eq!(listing.problems[0].path, logs.get_path(name));
        assert!(listing.problems[0].error.to_string().contains(cause));
    }
}

#[test]
fn equal_files_are_copies_only_if_their_lines_have_dates() {
    let daily_output = "04:00:00 WARN quota exceeded\n";
    let now = SystemTime::now();
    let write_time = jiff::Timestamp::try_from(now - Duration::from_secs(2 * 86_400)).unwrap();
    for (content, expected_count) in [
        (daily_output.to_owned(), 3),
        (daily_output.repeat(200), 3),
        ("quota exceeded\n".repeat(200), 3),
        (
            jiff::tz::TimeZone::system()
                .to_datetime(write_time)
                .strftime("%b %e %T WARN quota exceeded\n")
                .to_string(),
            1,
        ),
        (format!("{write_time} WARN quota exceeded\n"), 1),
    ] {
        let logs = LogDirectory::new();
        for (age_days, name) in (0..).zip(["job.log", "job.log-20270107", "job.log-20270106"]) {
            logs.write(name, &content);
            let modified = now - Duration::from_secs(age_days * 86_400);
            let file = File::open(logs.get_path(name)).unwrap();
            file.set_modified(modified).unwrap();
        }
        assert_content(&logs.open_catalog(), &content.repeat(expected_count));
    }
}

#[test]
fn a_brotli_web_asset_in_a_directory_source_is_no_problem() {
    for (name, expected_count) in [("main.js.br", 0), ("main.css.br", 0), ("syslog.br", 1)] {
        let logs = LogDirectory::new();
        logs.write(name, Vec::from_iter(1..=255u8).repeat(4));
        assert_eq!(
            logs.open_catalog().list().problems.len(),
            expected_count,
            "{name}"
        );
    }
}

fn list_services(logs: &LogDirectory) -> Vec<String> {
    let streams = logs.open_glob_catalog(&["*.log"]).list().streams;
    Vec::from_iter(streams.iter().map(|stream| stream.get_default_service()))
}

/// As by winston's `maxsize` and `maxFiles`.
#[test]
fn counted_files_keep_their_service_after_the_first_is_deleted() {
    for max_file_count in [1, 3] {
        let logs = LogDirectory::new();
        let names = ["pay.log", "pay1.log", "pay2.log", "pay3.log", "pay4.log"];
        for (index, name) in names.iter().enumerate() {
            logs.write(name, generate_lines(index as u64..index as u64 + 1));
            if let Some(oldest_index) = index.checked_sub(max_file_count) {
                logs.remove(names[oldest_index]);
            }
            assert_eq!(list_services(&logs), ["pay"], "{name}");
        }
        logs.write("pay.log", generate_lines(9..10));
        assert_eq!(list_services(&logs), ["pay"]);
    }
}

#[test]
fn log_with_a_number_keeps_its_service_after_another_is_deleted() {
    let logs = LogDirectory::new();
    logs.write("php.log", generate_lines(0..1));
    logs.write("php7.log", generate_lines(1..2));
    assert_eq!(list_services(&logs), ["php", "php7"]);
    logs.remove("php.log");
    assert_eq!(list_services(&logs), ["php7"]);
}

/// The services in a first listing, if `pay4.log` was created `pause_seconds` after the last write to its predecessor.
/// `None` on a file system without birth times.
fn list_services_after_pause(pause_seconds: u64) -> Option<Vec<String>> {
    let logs = LogDirectory::new();
    logs.write("pay3.log.gz", compress_gzip(generate_lines(0..1)));
    logs.write("pay4.log", generate_lines(1..2));
    let birth_time = logs
        .get_path("pay4.log")
        .metadata()
        .unwrap()
        .created()
        .ok()?;
    let archive = std::fs::File::open(logs.get_path("pay3.log.gz")).unwrap();
    archive
        .set_modified(birth_time - std::time::Duration::from_secs(pause_seconds))
        .unwrap();
    Some(list_services(&logs))
}

#[test]
fn counted_files_that_were_written_in_turn_have_one_service() {
    assert!(list_services_after_pause(0).is_none_or(|services| services == ["pay"]));
}
