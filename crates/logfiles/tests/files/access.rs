//! Which access groups a file is in, and what a limited user learns of the others.

use crate::discovery::run_without_privileges;
use crate::support::*;
use insitu_logfiles::{Catalog, CatalogConfig, Listing, ReadError, SourcePaths};
use rand::prelude::*;
use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::PermissionsExt;

/// Each source is a glob, with its group after a space.
pub fn create_config(directory: &LogDirectory, sources: &[&str]) -> CatalogConfig {
    let parse_source = |source: &&str| {
        let mut words = source.split(' ');
        let glob = directory.get_path(words.next().unwrap());
        let paths = SourcePaths::Globs(vec![glob.to_str().unwrap().to_owned()]);
        let group = words.next();
        let mut source =
            insitu_logfiles::CatalogSource::new(paths, group.filter(|name| *name != "default"));
        source.identity.has_default_group = group == Some("default");
        source
    };
    let sources = sources.iter().map(parse_source).collect();
    CatalogConfig {
        sources,
        cache_directory: Some(directory.get_cache_path()),
        state_directory: None,
        private_directory: Some(directory.get_path("state/audit")),
    }
}

pub fn open_catalog(directory: &LogDirectory, sources: &[&str]) -> Catalog {
    Catalog::open(create_config(directory, sources)).unwrap()
}

/// Gives each file distinct content.
pub fn create_logs(names: &str) -> LogDirectory {
    let directory = LogDirectory::new();
    for (name, index) in names.split(' ').zip(0..) {
        directory.write(name, generate_lines(index * 20..index * 20 + 20));
    }
    directory
}

fn list_for(catalog: &Catalog, groups: &str) -> Listing {
    let mut listing = catalog.list();
    listing.limit_to_groups(&Vec::from_iter(groups.split(',').map(str::to_owned)));
    listing
}

/// The sorted names of the files that a user of `groups` reads, and then `gap:` with the path of each problem.
pub fn describe_view(directory: &LogDirectory, catalog: &Catalog, groups: &str) -> String {
    let listing = list_for(catalog, groups);
    let get_name = |path: &std::path::Path| {
        let name = path.strip_prefix(directory.get_path("")).unwrap_or(path);
        name.to_str().unwrap().to_owned()
    };
    let files = listing.streams.iter().flat_map(|it| &it.generations);
    let names = BTreeSet::from_iter(files.map(|file| get_name(&file.path)));
    let gaps = (listing.problems.iter()).map(|it| format!("gap:{}", get_name(&it.path)));
    Vec::from_iter(names.into_iter().chain(BTreeSet::from_iter(gaps))).join(" ")
}

#[track_caller]
pub fn assert_views(directory: &LogDirectory, catalog: &Catalog, expected: [&str; 2]) {
    let views = ["partner", "default"].map(|group| describe_view(directory, catalog, group));
    assert_eq!(views, expected);
}

#[test]
fn a_file_has_the_groups_of_the_sources_that_select_it() {
    for (names, sources, expected) in [
        (
            "app.log app-1.log app-2.log",
            ["app.log partner", "app-*.log"],
            ["app.log", "app-1.log app-2.log"],
        ),
        (
            "t.1.log t.2.log t.3.log",
            ["t.3.log partner", "*.log"],
            ["t.3.log", "t.1.log t.2.log"],
        ),
        (
            "api.log api1.log api2.log",
            ["api2.log partner", "*.log"],
            ["api2.log", "api.log api1.log"],
        ),
        (
            "api.log api1.log api2.log",
            ["api.log partner", "api[0-9].log"],
            ["api.log", "api1.log api2.log"],
        ),
        (
            "a.log a1.log a.log.1 old/a.log.2 2027-01/a.log.3 b.log",
            ["a.log partner", "**/*"],
            ["2027-01/a.log.3 a.log a.log.1 a1.log old/a.log.2", "b.log"],
        ),
        (
            "a.log admin/a.log.1",
            ["a.log partner", "admin/a.log"],
            ["a.log", "admin/a.log.1"],
        ),
        (
            "a.log b.log attic/a.log.1",
            ["a.log partner", "**/*.log"],
            ["a.log gap:", "b.log gap:"],
        ),
    ] {
        for sources in [sources, [sources[1], sources[0]]] {
            let directory = create_logs(names);
            let catalog = open_catalog(&directory, &sources);
            assert_views(&directory, &catalog, expected);
            let all_names = describe_view(&directory, &catalog, "partner,default");
            assert_eq!(all_names.split(' ').count(), names.split(' ').count());
        }
    }
}

