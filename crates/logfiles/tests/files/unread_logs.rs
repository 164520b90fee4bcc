//! Files that may hold logs are read if their times or blocks decide that, and are otherwise a problem.

use crate::discovery::run_without_privileges;
use crate::support::*;
use insitu_logfiles::{Catalog, ReadError};
use insitu_testkit::wait_until;
use std::fs::{self, File, Permissions};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::time::Duration;

fn list_problem_names(catalog: &Catalog) -> Vec<String> {
    let problems = catalog.list().problems;
    let names = problems.iter().map(|it| it.path.file_name().unwrap());
    names.map(|name| name.display().to_string()).collect()
}

fn has_birth_times(logs: &LogDirectory) -> bool {
    logs.get_path("").metadata().unwrap().created().is_ok()
}

#[test]
fn numbered_files_that_were_renamed_at_a_rotation_are_read() {
    for (glob, directory) in [("a.log", ""), ("a.log", "attic/"), ("*.log", "kept/")] {
        let logs = LogDirectory::new();
        fs::create_dir_all(logs.get_path(directory)).unwrap();
        logs.write("a.log", generate_lines(0..9));
        for number in 1..=2 {
            logs.wait_for_settled_stamps();
            logs.rename("a.log", &format!("{directory}a-{number}.log"));
            logs.write("a.log", generate_lines(9 * number..9 * number + 9));
        }
        if has_birth_times(&logs) {
            assert_eq!(list_ids(&logs.open_glob_catalog(&[glob])).len(), 3);
        }
    }
}

#[test]
fn numbered_file_is_ambiguous_until_it_is_written_after_the_live_file() {
    for (glob, others, name) in [
        ("a.log", "a.log", "a-1.log"),
        ("a.log", "a.log", "attic/a-1.log"),
        ("*.log", "a.log a-2.log", "archive/a-1.log"),
    ] {
        let logs = LogDirectory::new();
        for (number, name) in (0..).zip([name].into_iter().chain(others.split(' '))) {
            logs.write(name, generate_lines(number..number + 1));
        }
        logs.wait_for_settled_stamps();
        let catalog = logs.open_glob_catalog(&[glob]);
        let problems = catalog.list().problems;
        assert!(
            matches!(&problems[..], [problem] if problem.path == logs.get_path(name)
                && matches!(&problem.error, ReadError::Ambiguous(text) if text.contains("`paths`"))),
            "{name}: {problems:?}"
        );
        logs.mark_written_later(name);
        if has_birth_times(&logs) {
            assert!(list_problem_names(&catalog).is_empty(), "{name}");
        }
    }
}

#[test]
fn idle_instance_stays_no_problem_after_a_rotation_of_the_live_file() {
    let logs = LogDirectory::new();
    logs.write("a.log", generate_lines(0..1));
    logs.write("a-1.log", generate_lines(1..2));
    logs.mark_written_later("a-1.log");
    let catalog = logs.open_glob_catalog(&["a.log"]);
    catalog.list();
    logs.rename("a.log", "a.log.1");
    assert!(!has_birth_times(&logs) || list_problem_names(&catalog).is_empty());
}

/// Lists `a.log` beside the closed directory `kept`, before and after `rotate_log`, and after a restart.
fn list_problems_after_rotation(rotate_log: fn(&LogDirectory)) -> [Vec<String>; 2] {
    let logs = LogDirectory::new();
    for (index, name) in (0..).zip(["kept/other.dat", "a.log.1", "a.log"]) {
        logs.write(name, generate_lines(9 * index..9 * index + 9));
    }
    let set_mode = |mode| fs::set_permissions(logs.get_path("kept"), Permissions::from_mode(mode));
    set_mode(0o300).unwrap();
    let mut problems = [Vec::new(), Vec::new()];
    run_without_privileges(|| {
        let catalog = logs.open_glob_catalog(&["a.log"]);
        assert!(list_problem_names(&catalog).is_empty());
        rotate_log(&logs);
        problems[0] = list_problem_names(&catalog);
        drop(catalog);
        problems[1] = list_problem_names(&logs.open_glob_catalog(&["a.log"]));
    });
    set_mode(0o700).unwrap();
    problems
}

#[test]
fn closed_directory_that_changes_when_a_live_file_vanishes_is_a_problem() {
    let rotations: [fn(&LogDirectory); 2] = [
        |logs| logs.rename("a.log", "kept/a.log.1"),
        |logs| {
            logs.copy("a.log", "kept/a.log.1");
            logs.write("a.log", "");
        },
    ];
    for rotate_log in rotations {
        assert_eq!(list_problems_after_rotation(rotate_log), [["kept"]; 2]);
    }
}

/// One run of logrotate also changes `/var/log/apache2`, and deletes the oldest rotations.
#[test]
fn closed_directory_that_changes_during_a_rotation_in_place_is_no_problem() {
    let problems = list_problems_after_rotation(|logs| {
        logs.rename("kept/other.dat", "kept/other.dat.1");
        logs.remove("a.log.1");
        logs.compress("a.log", "a.log.1.gz");
        logs.write("a.log", "");
    });
    assert!(problems.concat().is_empty(), "{problems:?}");
}

#[test]
fn short_line_inside_a_long_hole_is_a_problem_until_it_is_listed() {
    let logs = LogDirectory::new();
    logs.write("a.log", "");
    let file = File::options().write(true).open(logs.get_path("a.log"));
    let file = file.unwrap();
    file.write_all_at(b"first\n", 300_000_000).unwrap();
    file.write_all_at(&b"later\n".repeat(6 << 20), 900_000_000)
        .unwrap();
    let catalog = logs.open_catalog();
    let is_listed = || {
        let listing = catalog.list();
        let is_complete = listing.problems.is_empty();
        assert!(!is_complete || listing.streams[0].generations[0].start == 300_000_000);
        Ok(is_complete)
    };
    wait_until("the hole is read", Duration::from_secs(120), is_listed).unwrap();
}
