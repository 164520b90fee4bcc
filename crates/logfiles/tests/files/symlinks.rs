//! Which files symlinks lead to, by the owners of the links and of the files.

use crate::support::*;
use insitu_logfiles::{Catalog, Listing};
use rand::prelude::*;
use rustix::fs::{CWD, RenameFlags};
use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, lchown};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

const WRITER_UID: u32 = 54_321;
const SERVICE_UID: u32 = 54_322;

fn can_change_owners() -> bool {
    let is_root = rustix::process::geteuid().is_root();
    if !is_root {
        insitu_testkit::skip_test("root", "this user cannot change the owner of a file");
    }
    is_root
}

fn set_owner(logs: &LogDirectory, name: &str, owner: u32, mode: u32) {
    lchown(logs.get_path(name), Some(owner), None).unwrap();
    fs::set_permissions(logs.get_path(name), Permissions::from_mode(mode)).unwrap();
}

fn create_owned_symlink(logs: &LogDirectory, name: &str, target: &str, owner: u32) {
    logs.create_symlink(name, logs.get_path(target).to_str().unwrap());
    lchown(logs.get_path(name), Some(owner), None).unwrap();
}

/// The content of all listed files that can still be read.
fn read_listing(listing: &Listing) -> String {
    let files = listing.streams.iter().flat_map(|it| &it.generations);
    String::from_utf8(files.flat_map(|file| read_until_error(file).0).collect()).unwrap()
}

/// The file is at `home/volume/DIRECTORY/NAME`. One link leads to a prefix of that path, and another one leads through the
/// first to the same or a longer prefix.
#[test]
fn random_links_lead_exactly_to_what_their_owners_may_expose() {
    if !can_change_owners() {
        return;
    }
    let mut random = StdRng::seed_from_u64(1855);
    let mut outcome_counts = [0, 0];
    for _ in 0..600 {
        let logs = LogDirectory::new();
        let is_rotation = random.random_bool(0.3);
        let names = match is_rotation {
            true => ["home", "volume", "old", "app.log.1"],
            false => ["home", "volume", "log", "app.log"],
        };
        let join_names = |range: std::ops::Range<usize>| -> String {
            names[range].iter().map(|name| format!("/{name}")).collect()
        };
        logs.write(&format!("..{}", join_names(0..4)), generate_lines(0..3));
        // For each depth, whether the writer owns it, or can read it from a directory that the writer owns.
        let mut is_exposable = vec![false];
        for depth in 1..=4 {
            let owner = *[0, WRITER_UID, SERVICE_UID].choose(&mut random).unwrap();
            let mode = *[0o755, 0o755, 0o700, 0o750].choose(&mut random).unwrap();
            set_owner(&logs, &format!("..{}", join_names(0..depth)), owner, mode);
            is_exposable.push(owner == WRITER_UID || (is_exposable[depth - 1] && mode == 0o755));
        }
        let inner_depth = random.random_range(1..=4);
        let outer_depth = random.random_range(inner_depth..=4);
        let owners = [0, 1].map(|_| *[0, WRITER_UID].choose(&mut random).unwrap());
        let inner_target = format!("..{}", join_names(0..inner_depth));
        create_owned_symlink(&logs, "../current", &inner_target, owners[0]);
        let link = match is_rotation && outer_depth == 4 {
            true => "old/app.log.1",
            false => names[outer_depth - 1],
        };
        let outer_target = format!("../current{}", join_names(inner_depth..outer_depth));
        create_owned_symlink(&logs, link, &outer_target, owners[1]);
        let directory_end = if is_rotation { 2 } else { 3 };
        let directory = join_names((outer_depth - 1).min(directory_end)..directory_end);
        let globs = [
            format!(".{directory}/app.log"),
            format!(".{directory}/*.log"),
            "**/*.log".to_owned(),
        ];
        let glob = globs.choose(&mut random).unwrap();
        let listing = logs.open_glob_catalog(&[glob]).list();
        let is_read = read_listing(&listing) == generate_lines(0..3);
        let case =
            format!("{glob} {link} {outer_target} {inner_target} {owners:?} {is_exposable:?}");
        if owners == [0, 0] || is_exposable[outer_depth..].iter().all(|&it| it) {
            assert!(is_read && listing.problems.is_empty(), "{case}");
        } else if !is_exposable[4] {
            assert!(!is_read && !listing.problems.is_empty(), "{case}");
        }
        assert!(is_read || !listing.problems.is_empty(), "{case}");
        outcome_counts[usize::from(is_read)] += 1;
    }
    assert!(outcome_counts.iter().all(|&count| count > 100));
}

fn check_exchanges(logs: &LogDirectory, catalog: &Catalog, names: [&str; 2]) {
    let is_finished = AtomicBool::new(false);
    let [first, second] = names.map(|name| logs.get_path(name));
    let has_leak = std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_finished.load(SeqCst) {
                rustix::fs::renameat_with(CWD, &first, CWD, &second, RenameFlags::EXCHANGE)
                    .unwrap();
                std::thread::sleep(std::time::Duration::from_micros(50));
            }
        });
        let has_leak = (0..500).any(|_| read_listing(&catalog.list()).contains("secret"));
        is_finished.store(true, SeqCst);
        has_leak
    });
    assert!(!has_leak, "{names:?}");
}

