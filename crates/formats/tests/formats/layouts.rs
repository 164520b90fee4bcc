//! One line of each logger, with the fields expected from it.

use crate::support::{expand_ids, get_field, is_searchable, read_one};

/// `cases` has pairs of lines: a log line, then `=>` and its expected fields, separated by `; `.
fn check_cases(cases: &str) {
    let mut failures = Vec::new();
    let lines: Vec<&str> = cases
        .lines()
        .filter(|line| !line.is_empty() && !line.starts_with("# "))
        .collect();
    for case in lines.chunks(2) {
        let event = read_one(&case[0].replace('→', "\t").replace('␛', "\x1b"));
        for expectation in expand_ids(case[1].strip_prefix("=> ").unwrap()).split("; ") {
            let (name, expected) = expectation.split_once('=').unwrap();
            let actual = get_field(&event, name);
            if actual != expected {
                failures.push(format!(
                    "{}\n  {name}: expected {expected:?}, got {actual:?}",
                    case[0]
                ));
            }
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn json_loggers() {
    check_cases(include_str!("cases/json.txt"));
}

#[test]
fn text_layouts() {
    check_cases(include_str!("cases/text.txt"));
}

#[test]
fn syslog_and_access_logs() {
    check_cases(include_str!("cases/servers.txt"));
}

#[test]
fn default_layouts_of_products() {
    check_cases(include_str!("cases/products.txt"));
}

#[test]
fn columns_without_names() {
    check_cases(include_str!("cases/columns.txt"));
}

#[test]
fn level_positions_and_vocabularies() {
    check_cases(include_str!("cases/levels.txt"));
}

#[test]
fn who_wrote_a_value_decides_its_rank() {
    check_cases(include_str!("cases/origins.txt"));
}

#[test]
fn values_in_and_after_a_header() {
    check_cases(include_str!("cases/headers.txt"));
}

#[test]
fn id_carriers() {
    check_cases(include_str!("cases/ids.txt"));
}

#[test]
fn every_word_of_a_text_line_is_searchable() {
    let lines = include_str!("cases/text.txt")
        .lines()
        .chain(include_str!("cases/servers.txt").lines());
    for line in lines
        .filter(|line| !line.is_empty() && !line.starts_with(['#', '=']) && !line.contains('␛'))
    {
        let event = read_one(&line.replace('→', "\t"));
        for word in expand_ids(line).split(|c: char| !c.is_alphanumeric()) {
            assert!(is_searchable(&event, word), "{word} in {line}");
        }
    }
}
