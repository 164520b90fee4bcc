//! A line that a store has returned is returned again, or lies in a gap that exactly the users of its groups get.

use crate::support::*;
use insitu_model::coverage::{DeletedContent, GapReason};
use insitu_model::follow::{CursorSearch, Cursors};
use insitu_model::record::{Line, LineKey};
use insitu_model::store::{LineSearch, LogStore, Snapshot};
use insitu_query::Micros;
use insitu_query::filter::Filter;
use insitu_query::syntax::parse_filter;
use insitu_query::time::{SECOND, Window};
use insitu_storage::{AgentDirectories, IndexConfig, SourceConfig, SourcePaths, Store};
use rand::prelude::*;
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

const START_SECOND: i64 = 1_700_000_000;

struct Host(tempfile::TempDir);

fn get_time(second: i64) -> Micros {
    (START_SECOND + second) * SECOND
}

fn format_line(second: i64) -> String {
    let time = jiff::Timestamp::from_second(START_SECOND + second).unwrap();
    format!("time={time} level=info msg=served\n")
}

impl Host {
    fn new() -> Host {
        Host(tempfile::tempdir().unwrap())
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn create_index_config(&self) -> Option<IndexConfig> {
        Some(create_index_config(&self.get_path("index")))
    }

    /// Each source is a glob, with its group after a space.
    fn open_store(&self, sources: &[&str], index: Option<IndexConfig>) -> Store {
        let mut config = create_config(self.0.path(), index);
        let create_source = |source: &&str| {
            let mut words = source.split(' ');
            let glob = self.get_path("logs").join(words.next().unwrap());
            SourceConfig {
                paths: SourcePaths::Globs(vec![glob.to_str().unwrap().to_owned()]),
                group: words.next().map(str::to_owned),
                ..config.sources[0].clone()
            }
        };
        config.sources = sources.iter().map(create_source).collect();
        let directories = AgentDirectories {
            file_state: Some(self.get_path("state")),
            ..AgentDirectories::default()
        };
        Store::open(config, directories).unwrap()
    }

    /// Appends a line for each of `seconds`, and dates the write at the latest.
    fn append_lines(&self, name: &str, seconds: impl IntoIterator<Item = i64>) {
        let (path, seconds) = (self.get_path("logs").join(name), Vec::from_iter(seconds));
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        let mut file = File::options()
            .append(true)
            .create(true)
            .open(path)
            .unwrap();
        let text = String::from_iter(seconds.iter().copied().map(format_line));
        file.write_all(text.as_bytes()).unwrap();
        if let Some(&second) = seconds.iter().max() {
            let time = UNIX_EPOCH + Duration::from_micros(get_time(second) as u64 + 500);
            file.set_modified(time).unwrap();
        }
    }

    /// Replaces the content of a log, and dates the write at `second`.
    fn write_log(&self, name: &str, content: &[u8], second: i64) {
        let path = self.get_path("logs").join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        let mut file = File::create(path).unwrap();
        file.write_all(content).unwrap();
        let time = UNIX_EPOCH + Duration::from_micros(get_time(second) as u64);
        file.set_modified(time).unwrap();
    }

    fn cut_log(&self, name: &str, line_count: usize) {
        let file = File::options()
            .write(true)
            .open(self.get_path("logs").join(name));
        (file
            .unwrap()
            .set_len((line_count * format_line(0).len()) as u64))
        .unwrap();
    }

    fn remove_log(&self, name: &str) {
        fs::remove_file(self.get_path("logs").join(name)).unwrap();
    }

    /// `a.log.2`, `a.log.1` and `a.log` in `directory`, which have the seconds from 0 to 30.
    fn create_stream(&self, directory: &str) {
        for (name, start) in [("a.log.2", 0), ("a.log.1", 10), ("a.log", 20)] {
            self.append_lines(&format!("{directory}/{name}"), start..start + 10);
        }
    }
}

fn list_contents(store: &dyn LogStore) -> Vec<DeletedContent> {
    (store.open_snapshot(Arc::default())).list_deleted_content(Window::ALL, &[])
}

fn list_group_contents(store: &Store, group: &str) -> Vec<DeletedContent> {
    list_contents(&*store.limit_to_groups(&[group.to_owned()]))
}

fn has_hole(contents: &[DeletedContent], second: i64) -> bool {
    (contents.iter()).any(|it| it.is_hole && it.window.contains(get_time(second)))
}

fn run_random_history(seed: u64) {
    let (host, mut random) = (Host::new(), StdRng::seed_from_u64(seed));
    let index = host
        .create_index_config()
        .filter(|_| seed.is_multiple_of(4));
    let open_store = || host.open_store(&["a.log"], index.clone());
    let mut store = open_store();
    // The names and the seconds of the files, with the live one first.
    let mut files = vec![("a.log".to_owned(), Vec::new())];
    let mut backups: Vec<(String, Vec<i64>)> = Vec::new();
    let (mut seconds, mut returned_times) = (0.., BTreeSet::new());
    let mut history = vec![format!("seed {seed}")];
    for step in 0..30 {
        let mut append_live_lines = |files: &mut Vec<(String, Vec<i64>)>, count: usize| {
            let added = Vec::from_iter(seconds.by_ref().take(count));
            host.append_lines("a.log", added.clone());
            files[0].1.extend(added);
        };
        let mut check_store = |store: &Store, history: &[String]| {
            let snapshot = store.open_snapshot(Arc::default());
            let found = snapshot.find_lines(&LineSearch {
                is_reversed: false,
                filter: &Filter::And(Vec::new()),
                window: Window::ALL,
                limit: 1 << 20,
                before: None,
                needs_count: false,
            });
            let times = BTreeSet::from_iter(found.keys.iter().map(|key| key.time));
            let contents = snapshot.list_deleted_content(Window::ALL, &[]);
            for time in returned_times.difference(&times) {
                let has_gap = contents.iter().any(|it| it.window.contains(*time));
                assert!(has_gap, "{time} is not in {contents:?}: {history:?}");
            }
            let is_intact = returned_times.is_subset(&times);
            assert!(
                !is_intact || contents.is_empty(),
                "{contents:?}: {history:?}"
            );
            returned_times.extend(times);
        };
        append_live_lines(&mut files, *[3, 40, 2000].choose(&mut random).unwrap());
        check_store(&store, &history);
        let actions = [
            "rename",
            "copytruncate",
            "cut",
            "regrow",
            "delete",
            "restore",
        ];
        let action = *actions.choose(&mut random).unwrap();
        history.push(action.to_owned());
        let rotation_name = format!("a.log-{}", START_SECOND + step);
        let [live_path, rotation_path] =
            ["a.log", &rotation_name].map(|it| host.get_path("logs").join(it));
        if action == "copytruncate" {
            fs::copy(&live_path, &rotation_path).unwrap();
            files.push((rotation_name.clone(), files[0].1.clone()));
            append_live_lines(&mut files, random.random_range(0..3));
            check_store(&store, &history);
        }
        // These changes may happen while no agent runs.
        let running_store = match random.random_bool(0.3) {
            true => {
                store.save_state();
                history.push("during a restart".to_owned());
                drop(store);
                None
            }
            false => Some(store),
        };
        match action {
            "rename" => {
                fs::rename(live_path, rotation_path).unwrap();
                let rotated = std::mem::take(&mut files[0].1);
                files.push((rotation_name, rotated));
            }
            "copytruncate" => {
                host.cut_log("a.log", 0);
                files[0].1.clear();
            }
            "cut" | "regrow" => {
                let line_count = files[0].1.len();
                let kept_count = random.random_range(0..line_count - 1);
                host.cut_log("a.log", kept_count);
                files[0].1.truncate(kept_count);
                append_live_lines(&mut files, line_count * usize::from(action == "regrow"));
            }
            "delete" if files.len() > 1 => {
                backups.push(files.remove(random.random_range(1..files.len())));
                host.remove_log(&backups.last().unwrap().0);
            }
            "restore" if let Some((name, seconds)) = backups.pop() => {
                let (start, rest) = seconds.split_at(random.random_range(2..=seconds.len()));
                host.append_lines(&name, start.to_vec());
                if let Some(store) = running_store.as_ref().filter(|_| random.random()) {
                    check_store(store, &history);
                    host.append_lines(&name, rest.to_vec());
                }
            }
            _ => {}
        }
        store = running_store.unwrap_or_else(open_store);
        check_store(&store, &history);
    }
}

#[test]
fn each_returned_line_is_returned_again_or_lies_in_a_gap() {
    (0..get_seed_count(24)).for_each(run_random_history);
}

#[test]
fn lines_that_copytruncate_destroys_are_a_hole_also_in_the_second_of_the_last_copied_one() {
    for index in [false, true] {
        let host = Host::new();
        host.append_lines("a.log", (0..3000).chain([3000]));
        let store = host.open_store(&["a.log"], host.create_index_config().filter(|_| index));
        list_contents(&store);
        fs::copy(host.get_path("logs/a.log"), host.get_path("logs/a.log.1")).unwrap();
        host.append_lines("a.log", [3000, 3000]);
        wait_until_indexed(&store);
        assert_eq!(list_contents(&store), []);
        host.cut_log("a.log", 0);
        let contents = list_contents(&store);
        assert!(
            has_hole(&contents, 3000) && !has_hole(&contents, 2999),
            "{contents:?}"
        );
    }
}

#[test]
fn log_that_is_cut_short_in_a_crash_is_a_hole() {
    let host = Host::new();
    host.append_lines("a.log", 0..10);
    let store = host.open_store(&["a.log"], None);
    list_contents(&store);
    let read_listing = || fs::read(host.get_path("state/listed-logs-v1")).unwrap();
    let first_listing = read_listing();
    host.append_lines("a.log", 10..100);
    wait_until(|| {
        store.list_services();
        read_listing() != first_listing
    });
    drop(store);
    host.cut_log("a.log", 50);
    assert!(has_hole(
        &list_contents(&host.open_store(&["a.log"], None)),
        70
    ));
}

#[test]
fn gap_has_the_times_of_late_lines_and_of_an_overlapping_log() {
    let host = Host::new();
    host.append_lines("a.log.2", 0..1000);
    host.append_lines("a.log.1", [1000, 500, 1001]);
    host.append_lines("a.log", 2000..2001);
    let store = host.open_store(&["a.log"], host.create_index_config());
    wait_until_indexed(&store);
    host.remove_log("a.log.1");
    assert!(has_hole(&list_contents(&store), 500));
    for names in [
        ["a.log.4101", "a.log.4102", "a.log.4103"],
        ["a.log.2", "a.log.1", "a.log"],
    ] {
        let host = Host::new();
        for (name, start) in names.into_iter().zip([0, 5, 10]) {
            host.append_lines(name, start..start + 5000);
        }
        let store = host.open_store(&["a.log*"], None);
        list_contents(&store);
        host.remove_log(names[1]);
        assert!(has_hole(&list_contents(&store), 4000), "{names:?}");
    }
}

#[test]
fn growing_log_that_an_edit_shortens_is_a_hole_only_if_its_end_is_lost() {
    let format_lines = |seconds: std::ops::Range<i64>| String::from_iter(seconds.map(format_line));
    let stack_trace = "\tat com.example.Service.handle(Service.java:17)\n".repeat(40);
    let error = format_line(3000) + &stack_trace;
    // The old end of the log, the part of it that remains, and whether that loses an event.
    for (end, kept_end, is_lost) in [
        (format_lines(3000..3100), format_lines(3000..3100), false),
        (format_lines(3000..3100), format_lines(3000..3099), true),
        (
            format_line(3000).repeat(99),
            format_line(3000).repeat(50),
            true,
        ),
        (error.repeat(2), error.clone(), true),
    ] {
        let host = Host::new();
        host.append_lines("a.log.1", -10..0);
        let write_live_log = |text: String, second: i64| {
            let path = host.get_path("edited");
            fs::write(&path, text).unwrap();
            let time = UNIX_EPOCH + Duration::from_micros(get_time(second) as u64);
            File::open(&path).unwrap().set_modified(time).unwrap();
            fs::rename(path, host.get_path("logs/a.log")).unwrap();
        };
        write_live_log(format_lines(0..3000) + &end, 3099);
        let store = host.open_store(&["a.log"], host.create_index_config());
        wait_until_indexed(&store);
        list_contents(&store);
        store.save_state();
        drop(store);
        let edited = format_lines(1500..1600).replace("served", "ok");
        let parts = [
            format_lines(0..1500),
            edited,
            format_lines(1600..3000),
            kept_end,
            format_lines(4000..4500),
        ];
        write_live_log(parts.concat(), 4500);
        let contents = list_contents(&host.open_store(&["a.log"], None));
        assert_eq!(has_hole(&contents, 3000), is_lost, "{contents:?}");
        assert_eq!(contents.is_empty(), !is_lost, "{contents:?}");
    }
}

/// Bugs 2081 and 2082.
#[test]
fn end_that_bytes_without_timestamps_replace_is_a_hole_and_a_longer_edit_is_none() {
    let format_lines = |seconds: std::ops::Range<i64>| String::from_iter(seconds.map(format_line));
    let end = format_lines(2990..3000);
    for (new_end, is_lost) in [
        ("\0".repeat(end.len()), true),
        (":: Banner ::\n".repeat(60), true),
        (end.replace("served", "hidden"), false),
        (end.replace("served", &"x".repeat(500)), false),
        (":: Banner ::\n".repeat(60) + &end, false),
    ] {
        let host = Host::new();
        host.append_lines("a.log.1", -10..0);
        host.append_lines("a.log", 0..3000);
        let store = host.open_store(&["a.log"], host.create_index_config());
        wait_until_indexed(&store);
        list_contents(&store);
        store.save_state();
        drop(store);
        fs::write(
            host.get_path("logs/a.log"),
            format_lines(0..2990) + &new_end,
        )
        .unwrap();
        host.append_lines("a.log", 4000..4100);
        let contents = list_contents(&host.open_store(&["a.log"], None));
        assert_eq!(
            has_hole(&contents, 2995),
            is_lost,
            "{new_end:?} {contents:?}"
        );
        assert!(!has_hole(&contents, 2000), "{new_end:?} {contents:?}");
    }
}

/// Bug 2503.
#[test]
fn edit_of_a_log_that_ends_without_a_timestamp_is_no_hole() {
    for (replacement, restarts) in [("hidden", false), ("hidden", true), ("redacted", true)] {
        let host = Host::new();
        let text = String::from_iter((0..3000).map(format_line)) + "panic: nil map\nKilled\n";
        let write_log = |text: &str, second| {
            let path = host.get_path("edited");
            fs::write(&path, text).unwrap();
            let time = UNIX_EPOCH + Duration::from_micros(get_time(second) as u64);
            File::open(&path).unwrap().set_modified(time).unwrap();
            fs::rename(path, host.get_path("logs/a.log")).unwrap();
        };
        host.append_lines("a.log.1", -10..0);
        write_log(&text, 3600);
        let mut store = host.open_store(&["a.log"], host.create_index_config());
        wait_until_indexed(&store);
        list_contents(&store);
        if restarts {
            store.save_state();
            drop(store);
            write_log(&text.replace("served", replacement), 4000);
            store = host.open_store(&["a.log"], None);
        } else {
            write_log(&text.replace("served", replacement), 4000);
        }
        let contents = list_contents(&store);
        assert!(!has_hole(&contents, 3300), "{replacement} {contents:?}");
    }
}

/// Bug 2455.
#[test]
fn banner_in_place_of_the_lines_before_an_undated_end_is_a_hole() {
    for restarts in [false, true] {
        let (host, modified) = (Host::new(), Duration::from_micros(get_time(3600) as u64));
        host.append_lines("a.log.1", -10..0);
        host.append_lines("a.log", 0..3000);
        let open_log = || {
            File::options()
                .append(true)
                .open(host.get_path("logs/a.log"))
                .unwrap()
        };
        open_log().write_all(b"panic: nil map\n").unwrap();
        open_log().set_modified(UNIX_EPOCH + modified).unwrap();
        let mut store = host.open_store(&["a.log"], None);
        count_matches(&store, "served");
        list_contents(&store);
        store.save_state();
        host.cut_log("a.log", 2990);
        open_log()
            .write_all("  :: banner ::\n".repeat(100).as_bytes())
            .unwrap();
        if restarts {
            drop(store);
            store = host.open_store(&["a.log"], None);
        }
        let contents = list_contents(&store);
        assert!(
            has_hole(&contents, 2995) && !has_hole(&contents, 2900),
            "{contents:?}"
        );
    }
}

/// Bug 2088.
#[test]
fn log_that_is_written_again_in_place_is_a_hole_only_until_it_has_its_end() {
    for (rest, is_lost) in [(1500..3000, false), (4000..6000, true)] {
        let host = Host::new();
        host.append_lines("a.log.1", -10..0);
        host.append_lines("a.log", 0..3000);
        let store = host.open_store(&["a.log"], None);
        list_contents(&store);
        host.cut_log("a.log", 0);
        host.append_lines("a.log", 0..1500);
        assert!(has_hole(&list_contents(&store), 2000));
        host.append_lines("a.log", rest);
        assert_eq!(has_hole(&list_contents(&store), 2000), is_lost);
    }
}

#[test]
fn damaged_record_is_a_hole() {
    let host = Host::new();
    host.create_stream(".");
    let store = host.open_store(&["a.log"], None);
    list_contents(&store);
    host.remove_log("a.log.1");
    list_contents(&store);
    drop(store);
    let path = host.get_path("state/deleted-logs-v1");
    let bytes = fs::read(&path).unwrap();
    let mut damaged_files = vec![vec![0; bytes.len()]];
    for offset in 0..bytes.len() {
        let mut flipped = bytes.clone();
        flipped[offset] ^= 0x10;
        damaged_files.extend([flipped, bytes[..offset].to_vec()]);
    }
    for damaged in damaged_files {
        fs::write(&path, &damaged).unwrap();
        let contents = list_contents(&host.open_store(&["a.log"], None));
        assert!(has_hole(&contents, 15), "{damaged:?}");
    }
}

#[test]
fn deletion_is_stored_if_no_file_can_be_created() {
    let host = Host::new();
    host.create_stream(".");
    let store = host.open_store(&["a.log"], None);
    list_contents(&store);
    for name in ["deleted-logs-v1.new", "listed-logs-v1.new"] {
        fs::create_dir(host.get_path("state").join(name)).unwrap();
    }
    for (name, start) in [("a.log.0", 14), ("a.log.old", 17)] {
        host.append_lines(name, start..start + 2);
        list_contents(&store);
        host.remove_log(name);
        list_contents(&store);
    }
    drop(store);
    let contents = list_contents(&host.open_store(&["a.log"], None));
    assert!(
        has_hole(&contents, 14) && has_hole(&contents, 17),
        "{contents:?}"
    );
}

#[test]
fn gap_follows_a_change_of_its_sources_group() {
    let sources = ["pay/*.log", "pay/*.log payments", "pay/*.log billing"];
    let groups = ["default", "payments", "billing"];
    for (old_index, new_index, is_deleted_before) in (0..18).map(|it| (it % 3, it / 3 % 3, it < 9))
    {
        let host = Host::new();
        host.create_stream("pay");
        let store = host.open_store(&[sources[old_index], "other.log payments"], None);
        list_contents(&store);
        host.remove_log("pay/a.log.1");
        if is_deleted_before {
            list_contents(&store);
        }
        drop(store);
        let store = host.open_store(&[sources[new_index], "other.log payments"], None);
        for group in groups {
            let contents = list_group_contents(&store, group);
            let expected_count = usize::from(group == groups[new_index]);
            assert_eq!(
                contents.len(),
                expected_count,
                "{old_index} to {new_index}: {group}"
            );
            assert!(contents.iter().all(|content| content.is_hole));
        }
    }
}

#[test]
fn gap_keeps_its_group_until_a_source_selects_it_again() {
    let sources = ["pay/*.log", "pay/*.log payments", "pay/*.log billing"];
    let groups = ["default", "payments", "billing"];
    for other_source in ["other.log", "other.log payments"] {
        for (new_index, is_deleted_before) in (0..6).map(|it| (it % 3, it < 3)) {
            let host = Host::new();
            host.create_stream("pay");
            let store = host.open_store(&[sources[1], other_source], None);
            list_contents(&store);
            host.remove_log("pay/a.log.1");
            if is_deleted_before {
                list_contents(&store);
            }
            drop(store);
            for (sources, expected_group) in [
                (&[other_source][..], "payments"),
                (&[other_source], "payments"),
                (&[sources[new_index], other_source], groups[new_index]),
                (&[other_source], groups[new_index]),
            ] {
                let store = host.open_store(sources, None);
                list_contents(&store);
                for group in groups {
                    assert_eq!(
                        list_group_contents(&store, group).len(),
                        usize::from(group == expected_group),
                        "{sources:?}, is_deleted_before = {is_deleted_before}: {group}"
                    );
                }
            }
        }
    }
}

#[test]
fn many_deletions_change_no_hole_and_no_gap_of_another_group() {
    for job_source in ["jobs/*.log", "jobs/*.log payments"] {
        let host = Host::new();
        host.create_stream("web");
        for index in 0..1100 {
            host.append_lines(&format!("jobs/{index:x}z.log"), [100 + index]);
        }
        let store = host.open_store(&["web/*.log", job_source], None);
        list_contents(&store);
        host.remove_log("web/a.log.1");
        let expected = list_group_contents(&store, "default");
        fs::remove_dir_all(host.get_path("logs/jobs")).unwrap();
        let mut contents = list_group_contents(&store, "default");
        assert!(list_contents(&store).len() <= 1025);
        contents.retain(|content| content.is_hole || job_source.ends_with("payments"));
        assert!(
            has_hole(&contents, 15) && contents == expected,
            "{contents:?}"
        );
    }
}

#[test]
fn deleted_file_in_doubt_is_a_gap_without_a_path_for_its_groups() {
    let host = Host::new();
    host.append_lines("attic/a.log.1", 0..10);
    host.append_lines("a.log", 10..20);
    let store = host.open_store(&["a.log payments", "**/*.log"], None);
    list_contents(&store);
    host.remove_log("attic/a.log.1");
    for (group, expected) in [
        ("payments", &[None][..]),
        ("default", &[None]),
        ("audit", &[]),
    ] {
        let contents = list_group_contents(&store, group).into_iter();
        assert_eq!(
            Vec::from_iter(contents.map(|it| it.path)),
            expected,
            "{group}"
        );
    }
}

#[test]
fn gap_does_not_depend_on_another_groups_services() {
    let host = Host::new();
    host.create_stream("web");
    fs::create_dir(host.get_path("logs/pay")).unwrap();
    let line = format_line(5).replace('\n', " service=sanctions\n");
    write_log(&host.get_path("logs/pay/b.log"), line.as_bytes());
    let store = host.open_store(
        &["web/*.log", "pay/*.log payments"],
        host.create_index_config(),
    );
    wait_until_indexed(&store);
    host.remove_log("web/a.log.2");
    let snapshot = (store.limit_to_groups(&["default".to_owned()])).open_snapshot(Arc::default());
    let [hidden, absent] = ["service:sanctions", "service:absent"]
        .map(|text| snapshot.list_deleted_content(Window::ALL, &[&parse_filter(text).unwrap()]));
    assert_eq!(hidden, absent);
}

#[test]
fn status_of_a_limited_user_has_the_index_lag_of_that_users_files() {
    let host = Host::new();
    host.append_lines("web/a.log.2", 0..100_000);
    let mut index = host.create_index_config().unwrap();
    index.backfill_bytes_per_second = Some(1);
    let store = host.open_store(&["web/*.log", "pay/*.log payments"], Some(index));
    // The first build uses up the rate.
    wait_until(|| !list_segments(&host.get_path("index")).is_empty());
    host.append_lines("web/a.log.1", 100_000..400_000);
    let get_lag =
        |group: &str| (store.limit_to_groups(&[group.to_owned()]).get_status()).index_lag_bytes;
    assert!(get_lag("default") > 0 || store.get_status().index_lag_bytes <= 1);
    assert_eq!(get_lag("payments"), 0);
}

#[test]
fn follower_has_a_gap_only_for_an_unlisted_log_of_its_groups() {
    // In an outage, no listing has the file at all.
    for (is_outage, group) in [
        (false, "default"),
        (false, "payments"),
        (true, "default"),
        (true, "payments"),
    ] {
        let host = Host::new();
        host.append_lines("web/a.log", 0..10);
        host.append_lines("pay/a.log", 10..20);
        if !is_outage {
            host.append_lines("pay/job.log", []);
        }
        let open_store = || host.open_store(&["web/*.log", "pay/*.log payments"], None);
        let groups = [group.to_owned()];
        let run_poll = |store: &Store, cursors: Option<&Cursors>| {
            let snapshot = store.limit_to_groups(&groups).open_snapshot(Arc::default());
            let result = snapshot.apply_cursors(&CursorSearch {
                filter: &Filter::And(Vec::new()),
                window: Window::ALL,
                cursors,
                unfollowed_duration: 0,
                groups: Some(&groups),
                has_missed_poll: is_outage,
                is_last: false,
            });
            let (snapshot, cursors) = result.unwrap();
            let mut gaps = snapshot.get_report(Window::ALL).gaps;
            gaps.retain(|gap| gap.reason != GapReason::BeforeOldestLog);
            (cursors, gaps)
        };
        let mut store = open_store();
        let (cursors, _) = run_poll(&store, None);
        let (cursors, _) = run_poll(&store, Some(&cursors));
        host.append_lines("pay/job.log", [30]);
        host.remove_log("pay/job.log");
        if is_outage {
            // File times are coarser than the poll's.
            let directory = File::open(host.get_path("logs/pay")).unwrap();
            (directory.set_modified(SystemTime::now() + Duration::from_secs(2))).unwrap();
            store = open_store();
        }
        let (_, gaps) = run_poll(&store, Some(&cursors));
        assert_eq!(gaps.is_empty(), group == "default", "{is_outage}: {gaps:?}");
    }
}

fn find_all_keys(snapshot: &dyn Snapshot) -> Vec<LineKey> {
    let search = LineSearch {
        is_reversed: false,
        filter: &Filter::And(Vec::new()),
        window: Window::ALL,
        limit: 1 << 20,
        before: None,
        needs_count: false,
    };
    snapshot.find_lines(&search).keys
}

/// Four rotations of ten events each. Every rotation has cut a stack trace, whose frame names the second of its event.
#[test]
fn neither_context_nor_an_event_crosses_lost_content() {
    const NAMES: [&str; 4] = ["a.log.3", "a.log.2", "a.log.1", "a.log"];
    let format_frame = |second: i64| format!("\tat com.acme.Job.run{second}(Job.java:10)");
    for (lost_index, lost_name) in NAMES[..3].iter().enumerate() {
        for (kept_count, has_index) in [(0, false), (0, true), (5, false), (5, true)] {
            let (host, case) = (Host::new(), (lost_index, kept_count, has_index));
            let write_rotation = |index: usize, event_count: i64| {
                let start = 10 * index as i64;
                let frame = (index > 0).then(|| format_frame(start - 1) + "\n");
                let format_event = |second| {
                    let time = jiff::Timestamp::from_second(START_SECOND + second).unwrap();
                    format!("{time} ERROR [main] failed\njava.lang.IllegalStateException: closed\n")
                };
                let events = (start..start + event_count).map(format_event);
                let text = String::from_iter(frame.into_iter().chain(events));
                host.write_log(NAMES[index], text.as_bytes(), start + event_count - 1);
            };
            (0..NAMES.len()).for_each(|index| write_rotation(index, 10));
            let store =
                host.open_store(&["a.log"], host.create_index_config().filter(|_| has_index));
            if has_index {
                wait_until_indexed(&store);
            }
            assert_eq!(
                find_all_keys(&*store.open_snapshot(Arc::default())).len(),
                40
            );
            match kept_count {
                0 => host.remove_log(lost_name),
                _ => write_rotation(lost_index, kept_count),
            }
            let lost_seconds = 10 * lost_index as i64 + kept_count..10 * lost_index as i64 + 10;
            let is_hole = lost_seconds.start > 0;
            for second in (0..40).filter(|second| !lost_seconds.contains(second)) {
                let snapshot = store.open_snapshot(Arc::default());
                let keys = find_all_keys(&*snapshot).into_iter();
                // The frame without its event has the time of the next one, and the lower offset.
                let keys = keys.filter(|key| key.time == get_time(second));
                let key = keys.max_by_key(|key| key.id.offset).unwrap();
                let lines = snapshot.read_lines(std::slice::from_ref(&key), 1);
                let line = lines.iter().find(|line| !line.is_context).unwrap();
                let text = String::from_utf8_lossy(line.content.get_text());
                let has_frame = second % 10 == 9 && second < 39 && second + 1 != lost_seconds.start;
                let frame = text.lines().find(|line| line.starts_with('\t'));
                assert_eq!(
                    frame,
                    has_frame.then(|| format_frame(second)).as_deref(),
                    "{case:?}, {second}"
                );
                let is_neighbour = |line: &Line| (line.key.time - key.time).abs() <= SECOND;
                assert!(lines.iter().all(is_neighbour), "{case:?}, {second}");
                let gaps = snapshot.get_report(Window::at(key.time)).gaps;
                let has_gap = gaps.iter().any(|gap| gap.reason == GapReason::Deleted);
                assert_eq!(
                    has_gap,
                    is_hole && second + 1 == lost_seconds.start,
                    "{case:?}, {second}"
                );
            }
        }
    }
}

#[test]
fn event_does_not_cross_a_rotation_that_cannot_be_read() {
    let time = jiff::Timestamp::from_second(START_SECOND).unwrap();
    let header = format!("{time} ERROR [main] failed\njava.lang.IllegalStateException: closed\n");
    let rest = format!("\tat com.acme.Job.run(Job.java:10)\n{time} INFO [main] started\n");
    for (name, second, is_between) in [
        ("a.log.1.gz", 10, true),
        ("a.log.3.gz", -10, false),
        ("b.log.1.gz", 10, false),
    ] {
        let host = Host::new();
        for (name, content, second) in [
            ("a.log.2", header.as_bytes(), 0),
            (
                name,
                b"\x1f\x8b\x08\0\0\0\0\0\0\x03\xff\xff\xff\xff\xff\xff\xff\xff\xff\xff",
                second,
            ),
            ("a.log", rest.as_bytes(), 20),
        ] {
            host.write_log(name, content, second);
        }
        let store = host.open_store(&["*.log"], None);
        let snapshot = store.open_snapshot(Arc::default());
        let lines = snapshot.read_lines(&find_all_keys(&*snapshot), 0);
        let is_header = |line: &Line| line.content.get_text() == header.trim_end().as_bytes();
        assert_eq!(lines.iter().any(is_header), is_between, "{name}");
    }
}
