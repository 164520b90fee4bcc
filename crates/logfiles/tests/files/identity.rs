//! Content under names that are no rotation's, and files that only look alike.

use crate::support::*;
use insitu_logfiles::ReadError;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::{Duration, SystemTime};

fn write_log(name: &str, content: &str) -> LogDirectory {
    let logs = LogDirectory::new();
    logs.write(name, content);
    logs.wait_for_settled_stamps();
    logs
}

#[test]
fn numbered_archive_is_read_at_each_step_of_its_compression() {
    let content = generate_lines(0..100);
    let logs = write_log("app.log", &content);
    let catalog = logs.open_glob_catalog(&["app.log"]);
    let ids = list_ids(&catalog);
    logs.rename("app.log", "app-1.log");
    assert_eq!(list_ids(&catalog), ids);
    logs.write("app-1.log.gz", &compress_gzip(&content)[..500]);
    assert_content(&logs.open_glob_catalog(&["app.log"]), &content);
}

#[test]
fn copy_in_another_stream_adds_nothing_and_takes_over_the_id() {
    for (source, copy) in [
        ("app/a.log.tmp", "history/a.log.1"),
        ("messages", "messages-202701"),
    ] {
        let logs = write_log(source, &generate_lines(0..100));
        let catalog = logs.open_catalog();
        let ids = list_ids(&catalog);
        logs.copy(source, copy);
        assert_eq!(list_ids(&catalog), ids);
        logs.write(source, "");
        assert_eq!(list_ids(&catalog), ids);
    }
}

#[test]
fn file_keeps_its_id_under_any_name() {
    let logs = write_log("current", "no timestamp\n");
    logs.write("attic/empty", "");
    let catalog = logs.open_catalog();
    let ids = list_ids(&catalog);
    logs.rename("current", "attic/@4000.s");
    assert_eq!(list_ids(&catalog), ids);
}

#[test]
fn deleted_file_is_not_read_from_one_with_its_banner() {
    let logs = write_log("a.log", &generate_lines(0..2000));
    logs.write("b.log", generate_lines(0..20) + &generate_lines(50..60));
    let catalog = logs.open_catalog();
    let listed = list_generations(&catalog).remove(0);
    logs.remove("a.log");
    assert_eq!(
        read_until_error(&listed),
        (Vec::new(), Some(ReadError::Gone))
    );
}

#[test]
fn stem_that_ends_in_a_digit_has_numbered_rotations() {
    for name in ["web1.1.log", "web1-1.log.gz", "archive/web1-1.log.gz"] {
        let logs = write_log("web1.log", &generate_lines(1..2));
        logs.write(name, compress_gzip(generate_lines(0..1)));
        assert_content(
            &logs.open_glob_catalog(&["web1.log"]),
            &generate_lines(0..2),
        );
    }
}

#[test]
fn rewritten_output_has_a_new_write_time() {
    let logs = write_log("job.log", "backup failed\n");
    let yesterday = SystemTime::now() - Duration::from_secs(86_400);
    File::open(logs.get_path("job.log"))
        .unwrap()
        .set_modified(yesterday)
        .unwrap();
    let catalog = logs.open_catalog();
    catalog.list();
    logs.write("job.log", "backup failed\n");
    let file = list_generations(&catalog).remove(0);
    assert_eq!(file.write_history.get_write_time(0), file.modified);
}

#[test]
fn lines_after_old_padding_are_listed() {
    let logs = write_log("a.log", &generate_lines(0..10));
    let file = File::options()
        .write(true)
        .open(logs.get_path("a.log"))
        .unwrap();
    file.set_len(2 << 20).unwrap();
    let catalog = logs.open_catalog();
    catalog.list();
    file.write_all_at(b"line\n", 1 << 20).unwrap();
    assert_eq!(list_generations(&catalog)[0].length, Some((1 << 20) + 5));
}

#[test]
fn archive_is_read_while_it_is_extracted() {
    let (logs, content) = (LogDirectory::new(), generate_lines(0..10_000));
    logs.write("a.log.1.gz", compress_gzip(&content));
    logs.wait_for_settled_stamps();
    logs.write("a.log.1", &content[..500_000]);
    assert_content(&logs.open_catalog(), &content);
}

