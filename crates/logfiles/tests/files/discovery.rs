//! What else a log directory holds, and which of it becomes a stream or a problem.

use crate::access::create_logs;
use crate::support::*;
use insitu_logfiles::{Catalog, MAX_FILE_COUNT, SourcePaths};
use rustix::fs::{CWD, FileType, Mode};
use std::collections::BTreeSet;
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixListener;
use std::path::Path;

fn list_problems(catalog: &Catalog) -> Vec<String> {
    let problems = catalog.list().problems.into_iter();
    problems
        .map(|problem| {
            format!(
                "{}: {}",
                problem.path.file_name().unwrap().display(),
                problem.error
            )
        })
        .collect()
}

/// Runs `action` on a thread that, unlike root, is bound by file permissions.
pub fn run_without_privileges(action: impl FnOnce() + Send) {
    let run = || {
        let mut capabilities = rustix::thread::capabilities(None).unwrap();
        capabilities.effective = rustix::thread::CapabilitySet::empty();
        rustix::thread::set_capabilities(None, capabilities).unwrap();
        action();
    };
    std::thread::scope(|scope| scope.spawn(run).join().unwrap());
}

#[test]
fn directory_source_takes_logs_and_nothing_else() {
    let logs = LogDirectory::new();
    let expected = "app-1.log app-2.log logfile_a.0 logfile_b.0 pg-syslog.2.gz readme-service.log sub/x.jsonl syslog.1 syslog";
    let others = "insitu.toml LICENSE LICENSE-MIT README app.pid .syslog.swp syslog~ #syslog# .git/HEAD wtmp.1";
    for (index, name) in expected.split(' ').chain(others.split(' ')).enumerate() {
        logs.write(name, generate_lines(index as u64 * 9..index as u64 * 9 + 9));
    }
    logs.write(
        "accounting",
        [7, 0, 0, 0, 0x21, 4, 0, 0, b'p', b't', b's', 0, 0].repeat(100),
    );
    logs.write("README.md", "# Logs\nRotated at 03:00:00.\n");
    logs.write("spans.csv", "trace,start\n4f2a,1799385600123\n");
    logs.write("empty.log", "");
    rustix::fs::mknodat(
        CWD,
        logs.get_path("fifo.log"),
        FileType::Fifo,
        Mode::RWXU,
        0,
    )
    .unwrap();
    let _socket = UnixListener::bind(logs.get_path("socket.log")).unwrap();
    logs.create_symlink("fifo-link.log", "fifo.log");
    logs.create_symlink("dangling.log", "absent");
    logs.create_symlink("self.log", "self.log");
    logs.create_symlink("sub/parent", "..");
    logs.write("../outside.log", generate_lines(0..9));
    logs.create_symlink("sub/grandparent", "../..");
    fs::hard_link(logs.get_path("app-1.log"), logs.get_path("hard-link.log")).unwrap();
    let catalog = logs.open_catalog();
    assert_eq!(list_names(&catalog).join(" "), expected.replace("sub/", ""));
    assert_eq!(catalog.list().streams.len(), 8);
}

#[test]
fn equal_files_of_two_streams_are_both_read() {
    let logs = LogDirectory::new();
    for name in ["app-1.log", "app-2.log", "other/app-1.log"] {
        logs.write(name, generate_lines(0..20));
    }
    let catalog = logs.open_catalog();
    assert_content(&catalog, &generate_lines(0..20).repeat(3));
    let ids = list_ids(&catalog);
    assert!(ids[0] != ids[1] && ids[0] != ids[2]);
}

#[test]
fn text_with_isolated_nul_bytes_is_a_log() {
    let logs = LogDirectory::new();
    let after_crash = generate_lines(0..2) + &"\0".repeat(900) + &generate_lines(2..9);
    let terminated = generate_lines(9..40).replace('\n', "\n\0");
    logs.write("messages", &after_crash);
    logs.write("output", &terminated);
    assert_content(&logs.open_catalog(), &(after_crash + &terminated));
}

