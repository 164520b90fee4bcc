//! A prefilter rejects no event that its filter matches.

use crate::indexer::Node;
use crate::support::*;
use insitu_query::syntax::quote_value;
use insitu_query::time::{Window, format_utc};
use rand::prelude::*;

const START: i64 = 1_700_000_000_000_000;

fn create_regex(random: &mut StdRng, depth: u32) -> String {
    let atoms = [r"\d", r"\s", "[a-c]", "ms", "/", "\"", "é", "7", r"\\"];
    let repetitions = ["", "?", "+", "*", "{2}", "{1,2}", "+?", "??"];
    let create_part = |random: &mut StdRng| create_regex(random, depth - 1);
    let body = match random.random_range(0..if depth == 0 { 1 } else { 5 }) {
        0 => atoms.choose(random).unwrap().to_string(),
        1 => format!("{}|{}", create_part(random), create_part(random)),
        2 => create_part(random) + &create_part(random),
        _ => create_part(random),
    };
    let kind = ["", "?:", "?i:"].choose(random).unwrap();
    format!("({kind}{body}){}", repetitions.choose(random).unwrap())
}

#[test]
fn regexes_with_nested_groups_match_what_a_scan_matches() {
    for seed in 0..get_seed_count(2) {
        let random = &mut StdRng::seed_from_u64(seed);
        let pieces = [" ", "  ", "a", "b", "ms", "/", "\"", "é", "7", "31", "\\"];
        let (mut text, mut json) = (String::new(), String::new());
        for index in 0..2_000 {
            let count = random.random_range(0..5);
            let middle = String::from_iter((0..count).map(|_| *pieces.choose(random).unwrap()));
            let (time, message) = (format_utc(START + index), format!("x{index}y{middle}z"));
            text += &format!("{time} INFO after {message}\n");
            json += &format!("{{\"time\":\"{time}\",\"msg\":{message:?}}}\n");
        }
        let node = Node::new(0);
        write_log(&node.logs.join("app.log"), text.as_bytes());
        write_log(&node.logs.join("json.log"), json.as_bytes());
        let indexed = open_indexed(&node.logs, node.index.clone());
        let scanning = open_scanning(&node.logs);
        let generated = (0..100).map(|_| create_regex(random, 3));
        for middle in [r"(\s+)?".to_owned()].into_iter().chain(generated) {
            let regex = quote_value(&format!(r"\dy{middle}z\b"));
            for filter in [format!("~{regex}"), format!("message~{regex}")] {
                let [actual, expected] =
                    [&indexed, &scanning].map(|store| count_matches(store.as_ref(), &filter).0);
                assert_eq!(actual, expected, "seed {seed}: {filter}");
            }
        }
    }
}

#[test]
fn a_parent_span_id_in_base64_is_found_by_its_hex_form() {
    let create_line = |index: i64| {
        let time = format_utc(START + index);
        format!(
            "{{\"time\":\"{time}\",\"msg\":\"call\",\"parentSpanId\":\"tY8O{index:04}1IM=\"}}\n"
        )
    };
    let node = Node::new(0);
    let content = String::from_iter((0..2_000).map(create_line));
    write_log(&node.logs.join("app.log"), content.as_bytes());
    let store = open_indexed(&node.logs, node.index.clone());
    for (filter, expected) in [
        ("parent_span_id:b58f0ed34d34d483", 1),
        ("parent_span_id:b58f0e*", 2_000),
        ("parent_span_id~\"d483$\"", 2_000),
    ] {
        assert_eq!(count_matches(&*store, filter).0, expected, "{filter}");
    }
}

#[test]
fn a_comparison_reads_grouped_digits() {
    let format_line = |index: i64| {
        let time = format_utc(START + index);
        format!(
            "{time} INFO served elapsed_ms={},{:03} status=200,404 delays_ms=100,200,400\n",
            1 + index / 1000,
            index % 1000
        )
    };
    let node = Node::new(0);
    let log = String::from_iter((0..3000).map(format_line));
    write_log(&node.logs.join("app.log"), log.as_bytes());
    for store in [
        open_scanning(&node.logs),
        open_indexed(&node.logs, node.index.clone()),
    ] {
        assert_eq!(count_matches(&*store, "elapsed_ms>=3500").0, 500);
        assert_eq!(count_matches(&*store, "elapsed_ms<1.5s").0, 500);
        assert_eq!(count_matches(&*store, "status>=500 or delays_ms>1000").0, 0);
    }
}