#[test]
fn earlier_job_output_in_an_olddir_hides_nothing() {
    let logs = write_log("history/job.log.1", "04:00:00 start\n04:00:00 end\n");
    logs.write("app/job.log", "04:00:00 start\n");
    assert_eq!(list_names(&logs.open_catalog()), ["job.log", "job.log.1"]);
}

#[test]
fn file_that_differs_between_the_samples_is_no_copy() {
    let content = generate_lines(0..3000);
    let logs = write_log("a.log.bak", &content);
    logs.write("a.log", content.replace("line=1500 ", "line=XXXX "));
    assert_eq!(list_names(&logs.open_catalog()), ["a.log.bak", "a.log"]);
}

#[test]
fn recreated_output_with_more_text_has_a_new_write_time() {
    let logs = write_log("job.log", "backup failed\n");
    let catalog = logs.open_catalog();
    let yesterday = SystemTime::now() - Duration::from_secs(86_400);
    let file = File::open(logs.get_path("job.log"));
    file.unwrap().set_modified(yesterday).unwrap();
    logs.wait_for_settled_stamps();
    catalog.list();
    logs.remove("job.log");
    logs.write("job.log", "backup failed\nretry failed\n");
    let file = list_generations(&catalog).remove(0);
    assert_eq!(file.write_history.get_write_time(0), file.modified);
}

#[test]
fn lines_between_long_holes_are_listed() {
    let logs = write_log("a.log", "");
    let file = File::options().write(true).open(logs.get_path("a.log"));
    let file = file.unwrap();
    file.write_all_at(b"first\n", 300_000_000).unwrap();
    file.write_all_at(b"second\n", 900_000_000).unwrap();
    assert_eq!(list_generations(&logs.open_catalog())[0].start, 300_000_000);
}

/// As `rsync -t` updates it.
#[test]
fn longer_copy_that_replaces_an_undated_log_keeps_its_id() {
    let logs = write_log("job.log", "started\n");
    let catalog = logs.open_catalog();
    let ids = list_ids(&catalog);
    let source_time = SystemTime::now();
    logs.write(".job.log.part", "");
    logs.wait_for_settled_stamps();
    logs.write(".job.log.new", "started\nfinished\n");
    let file = File::open(logs.get_path(".job.log.new"));
    file.unwrap().set_modified(source_time).unwrap();
    logs.rename(".job.log.new", "job.log");
    assert_eq!(list_ids(&catalog), ids);
}

#[test]
fn copy_with_a_derived_name_adds_nothing_in_the_first_listing() {
    let logs = write_log("messages", &generate_lines(0..100));
    std::thread::sleep(Duration::from_millis(1100));
    logs.copy("messages", "messages-202701");
    logs.append("messages", generate_lines(100..101));
    let catalog = logs.open_catalog();
    for _ in 0..2 {
        assert_eq!(list_names(&catalog), ["messages"]);
    }
}

#[test]
fn numbered_rotation_is_still_read_after_a_restart() {
    let logs = write_log("app.log", &generate_lines(0..10));
    logs.open_glob_catalog(&["app.log"]).list();
    logs.rename("app.log", "app-1.log");
    logs.write("app.log", generate_lines(10..20));
    for _ in 0..2 {
        assert_content(
            &logs.open_glob_catalog(&["app.log"]),
            &generate_lines(0..20),
        );
    }
}

#[test]
fn target_of_a_symlink_has_rotations_of_every_kind() {
    for name in [
        "app-1.log.gz",
        "app1.log",
        "old/app.log.1",
        "attic/app.log.1",
    ] {
        let logs = write_log("target/app.log", &generate_lines(1..2));
        logs.write(
            &format!("target/{name}"),
            compress_gzip(generate_lines(0..1)),
        );
        logs.write("target/other.log", generate_lines(2..3));
        logs.create_symlink("links/current.log", "../target/app.log");
        assert_content(
            &logs.open_glob_catalog(&["links/*.log"]),
            &generate_lines(0..2),
        );
    }
}
