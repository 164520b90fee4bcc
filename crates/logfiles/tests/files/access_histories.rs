//! Content keeps its access groups through any sequence of rotations, moves, restarts and crashes.

use crate::access::{assert_views, create_logs, describe_view, open_catalog};
use crate::support::*;
use insitu_logfiles::{Catalog, Listing};
use rand::prelude::*;
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::time::Duration;

const GROUPS: [&str; 2] = ["default", "partner"];
/// The sources, and the live log of each of `GROUPS`.
const LAYOUTS: [(&[&str], [&str; 2]); 6] = [
    (&["pay.log partner", "*.log"], ["app.log", "pay.log"]),
    (&["**/*", "pay.log partner"], ["app.log", "pay.log"]),
    (
        &["pay/*.log partner", "**/*"],
        ["web/app.log", "pay/app.log"],
    ),
    (
        &["**/*.log", "archive/*", "pay/pay.log partner"],
        ["app.log", "pay/pay.log"],
    ),
    (&["app*", "app-pay.log partner"], ["app.log", "app-pay.log"]),
    (
        &["*.log", "archive/*", "pay/pay.log partner"],
        ["app.log", "pay/pay.log"],
    ),
];

fn copy_with_time(logs: &LogDirectory, source: &str, target: &str, is_compressed: bool) {
    let content = fs::read(logs.get_path(source)).unwrap();
    match is_compressed {
        true => logs.write(target, compress_gzip(content)),
        false => logs.write(target, content),
    }
    let time = logs.get_path(source).metadata().unwrap().modified();
    let file = File::open(logs.get_path(target)).unwrap();
    file.set_modified(time.unwrap()).unwrap();
}

fn move_file(logs: &LogDirectory, source: &str, target: &str) {
    fs::create_dir_all(logs.get_path(target).parent().unwrap()).unwrap();
    logs.rename(source, target);
}

fn list_marked_lines(listing: &Listing, group: &str) -> BTreeSet<String> {
    let files = listing.streams.iter().flat_map(|it| &it.generations);
    let text = String::from_iter(files.map(read_generation));
    let lines = text.lines().filter(|line| line.contains(group));
    lines.map(str::to_owned).collect()
}

/// No user reads another group's line, and none lacks an own line without a gap.
fn check_views(catalog: &Catalog, history: &[String]) {
    let listing = catalog.list();
    for (group, other) in [(GROUPS[0], GROUPS[1]), (GROUPS[1], GROUPS[0])] {
        let mut view = listing.clone();
        view.limit_to_groups(&[group.to_owned()]);
        let leaked = list_marked_lines(&view, other);
        assert!(leaked.is_empty(), "{group} reads {leaked:?}: {history:#?}");
        let has_all_lines = list_marked_lines(&view, group) == list_marked_lines(&listing, group);
        assert!(
            has_all_lines || !view.problems.is_empty(),
            "{group} lacks lines: {history:#?}"
        );
    }
}

