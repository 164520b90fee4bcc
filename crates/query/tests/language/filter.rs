use insitu_formats::{EventReader, Format, FormatConfig, ReadState};
use insitu_query::filter::{Filter, SourceFields};
use insitu_query::syntax::{parse_filter, quote_value};
use insitu_query::words::{find_words, fold_case};
use rand::prelude::*;
use std::ops::ControlFlow;
use std::sync::Arc;

const EVENT: &str = r#"{"ts":"2027-01-07T10:00:00Z","severity":"WARNING","msg":"Connection reset by peer_7: \"Größe\" NullPointerException","traceId":"0AF7651916CD43DD8448EB211C80319C","status":"503","http":{"route":"/v2/checkout"},"path":"/cart","tags":["a","b"],"id":9007199254740993,"zone":"own","price":20.00,"version":"1.10"}"#;

fn build_source() -> SourceFields {
    let labels =
        [("region", "eu-west"), ("zone", "label")].map(|(name, value)| (name.into(), value.into()));
    SourceFields {
        has_unknown_pod_labels: false,
        node: "pay-3".into(),
        path: "/var/log/app.log".into(),
        service: "payment".into(),
        labels: labels.into(),
    }
}

pub fn evaluate(filter: &Filter, line: impl AsRef<[u8]>) -> bool {
    let format = Arc::new(Format::new(&FormatConfig::default()).unwrap());
    let mut results = Vec::new();
    EventReader::new(format, 0, ReadState::default()).read(line.as_ref(), true, |event| {
        results.push(filter.matches(event, &build_source()));
        ControlFlow::Continue(())
    });
    assert_eq!(results.len(), 1);
    results[0]
}

#[track_caller]
fn check_filters(matching: &[&str], rejecting: &[&str]) {
    for (text, expected) in matching
        .iter()
        .map(|text| (text, true))
        .chain(rejecting.iter().map(|text| (text, false)))
    {
        assert_eq!(
            evaluate(&parse_filter(text).unwrap(), EVENT),
            expected,
            "{text}"
        );
    }
}

#[test]
fn words_and_phrases_match_at_word_boundaries() {
    check_filters(
        &[
            "RESET",
            "peer",
            "\"connection reset\"",
            "conn*",
            "*exception",
            "*pointer*",
            "GRÖßE",
            "checkout",
            "/v2/",
            r#""\"größe\"""#,
            "\"by pe\"*",
        ],
        &[
            "rese",
            "\"reset connection\"",
            "onn*",
            "exception",
            "Gr",
            "\"conn*\"",
            "severity",
            "payment",
            "eu-west",
            "message:checkout",
        ],
    );
}

#[test]
fn fields_compare_whole_values() {
    check_filters(
        &[
            "service:PAYMENT",
            "node:pay-*",
            "http.route=/v2/checkout",
            "status = 503",
            "tags:b",
            "msg:connection*",
            "status:(200 or 503)",
            "status!=200",
        ],
        &[
            "service:pay",
            "node:\"pay-*\"",
            "http.route:v2",
            "msg:connection",
            "absent:*",
            "status:5*03*3",
        ],
    );
}

#[test]
fn integers_are_equal_with_a_fraction_of_zeros() {
    check_filters(
        &[
            "price:20",
            "price:20.0",
            "price=\"20\"",
            "status:503.0",
            "version:1.10",
        ],
        &[
            "price:2",
            "price:200",
            "price:20.",
            "price:020",
            "status:50.3",
            "version:1.1",
            "version:1",
        ],
    );
}

#[test]
fn own_fields_override_labels_but_not_the_source() {
    check_filters(
        &["region:eu-west", "zone:own", "path:*.log", ".path:/cart"],
        &["zone:label", "path:/cart"],
    );
}

#[test]
fn levels_and_trace_ids_match_in_any_spelling() {
    check_filters(
        &[
            "level:warn",
            "level:Warning",
            "severity:warning",
            "level>=warn",
            "level<error",
            "trace_id:0af76519-16cd-43dd-8448-eb211c80319c",
            "trace_id:0af7*",
        ],
        &[
            "level>warn",
            "level>fatal",
            "level:audit",
            "trace_id:0af7651916cd43dd8448eb211c80319d",
        ],
    );
}

