//! Which spellings of an ID share a join key.

use crate::support::expand_ids;
use insitu_formats::{fingerprint_trace_id, normalize_trace_id};

#[test]
fn spellings_of_one_id_share_a_key_and_other_ids_do_not() {
    let groups: [&[&str]; 10] = [
        &[
            "TRACE_ID",
            " 4BF92F3577B34DA6A3CE929D0E0E4736\n",
            "4bf92f35-77b3-4da6-a3ce-929d0e0e4736",
            "req-4bf92f35-77b3-4da6-a3ce-929d0e0e4736",
            "0xTRACE_ID",
            "{4BF92F35-77B3-4DA6-A3CE-929D0E0E4736}",
            "00-TRACE_ID-SPAN_ID-01",
            "TRACE_ID-SPAN_ID-1",
            "TRACE_ID:f067aa0ba902b7:0:1",
            "TRACE_ID/7;o=1",
            "1-4bf92f35-77b34da6a3ce929d0e0e4736",
            "Self=1-0-0;Root=1-4bf92f35-77b34da6a3ce929d0e0e4736;Sampled=1",
            "projects/shop/traces/TRACE_ID",
            "S/kvNXezTaajzpKdDg5HNg==",
            "S_kvNXezTaajzpKdDg5HNg",
            "100985939111033328018442752961257817910",
            "2BZ4QKAXXK9PKA7KMJKM70WHSP",
            "urn:uuid:4bf92f35-77b3-4da6-a3ce-929d0e0e4736",
            "|TRACE_ID.SPAN_ID.",
        ],
        &[
            "a3ce929d0e0e4736",
            "0000000000000000a3ce929d0e0e4736",
            "11803532876627986230",
            "-6643211197081565386",
            "o86SnQ4ORzY=",
        ],
        &[
            "SPAN_ID",
            "f067aa0ba902b7",
            "f067aa0ba902b7:a3ce929d0e0e4736:0:1",
            "67667974448284343",
        ],
        &["5bf92f3577b34da6a3ce929d0e0e4736"],
        &["1-23"],
        &["12-3"],
        &["xYz1"],
        &["xyz1"],
        &["aB3dE9"],
        &["ab3de9", "AB3DE9"],
    ];
    let mut keys = Vec::new();
    for group in groups {
        let identify = |id: &str| {
            (
                normalize_trace_id(id.as_bytes()).unwrap(),
                fingerprint_trace_id(1, id.as_bytes()),
            )
        };
        let key = identify(&expand_ids(group[0]));
        group
            .iter()
            .for_each(|spelling| assert_eq!(identify(&expand_ids(spelling)), key, "{spelling}"));
        assert_eq!(normalize_trace_id(&key.0).as_ref(), Some(&key.0));
        assert!(!keys.contains(&key), "{group:?}");
        keys.push(key);
    }
}

#[test]
fn placeholders_mean_no_trace() {
    let zeros = [
        "0",
        "0000000000000000",
        "00000000-0000-0000-0000-000000000000",
        "0x0",
    ];
    let traceparent = "00-00000000000000000000000000000000-0000000000000000-00";
    for id in zeros.into_iter().chain([
        "",
        "-",
        "null",
        "None",
        "undefined",
        "N/A",
        "%X{traceId}",
        traceparent,
    ]) {
        assert_eq!(normalize_trace_id(id.as_bytes()), None, "{id}");
    }
}

#[test]
fn the_seed_changes_the_fingerprint() {
    assert_ne!(
        fingerprint_trace_id(1, b"abc1"),
        fingerprint_trace_id(2, b"abc1")
    );
}

#[test]
fn random_letters_are_ids_and_words_are_not() {
    let is_id = |value: &str| {
        let event = crate::support::read_one(&format!(r#"{{"request_id":"{value}"}}"#));
        event.trace_id.is_some()
    };
    for word in [
        "system",
        "cronjob",
        "Scheduler",
        "UNASSIGNED",
        "notrace",
        "workers",
        "reconciler",
        "mailer-boot",
        "noRequestId",
        "missing",
    ] {
        assert!(!is_id(word), "{word}");
    }
    for id in ["kudoma", "bivetar", "olwesupa", "MUFADE"] {
        assert!(is_id(id), "{id}");
    }
    for length in [5, 6, 8, 12] {
        let draw_id = |seed: u64| {
            let draw_letter = |index: u8| {
                char::from(b'a' + (xxhash_rust::xxh3::xxh3_64_with_seed(&[index], seed) % 26) as u8)
            };
            String::from_iter((0..length).map(draw_letter))
        };
        let log = String::from_iter(
            (0..5000).map(|seed| format!("{{\"request_id\":\"{}\"}}\n", draw_id(seed))),
        );
        let events = crate::support::read(log);
        let lost_count = events
            .iter()
            .filter(|event| event.trace_id.is_none())
            .count();
        assert!(
            lost_count < 5,
            "{lost_count} of 5000 IDs of {length} letters"
        );
    }
}