/// With `loses_state`, only the backup of the groups survives a crash.
fn run_random_history(seed: u64, loses_state: bool) {
    let mut random = StdRng::seed_from_u64(seed);
    let (sources, live_names) = LAYOUTS[seed as usize % LAYOUTS.len()];
    let (is_dated, has_banner) = (random.random_bool(0.6), random.random_bool(0.3));
    let (logs, mut line_count) = (LogDirectory::new(), 0);
    let mut append_lines = |index: usize, count: u64| {
        let name = live_names[index];
        if logs.get_path(name).metadata().map_or(0, |it| it.len()) == 0 {
            logs.write(
                name,
                if has_banner {
                    "starting version 1.2\n"
                } else {
                    ""
                },
            );
        }
        for _ in 0..count {
            line_count += 1;
            let time = if is_dated {
                &generate_lines(line_count..line_count + 1)[..21]
            } else {
                ""
            };
            logs.append(
                name,
                format!("{time}marker {} line{line_count}\n", GROUPS[index]),
            );
        }
    };
    (0..2).for_each(|index| append_lines(index, 2));
    let mut catalog = open_catalog(&logs, sources);
    catalog.list();
    let mut history = vec![format!(
        "seed {seed}: {sources:?}, dated {is_dated}, banner {has_banner}"
    )];
    // Each with the step that has last changed it. A file leaves the paths of its group only after a listing has seen it.
    let mut rotations: Vec<(String, usize)> = Vec::new();
    for step in 1..=14 {
        let fault = *["", "", "", "restart", "crash"]
            .choose(&mut random)
            .unwrap();
        for number in (2 * step..).take(random.random_range(1..=2)) {
            let index = random.random_range(0..2);
            let live_name = live_names[index];
            append_lines(index, *[1, 2, 4, 60].choose(&mut random).unwrap());
            let operation = *[
                "rename",
                "copytruncate",
                "compress",
                "move",
                "copy",
                "stage",
            ]
            .choose(&mut random)
            .unwrap();
            if ["rename", "copytruncate"].contains(&operation) {
                let (directory, name) =
                    live_name.split_at(live_name.find('/').map_or(0, |it| it + 1));
                let stem = name.trim_end_matches(".log");
                let names = [
                    format!("{name}.{number}"),
                    format!("{name}-202701{number:02}"),
                    format!("{stem}-2027-01-{number:02}.log"),
                    format!("{stem}.{number}.log"),
                    format!("old/{name}.{number}"),
                    format!("attic/{name}.{number}"),
                    format!("2027-01-{number:02}/{name}"),
                ];
                let target = format!("{directory}{}", names.choose(&mut random).unwrap());
                match operation {
                    "rename" => move_file(&logs, live_name, &target),
                    _ => logs.copy(live_name, &target),
                }
                logs.write(live_name, "");
                append_lines(index, 1);
                history.push(format!("{operation} {live_name} {target}"));
                rotations.push((target, step));
            } else if let Some(rotation) = rotations
                .iter_mut()
                .filter(|it| it.1 < step)
                .choose(&mut random)
            {
                let source = &rotation.0;
                let is_plain = !source.ends_with(".gz");
                let compresses = is_plain
                    && (operation == "compress" || (operation != "move" && random.random()));
                let extension = if is_plain && !compresses { "" } else { ".gz" };
                let target = match operation {
                    "compress" if !is_plain => continue,
                    "compress" => format!("{source}.gz"),
                    _ if source.starts_with("../") || operation != "stage" => {
                        format!("archive/saved{number}x.log{extension}")
                    }
                    _ => format!("../staging/{number}{extension}"),
                };
                match operation {
                    "move" => move_file(&logs, source, &target),
                    _ => {
                        copy_with_time(&logs, source, &target, compresses);
                        if random.random_bool(0.3) {
                            logs.copy(&target, &target);
                        }
                        logs.remove(source);
                    }
                }
                history.push(format!("{operation} {source} {target}"));
                *rotation = (target, step);
            }
        }
        let backup = (loses_state && fault == "crash").then(|| catalog.encode_group_backup());
        match fault {
            "restart" => drop(catalog),
            "crash" => std::mem::forget(catalog),
            _ => {
                history.push("list".to_owned());
                check_views(&catalog, &history);
                continue;
            }
        }
        history.push(format!("{fault} and list"));
        catalog = match backup {
            Some(backup) => restore_catalog(&logs, sources, &backup, step % 2 == 0),
            None => open_catalog(&logs, sources),
        };
        check_views(&catalog, &history);
    }
}

/// Deletes the state. With `is_listed_early`, a listing precedes the arrival of `backup`.
fn restore_catalog(
    logs: &LogDirectory,
    sources: &[&str],
    backup: &[u8],
    is_listed_early: bool,
) -> Catalog {
    fs::remove_dir_all(logs.get_cache_path()).unwrap();
    let catalog = open_catalog(logs, sources);
    for _ in (0..3).filter(|_| is_listed_early) {
        catalog.list();
    }
    catalog.restore_groups(backup);
    catalog
}

