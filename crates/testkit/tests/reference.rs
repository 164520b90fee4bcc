//! The reference evaluator on logs whose answers follow from the language's definition.

use insitu_testkit::answer::Certainty::{self, Certain, Possible};
use insitu_testkit::random::RandomLogs;
use insitu_testkit::time::{HOUR, MILLISECOND, Micros, parse_time};
use insitu_testkit::{Query, Reference};
use rand::prelude::*;
use std::fs::{self, File};
use std::io::Write;

/// `events` are `NODE/FILE SECONDS MESSAGE` in file order, all of one trace. The window is seconds 10 to 50.
fn evaluate_pattern(pattern: &str, events: &[&str]) -> Option<Certainty> {
    let logs = tempfile::tempdir().unwrap();
    for event in events {
        let [file, seconds, message] = event.split(' ').collect::<Vec<_>>()[..] else {
            panic!("{event}")
        };
        let path = logs.path().join(file);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        let mut file = File::options()
            .create(true)
            .append(true)
            .open(path)
            .unwrap();
        writeln!(
            file,
            "ts=2026-01-01T00:00:{seconds}Z trace_id=4bf92f3577b34da6 msg={message}"
        )
        .unwrap();
    }
    let window =
        parse_time("2026-01-01T00:00:10Z").unwrap()..parse_time("2026-01-01T00:00:50Z").unwrap();
    let query = Query {
        lookback: 5_000 * MILLISECOND,
        ..Query::traces(pattern, window)
    };
    Reference::open(logs.path())
        .unwrap()
        .evaluate(&query)
        .unwrap()
        .traces
        .first()
        .map(|trace| trace.certainty)
}

#[test]
fn patterns_follow_the_definition() {
    let cases: &[(&str, &[&str], Option<Certainty>)] = &[
        (
            "{a} then {b}",
            &["x/1.log 20.000001 a", "y/1.log 20.500002 b"],
            Some(Certain),
        ),
        (
            "{a} then {b}",
            &["x/1.log 20.000001 a", "y/1.log 20.500001 b"],
            Some(Possible),
        ),
        (
            "{a} then {b}",
            &["x/1.log 20.500001 a", "y/1.log 20.000001 b"],
            Some(Possible),
        ),
        (
            "{a} then {b}",
            &["x/1.log 20.500002 a", "y/1.log 20.000001 b"],
            None,
        ),
        (
            "{a} then {b}",
            &["x/one.log 20.000002 a", "x/two.log 20.000001 b"],
            None,
        ),
        (
            "{a} then {b}",
            &["x/one.log 20 a", "x/two.log 20.900001 b"],
            Some(Possible),
        ),
        (
            "{a} then {b}",
            &["x/one.log 30.000001 a", "x/one.log 20.000001 b"],
            Some(Certain),
        ),
        (
            "{a} then {b}",
            &["x/one.log.1 20 a", "x/one.log 20 b"],
            Some(Certain),
        ),
        ("{a} then {a}", &["x/1.log 20.000001 a"], None),
        (
            "{a} times 2 within 2s",
            &["x/1.log 20.000001 a", "x/1.log 21.999999 a"],
            Some(Certain),
        ),
        (
            "{a} times 2 within 2s",
            &["x/1.log 20.000001 a", "x/1.log 22.000001 a"],
            Some(Possible),
        ),
        (
            "{a} times 2 within 2s",
            &["x/1.log 20.000001 a", "x/1.log 22.000002 a"],
            None,
        ),
        (
            "{a} times 2 within 2s",
            &["x/1.log 20.000001 a", "y/1.log 22.000002 a"],
            Some(Possible),
        ),
        (
            "{a} then {b} within 1s",
            &["x/1.log 20 a", "x/1.log 21 b"],
            Some(Possible),
        ),
        (
            "{a} then {b}",
            &["x/1.log 06 a", "x/1.log 11 b"],
            Some(Certain),
        ),
        ("{a} then {b}", &["x/1.log 04 a", "x/1.log 11 b"], None),
        ("{a} then {b}", &["x/1.log 06 a", "x/1.log 09 b"], None),
        ("{a} and not {b}", &["x/1.log 20 a", "y/1.log 55 b"], None),
        (
            "{a} and not ({a} then {b})",
            &["x/1.log 20 a", "y/1.log 20 b"],
            Some(Possible),
        ),
        ("{c} and {b} or {a}", &["x/1.log 20 a"], Some(Certain)),
    ];
    for (pattern, events, expected) in cases {
        assert_eq!(
            evaluate_pattern(pattern, events),
            *expected,
            "{pattern} on {events:?}"
        );
    }
}

/// The parser and the discovery of files must find what the writer has recorded.
#[test]
fn parsed_files_equal_the_writers_record() {
    for seed in 0..6 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let directory = tempfile::tempdir().unwrap();
        let mut logs = RandomLogs::create_linked(rng, directory.path()).unwrap();
        logs.write_until(Micros::MAX).unwrap();
        let references =
            [logs.create_reference(), Reference::open(directory.path())].map(Result::unwrap);
        let window = logs.window.start - HOUR..logs.window.end + HOUR;
        let [written, parsed] = references.map(|reference| {
            let traces = reference
                .evaluate(&Query::traces("{*}", window.clone()).with_limit(None))
                .unwrap()
                .traces;
            let events = traces.into_iter().flat_map(|trace| {
                trace
                    .events
                    .into_iter()
                    .map(move |event| (trace.key.clone(), event.line))
            });
            let mut events: Vec<_> = events.collect();
            events.sort_by_key(|(key, line)| (key.clone(), line.path.clone(), line.offset));
            events
        });
        assert!(written.len() > logs.trace_ids.len());
        assert_eq!(
            written
                .iter()
                .zip(&parsed)
                .find(|(left, right)| left != right),
            None,
            "seed {seed}"
        );
        assert_eq!(written.len(), parsed.len(), "seed {seed}");
    }
}

/// The property tests would be weak if a random format lost its fields in parsing.
#[test]
fn every_random_format_parses() {
    for seed in 0..10 {
        let directory = tempfile::tempdir().unwrap();
        let mut logs =
            RandomLogs::create(&mut StdRng::seed_from_u64(seed), directory.path()).unwrap();
        logs.write_until(Micros::MAX).unwrap();
        let reference = Reference::open(directory.path()).unwrap();
        let window = logs.window.start - HOUR..logs.window.end + HOUR;
        let search = |filter| {
            reference
                .evaluate(&Query::search(filter, window.clone()))
                .unwrap()
        };
        assert!(search("trace_id:*").count.total > 0);
        let incomplete =
            search(r#"not (level:* region:* message:*) or ~"trace_id" not (trace_id:* span_id:*)"#);
        assert_eq!(
            incomplete.lines.first().map(|first| &first.line),
            None,
            "seed {seed}"
        );
    }
}
