//! Files of which one starts the other: when they count once, when both count, and when that is flagged.

use crate::lookalikes::{BANNERS, WRITE_SECONDS, list_settled_ids, set_modified};
use crate::support::*;
use crate::undated::{OUTPUT, describe_ages, list_old_log, write_old_file};
use insitu_logfiles::{
    Catalog, CatalogConfig, CatalogSource, IdentityOptions, Repeats, SourcePaths,
};
use std::fs::File;

pub fn open_catalog(logs: &LogDirectory, repeats: Option<Repeats>, overwrites: bool) -> Catalog {
    let mut source = CatalogSource {
        identity: IdentityOptions {
            repeats,
            overwrites,
            ..IdentityOptions::default()
        },
        ..CatalogSource::new(SourcePaths::Directory(logs.get_path("")), None)
    };
    source.format.timezone = Some("UTC".into());
    let config = CatalogConfig {
        sources: vec![source],
        cache_directory: Some(logs.get_cache_path()),
        ..CatalogConfig::default()
    };
    Catalog::open(config).unwrap()
}

/// The count after a file at `name` has got the `text` that `checkout/stderr.log` has had for long.
fn count_equal_logs(name: &str, text: &str) -> String {
    let logs = LogDirectory::new();
    write_old_file(&logs, "checkout/stderr.log", text);
    let catalog = logs.open_catalog();
    list_settled_ids(&logs, &catalog);
    logs.write(name, text);
    describe_count(&catalog)
}

#[test]
fn equal_output_of_another_instance_counts_and_is_flagged_if_it_has_timestamps() {
    let banner = "option = default value\n".repeat(80);
    let recent = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() - 200_000;
    for (text, expected) in [
        (
            "commit_memory(0x0000000700000000) failed\ncannot map 4294967296 bytes\n".to_owned(),
            "2",
        ),
        (
            "cannot map 1610612736 bytes\ncannot map 2147483648 bytes\n".to_owned(),
            "2",
        ),
        ("cannot map 1431830528 bytes\n".repeat(2), "2"),
        ("cannot load account 1431830529\n".repeat(2), "2"),
        (format!("cannot load snapshot {recent}\n").repeat(2), "2"),
        (
            "{\"msg\":\"no memory\",\"bytes\":4294967296}\n".to_owned(),
            "2",
        ),
        ("{\"account\":1431830529123}\n".repeat(2), "2"),
        ("cannot read backup-20270109T120000Z.tar\n".repeat(2), "2"),
        // The parser reads a leading number in the range of epoch times as a timestamp.
        ("1431830529: no such account\n".repeat(2), "2?"),
        (
            "1431830529: no such account\n1431830531: no such account\n".to_owned(),
            "2?",
        ),
        (
            "1431830529: no such account\n1731830529: no such account\n".to_owned(),
            "2?",
        ),
        (
            "Build: 2026-12-01 10:00:00\nCommit: 2026-11-30 09:00:00\nno memory\n".to_owned(),
            "2",
        ),
        (
            "1799316061.123 started\n1799316062.456 no memory\n".to_owned(),
            "2?",
        ),
        ("{\"level\":\"info\",\"ts\":1431830529.5}\n".repeat(2), "2?"),
        (
            "Jan  7 10:01:01 started\nJan  7 10:01:02 no memory\n".to_owned(),
            "2?",
        ),
        ("20270109T120000Z no memory\n".repeat(2), "2?"),
        (
            "type=LOGIN msg=audit(1431830529.123:7): pid=1\n".repeat(2),
            "2?",
        ),
        (
            format!("{} served\n", WRITE_SECONDS - 99_999).repeat(2),
            "2?",
        ),
        ("1431830529 served\n1431830531 served\n".to_owned(), "2?"),
        (banner.clone() + &generate_lines(0..50), "2?"),
        (
            banner + "2026-03-01 10:00:00 4096 first.csv\n2026-03-02 10:00:00 4096 second.csv\n",
            "2?",
        ),
    ] {
        let count = count_equal_logs("payment/stderr.log", &text);
        assert_eq!(count, expected, "{text}");
    }
    assert_eq!(count_equal_logs("payment/stderr.log", OUTPUT), "2");
}

/// Requires that each of the `counts` of a log and its copy is 1 or flagged.
#[track_caller]
fn assert_single_or_flagged(counts: &[String]) {
    assert!(
        counts.iter().all(|count| count == "1" || count == "2?"),
        "a copy counts without a flag: [{}]",
        counts.join(", ")
    );
}