fn get_seed_count() -> u64 {
    std::env::var("INSITU_TEST_SEED_COUNT").map_or(300, |it| it.parse().unwrap())
}

#[test]
fn random_rotations_moves_and_faults_show_no_user_another_groups_line() {
    (0..get_seed_count()).for_each(|seed| run_random_history(seed, false));
}

#[test]
fn backup_keeps_the_groups_through_random_histories_with_losses_of_state() {
    (0..get_seed_count()).for_each(|seed| run_random_history(seed, true));
}

#[test]
fn backup_restores_the_group_of_a_moved_log_and_closes_no_other() {
    let sources = ["pay/*.log partner", "web/*.log", "archive/*"];
    for (banner, is_listed_early) in [("", false), ("", true), ("started\n", true)] {
        let logs = LogDirectory::new();
        logs.write("web/idle.log", "started\n");
        for (name, lines) in [
            ("web/a.log", 0..5),
            ("pay/a.log", 5..10),
            ("pay/b.log", 10..15),
        ] {
            logs.wait_for_settled_stamps();
            logs.write(name, banner.to_owned() + &generate_lines(lines));
        }
        let catalog = open_catalog(&logs, &sources);
        assert_views(
            &logs,
            &catalog,
            ["pay/a.log pay/b.log", "web/a.log web/idle.log"],
        );
        let backup = catalog.encode_group_backup();
        drop(catalog);
        move_file(&logs, "pay/a.log", "archive/saved.log");
        move_file(&logs, "web/a.log", "archive/other.log");
        move_file(&logs, "pay/b.log", "../unmounted");
        let catalog = restore_catalog(&logs, &sources, &backup, is_listed_early);
        let expected = ["archive/saved.log", "archive/other.log web/idle.log"];
        assert_views(&logs, &catalog, expected);
        std::mem::forget(catalog);
        assert_views(&logs, &open_catalog(&logs, &sources), expected);
        move_file(&logs, "../unmounted", "archive/late.log");
        let view = describe_view(&logs, &open_catalog(&logs, &sources), "default");
        assert!(!view.contains("late.log"), "{view}");
        // The operator takes the path out of its group.
        let catalog = restore_catalog(&logs, &["unused.log partner", "archive/*"], &backup, false);
        let all_files = "archive/late.log archive/other.log archive/saved.log";
        assert_views(&logs, &catalog, ["", all_files]);
    }
}

#[test]
fn backup_closes_a_moved_log_that_is_past_its_limit_and_no_other() {
    for archive in ["archive/*", "archive/* default"] {
        let (logs, sources) = (LogDirectory::new(), ["pay/*.log partner", "web/*", archive]);
        let write_log = |name: &str, index: u64| {
            logs.write(
                name,
                format!("started\n{}", generate_lines(index..index + 1)),
            );
        };
        write_log("pay/oldest.log", 1_000);
        write_log("pay/old.log", 1_001);
        write_log("web/a.log", 1_002);
        logs.wait_for_settled_stamps();
        (0..520).for_each(|index| write_log(&format!("pay/n{index}x.log"), index));
        let catalog = open_catalog(&logs, &sources);
        catalog.list();
        let backup = catalog.encode_group_backup();
        drop(catalog);
        move_file(&logs, "pay/oldest.log", "archive/saved.log");
        move_file(&logs, "web/a.log", "archive/other.log");
        let catalog = restore_catalog(&logs, &sources, &backup, false);
        let view = describe_view(&logs, &catalog, "default");
        assert!(
            !view.contains("saved.log") && view.contains("other.log"),
            "{view}"
        );
        assert!(describe_view(&logs, &catalog, "partner").contains("pay/old.log"));
    }
}

