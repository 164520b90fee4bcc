//! The store on a host in trouble: a full or read-only disk, an unmount, and files that change under it.

use crate::indexer::{Node, create_content};
use crate::support::*;
use insitu_model::coverage::GapReason;
use insitu_model::store::{LogStore, Work};
use insitu_query::time::Window;
use insitu_storage::{Store, open_store};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

/// Whether the calling test may mount. If not, runs it in a process with its own mount namespace.
fn enter_mount_namespace() -> bool {
    const VARIABLE: &str = "INSITU_TEST_IN_MOUNT_NAMESPACE";
    if std::env::var_os(VARIABLE).is_some() {
        return true;
    }
    let unshare = || {
        let mut command = Command::new("unshare");
        command
            .args(["--map-root-user", "--mount"])
            .env(VARIABLE, "1");
        command
    };
    if !unshare()
        .arg("true")
        .status()
        .is_ok_and(|status| status.success())
    {
        eprintln!("skipped: cannot create a mount namespace");
        return false;
    }
    let test_name = std::thread::current().name().unwrap().to_owned();
    let test_binary = std::env::current_exe().unwrap();
    let output = unshare()
        .arg(test_binary)
        .args(["--exact", &test_name])
        .output()
        .unwrap();
    let stdout = String::from_utf8_lossy(&output.stdout);
    assert!(stdout.contains("1 passed"), "{stdout}");
    false
}

fn mount_tmpfs(path: &Path, options: &str) {
    fs::create_dir_all(path).unwrap();
    let status = Command::new("mount")
        .args(["-t", "tmpfs", "-o", options, "tmpfs"])
        .arg(path)
        .status();
    assert!(status.unwrap().success());
}

fn measure_free_bytes(path: &Path) -> u64 {
    let statistics = rustix::fs::statvfs(path).unwrap();
    statistics.f_bavail * statistics.f_frsize
}

/// The files below `directory` that this process has open, also deleted ones.
fn list_open_files(directory: &Path) -> Vec<PathBuf> {
    let links = fs::read_dir("/proc/self/fd").unwrap();
    let targets = links.filter_map(|entry| fs::read_link(entry.ok()?.path()).ok());
    targets
        .filter(|target| target.starts_with(directory))
        .collect()
}

fn has_notice(store: &dyn LogStore, text: &str) -> bool {
    store
        .get_status()
        .notices
        .iter()
        .any(|notice| notice.contains(text))
}

/// Overwrites the `retrying` of a line in the middle of the file, and appends one line.
fn redact_and_append(path: &Path) {
    let content = fs::read(path).unwrap();
    let middle = content.len() / 2;
    let offset = middle + memchr::memmem::find(&content[middle..], b"retrying").unwrap();
    let file = File::options().write(true).open(path).unwrap();
    file.write_all_at(&create_content(1..2), content.len() as u64)
        .unwrap();
    file.write_all_at(b"REDACTED", offset as u64).unwrap();
}

#[test]
fn edit_in_place_leaves_the_index_once_the_file_has_stopped_even_across_a_restart() {
    let node = Node::new(30_000);
    let path = node.logs.join("app.log");
    let store = node.open();
    redact_and_append(&path);
    wait_until(|| count_matches(&*store, "retrying") == (599, 0));
    drop(store);
    redact_and_append(&path);
    let store = node.open();
    wait_until(|| count_matches(&*store, "retrying") == (598, 0));
    assert_eq!(count_matches(&*store, "redacted").0, 2);
}

#[test]
fn edit_in_place_leaves_the_index_of_a_file_that_keeps_growing() {
    let node = Node::new(30_000);
    let path = node.logs.join("app.log");
    let store = node.open();
    redact_and_append(&path);
    let mut file = File::options().append(true).open(&path).unwrap();
    wait_until(|| {
        file.write_all(&create_content(1..2)).unwrap();
        count_matches(&*store, "retrying").0 == 599
    });
}

#[test]
fn recheck_keeps_the_merged_segments_of_unchanged_content() {
    let mut node = Node::new(60_000);
    // The rate makes slices of 4 MiB, whose merge combines their checksums.
    node.index.backfill_bytes_per_second = Some(4 << 20);
    fs::remove_file(node.logs.join("app.log")).unwrap();
    let path = node.logs.join("app.log.gz");
    write_log(&path, &create_content(0..60_000));
    let store = node.open();
    let segments = list_segments(&node.index.directory);
    File::open(&path)
        .unwrap()
        .set_modified(std::time::SystemTime::now())
        .unwrap();
    std::thread::sleep(Duration::from_secs(5));
    assert!(segments.iter().all(|path| path.exists()));
    assert_eq!(count_matches(&*store, "retrying"), (1_200, 0));
}