/// The counts after copies to another instance's path, of logs in which the parser finds fewer than two timestamps.
fn count_copies_with_few_timestamps(repeats: Option<Repeats>) -> [String; 4] {
    let seconds = WRITE_SECONDS - 99_999;
    [
        "{\"msg\":\"no memory\",\"time\":1799316061123}\n".to_owned(),
        "20270107100101 started\n20270107100102 no memory\n".to_owned(),
        "INFO [1431830529] no memory\n".repeat(2),
        format!("web1 {seconds} served\nweb1 {} served\n", seconds + 2),
    ]
    .map(|text| {
        let logs = LogDirectory::new();
        write_old_file(&logs, "checkout/stderr.log", &text);
        let catalog = open_catalog(&logs, repeats, false);
        list_settled_ids(&logs, &catalog);
        logs.write("payment/stderr.log", &text);
        describe_count(&catalog)
    })
}

#[test]
fn copy_with_one_timestamp_or_unparsed_ones_counts_once_or_is_flagged() {
    assert_single_or_flagged(&count_copies_with_few_timestamps(None));
}

/// The count of two equal rotations whose only line has a recent epoch time in its second column.
fn count_rotations_with_epoch_time(repeats: Option<Repeats>) -> String {
    let logs = LogDirectory::new();
    let seconds = (std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() - 60) | 1;
    for name in ["a.log.2", "a.log.1"] {
        logs.write(name, format!("web1 {seconds} served\n"));
        logs.wait_for_settled_stamps();
    }
    describe_count(&open_catalog(&logs, repeats, false))
}

#[test]
fn copy_with_an_epoch_time_inside_its_line_counts_once_or_is_flagged() {
    assert_single_or_flagged(&[count_rotations_with_epoch_time(None)]);
}

/// The count of a rotation with only `event`, written at `write_seconds`, and of a live file that starts with it.
fn count_single_event_copy(event: &str, write_seconds: u64, repeats: Option<Repeats>) -> String {
    let logs = LogDirectory::new();
    logs.write("a.log.1", event);
    set_modified(&logs, "a.log.1", write_seconds);
    logs.write("a.log", event.to_owned() + &generate_lines(0..9));
    // The modification time supplies the year of a syslog timestamp. This one is 2027-01-08T00:00:00Z.
    set_modified(&logs, "a.log", 1_799_366_400);
    describe_count(&open_catalog(&logs, repeats, false))
}

/// 2026-11-03T10:15:00Z.
const EVENT_SECONDS: u64 = 1_793_700_900;

#[test]
fn rotation_with_one_event_at_the_time_of_its_write_adds_nothing() {
    for (event, write_seconds) in [
        ("2026-11-03 10:15:00 INFO built the index\n", EVENT_SECONDS),
        ("[build] 2026-11-03 10:15:00 started\n", EVENT_SECONDS),
        (
            "10.0.0.1 - bob [03/Nov/2026:10:15:00 +0000] \"GET / HTTP/1.1\" 200 5\n",
            EVENT_SECONDS,
        ),
        ("Nov  3 10:15:00 started\n", EVENT_SECONDS),
        (&generate_lines(20..21), 1_799_280_020),
    ] {
        assert_eq!(
            count_single_event_copy(event, write_seconds, None),
            "1",
            "{event}"
        );
    }
}

/// The counts for single events whose message ends with the time of their write.
fn count_copies_with_trailing_time(repeats: Option<Repeats>) -> [String; 3] {
    [
        ("build 7 failed at 2026-11-03 10:15:00\n", EVENT_SECONDS),
        ("started at 2023-11-14 23:13:19\n", WRITE_SECONDS + 3600),
        ("started on Nov 14 22:13:19\n", WRITE_SECONDS),
    ]
    .map(|(event, write_seconds)| count_single_event_copy(event, write_seconds, repeats))
}

#[test]
fn rotation_whose_only_event_ends_with_its_time_counts_once_or_is_flagged() {
    assert_single_or_flagged(&count_copies_with_trailing_time(None));
}

#[test]
fn copy_with_one_timestamp_or_unparsed_ones_adds_nothing_if_repeats_are_copies() {
    let repeats = Some(Repeats::Copies);
    assert_eq!(count_copies_with_few_timestamps(repeats), ["1"; 4]);
    assert_eq!(count_rotations_with_epoch_time(repeats), "1");
    assert_eq!(count_copies_with_trailing_time(repeats), ["1"; 3]);
}