#[test]
fn only_a_source_that_names_the_private_directory_reads_it() {
    let directory = create_logs("app/a.log state/audit/queries.ndjson");
    directory.create_symlink("app/audit", "../state/audit");
    directory.create_symlink("app/b.log", "../state/audit/queries.ndjson");
    for source in ["", "app", "**/*"] {
        assert_views(
            &directory,
            &open_catalog(&directory, &[source]),
            ["", "app/a.log"],
        );
    }
    let catalog = open_catalog(&directory, &["", "state/audit partner"]);
    assert_views(
        &directory,
        &catalog,
        ["state/audit/queries.ndjson", "app/a.log"],
    );
}

#[test]
fn a_reopened_catalog_knows_the_groups_of_renamed_files() {
    let directory = create_logs("a.log");
    let create_config = |sources| CatalogConfig {
        cache_directory: None,
        ..create_config(&directory, sources)
    };
    let catalog = Catalog::open(create_config(&["a.log partner", "*.log"])).unwrap();
    catalog.list();
    directory.rename("a.log", "saved.log");
    let catalog = catalog
        .reopen(create_config(&["a.log partner", "*"]))
        .unwrap();
    assert_views(&directory, &catalog, ["saved.log", ""]);
}

#[test]
fn a_renamed_file_keeps_its_group_while_another_directory_is_unreadable() {
    let directory = create_logs("a.log private/b.log");
    let set_mode = |mode| {
        let permissions = fs::Permissions::from_mode(mode);
        fs::set_permissions(directory.get_path("private"), permissions).unwrap();
    };
    run_without_privileges(|| {
        let catalog = open_catalog(&directory, &["a.log partner", "*.log", "private audit"]);
        set_mode(0o000);
        assert_views(&directory, &catalog, ["a.log", ""]);
        directory.rename("a.log", "renamed.log");
        assert_views(&directory, &catalog, ["renamed.log", ""]);
        set_mode(0o700);
    });
}

#[test]
fn a_renamed_file_keeps_its_group_and_its_id_while_it_is_unreadable() {
    let directory = create_logs("a.log");
    let set_mode = |mode| {
        let permissions = fs::Permissions::from_mode(mode);
        fs::set_permissions(directory.get_path("renamed.log"), permissions).unwrap();
    };
    run_without_privileges(|| {
        let catalog = open_catalog(&directory, &["a.log partner", "*.log"]);
        let ids = list_ids(&catalog);
        directory.rename("a.log", "renamed.log");
        assert_views(&directory, &catalog, ["renamed.log", ""]);
        set_mode(0o000);
        assert_views(&directory, &catalog, ["gap:renamed.log", ""]);
        set_mode(0o600);
        assert_views(&directory, &catalog, ["renamed.log", ""]);
        assert_eq!(list_ids(&catalog), ids);
    });
}

#[test]
fn an_unreadable_directory_is_a_gap_for_the_group_of_a_file_that_moved_there() {
    for name in ["old/saved.log", "old/b.log.1"] {
        let directory = create_logs("p/a.log b.log");
        fs::create_dir(directory.get_path("old")).unwrap();
        let set_mode = |mode| {
            let permissions = fs::Permissions::from_mode(mode);
            fs::set_permissions(directory.get_path("old"), permissions).unwrap();
        };
        run_without_privileges(|| {
            let catalog = open_catalog(&directory, &["p/a.log partner", "b.log", "old/*.log"]);
            catalog.list();
            directory.rename("p/a.log", name);
            assert_views(&directory, &catalog, [name, "b.log"]);
            set_mode(0o000);
            for _ in 0..2 {
                assert_views(&directory, &catalog, ["gap:", "b.log gap:old"]);
            }
            set_mode(0o700);
            assert_views(&directory, &catalog, [name, "b.log"]);
        });
    }
}