#[test]
fn backup_restores_the_group_of_an_undated_log() {
    for archive in ["archive/*", "archive/* default"] {
        let (logs, sources) = (LogDirectory::new(), ["pay/*.log partner", archive]);
        logs.write("pay/a.log", "card declined\n");
        logs.wait_for_settled_stamps();
        let catalog = open_catalog(&logs, &sources);
        assert_views(&logs, &catalog, ["pay/a.log", ""]);
        let backup = catalog.encode_group_backup();
        drop(catalog);
        move_file(&logs, "pay/a.log", "archive/saved.log");
        let catalog = restore_catalog(&logs, &sources, &backup, false);
        assert_views(&logs, &catalog, ["archive/saved.log", ""]);
    }
}

#[test]
fn content_that_returns_under_another_inode_keeps_its_group() {
    for content in [
        generate_lines(0..3),
        generate_lines(0..50),
        generate_lines(0..2000),
        "card declined\n".to_owned(),
    ] {
        for (target, source) in [
            ("archive/b.log", "archive/*"),
            ("archive/b.log.gz", "archive/* default"),
        ] {
            let logs = LogDirectory::new();
            logs.write("pay/a.log.1", &content);
            logs.wait_for_settled_stamps();
            let sources = ["pay/a.log partner", source];
            open_catalog(&logs, &sources).list();
            copy_with_time(
                &logs,
                "pay/a.log.1",
                "archive/.temporary",
                target.ends_with(".gz"),
            );
            logs.remove("pay/a.log.1");
            assert_views(&logs, &open_catalog(&logs, &sources), ["", ""]);
            logs.rename("archive/.temporary", target);
            assert_views(&logs, &open_catalog(&logs, &sources), [target, ""]);
            logs.rename(target, "archive/.temporary");
            open_catalog(&logs, &sources).list();
            logs.copy("archive/.temporary", target);
            let catalog = open_catalog(&logs, &["other.log partner", source]);
            assert_views(&logs, &catalog, ["", target]);
        }
    }
}

#[test]
fn log_that_shares_only_a_banner_with_removed_content_needs_no_group() {
    for (banner, removed_lines, own_lines) in [
        ("started\n".to_owned(), 0..0, 20..25),
        ("started\n".to_owned(), 0..5, 0..0),
        ("started\n".to_owned(), 0..5, 20..25),
        ("started\n".repeat(200), 0..5, 20..25),
        ("started\n".repeat(200), 0..5, 20..90),
    ] {
        let logs = LogDirectory::new();
        logs.write("web/a.log", banner.clone() + &generate_lines(10..15));
        logs.wait_for_settled_stamps();
        logs.write("pay/a.log", banner.clone() + &generate_lines(removed_lines));
        let catalog = open_catalog(&logs, &["pay/*.log partner", "web/*.log"]);
        catalog.list();
        logs.remove("pay/a.log");
        catalog.list();
        logs.write("web/b.log", banner + &generate_lines(own_lines));
        assert_views(&logs, &catalog, ["", "web/a.log web/b.log"]);
    }
}

#[test]
fn deleted_banner_gives_no_group_to_a_later_log_with_current_events() {
    let event = format!("{} page served\n", jiff::Timestamp::now());
    for banner in [
        "Picked up JAVA_TOOL_OPTIONS: -Xmx1g\n",
        "2020-05-01T10:00:00Z server build\n2020-05-02T10:00:00Z plugin build\n",
    ] {
        for (removed_lines, is_listed_early) in [(0..0, false), (0..0, true), (0..5, true)] {
            let logs = LogDirectory::new();
            let sources = ["pay/*.log partner", "web/*.log"];
            logs.write(
                "pay/a.log",
                banner.to_owned() + &generate_lines(removed_lines),
            );
            logs.wait_for_settled_stamps();
            open_catalog(&logs, &sources).list();
            logs.remove("pay/a.log");
            open_catalog(&logs, &sources).list();
            logs.write("web/b.log", banner);
            for _ in (0..2).filter(|_| is_listed_early) {
                assert_views(&logs, &open_catalog(&logs, &sources), ["gap:", "gap:"]);
            }
            logs.append("web/b.log", &event);
            assert_views(&logs, &open_catalog(&logs, &sources), ["", "web/b.log"]);
        }
    }
}