#[test]
fn dated_copy_under_a_rotations_name_adds_nothing_also_after_a_long_banner() {
    let text = "option = default value\n".repeat(80) + &generate_lines(0..50);
    for name in [
        "checkout/stderr.log.1",
        "checkout/stderr.log.bak",
        "store/stderr.log.7",
    ] {
        assert_eq!(count_equal_logs(name, &text), "1", "{name}");
    }
}

#[test]
fn dated_copy_under_another_name_is_flagged_until_its_source_is_gone_or_differs() {
    for operation in ["compress", "rename", "remove", "append"] {
        let logs = LogDirectory::new();
        write_old_file(&logs, "app.log", generate_lines(0..20));
        let catalog = logs.open_catalog();
        let ids = list_settled_ids(&logs, &catalog);
        logs.copy("app.log", "incident.log");
        logs.copy("app.log", "saved.log");
        assert_eq!(describe_count(&catalog), "3?");
        drop(catalog);
        for (name, index) in ["app.log", "incident.log", "saved.log"]
            .into_iter()
            .zip(20..)
        {
            match operation {
                "compress" => logs.compress(name, &format!("{name}.1.gz")),
                "rename" => logs.rename(name, &format!("kept-{name}")),
                "append" => logs.append(name, generate_lines(index..index + 1)),
                _ if name == "app.log" => logs.remove(name),
                _ => {}
            }
        }
        let catalog = logs.open_catalog();
        let expected = match operation {
            "remove" => "2?",
            "append" => "3",
            _ => "3?",
        };
        for _ in 0..2 {
            assert_eq!(describe_count(&catalog), expected, "{operation}");
        }
        assert!(list_ids(&catalog).contains(&ids[0]), "{operation}");
    }
}

#[test]
fn dated_copy_under_another_name_is_flagged_after_only_it_or_its_source_is_compressed() {
    for name in ["app.log", "incident.log"] {
        let logs = LogDirectory::new();
        write_old_file(&logs, "app.log", generate_lines(0..20));
        let catalog = logs.open_catalog();
        list_settled_ids(&logs, &catalog);
        logs.copy("app.log", "incident.log");
        assert_eq!(describe_count(&catalog), "2?");
        let mut ids = list_ids(&catalog);
        ids.sort();
        logs.compress(name, &format!("{name}.1.gz"));
        for _ in 0..2 {
            assert_eq!(describe_count(&catalog), "2?", "{name}");
        }
        let mut later_ids = list_ids(&catalog);
        later_ids.sort();
        assert_eq!(later_ids, ids, "{name}");
    }
}

#[test]
fn undated_copy_under_another_name_is_flagged_if_its_source_grew_slowly_or_has_its_time() {
    for preserves_time in [false, true] {
        let (logs, catalog) = list_old_log("job.log");
        if preserves_time {
            logs.write("job.log", OUTPUT);
            set_precise_time(&logs, "job.log");
        } else {
            logs.append("job.log", OUTPUT);
        }
        list_settled_ids(&logs, &catalog);
        // A copy that takes over a second, as on a busy machine, passes for a logger.
        let start = std::time::Instant::now();
        logs.copy("job.log", "incident.log");
        let is_prompt = start.elapsed().as_millis() < 900;
        if preserves_time {
            set_precise_time(&logs, "incident.log");
        }
        assert!(
            describe_count(&catalog) == "2?" || !is_prompt,
            "{preserves_time}"
        );
    }
}

fn set_precise_time(logs: &LogDirectory, name: &str) {
    let time = std::time::UNIX_EPOCH + std::time::Duration::new(WRITE_SECONDS, 123_456_789);
    File::open(logs.get_path(name))
        .unwrap()
        .set_modified(time)
        .unwrap();
}

#[test]
fn rotation_with_only_a_banner_counts_unless_that_has_the_time_of_its_write() {
    let banners = BANNERS.into_iter().chain([
        "licensed until 2028-11-03 10:15:00\n",
        "Release of Nov  3 10:15:00 2022\nready\n",
        "2026-11-03 10:15:00 is the date of this release\n",
        "{\"time\":\"2026-11-03T10:15:00Z\",\"msg\":\"release 4.2\"}\n",
    ]);
    let events = [
        "2023-11-14T22:13:19Z started\n",
        "{\"ts\":1699999999.5,\"msg\":\"started\"}\n",
    ];
    for text in banners.chain(events) {
        for padding in [0, 80] {
            let logs = LogDirectory::new();
            let start = text.to_owned() + &"option = default value\n".repeat(padding);
            write_old_file(&logs, "a.log.1", &start);
            logs.write("a.log", start + &generate_lines(0..9));
            let count = describe_count(&logs.open_catalog());
            match (
                events.contains(&text),
                text.lines().filter(|it| it.contains(':')).count(),
            ) {
                (true, _) => assert_eq!(count, "1", "{text}"),
                (false, 1) => assert_eq!(count, "2", "{text}"),
                (false, _) => assert!(count.starts_with('2'), "{text}"),
            }
        }
    }
}