#[test]
fn a_wildcard_does_not_enter_lost_and_found() {
    let directory = create_logs("app/a.log");
    let path = directory.get_path("lost+found");
    fs::create_dir(&path).unwrap();
    fs::set_permissions(path, fs::Permissions::from_mode(0o000)).unwrap();
    run_without_privileges(|| {
        for source in ["*/*.log", "*/a.log"] {
            assert_views(
                &directory,
                &open_catalog(&directory, &[source]),
                ["", "app/a.log"],
            );
        }
    });
}

/// As by `mv` to another file system.
#[test]
fn a_file_keeps_its_group_if_a_listing_sees_it_beside_its_copy() {
    for (name, expected_count, expected) in [
        ("kept/a.log.1", 2, ["kept/a.log.1 p/a.log", ""]),
        ("kept/saved.log", 3, ["p/a.log gap:", "gap:"]),
    ] {
        let directory = create_logs("p/a.log.1 p/a.log");
        let catalog = open_catalog(&directory, &["p/*.log partner", "**/*.log"]);
        catalog.list();
        directory.wait_for_settled_stamps();
        directory.write(name, generate_lines(0..15));
        assert_eq!(list_ids(&catalog).len(), expected_count);
        directory.append(name, generate_lines(15..20));
        directory.remove("p/a.log.1");
        assert_views(&directory, &catalog, expected);
    }
}

#[test]
fn a_moved_file_keeps_its_group_if_it_is_edited_and_needs_both_if_it_is_replaced() {
    for (content, expected) in [
        (
            generate_lines(0..20).replace("line=", "x="),
            ["saved.log", ""],
        ),
        (generate_lines(20..40), ["gap:", "gap:"]),
    ] {
        let directory = create_logs("a.log");
        let catalog = open_catalog(&directory, &["a.log partner", "*.log"]);
        catalog.list();
        directory.rename("a.log", "saved.log");
        catalog.list();
        directory.write("saved.log", content);
        assert_views(&directory, &catalog, expected);
    }
}

#[test]
fn a_file_that_is_written_with_another_does_not_take_its_group() {
    let directory = LogDirectory::new();
    directory.write("all.log", "");
    directory.write("a.log", generate_lines(0..20));
    directory.append("all.log", generate_lines(0..20));
    let catalog = open_catalog(&directory, &["a.log partner", "*.log default"]);
    catalog.list();
    directory.remove("a.log");
    assert_views(&directory, &catalog, ["", "all.log"]);
}

#[test]
fn an_archived_copy_gets_the_group_of_its_deleted_source() {
    for (content, expected) in [
        (generate_lines(0..20), ["kept/b.log.gz", ""]),
        ("card declined\n".repeat(5000), ["gap:", "gap:"]),
    ] {
        let directory = LogDirectory::new();
        directory.write("p/a.log.1", &content);
        let catalog = open_catalog(&directory, &["p/*.log partner", "**/*.log"]);
        catalog.list();
        directory.wait_for_settled_stamps();
        directory.write("kept/b.log.gz", compress_gzip(content));
        catalog.list();
        directory.remove("p/a.log.1");
        assert_views(&directory, &catalog, expected);
    }
}

#[test]
fn a_rotation_does_not_take_the_group_of_an_equal_one_that_is_deleted() {
    let directory = create_logs("a.log");
    directory.copy("a.log", "all.log");
    let catalog = open_catalog(&directory, &["a.log partner", "*.log default"]);
    for name in ["a.log", "all.log"] {
        catalog.list();
        directory.wait_for_settled_stamps();
        directory.compress(name, &format!("{name}.1.gz"));
        directory.write(name, "");
    }
    catalog.list();
    directory.remove("a.log.1.gz");
    assert_views(&directory, &catalog, ["", "all.log.1.gz"]);
}