#[test]
fn numbers_and_regexes() {
    check_filters(
        &[
            "status>=503",
            "status<503.5",
            "id>9007199254740992",
            r#"message~"peer_\d""#,
            r#"~"\"status\":""#,
            r#"reset ~"tags""#,
        ],
        &[
            "status>503",
            "msg>0",
            "absent<1",
            r#"message~"^reset""#,
            r#"message~"connection""#,
        ],
    );
}

#[test]
fn a_regex_wildcard_passes_over_invalid_utf8() {
    let line = b"2027-01-07T10:00:00Z INFO caf\xe9 closed \xc3\xa9";
    for (regex, expected) in [
        ("caf.*closed", true),
        ("^c.+?closed .$", true),
        (r"caf\.*closed", false),
        ("caf[.]* closed", false),
    ] {
        assert_eq!(
            evaluate(
                &parse_filter(&format!("message~\"{regex}\"")).unwrap(),
                line
            ),
            expected,
            "{regex}"
        );
    }
}

#[test]
fn not_binds_tighter_than_and_and_and_than_or() {
    check_filters(
        &[
            "*",
            "not absent:1",
            "absent reset OR peer",
            "not reset or peer",
            "not not reset",
        ],
        &["not *", "absent (reset or peer)", "not reset peer"],
    );
}

fn generate_text(random: &mut StdRng, alphabet: &[&str], max_length: usize) -> String {
    (0..random.random_range(1..=max_length))
        .map(|_| *alphabet.choose(random).unwrap())
        .collect()
}

/// The index and the scan skip events by these conditions, so each must hold whenever the filter does.
#[test]
fn required_words_and_literals_never_reject_a_match() {
    let mut random = StdRng::seed_from_u64(1);
    let alphabet = ["a", "B", "é", "É", "e\u{301}", "語", " ", "-", "\"", "\\"];
    let mut match_count = 0;
    for _ in 0..20_000 {
        let value = format!("{}a", generate_text(&mut random, &alphabet, 6));
        let pieces = (0..random.random_range(1..4)).map(|_| match random.random_bool(0.4) {
            true => "*".to_owned(),
            false => quote_value(&generate_text(&mut random, &alphabet, 2)),
        });
        let term: String = pieces.collect();
        let regex = generate_text(
            &mut random,
            &["a", "B", "(?i:b)", "a?", "|", "(a|B-)", "[aA]", ".", "B+"],
            4,
        );
        let text = [
            term.clone(),
            format!("key:{term}"),
            format!("key~\"{regex}\""),
        ]
        .choose(&mut random)
        .unwrap()
        .clone();
        let filter = parse_filter(&text).unwrap();
        let Some(predicate) = filter.get_predicates().first().copied() else {
            continue;
        };
        let is_match = predicate.test.matches(value.as_bytes());
        let folded = fold_case(value.as_bytes());
        let has_word = |word: &insitu_query::filter::RequiredWord| {
            find_words(&folded).any(|range| word.matches(&folded[range]))
        };
        if is_match {
            match_count += 1;
            assert!(
                predicate.test.get_required_words().iter().all(has_word),
                "{text} on {value}"
            );
            let raw = serde_json::json!({ "key": value })
                .to_string()
                .to_ascii_lowercase();
            for literals in filter.get_required_literals(&build_source()) {
                assert!(
                    literals
                        .iter()
                        .any(|literal| raw.contains(str::from_utf8(literal).unwrap())),
                    "{text} on {value}"
                );
            }
        }
    }
    assert!(match_count > 2_000, "{match_count}");
}

#[test]
fn required_literals_come_longest_first_and_skip_what_the_source_supplies() {
    let get_literals = |text| -> Vec<String> {
        let conditions = parse_filter(text)
            .unwrap()
            .get_required_literals(&build_source());
        conditions
            .iter()
            .map(|literals| String::from_utf8(literals.join(&b'|')).unwrap())
            .collect()
    };
    assert_eq!(
        get_literals("service:payment Reset (timeout or refused) not peer"),
        ["timeout|refused", "reset"]
    );
    assert_eq!(
        get_literals(r#"~"order \d+ (?i)failed""#),
        [" failed", "order "]
    );
    assert!(get_literals("timeout or level:error").is_empty());
}

#[test]
fn request_time_is_in_seconds_only_with_three_decimals() {
    let filter = parse_filter("request_time>1s").unwrap();
    for (value, expected) in [
        ("2.000", true),
        ("20", false),
        ("20.5", false),
        ("20.51234", false),
    ] {
        let line = format!("level=info msg=served request_time={value}");
        assert_eq!(evaluate(&filter, &line), expected, "{line}");
    }
}