#[test]
fn report_with_old_dates_that_a_later_run_repeats_is_flagged() {
    let logs = LogDirectory::new();
    let report = "2021-03-01 10:00:00 4096 first.csv\n2021-03-02 10:00:00 4096 second.csv\n";
    write_old_file(&logs, "job.log.1", report);
    logs.write("job.log", report);
    assert_eq!(describe_count(&logs.open_catalog()), "2?");
}

#[test]
fn undecidable_pair_is_flagged_until_repeats_decides_it() {
    for (old_name, new_name) in [("job.log.1", "old/job.log.1"), ("job.log.1", "job.log.2")] {
        for text in [OUTPUT.to_owned(), OUTPUT.repeat(10_000)] {
            let logs = LogDirectory::new();
            write_old_file(&logs, old_name, &text);
            logs.write(new_name, &text);
            for (repeats, expected) in [
                (None, "2?"),
                (Some(Repeats::Copies), "1"),
                (Some(Repeats::Runs), "2"),
                (None, "2?"),
            ] {
                for _ in 0..2 {
                    let count = describe_count(&open_catalog(&logs, repeats, false));
                    assert_eq!(count, expected, "{new_name}, {repeats:?}");
                }
            }
        }
    }
}

#[test]
fn replaced_log_is_flagged_until_repeats_decides_it() {
    for (repeats, expected) in [
        (None, "new flagged"),
        (Some(Repeats::Copies), "old"),
        (Some(Repeats::Runs), "new"),
    ] {
        let logs = LogDirectory::new();
        write_old_file(&logs, "job.log", OUTPUT);
        describe_ages(&logs, &open_catalog(&logs, repeats, false));
        logs.copy("job.log", ".edited");
        logs.rename(".edited", "job.log");
        for _ in 0..2 {
            assert_eq!(
                describe_ages(&logs, &open_catalog(&logs, repeats, false)),
                expected
            );
        }
    }
}

#[test]
fn first_undated_copy_in_an_olddir_elsewhere_is_flagged_and_later_ones_add_nothing() {
    let (logs, text) = (LogDirectory::new(), OUTPUT.repeat(10_000));
    let catalog = logs.open_catalog();
    for (number, expected) in [(1, "2?"), (2, "2")] {
        logs.write("live/app.log", format!("run {number}\n{text}"));
        let mut ids = list_settled_ids(&logs, &catalog);
        let name = format!("store/app.log-2027010{number}");
        logs.write(&name, format!("run {number}\n{}", &text[..4096]));
        assert_eq!(describe_count(&catalog), expected);
        logs.append(&name, &text[4096..]);
        assert_eq!(describe_count(&catalog), expected);
        logs.write("live/app.log", "");
        let mut later_ids = list_ids(&catalog);
        ids.sort();
        later_ids.sort();
        assert_eq!(later_ids, ids);
    }
}

/// Without `overwrites`, this is the assumption that a file which keeps its bytes and grows was appended to.
#[test]
fn longer_output_that_is_rewritten_in_place_has_a_new_time_with_overwrites() {
    for (overwrites, expected) in [(true, "new"), (false, "old")] {
        let logs = LogDirectory::new();
        write_old_file(&logs, "job.log", OUTPUT);
        let catalog = open_catalog(&logs, None, overwrites);
        assert_eq!(describe_ages(&logs, &catalog), "old");
        logs.write("job.log", OUTPUT.to_owned() + "retry failed\n");
        assert_eq!(describe_ages(&logs, &catalog), expected);
        let ids = list_ids(&catalog);
        logs.rename("job.log", "job.log.1");
        assert_eq!(list_ids(&catalog), ids);
    }
}