#[test]
fn edit_just_before_a_compression_leaves_the_index() {
    let node = Node::new(30_000);
    drop(node.open());
    let content = String::from_utf8(create_content(0..30_000)).unwrap();
    let edited = content.replace("o-10105007", "o-XXXXXXXX");
    write_log(&node.logs.join("app.log.1.gz"), edited.as_bytes());
    fs::remove_file(node.logs.join("app.log")).unwrap();
    let store = node.open();
    wait_until(|| count_matches(&*store, "xxxxxxxx").0 == 1);
}

#[test]
fn file_whose_format_could_not_be_read_is_a_gap() {
    const VARIABLE: &str = "INSITU_TEST_IN_OWN_PROCESS";
    if std::env::var_os(VARIABLE).is_none() {
        let output = Command::new(std::env::current_exe().unwrap())
            .args(["--exact", std::thread::current().name().unwrap()])
            .env(VARIABLE, "1")
            .output()
            .unwrap();
        let stdout = String::from_utf8_lossy(&output.stdout);
        return assert!(stdout.contains(" 1 passed"), "{stdout}");
    }
    let node = Node::new(0);
    let path = node.logs.join("app.log");
    write_log(
        &path,
        b"#Fields: date time sc-status\n2027-01-07 10:00:00 500\n",
    );
    let is_settled = |path| insitu_logfiles::Stamp::read(path).unwrap().is_settled();
    wait_until(|| is_settled(&path) && is_settled(&node.logs));
    let store = open_scanning(&node.logs);
    // Lists the file without reading its format.
    store.list_stream_identities();
    let limit = getrlimit(Resource::Nofile);
    setrlimit(
        Resource::Nofile,
        Rlimit {
            current: Some(3),
            ..limit
        },
    )
    .unwrap();
    let snapshot = store.open_snapshot(Arc::default());
    setrlimit(Resource::Nofile, limit).unwrap();
    assert_eq!(
        find_lines(&*snapshot, "not sc-status:500", Window::ALL, 0).0,
        0
    );
    let gaps = snapshot.get_report(Window::ALL).gaps;
    assert!(gaps.iter().any(|gap| gap.reason == GapReason::Unreadable));
    assert_eq!(count_matches(&*store, "sc-status:500").0, 1);
}

#[test]
fn edited_archive_is_indexed_again() {
    let node = Node::new(0);
    let content = String::from_utf8(create_content(0..30_000)).unwrap();
    write_log(&node.logs.join("app.log.1.gz"), content.as_bytes());
    let store = node.open();
    let edited = content.replace("o-10105007", "o-XXXXXXXX");
    let edited_path = node.index.directory.with_file_name("edited.gz");
    write_log(&edited_path, edited.as_bytes());
    fs::rename(edited_path, node.logs.join("app.log.1.gz")).unwrap();
    assert_eq!(count_matches(&*store, "xxxxxxxx").0, 1);
}

#[test]
fn archive_that_is_finished_during_its_backfill_is_indexed_whole() {
    let mut node = Node::new(0);
    node.index.backfill_bytes_per_second = Some(2 << 20);
    let path = node.logs.join("app.log.1.gz");
    write_log(&path, &create_content(0..80_000));
    let archive = fs::read(&path).unwrap();
    let (first_half, second_half) = archive.split_at(archive.len() / 2);
    fs::write(&path, first_half).unwrap();
    let store = open_store(create_config(&node.logs, Some(node.index.clone()))).unwrap();
    wait_until(|| !list_segments(&node.index.directory).is_empty());
    File::options()
        .append(true)
        .open(&path)
        .unwrap()
        .write_all(second_half)
        .unwrap();
    wait_until_indexed(&*store);
    assert_eq!(count_matches(&*store, "retrying"), (1_600, 0));
    assert_eq!(store.get_status().notices, [""; 0]);
}

#[test]
fn deleted_index_is_closed_and_built_again() {
    let node = Node::new(5_000);
    let store = node.open();
    list_segments(&node.index.directory)
        .iter()
        .for_each(|path| fs::remove_file(path).unwrap());
    wait_until(|| {
        list_open_files(&node.index.directory)
            .iter()
            .all(|path| path.exists())
    });
    wait_until(|| count_matches(&*store, "retrying") == (100, 0));
}