#[test]
fn a_file_without_a_rotations_name_needs_the_group_of_equal_content_that_is_deleted() {
    for content in [
        generate_lines(0..20),
        "09.01.27 12:00:00 order 55512345\n".repeat(2),
        "2027-01-09 12:00 card 5551234567890\n".repeat(2),
        "@400000006b40d2c012345abc card 5551234567890\n".repeat(2),
        "INFO 2027-01-09T12:00:00Z a\nWARN 2027-01-09T12:00:01Z b\n".to_owned(),
        "20270109T120000123Z card declined\n".repeat(2),
        "msg=paid time=2027-01-09T12:00:00Z\nmsg=declined time=2027-01-09T12:00:01Z\n".to_owned(),
        "card declined\n".repeat(5000),
        "cannot map 4294967296 bytes\n".repeat(2),
        "Build: 2026-12-01 10:00:00\nCommit: 2026-11-30 09:00:00\n".to_owned(),
    ] {
        let directory = LogDirectory::new();
        directory.write("eu/a.log", &content);
        let catalog = open_catalog(&directory, &["eu/*.log partner", "us/*.log"]);
        catalog.list();
        directory.wait_for_settled_stamps();
        directory.write("us/job.log", content);
        directory.rename("eu/a.log", "eu/a.log.1");
        catalog.list();
        directory.remove("eu/a.log.1");
        assert_views(&directory, &catalog, ["gap:", "gap:"]);
    }
}

#[test]
fn an_undated_live_log_does_not_take_the_group_of_an_equal_one_that_is_deleted() {
    let directory = LogDirectory::new();
    let catalog = open_catalog(&directory, &["eu/*.log partner", "us/*.log default"]);
    for name in ["eu/job.log", "us/job.log"] {
        directory.write(name, "card declined\n".repeat(5000));
        directory.wait_for_settled_stamps();
        catalog.list();
    }
    directory.remove("eu/job.log");
    assert_views(&directory, &catalog, ["", "us/job.log"]);
}

#[test]
fn no_stream_has_files_of_different_groups() {
    let directory = create_logs("t.1.log t.2.log t.3.log");
    let listing = open_catalog(&directory, &["*.log", "t.2.log partner"]).list();
    let counts = Vec::from_iter(listing.streams.iter().map(|it| it.generations.len()));
    assert_eq!(counts, [2, 1]);
}

#[test]
fn a_link_puts_its_target_in_its_group() {
    let directory = create_logs("all/a.log all/a.log.1 all/b.log all/c.log");
    directory.create_symlink("partner/a.log", "../all/a.log");
    fs::hard_link(
        directory.get_path("all/b.log"),
        directory.get_path("partner/b.log"),
    )
    .unwrap();
    let catalog = open_catalog(&directory, &["all/*", "partner/* partner"]);
    assert_views(
        &directory,
        &catalog,
        ["all/a.log all/a.log.1 all/b.log", "all/c.log"],
    );
}

#[test]
fn a_generation_keeps_its_groups_until_the_group_loses_a_path() {
    let directory = create_logs("a.log admin/a.log");
    let sources = ["a.log partner", "**/*.log default"];
    let catalog = open_catalog(&directory, &sources);
    assert_views(&directory, &catalog, ["a.log", "admin/a.log"]);
    directory.rename("admin/a.log", "admin/a.log.1");
    directory.rename("a.log", "saved.log");
    assert_views(&directory, &catalog, ["saved.log", "admin/a.log.1"]);
    directory.compress("saved.log", "saved.log.gz");
    assert_views(&directory, &catalog, ["saved.log.gz", "admin/a.log.1"]);
    drop(catalog);
    let catalog = open_catalog(&directory, &sources);
    assert_views(&directory, &catalog, ["saved.log.gz", "admin/a.log.1"]);
    drop(catalog);
    let catalog = open_catalog(&directory, &["other.log partner", "**/*.log"]);
    assert_views(&directory, &catalog, ["", "admin/a.log.1 saved.log.gz"]);
}

#[test]
fn an_instance_log_that_is_compressed_does_not_pass_to_another_group() {
    let directory = create_logs("a.log a-1.log");
    directory.mark_written_later("a-1.log");
    let catalog = open_catalog(&directory, &["a.log partner", "*.log"]);
    assert_views(&directory, &catalog, ["a.log", "a-1.log"]);
    directory.compress("a-1.log", "a-1.log.gz");
    assert_views(&directory, &catalog, ["a.log gap:", "gap:"]);
}