#[test]
fn edit_between_the_samples_of_a_growing_file_invalidates_its_marks_with_overwrites() {
    let (logs, content) = (LogDirectory::new(), generate_lines(0..3000));
    logs.write("a.log", &content);
    let catalog = open_catalog(&logs, None, true);
    let listed = list_generations(&catalog).remove(0);
    let mark = listed
        .open_reader()
        .create_mark(content.len() as u64)
        .unwrap();
    logs.write(
        "a.log",
        content.replace("line=1500 ", "line=XXXX ") + "done\n",
    );
    let edited = list_generations(&catalog).remove(0);
    assert!(edited.id != listed.id && !edited.has_mark(&mark));
}

/// The assumption that a modification time is that of a write.
#[test]
fn new_modification_time_alone_is_another_run_of_a_live_file_but_not_of_a_rotation() {
    for (name, expected) in [("job.log", "new"), ("job.log.1", "old")] {
        let (logs, catalog) = list_old_log(name);
        set_modified(
            &logs,
            name,
            std::time::UNIX_EPOCH.elapsed().unwrap().as_secs() + 1,
        );
        assert_eq!(describe_ages(&logs, &catalog), expected);
    }
}

#[test]
fn log_is_no_copy_of_a_banner_that_is_truncated_after_a_listing() {
    let (logs, catalog) = list_old_log("job.log");
    logs.write("busy.log", OUTPUT.to_owned() + &generate_lines(0..2));
    assert_eq!(describe_count(&catalog), "2");
    logs.write("job.log", "");
    assert_eq!(describe_ages(&logs, &catalog), "new");
}

#[test]
fn undated_archive_under_a_new_name_is_flagged() {
    let (logs, catalog) = list_old_log("job.log");
    logs.write("incident.log.gz", compress_gzip(OUTPUT));
    assert_eq!(describe_count(&catalog), "2?");
}

#[test]
fn copy_that_outgrows_its_supposed_source_does_not_hide_it() {
    let logs = LogDirectory::new();
    write_old_file(&logs, "job.log", OUTPUT);
    let catalog = logs.open_catalog();
    let ids = list_settled_ids(&logs, &catalog);
    logs.write("job.log.1", OUTPUT);
    assert_eq!(list_ids(&catalog), ids);
    logs.append("job.log.1", "done\n");
    assert_eq!(describe_count(&catalog), "2?");
    assert_eq!(list_ids(&catalog).last(), ids.last());
}

#[test]
fn copy_is_flagged_among_many_logs_with_its_banner() {
    for (stream_count, rotation_count) in [(40, 1), (1, 40)] {
        let logs = LogDirectory::new();
        for index in 0..stream_count * rotation_count {
            let text =
                "option = default value\n".repeat(80) + &generate_lines(index * 5..index * 5 + 5);
            write_old_file(
                &logs,
                &format!(
                    "{}x/a.log.{}",
                    index % stream_count,
                    1 + index / stream_count
                ),
                text,
            );
        }
        let catalog = logs.open_catalog();
        assert_eq!(describe_count(&catalog), "40");
        logs.copy("0x/a.log.1", "incident.log");
        logs.append("0x/a.log.1", generate_lines(1000..1001));
        assert_eq!(describe_count(&catalog), "41?");
    }
}

/// As by logrotate's `copy` into an `olddir`, soon after the log's start.
#[test]
fn prompt_copy_in_an_olddir_elsewhere_is_no_other_instance() {
    let (logs, now) = (LogDirectory::new(), jiff::Timestamp::now());
    let earlier = jiff::Timestamp::from_microsecond(now.as_microsecond() - 50_000).unwrap();
    logs.write("live/app.log", format!("{earlier} first\n{now} second\n"));
    logs.wait_for_settled_stamps();
    logs.copy("live/app.log", "store/app.log.1");
    logs.wait_for_settled_stamps();
    logs.append(
        "live/app.log",
        format!("{} third\n", jiff::Timestamp::now()),
    );
    assert_ne!(describe_count(&logs.open_catalog()), "2");
}

#[test]
fn prompt_archive_of_a_listed_log_that_has_grown_is_flagged() {
    let logs = LogDirectory::new();
    logs.write("live/app.log", OUTPUT);
    let catalog = logs.open_catalog();
    list_settled_ids(&logs, &catalog);
    logs.write("store/app.log.1.gz", compress_gzip(OUTPUT));
    logs.append("live/app.log", "done\n");
    assert_eq!(describe_count(&catalog), "2?");
}