#[test]
fn deleted_banner_with_levels_opens_no_later_log_to_its_group() {
    for line_count in [2, 40] {
        let banner = "2020-05-01T10:00:00Z INFO build of a plugin\n".repeat(line_count);
        let logs = LogDirectory::new();
        logs.write("pay/a.log", &banner);
        logs.wait_for_settled_stamps();
        let catalog = open_catalog(&logs, &["pay/*.log partner", "web/*.log"]);
        catalog.list();
        logs.remove("pay/a.log");
        catalog.list();
        logs.write("web/b.log", banner + &generate_lines(0..5));
        assert_views(&logs, &catalog, ["gap:", "gap:"]);
    }
}

#[test]
fn removed_content_that_returns_in_steps_with_later_lines_keeps_its_group() {
    let event = format!("{} card declined\n", jiff::Timestamp::now());
    for line in ["card declined\n", &event] {
        let logs = LogDirectory::new();
        logs.write("pay/a.log", line.repeat(2));
        logs.wait_for_settled_stamps();
        let catalog = open_catalog(&logs, &["pay/*.log partner", "archive/*"]);
        catalog.list();
        logs.remove("pay/a.log");
        catalog.list();
        for count in [1, 2, 3, 200] {
            let length = fs::read(logs.get_path("archive/b.log")).map_or(0, |it| it.len());
            match length {
                0 => logs.write("archive/b.log", line),
                _ => logs.append("archive/b.log", &line.repeat(count)[length..]),
            }
            assert_eq!(describe_view(&logs, &catalog, "default"), "gap:");
        }
    }
}

#[test]
fn hard_linked_log_of_a_container_named_like_an_archive_needs_no_group() {
    let logs = create_logs("pay/app/0.log web/backup/0.log");
    logs.wait_for_settled_stamps();
    fs::hard_link(logs.get_path("web/backup/0.log"), logs.get_path("../link")).unwrap();
    let catalog = open_catalog(&logs, &["pay/*/*.log partner", "*/*/*.log"]);
    assert_views(&logs, &catalog, ["pay/app/0.log", "web/backup/0.log"]);
}

#[test]
fn numbered_file_needs_the_group_until_it_is_written_well_after_the_live_file_was_created() {
    for delay in [0, 1] {
        let logs = create_logs("a-1.log a.log");
        let birth_time = logs.get_path("a.log").metadata().unwrap().created();
        let file = File::open(logs.get_path("a-1.log")).unwrap();
        (file.set_modified(birth_time.unwrap() + Duration::from_secs(delay))).unwrap();
        logs.wait_for_settled_stamps();
        let catalog = open_catalog(&logs, &["a.log partner", "*.log"]);
        assert_views(&logs, &catalog, ["a.log gap:", "gap:"]);
        logs.mark_written_later("a-1.log");
        assert_views(&logs, &catalog, ["a.log", "a-1.log"]);
    }
}

#[test]
fn rotation_of_a_file_in_doubt_needs_the_group_until_an_ungrouped_log_is_written_at_its_path() {
    for is_instance_log in [true, false] {
        let logs = create_logs("a-1.log a.log");
        logs.wait_for_settled_stamps();
        let sources = ["a.log partner", "*.log"];
        let describe_default_view =
            || describe_view(&logs, &open_catalog(&logs, &sources), "default");
        assert_eq!(describe_default_view(), "gap:");
        logs.rename("a-1.log", "a-1.log.1");
        logs.write("a-1.log", "");
        assert_eq!(describe_default_view(), "gap:");
        if is_instance_log {
            logs.append("a-1.log", generate_lines(100..105));
            logs.mark_written_later("a-1.log");
        } else {
            logs.rename("a.log", "a-1.log");
            logs.write("a.log", generate_lines(100..105));
        }
        let expected = if is_instance_log {
            "a-1.log a-1.log.1"
        } else {
            "gap:"
        };
        assert_eq!(
            [describe_default_view(), describe_default_view()],
            [expected; 2]
        );
    }
}