#[test]
fn an_archive_in_a_date_directory_is_a_copy_within_its_group() {
    let directory = create_logs("p/a.log.1 p/a.log");
    directory.write("p/2027-01/a.log.1.gz", compress_gzip(generate_lines(0..20)));
    let catalog = open_catalog(&directory, &["p/*.log partner", "**/*.log"]);
    assert_views(&directory, &catalog, ["p/a.log p/a.log.1", ""]);
    directory.remove("p/a.log.1");
    assert_views(&directory, &catalog, ["p/2027-01/a.log.1.gz p/a.log", ""]);
}

#[test]
fn equal_content_in_another_group_hides_no_file() {
    let directory = create_logs("t.1.log");
    directory.wait_for_settled_stamps();
    directory.copy("t.1.log", "t.2.log");
    let catalog = open_catalog(&directory, &["*.log", "t.2.log partner"]);
    assert_views(&directory, &catalog, ["t.2.log", "t.1.log"]);
}

#[test]
fn a_reader_follows_content_only_within_its_groups() {
    let directory = create_logs("a.log");
    let catalog = open_catalog(&directory, &["*.log", "b.log partner"]);
    let limited = get_generations(&list_for(&catalog, "default"));
    let unlimited = list_generations(&catalog);
    directory.rename("a.log", "b.log");
    assert_eq!(read_until_error(&limited[0]).1, Some(ReadError::Gone));
    assert_eq!(read_generation(&unlimited[0]), generate_lines(0..20));
}

#[test]
fn the_file_limit_is_a_gap_for_each_group_that_reaches_it() {
    let directory = create_logs("a.log p/b.log");
    for index in 0..insitu_logfiles::MAX_FILE_COUNT {
        directory.write(&format!("jobs/{index:x}z.log"), "");
    }
    let sources = ["a.log audit", "jobs/*.log", "p/*.log partner"];
    let catalog = open_catalog(&directory, &sources);
    assert_views(&directory, &catalog, ["gap:", "gap:"]);
    assert_eq!(describe_view(&directory, &catalog, "audit"), "a.log");
}

/// Deleting the oldest rotation frees an inode, which the next file of any group can get.
#[test]
fn random_rotations_keep_each_line_in_its_group() {
    const GROUPS: [&str; 3] = ["default", "partner", "audit"];
    const LOGS: [&str; 5] = ["a.log", "a-1.log", "admin/a.log", "b.log", "admin/c.log"];
    for seed in 0..20 {
        let mut random = SmallRng::seed_from_u64(seed);
        let directory = LogDirectory::new();
        let groups = LOGS.map(|_| *GROUPS.choose(&mut random).unwrap());
        let mut sources = vec!["**/*.log default".to_owned()];
        let named = LOGS.iter().zip(groups).filter(|it| it.1 != "default");
        sources.extend(named.map(|(log, group)| format!("{log} {group}")));
        sources.shuffle(&mut random);
        let sources = Vec::from_iter(sources.iter().map(String::as_str));
        let mut catalog = open_catalog(&directory, &sources);
        // The path and the content of each file of each log, oldest first.
        let mut files: [Vec<(String, String)>; 5] = Default::default();
        for step in 0..40 {
            let index = random.random_range(0..LOGS.len());
            let (log, log_files) = (LOGS[index], &mut files[index]);
            match log_files.last_mut().filter(|file| file.0 == log) {
                Some((path, _)) => {
                    let suffix = *["", ".gz"].choose(&mut random).unwrap();
                    *path = format!("{log}.{}{suffix}", 100 - step);
                    match suffix {
                        "" => directory.rename(log, path),
                        _ => directory.compress(log, path),
                    }
                }
                None => {
                    if log_files.len() > 1 {
                        directory.remove(&log_files.remove(0).0);
                    }
                    let content = generate_lines(step * 20..step * 20 + 20);
                    directory.write(log, &content);
                    log_files.push((log.to_owned(), content));
                }
            }
            if random.random_bool(0.2) {
                drop(catalog);
                catalog = open_catalog(&directory, &sources);
            }
            for group in GROUPS {
                let own_files = files.iter().zip(groups).filter(|it| it.1 == group);
                let contents = own_files.flat_map(|it| it.0).map(|file| file.1.clone());
                let mut expected = Vec::from_iter(contents);
                let generations = get_generations(&list_for(&catalog, group));
                let mut actual = Vec::from_iter(generations.iter().map(read_generation));
                expected.sort();
                actual.sort();
                assert!(
                    actual == expected,
                    "seed {seed}, step {step}, group {group}"
                );
            }
        }
    }
}