#[test]
fn values_past_the_field_limit_have_one_count_and_a_notice_with_and_without_the_index() {
    for (length, has_notice) in [(95_000, true), (50_000, false)] {
        let create_line = |index: i64| {
            let time = format_utc(START + index);
            let ids = if index == 500 {
                String::from_iter((0..length).map(|index| format!("\"u{index}\",")))
                    + r#"7,"alice""#
            } else {
                "2".into()
            };
            format!("{{\"time\":\"{time}\",\"msg\":\"batch\",\"ids\":[{ids}]}}\n")
        };
        let node = Node::new(0);
        let log = String::from_iter((0..1_000).map(create_line));
        write_log(&node.logs.join("app.log"), log.as_bytes());
        let stores = [
            open_indexed(&node.logs, node.index.clone()),
            open_scanning(&node.logs),
        ];
        for filter in ["ids:7", "not ids:7", "ids>6", "ids:alice", "not ids:alice"] {
            let [actual, expected] = stores.each_ref().map(|store| {
                let snapshot = store.open_snapshot(Default::default());
                let (count, _) = find_lines(&*snapshot, filter, Window::ALL, 0);
                let notices = snapshot.get_report(Window::ALL).notices.concat();
                assert_eq!(notices.contains("field limit"), has_notice, "{filter}");
                count
            });
            assert_eq!(actual, expected, "{filter}");
        }
    }
}

/// Checks whether each filter has a gap at the time of `members`, which are those of one record among others.
fn check_gaps(members: &str, cases: &[(&str, bool)]) {
    let create_line = |index: i64| {
        let members = if index == 500 {
            members
        } else {
            r#""delay":5"#
        };
        format!(
            "{{\"time\":\"{}\",\"msg\":\"batch\",{members}}}\n",
            format_utc(START + index)
        )
    };
    let node = Node::new(0);
    let log = String::from_iter((0..1_000).map(create_line));
    write_log(&node.logs.join("app.log"), log.as_bytes());
    for store in [
        open_indexed(&node.logs, node.index.clone()),
        open_scanning(&node.logs),
    ] {
        for &(filter, has_gap) in cases {
            let snapshot = store.open_snapshot(Default::default());
            find_lines(&*snapshot, filter, Window::ALL, 0);
            let gaps = snapshot.get_report(Window::ALL).gaps;
            let windows = (gaps.iter().filter(|gap| gap.detail.is_some())).map(|gap| gap.window);
            let expected = has_gap.then(|| Window::at(START + 500));
            assert_eq!(
                Vec::from_iter(windows),
                Vec::from_iter(expected),
                "{filter}"
            );
        }
    }
}

#[test]
fn the_field_limit_is_a_gap_only_for_a_filter_that_it_can_affect() {
    check_gaps(
        &format!(r#""ids":[{}77777],"outcome":"failed""#, "1,".repeat(95_000)),
        &[
            ("ids:77777", true),
            ("not ids:77777", true),
            ("ids>6", true),
            ("ids:1", false),
            ("ids:88888", false),
            ("77777", false),
            ("ids:77777 outcome:passed", false),
            ("delay>9", false),
        ],
    );
}

#[test]
fn an_excess_array_of_objects_is_a_gap_only_for_its_members() {
    let rows = r#"{"id":1},"#.repeat(95_000);
    check_gaps(
        &format!(r#""database_ms":5,"data":{{"status":200,"rows":[{rows}{{"id":7,"size":9}}]}}"#),
        &[
            ("data.rows.id>6", true),
            ("data.rows.size>6", true),
            ("data.status>=500", false),
            ("database_ms>100", false),
        ],
    );
}

#[test]
fn an_ambiguous_number_is_a_gap_only_for_a_filter_that_it_can_affect() {
    check_gaps(
        r#""delay":"123,456""#,
        &[
            ("delay>900", true),
            ("not delay>900", true),
            ("delay<200", true),
            ("delay>100", false),
            ("delay>200000", false),
            ("delay>900 level:error", false),
            ("delay>900 or batch", false),
            ("delay>900 not delay:*,*", false),
        ],
    );
}