#[test]
fn symlink_and_target_are_one_stream_with_the_rotated_files() {
    let logs = LogDirectory::new();
    let pod = "pods/shop_cart-9cdb6588f-554sm_0b1e/app";
    let link = format!(
        "containers/cart-9cdb6588f-554sm_shop_app-{}.log",
        "ab".repeat(32)
    );
    logs.write(
        &format!("{pod}/0.log.20270107-090000.gz"),
        compress_gzip(generate_lines(0..10)),
    );
    logs.write(
        &format!("{pod}/0.log.20270107-100000"),
        generate_lines(10..20),
    );
    logs.write(&format!("{pod}/0.log"), generate_lines(20..30));
    logs.create_symlink(&link, &format!("../{pod}/0.log"));
    let linked = logs.open_glob_catalog(&["containers/*.log"]);
    for catalog in [
        &linked,
        &logs.open_glob_catalog(&["pods/*/*/*.log", "containers/*"]),
        &logs.open_catalog(),
    ] {
        assert_content(catalog, &generate_lines(0..30));
        let services: Vec<_> = catalog
            .list()
            .streams
            .iter()
            .map(|stream| stream.get_default_service())
            .collect();
        assert_eq!(services, ["cart"]);
    }
    logs.rename(
        &format!("{pod}/0.log"),
        &format!("{pod}/0.log.20270107-110000"),
    );
    assert_content(&linked, &generate_lines(0..30));
}

#[test]
fn another_users_symlink_reaches_only_that_users_files() {
    const WRITER_UID: Option<u32> = Some(54_321);
    let logs = LogDirectory::new();
    for (index, name) in (0..).zip(["../private/key.log", "../own/app.log"]) {
        logs.write(name, generate_lines(index..index + 1));
    }
    let links = [
        ("directory", "../private"),
        ("file.log", "../private/key.log"),
        ("own.log", "../own/app.log"),
        ("sibling.log", "../private/key.log.1"),
    ];
    links
        .iter()
        .for_each(|(name, target)| logs.create_symlink(name, target));
    let change_owner = |name| std::os::unix::fs::lchown(logs.get_path(name), WRITER_UID, None);
    if links
        .iter()
        .map(|(name, _)| *name)
        .chain(["../own/app.log"])
        .try_for_each(change_owner)
        .is_err()
    {
        return insitu_testkit::skip_test("root", "this user cannot change the owner of a file");
    }
    let catalog = logs.open_catalog();
    let streams = catalog.list().streams;
    assert_eq!(
        Vec::from_iter(streams.iter().map(|stream| &stream.path)),
        [&logs.get_path("own.log")]
    );
    let problems = list_problems(&catalog);
    assert_eq!(
        problems
            .iter()
            .filter(|problem| problem.contains("does not own its target"))
            .count(),
        3
    );
}

#[test]
fn changes_after_an_idle_period_are_seen_at_once() {
    let logs = LogDirectory::new();
    let catalog = logs.open_glob_catalog(&["current/**/*.{log,out}"]);
    let steps: [(&dyn Fn(), _); 6] = [
        (&|| logs.write("v1/a.log", generate_lines(0..1)), 0..0),
        (&|| logs.create_symlink("current", "v1"), 0..1),
        (&|| logs.append("v1/a.log", generate_lines(1..2)), 0..2),
        (
            &|| logs.write("v1/deep/er/b.out", generate_lines(2..3)),
            0..3,
        ),
        (&|| logs.write("v2/a.log", generate_lines(3..4)), 0..3),
        (
            &|| (logs.remove("current"), logs.create_symlink("current", "v2")).1,
            3..4,
        ),
    ];
    for (change, expected) in steps {
        logs.wait_for_settled_stamps();
        catalog.list();
        change();
        assert_content(&catalog, &generate_lines(expected));
    }
}

#[test]
fn each_file_belongs_to_the_first_source_that_names_it() {
    let logs = LogDirectory::new();
    for (index, name) in (0..).zip(["worker.1.log", "worker.2.log.1", "worker.2.log", "z.log"]) {
        logs.write(name, generate_lines(index..index + 1));
    }
    let to_source =
        |glob| SourcePaths::Globs(vec![logs.get_path(glob).to_str().unwrap().to_owned()]);
    let catalog = Catalog::new(
        ["worker.1.log", "worker.2.log", "*.log"]
            .map(to_source)
            .into(),
        None,
    )
    .unwrap();
    let streams = catalog.list().streams;
    let summary: Vec<_> = streams
        .iter()
        .map(|stream| (stream.source_index, stream.generations.len()))
        .collect();
    assert_eq!(summary, [(0, 1), (1, 2), (2, 1)]);
}