#[test]
fn a_small_undated_copy_of_a_live_file_needs_its_group_before_the_truncation() {
    let directory = LogDirectory::new();
    directory.write("p/a.log", "card declined\n");
    let sources = ["p/*.log partner", "**/*.log"];
    let catalog = open_catalog(&directory, &sources);
    catalog.list();
    directory.wait_for_settled_stamps();
    directory.copy("p/a.log", "kept/a.log.1");
    assert_views(&directory, &catalog, ["p/a.log gap:", "gap:"]);
    drop(catalog);
    let catalog = open_catalog(&directory, &sources);
    assert_views(&directory, &catalog, ["p/a.log gap:", "gap:"]);
    directory.write("p/a.log", "");
    assert_views(&directory, &catalog, ["kept/a.log.1", ""]);
}

#[test]
fn another_instances_rotation_needs_no_group_of_an_equal_live_file() {
    let directory = LogDirectory::new();
    let catalog = open_catalog(&directory, &["eu/*.log partner", "us/*.log default"]);
    for name in ["eu/job.log", "us/job.log"] {
        directory.write(name, "done\n");
        directory.wait_for_settled_stamps();
        catalog.list();
    }
    directory.compress("us/job.log", "us/job.log.1.gz");
    assert_views(&directory, &catalog, ["eu/job.log", "us/job.log.1.gz"]);
}

#[test]
fn a_file_that_no_source_reads_for_a_while_keeps_its_group() {
    let directory = create_logs("a.log");
    let sources = ["a.log partner", "*.log"];
    open_catalog(&directory, &sources).list();
    directory.rename("a.log", "saved.log");
    directory.wait_for_settled_stamps();
    open_catalog(&directory, &sources).list();
    open_catalog(&directory, &["a.log partner", "*.lgo"]).list();
    let catalog = open_catalog(&directory, &sources);
    assert_views(&directory, &catalog, ["saved.log", ""]);
    directory.rename("saved.log", ".hidden");
    assert_views(&directory, &catalog, ["", ""]);
    directory.rename(".hidden", "restored.log");
    assert_views(&directory, &catalog, ["restored.log", ""]);
}

#[test]
fn an_unreadable_log_that_is_rotated_to_another_source_keeps_its_group() {
    for name in ["store/a.log.1", "store/a.log.1.gz"] {
        let directory = create_logs("pay/a.log store/b.log");
        let catalog = open_catalog(&directory, &["pay/a.log partner", "store/*"]);
        directory.wait_for_settled_stamps();
        catalog.list();
        match name.ends_with(".gz") {
            true => directory.compress("pay/a.log", name),
            false => directory.rename("pay/a.log", name),
        }
        let set_mode =
            |mode| fs::set_permissions(directory.get_path(name), fs::Permissions::from_mode(mode));
        set_mode(0o000).unwrap();
        run_without_privileges(|| drop(catalog.list()));
        set_mode(0o600).unwrap();
        assert_views(&directory, &catalog, [name, "store/b.log"]);
    }
}

#[test]
fn a_glob_takes_no_other_instances_log_for_a_rotation() {
    for (names, sources, expected) in [
        (
            "a.log a-1.log 2027-01/a-3.log",
            ["b.log partner", "*.log"],
            ["", "a-1.log a.log gap:2027-01/a-3.log"],
        ),
        (
            "a.log old/a.log.1 old/a-3.log",
            ["b.log partner", "*.log"],
            ["", "a.log old/a.log.1 gap:old/a-3.log"],
        ),
        (
            "a.log pay/a1.log",
            ["pay/*.log partner", "*.log web"],
            ["pay/a1.log", ""],
        ),
        (
            "a.log 2027-01/a-3.log",
            ["a-*.log partner", "*.log"],
            ["", "a.log gap:2027-01/a-3.log"],
        ),
    ] {
        let directory = create_logs(names);
        assert_views(&directory, &open_catalog(&directory, &sources), expected);
    }
}