#[test]
fn file_in_doubt_stays_in_doubt_under_a_later_name() {
    let operations: [fn(&LogDirectory); 5] = [
        |logs| move_file(logs, "pay/attic/a.log.1", "kept/b.log"),
        |logs| move_file(logs, "pay/attic/a.log.1", "open/b.log"),
        |logs| logs.compress("pay/attic/a.log.1", "kept/b.log.gz"),
        |logs| logs.rename("pay", "pay.old"),
        |logs| logs.remove("pay/a.log"),
    ];
    for (index, operation) in operations.iter().enumerate() {
        let logs = create_logs("pay/attic/a.log.1 pay/a.log");
        let sources = ["pay/a*.log partner", "open/* default", "**/*.log"];
        let catalog = open_catalog(&logs, &sources);
        assert_views(&logs, &catalog, ["pay/a.log gap:", "gap:"]);
        std::mem::forget(catalog);
        operation(&logs);
        let view = describe_view(&logs, &open_catalog(&logs, &sources), "default");
        assert_eq!(view, "gap:", "operation {index}");
        let catalog = open_catalog(&logs, &["other.log partner", "open/*", "**/*.log"]);
        assert!(!describe_view(&logs, &catalog, "default").contains("gap"));
    }
}

#[test]
fn without_a_state_only_a_possible_rotation_of_a_grouped_log_needs_its_group() {
    for (names, is_in_doubt) in [
        ("archive/cards.log.1", true),
        ("archive/cards.log-20270107", true),
        ("archive/2027/01/cards-2027-01-07.log", true),
        ("archive/cards-1.log", true),
        ("archive/cards.log", true),
        ("cold/cards.log.1 cold/cards.log.2", true),
        ("archive/access.log.1", false),
        ("web/cards.log web/cards.log.1 web/old/cards.log.2", false),
        ("web/cards-2027-01-06.log web/cards-2027-01-07.log", false),
        ("order-history/cards.log", false),
        ("order-history/cards-2027-01-07.log", false),
    ] {
        for grouped_source in ["pay/cards.log partner", "pay/*.log partner"] {
            let logs = create_logs(&format!("pay/cards.log {names}"));
            if names == "archive/cards.log" || names == "archive/cards-1.log" {
                crate::lookalikes::set_modified(&logs, names, crate::lookalikes::WRITE_SECONDS);
            }
            let expected = match is_in_doubt {
                true => ["pay/cards.log gap:", "gap:"],
                false => ["pay/cards.log", names],
            };
            assert_views(
                &logs,
                &open_catalog(&logs, &[grouped_source, "**/*"]),
                expected,
            );
            let catalog = open_catalog(&logs, &[grouped_source, "**/* default"]);
            assert_views(&logs, &catalog, ["pay/cards.log", names]);
        }
    }
}

#[test]
fn rotation_that_was_seen_in_an_ungrouped_log_of_the_same_name_needs_no_group() {
    let logs = create_logs("pay/a.log web/a.log");
    let catalog = open_catalog(&logs, &["pay/a.log partner", "web/*", "archive/*"]);
    catalog.list();
    move_file(&logs, "web/a.log", "archive/a.log.1");
    assert_views(&logs, &catalog, ["pay/a.log", "archive/a.log.1"]);
}

#[test]
#[should_panic(expected = "the log has lost its group")]
fn known_issue_1410_log_under_a_neutral_name_keeps_its_group_without_the_state() {
    let logs = create_logs("pay/cards.log");
    let sources = ["pay/cards.log partner", "archive/*"];
    open_catalog(&logs, &sources).list();
    move_file(&logs, "pay/cards.log", "archive/saved.log");
    fs::remove_dir_all(logs.get_cache_path()).unwrap();
    let view = describe_view(&logs, &open_catalog(&logs, &sources), "default");
    assert!(!view.contains("saved.log"), "the log has lost its group");
}