#[test]
fn invalid_glob_is_named() {
    for (glob, cause) in [
        ("logs/a.log", "not absolute"),
        ("/logs/[a.log", "unclosed character class"),
    ] {
        let error = Catalog::new(vec![SourcePaths::Globs(vec![glob.to_owned()])], None)
            .err()
            .unwrap()
            .to_string();
        assert!(error.contains(glob) && error.contains(cause), "{error}");
    }
}

#[test]
fn undecodable_files_are_named_problems() {
    let logs = LogDirectory::new();
    logs.write("a.log", generate_lines(0..5));
    logs.write("a.log.1.lz4", [0x04, 0x22, 0x4d, 0x18, 0x64, 0x40]);
    logs.write(
        "a.log.1.br",
        [0x1b, 0x3f, 0x07, 0xf8, 0x25, 0x8a, 0x11, 0xc2],
    );
    logs.write("a.log.2.gz", &compress_gzip("text")[..10]);
    logs.write("a.log.3.gz", [9, 0].repeat(50));
    logs.write("windows.log", b"\xff\xfea\0b\0\n\0");
    let catalog = logs.open_catalog();
    let mut problems = list_problems(&catalog);
    problems.sort();
    assert_eq!(
        problems,
        [
            "a.log.1.br: unreadable: Brotli compression is not supported",
            "a.log.1.lz4: unreadable: lz4 compression is not supported",
            "a.log.2.gz: damaged: unexpected end of file at content offset 0",
            "a.log.3.gz: damaged: the file lacks the header that its extension implies",
            "windows.log: unreadable: the UTF-16 encoding is not supported",
        ]
    );
    assert_eq!(
        read_generation(&catalog.list().streams[0].generations[0]),
        generate_lines(0..5)
    );
}

#[test]
fn permission_errors_are_problems_until_they_are_fixed() {
    let logs = LogDirectory::new();
    for (index, name) in (0..).zip(["a.log.1", "a.log", "private/b.log"]) {
        logs.write(name, generate_lines(index..index + 1));
    }
    let set_modes = |mode| {
        for name in ["a.log.1", "private"] {
            fs::set_permissions(logs.get_path(name), Permissions::from_mode(mode)).unwrap();
        }
    };
    run_without_privileges(|| {
        let catalog = logs.open_catalog();
        let ids = list_ids(&catalog);
        set_modes(0o000);
        let denied = "unreadable: Permission denied (os error 13)";
        assert_eq!(
            list_problems(&catalog),
            [format!("private: {denied}"), format!("a.log.1: {denied}")]
        );
        set_modes(0o700);
        assert_content(&catalog, &generate_lines(0..3));
        assert_eq!(list_ids(&catalog), ids);
    });
}

#[test]
fn an_unreadable_olddir_is_a_problem_until_it_is_fixed() {
    let logs = LogDirectory::new();
    for (index, name) in (0..).zip(["kept/a.log.2", "a.log.1", "a.log"]) {
        logs.write(name, generate_lines(index..index + 1));
    }
    logs.write("other/b.log", generate_lines(5..6));
    let set_mode = |name, mode| {
        fs::set_permissions(logs.get_path(name), Permissions::from_mode(mode)).unwrap();
        logs.wait_for_settled_stamps();
    };
    let denied = ["kept: unreadable: Permission denied (os error 13)"];
    run_without_privileges(|| {
        // The logs are rotated in place, and nothing says that `other` holds any of them.
        set_mode("other", 0o000);
        let catalog = logs.open_glob_catalog(&["a.log"]);
        assert_content(&catalog, &generate_lines(0..3));
        set_mode("kept", 0o000);
        assert_eq!(list_problems(&catalog), denied);
        drop(catalog);
        assert_eq!(list_problems(&logs.open_glob_catalog(&["a.log"])), denied);

        fs::remove_dir_all(logs.get_cache_path()).unwrap();
        let catalog = logs.open_glob_catalog(&["a.log"]);
        assert_content(&catalog, &generate_lines(1..3));
        set_mode("kept", 0o700);
        assert_content(&catalog, &generate_lines(0..3));

        set_mode("other", 0o700);
        logs.rename("a.log.1", "kept/a.log.1");
        set_mode("kept", 0o000);
        assert_eq!(list_problems(&logs.open_glob_catalog(&["a.log"])), denied);
        set_mode("kept", 0o700);
    });
}