#[test]
fn a_numbered_archive_keeps_its_group_beside_a_source_that_selects_everything() {
    for (sources, expected) in [
        (["*.log partner", "**/*.log"], ["a.log archive/a-1.log", ""]),
        (["*.log partner", "*.log"], ["a.log archive/a-1.log", ""]),
        (
            ["*.log partner", "*.log partner"],
            ["a.log archive/a-1.log", ""],
        ),
    ] {
        let directory = create_logs("a.log archive/a-1.log");
        assert_views(&directory, &open_catalog(&directory, &sources), expected);
    }
}

#[test]
fn an_archive_that_may_be_another_instances_needs_the_group_of_its_log() {
    let directory = create_logs("a.log archive/a.log.old archive/a-1.log");
    let catalog = open_catalog(&directory, &["*.log partner", "**/*.log"]);
    assert_eq!(describe_view(&directory, &catalog, "default"), "gap:");
}

#[test]
fn a_numbered_archive_needs_all_groups_of_its_live_file() {
    let directory = create_logs("a.log archive/a-1.log");
    let catalog = open_catalog(&directory, &["*.log partner", "**/*.log web"]);
    let view = describe_view(&directory, &catalog, "web");
    assert!(!view.contains("a-1.log"), "{view}");
}

#[test]
fn sources_of_one_group_contest_no_archive() {
    let directory = create_logs("a.log 2027-01-08/a.log 2027-01-08/a-3.log");
    let catalog = open_catalog(&directory, &["a-3.log partner", "*.log partner"]);
    let view = describe_view(&directory, &catalog, "partner");
    assert!(
        view.contains("2027-01-08/a-3.log") && !view.contains("gap"),
        "{view}"
    );
}

#[test]
fn a_possible_rotation_needs_its_group_although_only_another_source_reads_it() {
    for names in [
        "archive/a-1.log",
        "archive/a1.log",
        "archive/a.log",
        "2027/01/07/a-1.log",
        "history/a-1.log",
        "history/a.log.1",
        "history/a-1.log a.log",
        "history/a.log a.log",
        "kept/a-1.log a.log",
        "kept/a-1.log a.log.1",
    ] {
        for sources in [["*.log partner", "**/*.log"], ["", "*.log partner"]] {
            let directory = create_logs(names);
            let catalog = open_catalog(&directory, &sources);
            let [partner, default, both] = ["partner", "default", "partner,default"]
                .map(|groups| describe_view(&directory, &catalog, groups));
            assert_eq!(default, "gap:", "{names}");
            assert!(partner.ends_with("gap:"), "{names}: {partner}");
            assert_eq!(
                BTreeSet::from_iter(both.split(' ')),
                names.split(' ').collect()
            );
        }
    }
}

#[test]
fn a_rotation_that_only_a_literal_source_reads_has_the_group_of_its_absent_live_file() {
    let directory = create_logs("kept/a.log.1");
    let catalog = open_catalog(&directory, &["*.log partner", "a.log"]);
    assert_views(&directory, &catalog, ["kept/a.log.1", ""]);
}

#[test]
fn a_log_below_a_grouped_glob_needs_its_group_unless_its_source_states_one_or_names_it() {
    for (names, source) in [
        ("jobs/b-1.log jobs/b-20270107.log", ""),
        ("jobs/a-1.log jobs/a.log jobs/a.log.1", ""),
        ("archiver/b.log archiver/b.log.1", ""),
        ("db-backup/b-20270107.log", "db-backup/*.log"),
        ("backup/b.log", "backup"),
        ("history/a.log history/a.log.1", "history/*.log"),
        ("order-history/a.log order-history/b-20270107.log", ""),
        ("bakery/a.log bakery/a.log.1", ""),
        ("2027-01-07/b.log", "*/*.log"),
        ("jobs/a-1.log", "jobs/a-1.log"),
    ] {
        let directory = create_logs(&format!("a.log {names}"));
        let catalog = open_catalog(&directory, &["*.log partner", source]);
        match source == names {
            true => assert_views(&directory, &catalog, ["a.log", names]),
            false => assert_views(&directory, &catalog, ["a.log gap:", "gap:"]),
        }
        drop(catalog);
        let catalog = open_catalog(&directory, &["*.log partner", &format!("{source} default")]);
        assert_views(&directory, &catalog, ["a.log", names]);
    }
}