/// As by logrotate's `copy` with `delaycompress`.
#[test]
fn archive_of_a_known_copy_adds_nothing() {
    let (logs, catalog) = list_old_log("job.log");
    logs.copy("job.log", "job.log.1");
    assert_eq!(describe_ages(&logs, &catalog), "old");
    logs.append("job.log", "done\n");
    let modified = logs.get_path("job.log.1").metadata().unwrap().modified();
    logs.compress("job.log.1", "job.log.2.gz");
    let archive = File::open(logs.get_path("job.log.2.gz")).unwrap();
    archive.set_modified(modified.unwrap()).unwrap();
    logs.copy("job.log", "job.log.1");
    assert_eq!(describe_ages(&logs, &catalog), "old");
}

/// As by logrotate's `copy`, within the tolerance for birth times.
#[test]
fn prompt_copy_of_a_log_that_has_grown_is_flagged_in_the_first_listing() {
    let logs = LogDirectory::new();
    logs.write("job.log", OUTPUT);
    logs.wait_for_settled_stamps();
    logs.copy("job.log", "job.log.1");
    logs.wait_for_settled_stamps();
    logs.append("job.log", "done\n");
    assert_eq!(describe_count(&logs.open_catalog()), "2?");
}

#[test]
fn copy_of_old_events_that_ends_inside_a_line_adds_nothing() {
    let (logs, content) = (LogDirectory::new(), generate_lines(0..50));
    write_old_file(&logs, "a.log.1", &content[..content.len() - 10]);
    logs.write("a.log", content);
    assert_eq!(describe_count(&logs.open_catalog()), "1");
}

#[test]
fn copy_during_an_outage_is_flagged_among_many_logs_with_its_banner() {
    let logs = LogDirectory::new();
    for index in 0..40 {
        let text =
            "option = default value\n".repeat(80) + &generate_lines(index * 5..index * 5 + 5);
        write_old_file(&logs, &format!("{index}x/a.log"), text);
    }
    logs.open_catalog().list();
    logs.copy("0x/a.log", "incident.log");
    logs.append("0x/a.log", generate_lines(1000..1001));
    assert_eq!(
        describe_count(&logs.open_catalog()),
        "41?",
        "the copy is not compared with its source"
    );
}

#[test]
fn copy_before_the_first_listing_is_flagged_among_many_logs_with_its_banner() {
    let logs = LogDirectory::new();
    for index in 0..40 {
        let text =
            "option = default value\n".repeat(80) + &generate_lines(index * 5..index * 5 + 5);
        logs.write(&format!("{index}x/a.log"), text);
    }
    // Files that are created within a second pass for two loggers' outputs.
    std::thread::sleep(std::time::Duration::from_millis(1100));
    logs.copy("0x/a.log", "incident.log");
    logs.append("0x/a.log", generate_lines(1000..1001));
    assert_eq!(
        describe_count(&logs.open_catalog()),
        "41?",
        "the copy is not compared with its source"
    );
}

#[test]
fn copy_before_the_first_listing_is_flagged_among_short_and_idle_logs_with_its_banner() {
    let logs = LogDirectory::new();
    let banner = "option = default value\n".repeat(80);
    for index in 0..80 {
        let text = banner.clone() + &generate_lines(index * 2..index * 2 + index % 2 * 2);
        write_old_file(&logs, &format!("{index}x/a.log"), text);
    }
    std::thread::sleep(std::time::Duration::from_millis(1100));
    logs.copy("79x/a.log", "incident.log");
    logs.append("79x/a.log", generate_lines(1000..1001));
    assert_eq!(describe_count(&logs.open_catalog()), "81?");
}

#[test]
fn copy_of_one_old_record_is_flagged() {
    let event = "2023-01-05T10:00:00Z ERROR no memory\n  at main\n";
    for name in ["b.log", "a.log.1"] {
        let logs = LogDirectory::new();
        write_old_file(&logs, "a.log.2", event);
        std::thread::sleep(std::time::Duration::from_millis(1100));
        logs.copy("a.log.2", name);
        assert_eq!(describe_count(&logs.open_catalog()), "2?", "{name}");
    }
}

/// As by two runs of `copytruncate` within the tolerance for birth times, of which the second is unfinished.
#[test]
fn earlier_rotation_proves_no_truncation_after_a_copy() {
    let logs = LogDirectory::new();
    logs.write("a.log", generate_lines(0..10));
    logs.wait_for_settled_stamps();
    logs.copy("a.log", "a.log.2");
    logs.write("a.log", generate_lines(10..20));
    logs.copy("a.log", "a.log.1");
    logs.append("a.log", generate_lines(20..30));
    logs.mark_written_later("a.log");
    assert_eq!(describe_count(&logs.open_catalog()), "2");
}