#[test]
fn lost_and_found_is_no_olddir() {
    let logs = LogDirectory::new();
    logs.write("a.log", generate_lines(0..1));
    let path = logs.get_path("lost+found");
    fs::create_dir(&path).unwrap();
    fs::set_permissions(&path, Permissions::from_mode(0o000)).unwrap();
    run_without_privileges(|| {
        assert_content(&logs.open_glob_catalog(&["*.log"]), &generate_lines(0..1))
    });
    fs::remove_dir(path).unwrap();
}

#[test]
fn an_olddir_is_read_whatever_its_size_and_its_number_of_siblings() {
    let logs = LogDirectory::new();
    logs.write("a.log", generate_lines(70..71));
    for index in 0..70 {
        logs.write(
            &format!("kept{index}/a.log.{}", 70 - index),
            generate_lines(index..index + 1),
        );
    }
    for index in 0..5_001 {
        logs.write(&format!("kept0/{index}.dat"), "");
    }
    assert_content(&logs.open_glob_catalog(&["a.log"]), &generate_lines(0..71));
}

#[test]
fn an_olddir_is_read_while_the_live_file_is_absent() {
    let logs = LogDirectory::new();
    logs.write("kept/a.log.2", generate_lines(0..1));
    logs.write("a.log", generate_lines(1..2));
    let catalog = logs.open_glob_catalog(&["*.log"]);
    assert_content(&catalog, &generate_lines(0..2));
    logs.rename("a.log", "kept/a.log.1");
    assert_content(&catalog, &generate_lines(0..2));
}

#[test]
fn an_unreachable_directory_behind_another_users_link_is_a_problem() {
    let logs = LogDirectory::new();
    logs.write("../home/logs/a.log", generate_lines(0..1));
    logs.create_symlink("app", "../home/logs");
    if let Err(error) = std::os::unix::fs::lchown(logs.get_path("app"), Some(12345), None) {
        return eprintln!("skipped: cannot give a symlink to another user: {error}");
    }
    fs::set_permissions(logs.get_path("../home"), Permissions::from_mode(0o000)).unwrap();
    run_without_privileges(|| {
        assert_eq!(
            list_problems(&logs.open_glob_catalog(&["*/*.log"])),
            ["app: unreadable: Permission denied (os error 13)"]
        );
    });
}

#[test]
fn an_unreadable_archive_that_is_older_than_the_live_file_is_a_problem() {
    let logs = LogDirectory::new();
    logs.write("a.log.zip", b"PK\x03\x04 and the rest of the archive");
    let archive = fs::File::open(logs.get_path("a.log.zip")).unwrap();
    archive.set_modified(std::time::UNIX_EPOCH).unwrap();
    logs.write("a.log", generate_lines(0..1));
    let problems = list_problems(&logs.open_catalog());
    assert!(
        problems.len() == 1 && problems[0].starts_with("a.log.zip"),
        "{problems:?}"
    );
}

#[test]
fn an_alternative_in_braces_may_be_empty() {
    let logs = LogDirectory::new();
    for (index, name) in (0..).zip(["a-error.log", "a.log", "b/a.log"]) {
        logs.write(name, generate_lines(index..index + 1));
    }
    assert_content(
        &logs.open_glob_catalog(&["a{,-error}.log"]),
        &generate_lines(0..2),
    );
    assert_content(
        &logs.open_glob_catalog(&["{,b}/a.log"]),
        &generate_lines(1..3),
    );
}

#[test]
fn files_past_the_limit_are_a_problem_and_none_stays_open() {
    let logs = LogDirectory::new();
    for index in 0..=MAX_FILE_COUNT {
        logs.write(
            &format!("job-{index}.log"),
            if index % 10 == 0 { "done\n" } else { "" },
        );
    }
    let catalog = logs.open_catalog();
    let listing = catalog.list();
    assert_eq!(count_descriptors(&logs), 0);
    assert!(listing.streams.len() >= MAX_FILE_COUNT / 10);
    assert!(
        listing.problems[0]
            .error
            .to_string()
            .contains("more than 20000 files")
    );
}

