//! What real loggers wrote for ordinary requests, and for payloads that resemble a record's own values.
//! `generator/generate.py` writes the corpus.

use crate::golden::assert_no_failures;
use crate::outcomes::{Outcomes, Record};
use serde::Deserialize;
use std::collections::BTreeMap;

#[derive(Deserialize)]
struct Corpus {
    start_time: i64,
    end_time: i64,
    layouts: BTreeMap<String, Vec<LoggedRecord>>,
}

#[derive(Deserialize)]
struct LoggedRecord {
    /// `banner`, `ordinary` or the name of a payload.
    kind: String,
    level: String,
    id: Option<String>,
    text: String,
}

#[test]
fn layouts_with_payloads_do_not_regress() {
    let json = zstd::decode_all(&include_bytes!("layouts.json.zst")[..]).unwrap();
    let corpus: Corpus = serde_json::from_slice(&json).unwrap();
    let mut failures = Vec::new();
    for (layout, logged) in corpus.layouts {
        let banner_count = logged.partition_point(|record| record.kind == "banner");
        let records = Vec::from_iter(logged.into_iter().map(|record| Record {
            text: record.text,
            name: Some(record.kind).filter(|kind| kind != "banner" && kind != "ordinary"),
            times: corpus.start_time * 1_000_000..=corpus.end_time * 1_000_000,
            level: Some(record.level),
            services: &[None, Some("pay")],
            id: record.id,
        }));
        let mut outcomes = Outcomes::default();
        outcomes.add_file("banner", &records);
        outcomes.add_file("requests", &records[banner_count..]);
        for record in records.iter().filter(|record| record.name.is_some()) {
            outcomes.add_file("alone", std::slice::from_ref(record));
        }
        failures.extend(outcomes.list_failures(&layout));
    }
    assert_no_failures(&failures);
}