#[test]
fn full_disk_takes_the_oldest_segments_and_closes_the_logs() {
    if !enter_mount_namespace() {
        return;
    }
    let mut node = Node::new(0);
    let volume = node.index.directory.clone();
    mount_tmpfs(&volume, "size=16m");
    node.index.min_free_bytes = 4 << 20;
    node.index.backfill_bytes_per_second = Some(1 << 20);
    write_log(&node.logs.join("app.log.1.gz"), &create_content(0..200_000));
    let store = open_store(create_config(&node.logs, Some(node.index.clone()))).unwrap();
    wait_until(|| list_segments(&volume).len() >= 4);
    let filler = File::create(volume.join("filler")).unwrap();
    let mut filler_length = 0;
    let mut leave_free = |free_bytes| {
        let length = measure_free_bytes(&volume) - free_bytes;
        filler
            .write_all_at(&vec![1; length as usize], filler_length)
            .unwrap();
        filler_length += length;
    };
    leave_free(3 << 20);
    wait_until(|| has_notice(&*store, "indexing is paused"));
    wait_until(|| list_open_files(&node.logs).is_empty());

    let segments = list_segments(&volume);
    leave_free((2 << 20) - 4096);
    wait_until(|| measure_free_bytes(&volume) >= 2 << 20);
    assert_eq!(list_segments(&volume), segments[1..]);
    leave_free(0);
    wait_until(|| list_segments(&volume).is_empty());
    assert_eq!(count_matches(&*store, "retrying").0, 4_000);
}

#[test]
fn store_opens_on_a_read_only_disk_and_indexes_once_it_is_writable() {
    if !enter_mount_namespace() {
        return;
    }
    let mut node = Node::new(5_000);
    let volume = node.index.directory.clone();
    mount_tmpfs(&volume, "ro");
    node.index.directory.push("index");
    let store = node.open();
    assert!(has_notice(&*store, "Read-only file system"));
    assert_eq!(count_matches(&*store, "retrying").0, 100);
    mount_tmpfs(&volume, "remount,rw");
    wait_until(|| count_matches(&*store, "retrying") == (100, 0));
}

#[test]
fn fetch_from_an_archive_without_checkpoints_reports_progress() {
    let node = Node::new(0);
    // A frame with a window of 16 MiB gets no checkpoints.
    let mut encoder = zstd::Encoder::new(Vec::new(), 1).unwrap();
    encoder.window_log(24).unwrap();
    encoder.write_all(&create_content(0..600_000)).unwrap();
    write_log(&node.logs.join("app.log.1.zst"), &encoder.finish().unwrap());
    let store = node.open();
    let work = Arc::new(Work::default());
    let snapshot = store.open_snapshot(work.clone());
    let (_, keys) = find_lines(&*snapshot, "retrying", Window::ALL, 1);
    let previous_progress = work.progress.load(Relaxed);
    assert_eq!(snapshot.read_lines(&keys, 0).len(), 1);
    let step_count = work.progress.load(Relaxed) - previous_progress;
    assert!(
        step_count >= keys[0].id.offset / (8 << 20),
        "{step_count} steps"
    );
}

/// A store with a whole index and a stopped indexer, so that each query precedes the recheck.
fn open_without_rechecks(node: &Node) -> Store {
    let config = create_config(&node.logs, Some(node.index.clone()));
    let store = Store::open(config, Default::default()).unwrap();
    wait_until_indexed(&store);
    drop(store.reopen(create_config(&node.logs, None), Default::default()));
    store
}

#[test]
fn edit_of_a_growing_file_is_seen_by_the_next_query() {
    let node = Node::new(30_000);
    let store = open_without_rechecks(&node);
    redact_and_append(&node.logs.join("app.log"));
    assert_eq!(count_matches(&store, "retrying").0, 599);
}

#[test]
fn deferred_check_fails_only_after_an_edit() {
    let node = Node::new(60_000);
    let store = open_without_rechecks(&node);
    let run_check = || {
        store
            .open_unchecked_snapshot(Arc::default())
            .1
            .expect("the check is long")()
    };
    let path = node.logs.join("app.log");
    let mut file = File::options().append(true).open(&path).unwrap();
    file.write_all(&create_content(60_000..60_010)).unwrap();
    assert!(run_check());
    redact_and_append(&path);
    assert!(!run_check());
    assert_eq!(count_matches(&store, "redacted").0, 1);
}