#[test]
fn real_samples_are_read_in_full() {
    let samples = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../shared/samples");
    if !samples.exists() {
        return eprintln!("skipped: {} is absent", samples.display());
    }
    for (name, stream_count, line_count) in [
        ("train-ticket", 27, 8708),
        ("kafka-cluster", 9, 24_863),
        ("postgres", 2, 32_405 + 59_921),
        ("small-formats", 13, 107),
        ("syslog-time/small_dec_jan", 1, 766 + 287),
    ] {
        let listing = Catalog::new(vec![SourcePaths::Directory(samples.join(name))], None)
            .unwrap()
            .list();
        let count_lines = |file| {
            read_until_error(file)
                .0
                .split_inclusive(|&byte| byte == b'\n')
                .count()
        };
        let actual = (
            listing.streams.len(),
            get_generations(&listing).iter().map(count_lines).sum(),
        );
        assert_eq!(actual, (stream_count, line_count), "{name}");
    }
}

#[test]
#[should_panic(expected = "an unreadable olddir with a neutral name is no problem")]
fn known_issue_307_olddir_that_was_never_readable_is_a_problem() {
    let logs = LogDirectory::new();
    for (index, name) in (0..).zip(["kept/a.log.2", "a.log.1", "a.log"]) {
        logs.write(name, generate_lines(index..index + 1));
    }
    let set_mode = |mode| fs::set_permissions(logs.get_path("kept"), Permissions::from_mode(mode));
    let problems = std::sync::Mutex::new(Vec::new());
    set_mode(0o000).unwrap();
    run_without_privileges(|| {
        *problems.lock().unwrap() = list_problems(&logs.open_glob_catalog(&["a.log"]));
    });
    set_mode(0o700).unwrap();
    let problem_count = problems.into_inner().unwrap().len();
    assert_eq!(
        problem_count, 1,
        "an unreadable olddir with a neutral name is no problem"
    );
}

#[test]
fn data_directories_beside_a_log_reach_no_limit() {
    let logs = LogDirectory::new();
    logs.write("export.log", generate_lines(0..1));
    for index in 0..20_001 {
        fs::create_dir(logs.get_path(&format!("work{index}"))).unwrap();
    }
    logs.write("work9999/export.log.1", generate_lines(1..2));
    let names = list_names(&logs.open_glob_catalog(&["export.log"]));
    assert_eq!(names, ["export.log.1", "export.log"]);
}

#[test]
fn a_glob_reads_archived_rotations_with_a_number_in_their_stem() {
    for (live_name, name, expected_count) in [
        ("web1.log", "old/web1.1.log", 2),
        ("app.log", "archive/app-1.log", 2),
        ("app.log", "2027-01/app_001.log", 2),
        ("app.log", "attic/app-1.log.gz", 2),
        ("app.log", "worker/app-1.log", 1),
    ] {
        let logs = LogDirectory::new();
        logs.write(name, generate_lines(0..9));
        logs.write(live_name, generate_lines(9..20));
        if expected_count == 1 {
            logs.mark_written_later(name);
        }
        let catalog = logs.open_glob_catalog(&["*.log"]);
        assert_eq!(list_ids(&catalog).len(), expected_count, "{name}");
        logs.remove(live_name);
        assert_eq!(list_ids(&catalog).len(), expected_count - 1, "{name}");
    }
}

#[test]
fn the_first_rotation_into_an_olddir_is_read_without_its_live_file() {
    let logs = LogDirectory::new();
    logs.write("app.log", generate_lines(0..9));
    logs.write("app-error.log", generate_lines(9..20));
    fs::create_dir(logs.get_path("attic")).unwrap();
    let catalog = logs.open_glob_catalog(&["*.log"]);
    let ids = list_ids(&catalog);
    logs.rename("app-error.log", "attic/app-error.log.1");
    assert_eq!(list_ids(&catalog), ids);
}

#[test]
fn the_first_dated_file_in_an_olddir_is_read() {
    let logs = LogDirectory::new();
    logs.write("app-2027-01-08.log", generate_lines(0..9));
    fs::create_dir(logs.get_path("attic")).unwrap();
    let catalog = logs.open_glob_catalog(&["app-*.log"]);
    let ids = list_ids(&catalog);
    logs.rename("app-2027-01-08.log", "attic/app-2027-01-08.log");
    assert_eq!((list_ids(&catalog), ids.len()), (ids.clone(), 1));
}

