//! Compares text with a committed file, or rewrites that file.

use std::collections::HashSet;
use std::path::{Path, PathBuf};

const UPDATE_VARIABLE: &str = "INSITU_UPDATE_SNAPSHOTS";
const MAX_PRINTED_FAILURES: usize = 40;

pub fn get_path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR"))
        .join("tests/gate")
        .join(name)
}

/// The content of the file `name`, which is empty if the file is absent.
pub fn read_file(name: &str) -> String {
    std::fs::read_to_string(get_path(name)).unwrap_or_default()
}

/// Describes how `actual` differs from the file `name`. With [`UPDATE_VARIABLE`], writes the file instead.
pub fn compare_file(name: &str, actual: &str) -> Option<String> {
    let expected = read_file(name);
    if expected == actual {
        return None;
    }
    if std::env::var_os(UPDATE_VARIABLE).is_some() {
        std::fs::write(get_path(name), actual).unwrap();
        return None;
    }
    let subtract = |sign: char, left: &str, right: &str| -> String {
        let right: HashSet<_> = right.lines().collect();
        let lines = left.lines().filter(|line| !right.contains(line));
        lines
            .take(5)
            .map(|line| format!("\n  {sign} {line}"))
            .collect()
    };
    Some(format!(
        "{name} differs; if that is intended, run this test with {UPDATE_VARIABLE}=1{}{}",
        subtract('-', &expected, actual),
        subtract('+', actual, &expected)
    ))
}

#[track_caller]
pub fn assert_no_failures(failures: &[String]) {
    let printed = &failures[..failures.len().min(MAX_PRINTED_FAILURES)];
    assert!(
        failures.is_empty(),
        "{} failures:\n{}",
        failures.len(),
        printed.join("\n")
    );
}