#[test]
fn deferred_check_fails_if_its_edited_file_is_compressed_truncated_or_deleted_meanwhile() {
    let mut passed_changes = Vec::new();
    for change in ["compression", "truncation", "deletion", "replacement"] {
        let node = Node::new(60_000);
        let store = open_without_rechecks(&node);
        let path = node.logs.join("app.log");
        redact_and_append(&path);
        let (_snapshot, check) = store.open_unchecked_snapshot(Arc::default());
        if change == "compression" {
            write_log(&node.logs.join("app.log.1.gz"), &fs::read(&path).unwrap());
        }
        match change {
            "truncation" => fs::write(&path, b"").unwrap(),
            _ => fs::remove_file(&path).unwrap(),
        }
        if change == "replacement" {
            fs::create_dir(&path).unwrap();
        }
        if check.expect("the check is long")() {
            passed_changes.push(change);
        }
        let expected_count = u64::from(change == "compression");
        assert_eq!(count_matches(&store, "redacted").0, expected_count);
    }
    assert_eq!(passed_changes, [""; 0]);
}

#[test]
fn deferred_check_passes_if_its_unedited_file_is_rotated_meanwhile() {
    for name in ["app.log.1", "app.log.1.gz"] {
        let node = Node::new(60_000);
        let store = open_without_rechecks(&node);
        let path = node.logs.join("app.log");
        let mut file = File::options().append(true).open(&path).unwrap();
        file.write_all(&create_content(60_000..60_010)).unwrap();
        let (_snapshot, check) = store.open_unchecked_snapshot(Arc::default());
        write_log(&node.logs.join(name), &fs::read(&path).unwrap());
        file.set_len(0).unwrap();
        assert!(check.expect("the check is long")(), "{name}");
    }
}

#[test]
fn deferred_check_finds_an_edit_in_segments_that_were_merged_meanwhile() {
    const BATCH_LINE_COUNT: u64 = 30_000;
    let node = Node::new(BATCH_LINE_COUNT);
    let store = node.open();
    let path = node.logs.join("app.log");
    let mut file = File::options().append(true).open(&path).unwrap();
    let mut line_count = BATCH_LINE_COUNT;
    let mut append_lines = |count| {
        line_count += count;
        (file.write_all(&create_content(line_count - count..line_count))).unwrap();
    };
    let mut check = None;
    // The indexer's own comparison of the file leaves no check.
    wait_until(|| {
        append_lines(1);
        check = store.open_unchecked_snapshot(Arc::default()).1;
        check.is_some()
    });
    let segments = list_segments(&node.index.directory);
    wait_until(|| {
        append_lines(BATCH_LINE_COUNT);
        wait_until_indexed(&*store);
        segments.iter().all(|path| !path.exists())
    });
    let content = create_content(0..BATCH_LINE_COUNT / 2);
    let offset = memchr::memmem::rfind(&content, b"retrying").unwrap();
    let file = File::options().write(true).open(&path).unwrap();
    file.write_all_at(b"REDACTED", offset as u64).unwrap();
    assert!(!check.unwrap()());
}

#[test]
fn deferred_check_is_not_paused_by_the_other_reads_of_its_query() {
    let node = Node::new(60_000);
    let store = open_without_rechecks(&node);
    let run_check_beside_slow_reads = || {
        let work = Arc::new(Work::default());
        let (_snapshot, check) = store.open_unchecked_snapshot(work.clone());
        let check = check.expect("the checks are not paused");
        let thread = std::thread::spawn(move || check());
        while !thread.is_finished() {
            work.add_disk_wait(Duration::from_millis(10));
        }
        thread.join().unwrap()
    };
    let path = node.logs.join("app.log");
    let mut file = File::options().append(true).open(&path).unwrap();
    // The threads need not overlap in each iteration.
    for _ in 0..20 {
        file.write_all(&create_content(1..2)).unwrap();
        assert!(run_check_beside_slow_reads());
    }
    redact_and_append(&path);
    assert!(!run_check_beside_slow_reads());
}

#[test]
fn edit_in_the_unindexed_tail_is_seen_by_the_next_query() {
    let node = Node::new(1_000);
    let store = open_without_rechecks(&node);
    let path = node.logs.join("app.log");
    let mut file = File::options().append(true).open(&path).unwrap();
    file.write_all(&create_content(1_000..10_000)).unwrap();
    assert_eq!(count_matches(&store, "redacted").0, 0);
    redact_and_append(&path);
    assert_eq!(count_matches(&store, "redacted").0, 1);
}

