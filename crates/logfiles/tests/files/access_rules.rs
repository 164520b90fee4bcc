//! A file that may hold another group's lines needs that group, until a source states its own.

use crate::access::{assert_views, create_logs, open_catalog};
use crate::support::*;

const SECRET: &str = "card declined\n";

#[test]
fn copy_of_a_grouped_log_needs_its_group_under_any_name_and_for_good() {
    for source_name in ["p/a.log", "p/a.log.1"] {
        for name in [
            "kept/a.log.1",
            "kept/a.log",
            "kept/other.log",
            "kept/other.log.3",
        ] {
            for is_listed_before in [true, false] {
                let logs = LogDirectory::new();
                logs.write(source_name, SECRET);
                let sources = ["p/*.log partner", "kept/*.log"];
                let catalog = open_catalog(&logs, &sources);
                if is_listed_before {
                    catalog.list();
                }
                logs.wait_for_settled_stamps();
                logs.copy(source_name, name);
                logs.append(source_name, "card accepted\n");
                assert_views(&logs, &catalog, [&format!("{source_name} gap:"), "gap:"]);
                std::mem::forget(catalog);
                logs.append(name, "done\n");
                logs.remove(source_name);
                assert_views(&logs, &open_catalog(&logs, &sources), ["gap:", "gap:"]);
            }
        }
    }
}

#[test]
fn copy_that_is_written_over_another_log_needs_the_group() {
    let logs = LogDirectory::new();
    logs.write("kept/b.log", "started\n");
    logs.wait_for_settled_stamps();
    logs.write("p/a.log", SECRET);
    let catalog = open_catalog(&logs, &["p/*.log partner", "kept/*.log"]);
    assert_views(&logs, &catalog, ["p/a.log", "kept/b.log"]);
    logs.copy("p/a.log", "kept/b.log");
    assert_views(&logs, &catalog, ["p/a.log gap:", "gap:"]);
}

#[test]
fn copy_that_precedes_the_group_needs_it() {
    let logs = LogDirectory::new();
    logs.write("p/a.log", SECRET);
    logs.wait_for_settled_stamps();
    logs.copy("p/a.log", "kept/b.log");
    open_catalog(&logs, &["p/*.log", "kept/*.log"]).list();
    let catalog = open_catalog(&logs, &["p/*.log partner", "kept/*.log"]);
    assert_views(&logs, &catalog, ["p/a.log gap:", "gap:"]);
}

#[test]
fn stated_group_or_literal_path_opens_another_logs_equal_output() {
    for (source, expected) in [
        ("us/*.log", ["eu/job.log gap:", "gap:"]),
        ("us/*.log default", ["eu/job.log", "us/job.log"]),
        ("us/job.log", ["eu/job.log", "us/job.log"]),
    ] {
        let logs = LogDirectory::new();
        let catalog = open_catalog(&logs, &["eu/*.log partner", "us/*.log"]);
        for name in ["eu/job.log", "us/job.log"] {
            logs.write(name, SECRET);
            logs.wait_for_settled_stamps();
            catalog.list();
        }
        drop(catalog);
        assert_views(
            &logs,
            &open_catalog(&logs, &["eu/*.log partner", source]),
            expected,
        );
    }
}

#[test]
fn stated_group_opens_no_possible_copy() {
    let logs = create_logs("p/a.log");
    crate::lookalikes::set_modified(&logs, "p/a.log", crate::lookalikes::WRITE_SECONDS);
    let catalog = open_catalog(&logs, &["p/*.log partner", "kept/*.log default"]);
    catalog.list();
    logs.copy("p/a.log", "kept/b.log");
    assert_views(&logs, &catalog, ["p/a.log gap:", "gap:"]);
}

#[test]
fn file_with_the_name_of_a_grouped_log_needs_its_group_in_any_directory_below() {
    for (name, own_source) in [
        ("kept/a-1.log", "**/*.log"),
        ("pay-backup/a.log", "**/*.log"),
        ("attic/a.log", "attic/*.log"),
        ("x/y/z/a.8080.log", ""),
        ("x/y/20270107-a.log", "x"),
        ("a-1.log", "*.log"),
    ] {
        for grouped_source in ["a.log partner", "a*.log partner"] {
            let logs = create_logs(name);
            let catalog = open_catalog(&logs, &[grouped_source, own_source]);
            let view = crate::access::describe_view(&logs, &catalog, "default");
            assert!(!view.contains(name), "{name}, {grouped_source}");
        }
    }
}

#[test]
fn numbered_log_below_a_grouped_glob_is_a_gap_until_its_source_states_a_group() {
    for (source, expected) in [
        ("jobs/*.log", ["a.log gap:", "gap:"]),
        ("jobs/*.log default", ["a.log", "jobs/a1.log"]),
    ] {
        let logs = create_logs("a.log jobs/a1.log");
        assert_views(
            &logs,
            &open_catalog(&logs, &["*.log partner", source]),
            expected,
        );
    }
}

#[test]
fn rotation_without_a_recorded_group_is_a_gap_until_its_group_has_the_olddir() {
    let logs = create_logs("a.log attic/a.log.1");
    let catalog = open_catalog(&logs, &["*.log partner", ""]);
    assert_views(&logs, &catalog, ["a.log gap:", "gap:"]);
    drop(catalog);
    let catalog = open_catalog(&logs, &["*.log partner", "attic/*.log partner", ""]);
    assert_views(&logs, &catalog, ["a.log attic/a.log.1", ""]);
}

#[test]
fn copy_that_is_written_over_a_log_with_its_banner_needs_the_group() {
    let logs = LogDirectory::new();
    logs.write("kept/b.log", "started\n");
    logs.wait_for_settled_stamps();
    let catalog = open_catalog(&logs, &["p/*.log partner", "kept/*.log"]);
    catalog.list();
    logs.write("p/a.log", format!("started\n{SECRET}"));
    assert_views(&logs, &catalog, ["p/a.log", "kept/b.log"]);
    logs.copy("p/a.log", "kept/b.log");
    assert_views(&logs, &catalog, ["p/a.log gap:", "gap:"]);
}

#[test]
fn copy_needs_the_group_after_it_has_taken_over_the_id_of_an_equal_log() {
    let logs = LogDirectory::new();
    for name in ["us/a.log.1", "us/a.log", "p/b.log"] {
        logs.write(name, if name == "us/a.log" { "" } else { SECRET });
        logs.wait_for_settled_stamps();
    }
    let catalog = open_catalog(&logs, &["p/*.log partner", "us/*.log"]);
    assert_views(&logs, &catalog, ["p/b.log", "us/a.log.1"]);
    logs.copy("p/b.log", "us/a.log.2");
    assert_views(&logs, &catalog, ["p/b.log gap:", "us/a.log.1 gap:"]);
    logs.remove("us/a.log.1");
    assert_views(&logs, &catalog, ["p/b.log gap:", "gap:"]);
}
