use crate::build_line;
use insitu_model::aggregate::{AggregateSpec, GroupBy, Row};
use insitu_model::coverage::{Coverage, Gap, GapReason, NodeCoverage, NodeStatus, Round};
use insitu_model::ndjson::{ResultReader, format_line_id, parse_line_id, write_record};
use insitu_model::record::{
    Certainty, ContentFields, Count, EventId, Line, Record, Stats, Status, Summary, Trace,
};
use insitu_model::request::{Operation, Options, Request};
use insitu_model::timeline::{NodeClock, stitch_timeline};
use insitu_query::time::{MINUTE, SECOND, Window};
use serde_json::{Value, json};

fn build_result(window: Window) -> (Request, Vec<Record>) {
    let aggregate = AggregateSpec {
        by: GroupBy::Fields(vec!["route".into()]),
        step: Some(MINUTE),
        ..AggregateSpec::default()
    };
    let operation = Operation::Traces {
        pattern: "{a}".into(),
        aggregate: Some(aggregate),
    };
    let (events, spans) = stitch_timeline(
        vec![Line {
            is_matched: true,
            steps: 0b101,
            ..build_line("a", 0, SECOND)
        }],
        &|_, _| NodeClock::default(),
    );
    let trace = Trace {
        clocks: Default::default(),
        is_whole: false,
        trace_id: "5e41".into(),
        certainty: Certainty::Possible,
        reason: Some("skew".into()),
        match_time: SECOND,
        is_truncated: false,
        spans,
        events,
    };
    let gap = Gap {
        window,
        reason: GapReason::Stalled,
        path: None,
        round: Some(Round::Fetch),
        detail: None,
    };
    let ranges = vec![Window {
        since: SECOND,
        until: MINUTE,
    }];
    let node = NodeCoverage {
        services: Vec::new(),
        assumed: Vec::new(),
        deleted: Vec::new(),
        last_seen: None,
        node: "a".into(),
        status: NodeStatus::Partial,
        reason: Some(GapReason::Stalled),
        ranges,
        gaps: vec![gap],
    };
    let summary = Summary {
        clocks: Default::default(),
        revision: 1,
        is_final: true,
        status: Status::Partial,
        reason: None,
        retry_after_ms: None,
        count: Count {
            estimate: None,
            total: 1,
            certain: 0,
            possible: 1,
            exact: false,
        },
        returned: 1,
        notices: Vec::new(),
        step_counts: vec![3],
        files: Vec::new(),
        first_seen: Some(SECOND),
        groups: Some(vec!["payments".into()]),
        coverage: Coverage {
            window,
            timeline_window: None,
            expired_window: None,
            nodes: vec![node],
        },
        stats: Stats::default(),
        plan: None,
    };
    let records = vec![
        Record::Line(Line {
            content: ContentFields {
                text: b"\xff\r",
                ..crate::CONTENT
            }
            .into(),
            is_unterminated: true,
            ..build_line("a", 0, 8_813)
        }),
        Record::Trace(trace),
        Record::Row(Row {
            share_count: None,
            previous: None,
            time: Some(0),
            group: vec![None],
            count: 1,
            value: None,
            is_partial: true,
            distinct: Some(insitu_model::aggregate::DistinctCount {
                count: 20_000,
                is_exact: false,
            }),
            covered: Some(insitu_query::time::Window { since: 5, until: 9 }),
        }),
        Record::Summary(Box::new(summary)),
    ];
    (
        Request {
            operation,
            window,
            options: Options::default(),
        },
        records,
    )
}

fn write_result(request: &Request, records: &[Record]) -> String {
    let mut output = Vec::new();
    records
        .iter()
        .for_each(|record| write_record(record.clone(), request, None, &mut output).unwrap());
    String::from_utf8(output).unwrap()
}

#[test]
fn records_have_the_documented_shape() {
    let (request, records) = build_result(Window {
        since: SECOND,
        until: i64::MAX,
    });
    let values: Vec<Value> = write_result(&request, &records)
        .lines()
        .map(|line| line.parse().unwrap())
        .collect();
    let expected_line = json!({
        "type": "line", "id": "a,0000000000000007,0000000000000000", "node": "a", "service": "api",
        "path": "/var/log/api.log", "offset": 0, "time": "1970-01-01T00:00:00.008813Z", "level": null,
        "trace_id": null, "span_id": null, "parent_span_id": null, "text_base64": "/w0=", "unterminated": true,
    });
    assert_eq!(values[0], expected_line);
    assert_eq!(
        (&values[1]["match"], &values[1]["events"][0]["matched"]),
        (&json!("possible"), &json!(true))
    );
    assert_eq!(values[2]["group"], json!({ "route": null }));
    let expected_gap = json!({ "from": "1970-01-01T00:00:01.000000Z", "to": "1970-01-01T00:01:00.000000Z", "reason": "stalled", "round": "fetch" });
    assert_eq!(values[3]["coverage"]["nodes"][0]["gaps"][0], expected_gap);
    assert_eq!(values[3]["coverage"]["until"], expected_gap["to"]);
    assert_eq!(
        (&values[3]["query"]["text"], &values[3]["query"]["until"]),
        (&json!("{a}"), &Value::Null)
    );
}

#[test]
fn a_saved_result_reads_back() {
    let (request, records) = build_result(Window {
        since: SECOND,
        until: MINUTE,
    });
    let text = write_result(&request, &records) + "\r\n" + &write_result(&request, &records[..1]);
    let mut reader = ResultReader::new(text.as_bytes());
    let saved = reader.read_result().unwrap().unwrap();
    assert_eq!((saved.request, saved.records), (Some(request), records));
    assert_eq!(reader.read_result().unwrap().unwrap().request, None);
    assert!(reader.read_result().unwrap().is_none());
    let error = ResultReader::new(&b"\nplain text"[..])
        .read_result()
        .err()
        .unwrap();
    assert!(error.to_string().starts_with("line 2 "));
}

#[test]
fn line_ids_sort_like_their_keys_and_parse_back() {
    let keys = [
        ("a", 1, 9),
        ("a", 1, 16),
        ("a", u64::MAX, 0),
        ("a-1", 0, 0),
        ("a.b", 0, 0),
        ("a1", 0, 0),
    ];
    let keys =
        keys.map(|(node, generation, offset)| (node.to_owned(), EventId { generation, offset }));
    let ids = keys
        .clone()
        .map(|(node, id)| format_line_id(&node, id).to_string());
    assert!(keys.is_sorted() && ids.is_sorted());
    assert_eq!(ids.map(|id| parse_line_id(&id).unwrap()), keys);
}

/// A saved result must open in every later release.
#[test]
fn saved_resolutions_keep_their_meaning() {
    for (text, expected_bounds) in [
        (r#""Millisecond""#, (0, 1_000)),
        (r#"{"Undated":0}"#, (0, 11_000_000)),
    ] {
        let resolution: insitu_query::Resolution = serde_json::from_str(text).unwrap();
        let bounds = (resolution.get_max_lead(), resolution.get_max_delay());
        assert_eq!(bounds, expected_bounds, "{text}");
    }
}