#[test]
fn edit_before_a_compression_is_seen_by_the_next_query() {
    for (name, is_edited) in [
        ("app.log.1.gz", true),
        ("app.log.1.zst", true),
        ("app.log.1.gz", false),
    ] {
        let node = Node::new(30_000);
        let store = open_without_rechecks(&node);
        let mut content = String::from_utf8(create_content(0..30_000)).unwrap();
        if is_edited {
            content = content.replace("o-10105007", "o-XXXXXXXX");
        }
        let bytes = match name.ends_with(".zst") {
            true => zstd::encode_all(content.as_bytes(), 1).unwrap(),
            false => content.into_bytes(),
        };
        write_log(&node.logs.join(name), &bytes);
        fs::remove_file(node.logs.join("app.log")).unwrap();
        let (count, read_length) = count_matches(&store, "xxxxxxxx");
        assert_eq!(
            (count, read_length > 0),
            (is_edited.into(), is_edited),
            "{name}"
        );
    }
}

#[test]
fn edit_of_a_large_growing_file_is_seen_by_the_next_query_with_overwrites() {
    let node = Node::new(500_000);
    let mut config = create_config(&node.logs, Some(node.index.clone()));
    config.sources[0].identity.overwrites = true;
    let store = Store::open(config, Default::default()).unwrap();
    wait_until_indexed(&store);
    drop(store.reopen(create_config(&node.logs, None), Default::default()));
    redact_and_append(&node.logs.join("app.log"));
    assert_eq!(count_matches(&store, "retrying").0, 9_999);
}

/// The assumption that a file which keeps its samples and grows was appended to.
#[test]
#[should_panic(expected = "the edit is not seen before its recheck")]
fn known_issue_808_edit_of_a_large_growing_file_is_seen_by_the_next_query() {
    let node = Node::new(500_000);
    let store = open_without_rechecks(&node);
    redact_and_append(&node.logs.join("app.log"));
    let (count, _) = count_matches(&store, "retrying");
    assert_eq!(count, 9_999, "the edit is not seen before its recheck");
}

/// Whether a segment in `directory` has `text`, as it is or in a zstd frame.
fn has_indexed_text(directory: &Path, text: &str) -> bool {
    let has_text = |bytes: &[u8]| memchr::memmem::find(bytes, text.as_bytes()).is_some();
    list_segments(directory).iter().any(|path| {
        let bytes = fs::read(path).unwrap_or_default();
        let decode_frame = |offset: usize| {
            let mut content = Vec::new();
            let _ = zstd::stream::copy_decode(&bytes[offset..], &mut content);
            content
        };
        let mut frames = memchr::memmem::find_iter(&bytes, b"\x28\xb5\x2f\xfd").map(decode_frame);
        has_text(&bytes) || frames.any(|content| has_text(&content))
    })
}

#[test]
fn deleted_file_leaves_a_shared_segment() {
    let node = Node::new(0);
    let get_path = |number: u64| node.logs.join(format!("app.log.{}.gz", 4 - number));
    for number in 0..4 {
        let content = create_content(number * 5000..(number + 1) * 5000);
        let word = if number == 0 { "password" } else { "retrying" };
        let content = String::from_utf8(content)
            .unwrap()
            .replace("retrying", word);
        write_log(&get_path(number), content.as_bytes());
    }
    let store = node.open();
    wait_until(|| list_segments(&node.index.directory).len() == 1);
    let segments = list_segments(&node.index.directory);
    assert!(has_indexed_text(&node.index.directory, "password"));
    fs::remove_file(get_path(0)).unwrap();
    wait_until(|| !segments[0].exists());
    assert!(!has_indexed_text(&node.index.directory, "password"));
    assert_eq!(count_matches(&*store, "retrying"), (300, 0));
}

#[test]
fn new_archive_is_decoded_once_and_its_copy_never() {
    let node = Node::new(60_000);
    let store = open_without_rechecks(&node);
    // A frame with a window of 16 MiB gets no checkpoints.
    let mut encoder = zstd::Encoder::new(Vec::new(), -50).unwrap();
    encoder.window_log(24).unwrap();
    encoder.write_all(&create_content(0..60_000)).unwrap();
    let archive = encoder.finish().unwrap();
    let check_passes = |max_count| {
        let byte_count = count_thread_reads(|| drop(store.open_snapshot(Arc::default())));
        assert_eq!(count_matches(&store, "retrying"), (1200, 0));
        let pass_count = byte_count / archive.len() as u64;
        assert!(pass_count <= max_count, "{pass_count} > {max_count}");
    };
    write_log(&node.logs.join("app.log.1.zst"), &archive);
    fs::remove_file(node.logs.join("app.log")).unwrap();
    check_passes(1);
    fs::create_dir(node.logs.join("archive")).unwrap();
    write_log(&node.logs.join("archive/app.log.1.zst"), &archive);
    // The compressed bytes of both files are compared.
    check_passes(2);
    check_passes(0);
}