#[test]
fn names_that_are_exchanged_during_listings_expose_no_private_file() {
    if !can_change_owners() {
        return;
    }
    for names in [
        ["app/jobs", "app/.link"],
        ["../home/jobs", "../home/.volume"],
        ["../home/jobs/a.log", "../home/.key"],
    ] {
        let logs = LogDirectory::new();
        logs.write("app/jobs/a.log", generate_lines(0..3));
        logs.write("../home/jobs/a.log", generate_lines(3..6));
        for name in ["../private/a.log", "../home/.volume/a.log", "../home/.key"] {
            logs.write(name, "secret\n");
        }
        for name in ["../private", "../home/.volume", "../home/.key"] {
            set_owner(&logs, name, 0, 0o700);
        }
        for name in ["../home", "../home/jobs", "../home/jobs/a.log"] {
            set_owner(&logs, name, WRITER_UID, 0o700);
        }
        create_owned_symlink(&logs, "app/.link", "../private", WRITER_UID);
        create_owned_symlink(&logs, "app/home", "../home", WRITER_UID);
        check_exchanges(&logs, &logs.open_glob_catalog(&["app/**/*.log"]), names);
    }
}

#[test]
fn rotation_of_any_name_may_be_a_symlink() {
    for name in [
        "app.log.2",
        "old/app.log.2",
        "attic/app.log.2",
        "2027-01/app.log.2",
        "app1.log",
        "old/app-2.log",
    ] {
        for glob in ["app.log", "*.log"] {
            let logs = LogDirectory::new();
            logs.write("../cold/part", generate_lines(0..5));
            logs.write("app.log", generate_lines(5..9));
            logs.create_symlink(name, logs.get_path("../cold/part").to_str().unwrap());
            let catalog = logs.open_glob_catalog(&[glob]);
            let mut contents =
                Vec::from_iter(list_generations(&catalog).iter().map(read_generation));
            contents.sort();
            assert_eq!(contents.concat(), generate_lines(0..9), "{name} {glob}");
        }
    }
    let logs = LogDirectory::new();
    logs.write("../cold/app.log.1", generate_lines(0..5));
    logs.write("app.log", generate_lines(5..9));
    logs.create_symlink("attic", "../cold");
    assert_content(&logs.open_glob_catalog(&["app.log"]), &generate_lines(0..9));
}

#[test]
fn symlink_into_an_unmounted_directory_is_a_problem() {
    for (link, target, glob) in [
        ("pods/a/0.log", "../disk/containers/a/a.log", "pods/*/*.log"),
        ("old/0.log.1", "../disk/cold/0.log.1", "0.log"),
        ("pods", "../disk/pods", "pods/*/*.log"),
        ("pods/a", "../disk/pods/a", "**/*.log"),
        ("a.log", "/proc/absent/a.log", "*.log"),
    ] {
        let logs = LogDirectory::new();
        logs.create_symlink(link, logs.get_path(target).to_str().unwrap());
        fs::create_dir(logs.get_path("../disk")).unwrap();
        let problems = logs.open_glob_catalog(&[glob]).list().problems;
        let paths = Vec::from_iter(problems.into_iter().map(|problem| problem.path));
        assert_eq!(paths, [logs.get_path(link)]);
    }
}

#[test]
fn symlink_to_a_deleted_log_or_to_a_document_is_no_problem() {
    let logs = LogDirectory::new();
    logs.create_symlink("README", "/proc/absent/README");
    logs.create_symlink("output.log", "/proc/absent");
    logs.create_symlink("containers/a.log", "../pods/a/app/0.log");
    logs.create_symlink("containers/b.log", "../pods/b/app/0.log");
    logs.write("pods/a/app/0.log", generate_lines(0..3));
    let catalog = logs.open_glob_catalog(&["**/*.log"]);
    assert_content(&catalog, &generate_lines(0..3));
    logs.remove("containers/b.log");
    fs::remove_dir_all(logs.get_path("pods/a")).unwrap();
    for name in ["first", "second"] {
        logs.write(name, "");
        assert_content(&catalog, "");
    }
}

#[test]
fn deleted_target_is_no_problem_after_a_restart() {
    let logs = LogDirectory::new();
    logs.create_symlink("latest.log", "jobs/1/out.log");
    logs.write("jobs/1/out.log", generate_lines(0..3));
    let list_logs = || crate::access::open_catalog(&logs, &["*.log"]).list();
    assert_eq!(read_listing(&list_logs()), generate_lines(0..3));
    fs::remove_dir_all(logs.get_path("jobs/1")).unwrap();
    for _ in 0..3 {
        assert!(list_logs().problems.is_empty());
    }
}

#[test]
fn denied_symlink_hides_no_file_that_another_path_may_lead_to() {
    if !can_change_owners() {
        return;
    }
    for (user_link, root_link, globs) in [
        ("apps/a", "apps/b", &["apps/*/*.log"][..]),
        ("apps/b", "apps/a", &["apps/*/*.log"]),
        ("apps/a", "apps/b", &["apps/**/*.log"]),
        ("apps/a", "other", &["apps/*/*.log", "volume/app.log"]),
    ] {
        let logs = LogDirectory::new();
        logs.write("volume/app.log", generate_lines(0..3));
        set_owner(&logs, "volume", WRITER_UID, 0o755);
        set_owner(&logs, "volume/app.log", SERVICE_UID, 0o640);
        create_owned_symlink(&logs, user_link, "volume", WRITER_UID);
        create_owned_symlink(&logs, root_link, "volume", 0);
        let listing = logs.open_glob_catalog(globs).list();
        assert_eq!(read_listing(&listing), generate_lines(0..3), "{globs:?}");
        assert!(listing.problems.is_empty(), "{globs:?}");
    }
}