#[test]
fn a_log_that_is_moved_into_an_archive_directory_is_read() {
    for (name, new_name) in [
        ("app-2.log", "attic/app-2.log"),
        ("app-2.log", "archive/app-2.log"),
        ("app.log", "attic/app.log"),
        ("app.log", "app-backup/app.log"),
        ("app.log", "2027-01-07/app.log"),
        ("web.log", "kept/web-1.log"),
        ("app.log", "archive/app-1.log"),
    ] {
        for glob in ["*.log", name] {
            let logs = create_logs("app.log app-2.log app-3.log web.log");
            fs::create_dir(logs.get_path(new_name).parent().unwrap()).unwrap();
            let list_id_set = || {
                let mut listing = logs.open_glob_catalog(&[glob]).list();
                // Beside the source `app.log`, these may be its rotations.
                if glob == "app.log" {
                    let numbered_paths = ["app-2.log", "app-3.log"].map(|name| logs.get_path(name));
                    (listing.problems).retain(|problem| !numbered_paths.contains(&problem.path));
                }
                BTreeSet::from_iter(get_generations(&listing).iter().map(|file| file.id))
            };
            let ids = list_id_set();
            logs.rename(name, new_name);
            for _ in 0..2 {
                assert_eq!(list_id_set(), ids, "{glob}, {new_name}");
            }
            let archive = compress_gzip(fs::read(logs.get_path(new_name)).unwrap());
            logs.write(&format!("{new_name}.gz"), archive);
            assert_eq!(list_id_set(), ids, "{glob}, {new_name} beside its archive");
            logs.remove(new_name);
            for _ in 0..2 {
                assert_eq!(list_id_set(), ids, "{glob}, {new_name}.gz");
            }
        }
    }
}

#[test]
fn a_moved_live_file_hides_no_rotation_in_its_olddir() {
    let logs = create_logs("attic/app.log.1 app.log");
    let catalog = logs.open_glob_catalog(&["app.log"]);
    catalog.list();
    logs.rename("app.log", "attic/app.log");
    logs.write("app.log", generate_lines(40..60));
    assert_content(&catalog, &generate_lines(0..60));
}

#[test]
fn a_log_that_is_moved_into_another_directory_leaves_its_source() {
    let logs = create_logs("app.log quarantine/other.log");
    let catalog = logs.open_glob_catalog(&["*.log"]);
    catalog.list();
    logs.rename("app.log", "quarantine/app.log");
    assert!(list_ids(&catalog).is_empty());
}

#[test]
fn renamecopy_into_an_olddir_repeats_no_log_of_several_instances() {
    for directory in ["old", "attic"] {
        for globs in [&["*.log"][..], &[""], &["app.log", "app-2.log"]] {
            for name in ["app.log", "app-2.log"] {
                for first_listed_step in 0..4 {
                    let logs = create_logs("app.log app-2.log");
                    let catalog = logs.open_glob_catalog(globs);
                    let ids = BTreeSet::from_iter(list_ids(&catalog));
                    let (temporary, copy) =
                        (format!("{name}.tmp"), format!("{directory}/{name}.1"));
                    let content = fs::read(logs.get_path(name)).unwrap();
                    let steps: [&dyn Fn(); 6] = [
                        &|| logs.rename(name, &temporary),
                        &|| logs.write(&copy, &content[..1500]),
                        &|| logs.append(&copy, &content[1500..]),
                        &|| logs.remove(&temporary),
                        &|| logs.write(name, ""),
                        &|| logs.compress(&copy, &format!("{copy}.gz")),
                    ];
                    for (index, run_step) in steps.iter().enumerate() {
                        run_step();
                        if index < first_listed_step {
                            continue;
                        }
                        let actual = BTreeSet::from_iter(list_ids(&catalog));
                        assert_eq!(actual, ids, "{globs:?}, {copy}, step {index}");
                        assert_eq!(catalog.list().streams.len(), 2, "{globs:?}, {copy}");
                    }
                }
            }
        }
    }
}

#[test]
fn a_log_in_an_archive_directory_keeps_its_source_if_the_parent_lacks_it() {
    let logs = create_logs("a.log backup/b-20270107.log backup/c.log backup/c.log.1");
    let catalog = crate::access::open_catalog(&logs, &["*.log", "backup/*.log"]);
    let files = list_generations(&catalog);
    assert_eq!(
        Vec::from_iter(files.iter().map(|it| it.source_index)),
        [0, 1, 1, 1]
    );
}