#[test]
fn a_source_of_only_the_live_file_opens_no_numbered_archive() {
    let directory = create_logs("a.log archive/a.log.1 archive/a-1.log");
    let catalog = open_catalog(&directory, &["*.log partner", "a.log"]);
    let view = describe_view(&directory, &catalog, "default");
    assert!(!view.contains("a-1.log"), "{view}");
}

#[test]
fn two_sources_of_another_group_open_no_numbered_archive() {
    let directory = create_logs("a.log archive/a-1.log");
    let sources = ["*.log partner", "*.log web", "archive/*.log web"];
    let view = describe_view(&directory, &open_catalog(&directory, &sources), "web");
    assert!(!view.contains("a-1.log"), "{view}");
}

#[test]
fn a_subdirectory_with_its_own_group_needs_no_other() {
    let directory = create_logs("a.log jobs/a-1.log jobs/a1.log");
    let catalog = open_catalog(&directory, &["*.log partner", "jobs/*.log jobs"]);
    assert_eq!(
        describe_view(&directory, &catalog, "jobs"),
        "jobs/a-1.log jobs/a1.log"
    );
}

#[test]
fn the_copy_of_the_state_is_used_only_if_it_has_later_changes() {
    for restored_directory in ["cache", "state"] {
        let directory = create_logs("b.log");
        let get_state_path = |name| directory.get_cache_path().with_file_name(name);
        let open_catalog = || {
            Catalog::open(CatalogConfig {
                state_directory: Some(get_state_path("state")),
                ..create_config(&directory, &["a.log partner", "*.log"])
            })
            .unwrap()
        };
        open_catalog().list();
        let path = get_state_path(restored_directory).join("files.state");
        let backup = fs::read(&path).unwrap();
        directory.wait_for_settled_stamps();
        directory.write("a.log", generate_lines(20..40));
        open_catalog().list();
        directory.rename("a.log", "saved.log");
        open_catalog().list();
        fs::write(path, backup).unwrap();
        let own_file = fs::File::open(get_state_path("state").join("files.state")).unwrap();
        own_file.set_modified(std::time::UNIX_EPOCH).unwrap();
        assert_views(&directory, &open_catalog(), ["saved.log", "b.log"]);
    }
}

#[test]
fn a_small_undated_copy_gets_the_group_of_a_live_file_that_is_then_truncated() {
    for (name, expected) in [
        ("p/a.log", ["kept/a.log.1", ""]),
        ("p/a.log.1", ["gap:", "gap:"]),
        ("p/b.log", ["gap:", "gap:"]),
    ] {
        let directory = LogDirectory::new();
        directory.write(name, "card declined\n");
        let catalog = open_catalog(&directory, &["p/*.log partner", "**/*.log"]);
        directory.wait_for_settled_stamps();
        catalog.list();
        directory.copy(name, "kept/a.log.1");
        catalog.list();
        directory.write(name, "");
        assert_views(&directory, &catalog, expected);
    }
}

/// Like an earlier release, a catalog without groups stores the IDs of the files and no groups.
#[test]
fn a_rotation_that_was_seen_without_recording_groups_needs_only_that_of_its_log() {
    let directory = create_logs("a.log b.log attic/b.log");
    let catalog = open_catalog(&directory, &["*.log", ""]);
    catalog.list();
    directory.rename("a.log", "attic/a.log.1");
    directory.rename("attic/b.log", "attic/b.log.1");
    directory.write("a.log", generate_lines(100..120));
    catalog.list();
    drop(catalog);
    for _ in 0..2 {
        let catalog = open_catalog(&directory, &["*.log partner", ""]);
        assert_views(
            &directory,
            &catalog,
            ["a.log attic/a.log.1 b.log gap:", "gap:"],
        );
    }
}