#[test]
#[should_panic(expected = "opening a snapshot decodes the archive")]
fn known_issue_1128_new_archive_is_decoded_only_by_queries_that_need_it() {
    let node = Node::new(30_000);
    let store = open_without_rechecks(&node);
    let archive = zstd::encode_all(&*create_content(0..30_000), 1).unwrap();
    write_log(&node.logs.join("app.log.1.zst"), &archive);
    fs::remove_file(node.logs.join("app.log")).unwrap();
    let work = Arc::new(Work::default());
    store.open_snapshot(work.clone());
    let read_length = work.log_bytes_read.load(Relaxed);
    assert!(
        read_length < 1 << 20,
        "opening a snapshot decodes the archive"
    );
}

#[test]
fn fetch_reads_a_block_with_interleaved_pieces_once() {
    let node = Node::new(0);
    let format_line = |index| {
        let tag = match index {
            100 => "stdout P",
            101 => "stderr F",
            _ => "stdout F",
        };
        format!("2023-11-14T10:00:00.{index:06}Z {tag} INFO request served n={index}\n")
    };
    let content = String::from_iter((0..3000).map(format_line));
    write_log(&node.logs.join("app.log"), content.as_bytes());
    let (store, work) = (node.open(), Arc::new(Work::default()));
    let snapshot = store.open_snapshot(work.clone());
    let (_, keys) = find_lines(&*snapshot, "*", Window::ALL, 3000);
    snapshot.read_lines(&keys, 0);
    let read_count = work.log_bytes_read.load(Relaxed) / content.len() as u64;
    assert!(read_count <= 4, "the fetch reads the log many times");
    assert_eq!(
        snapshot.read_line_page(&keys, 0, 4 << 20).key_count,
        keys.len()
    );
}

#[test]
fn log_that_becomes_unreadable_in_a_query_is_not_gone() {
    use std::os::unix::fs::PermissionsExt;
    // Unlike root, this thread and those that it starts are then bound by file permissions.
    let mut capabilities = rustix::thread::capabilities(None).unwrap();
    capabilities.effective = rustix::thread::CapabilitySet::empty();
    let list_reasons = move || {
        rustix::thread::set_capabilities(None, capabilities).unwrap();
        let node = Node::new(300);
        let store = node.open();
        let snapshot = store.open_snapshot(Arc::default());
        let (_, keys) = find_lines(&*snapshot, "*", Window::ALL, 300);
        fs::set_permissions(node.logs.join("app.log"), fs::Permissions::from_mode(0o0)).unwrap();
        snapshot.read_lines(&keys, 0);
        let gaps = snapshot.get_report(Window::ALL).gaps;
        Vec::from_iter(gaps.iter().map(|gap| gap.reason))
    };
    let reasons = std::thread::spawn(list_reasons).join().unwrap();
    assert!(reasons.contains(&GapReason::Unreadable), "{reasons:?}");
    assert!(
        !reasons.contains(&GapReason::Gone),
        "an unreadable log is reported as deleted"
    );
}

#[test]
fn page_of_interleaved_records_with_short_first_pieces_keeps_its_size() {
    let node = Node::new(0);
    let format_record = |index| {
        let time = format!("2023-11-14T10:00:00.{index:06}Z");
        let rest = "x".repeat(60_000);
        format!(
            "{time} stdout P INFO dump \n{time} stderr F ERROR failed\n{time} stdout F {rest}\n"
        )
    };
    let content = String::from_iter((0..50).map(format_record));
    write_log(&node.logs.join("app.log"), content.as_bytes());
    let store = node.open();
    let snapshot = store.open_snapshot(Arc::default());
    let (_, keys) = find_lines(&*snapshot, "dump", Window::ALL, 50);
    let key_count = snapshot.read_line_page(&keys, 0, 600_000).key_count;
    assert!((1..=10).contains(&key_count), "{key_count} records");
}
