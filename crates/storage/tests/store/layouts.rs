//! The index finds each value that a parser reports, also where the log spells it in another way.

use crate::random::visit_events;
use crate::support::*;
use insitu_formats::Event;
use insitu_query::filter::{CANONICAL_FIELDS, SourceFields};
use insitu_query::syntax::quote_value;
use rand::prelude::*;

/// One line of each logger that `insitu-formats` knows, among comments and expected fields.
const CASES: [&str; 5] = [
    include_str!("../../../formats/tests/formats/cases/headers.txt"),
    include_str!("../../../formats/tests/formats/cases/ids.txt"),
    include_str!("../../../formats/tests/formats/cases/json.txt"),
    include_str!("../../../formats/tests/formats/cases/servers.txt"),
    include_str!("../../../formats/tests/formats/cases/text.txt"),
];

/// Further lines with a value that is not a substring of the event.
const REWRITTEN_LINES: [&str; 5] = [
    "2024-03-05T10:00:00Z INFO paid 4711\u{a0}EUR to 81723",
    "Mar  5 10:00:02 app-1 rates[77]: #033[31mERROR#033[0m quote #033[3m71623#033[0m failed",
    r#"{"time":"2024-03-05T10:00:00Z","msg":"order 81723 paid"} by card 99120"#,
    r#"{"resourceLogs":[{"resource":{"attributes":[{"key":"service.name","value":{"stringValue":"cart 71623"}}]},"scopeLogs":[{"logRecords":[{"timeUnixNano":"1709632800000000000","body":{"stringValue":"paid 12345"}}]}]}]}"#,
    r#"{"resourceLogs":[{"scopeLogs":[{"logRecords":[{"body":{"stringValue":"a 12345"}},{"body":{"stringValue":"b"}}]}],"resource":{"attributes":[{"key":"pod","value":{"stringValue":"cart 71623"}}]}}]}"#,
];

/// Copies of `line` with a few random characters, so that its values are too many to become templates.
fn create_variants(line: &str, random: &mut StdRng) -> Vec<u8> {
    let line = line
        .replace("TRACE_ID", "4bf92f3577b34da6a3ce929d0e0e4736")
        .replace("SPAN_ID", "00f067aa0ba902b7")
        .replace('→', "\t")
        .replace('␛', "\x1b");
    let mutate_byte = |byte| match byte {
        b'0'..=b'9' if random.random_bool(0.2) => random.random_range(b'0'..=b'9'),
        b'a'..=b'z' if random.random_bool(0.01) => random.random_range(b'a'..=b'z'),
        _ => byte,
    };
    format!("{line}\n")
        .repeat(200)
        .bytes()
        .map(mutate_byte)
        .collect()
}

/// For each value of `event`, filters that ask for all of it and for its second half.
fn list_filters(event: &Event<'_>) -> Vec<String> {
    let source = SourceFields::default();
    let canonical = CANONICAL_FIELDS
        .map(|(name, target)| Some((name.to_owned(), target.get_value(event, &source)?)));
    let named = event
        .fields()
        .filter(|field| !field.name.is_empty())
        .map(|field| {
            (
                format!(".{}", String::from_utf8_lossy(field.name)),
                field.value,
            )
        });
    let mut filters = Vec::new();
    for (name, value) in canonical
        .into_iter()
        .flatten()
        .chain(named)
        .filter(|(_, value)| !value.is_empty())
    {
        let (name, value) = (quote_value(&name), String::from_utf8_lossy(value));
        let (phrase, regex) = (quote_value(&value), quote_value(&regex::escape(&value)));
        filters.extend([
            format!("{name}:{phrase}"),
            format!("{name}~{regex}"),
            phrase,
        ]);
        let half = quote_value(&value[value.ceil_char_boundary(value.len() / 2)..]);
        filters.extend([format!("*{half}*"), format!("not {name}:*{half}")]);
    }
    filters
}

#[test]
fn every_value_of_every_layout_gives_one_count() {
    let cases = CASES.iter().flat_map(|cases| cases.lines());
    let cases = cases
        .filter(|line| !line.is_empty() && !line.starts_with("# ") && !line.starts_with("=> "));
    let (mut random, mut failures) = (StdRng::seed_from_u64(1), Vec::new());
    for line in cases.chain(REWRITTEN_LINES) {
        let (logs, index) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let content = create_variants(line, &mut random);
        write_log(&logs.path().join("app.log"), &content);
        let mut filters = Vec::new();
        visit_events(&content, |event| filters.push(list_filters(event)));
        let scanning = open_scanning(logs.path());
        let indexed = open_indexed(logs.path(), create_index_config(index.path()));
        for filter in filters.iter().take(3).flatten() {
            let [expected, actual] =
                [&scanning, &indexed].map(|store| count_matches(&**store, filter).0);
            if actual != expected {
                failures.push(format!(
                    "{filter} counts {actual} instead of {expected} in variants of {line}"
                ));
            }
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}
