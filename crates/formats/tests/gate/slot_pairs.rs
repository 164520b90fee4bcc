//! Every ordered pair of the slots of one aspect: the logger's value is in the first, and a payload's in the second.
//! Each slot has both roles, so a rule that only trades one logger for another shows as a regression.

use crate::golden::assert_no_failures;
use crate::outcomes::{Outcomes, Record};
use rand::{RngExt, SeedableRng, rngs::StdRng};
use serde_json::{Value, json};

const REQUEST_COUNT: usize = 8;
const TIME: &str = "2026-03-05T10:00:00Z";

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Time,
    Level,
    Service,
    RequestId,
    TraceId,
}
use Kind::*;

/// The kind of value and its position. In JSON and logfmt, the position is a dotted name. In text it is a template, which
/// starts with a digit that orders the parts of the line. With a `!` before it, the slot has only the logger's value.
type Slot = (Kind, &'static str);

#[rustfmt::skip]
const JSON_SLOTS: &[Slot] = &[
    (Time, "time"), (Time, "timestamp"), (Time, "@timestamp"), (Time, "ts"), (Time, "datetime"), (Time, "eventTime"),
    (Time, "date"), (Time, "created_at"), (Time, "fields.time"),
    (Level, "level"), (Level, "severity"), (Level, "log.level"), (Level, "levelname"), (Level, "lvl"), (Level, "priority"),
    (Level, "fields.level"),
    (Service, "service"), (Service, "service_name"), (Service, "svc"), (Service, "dd.service"), (Service, "fields.service"),
    (RequestId, "request_id"), (RequestId, "requestId"), (RequestId, "reqId"), (RequestId, "aws_request_id"),
    (RequestId, "req.id"), (RequestId, "!req.headers.x-request-id"), (RequestId, "mdc.requestId"),
    (RequestId, "metadata.request_id"), (RequestId, "named_tags.request_id"), (RequestId, "props.request_id"),
    (RequestId, "response.headers.x-request-id"), (RequestId, "response.data.requestId"),
    (TraceId, "!trace_id"), (TraceId, "mdc.traceId"), (TraceId, "extra.trace_id"), (TraceId, "meta.traceId"),
    (TraceId, "attributes.traceId"), (TraceId, "job.traceId"), (TraceId, "otel.ids.traceId"),
];

#[rustfmt::skip]
const LOGFMT_SLOTS: &[Slot] = &[
    (Time, "time"), (Time, "ts"), (Time, "t"), (Time, "date"),
    (Level, "level"), (Level, "lvl"), (Level, "severity"),
    (Service, "service"), (Service, "svc"),
    (RequestId, "request_id"), (RequestId, "req_id"), (RequestId, "aws_request_id"), (TraceId, "!trace_id"),
];

const TIME_COLUMN: Slot = (Time, "!0[VALUE]");
const LEVEL_COLUMN: Slot = (Level, "!1app.VALUE:");
const MESSAGE: &str = "4charge failed";

#[rustfmt::skip]
const TEXT_SLOTS: &[Slot] = &[
    TIME_COLUMN, (Time, "5at VALUE"), (Time, "6time=VALUE"), (Time, r#"7{"timestamp":"VALUE"}"#),
    LEVEL_COLUMN, (Level, "6level=VALUE"), (Level, r#"7{"level":"VALUE"}"#),
    (Service, "!2[service=VALUE]"), (Service, "6service=VALUE"), (Service, r#"7{"service":"VALUE"}"#),
    (RequestId, "!2[request_id=VALUE]"), (RequestId, "3Correlation ID: VALUE"),
    (RequestId, "5with StatusCode: 500, RequestId: VALUE, so far"), (RequestId, "6request_id=VALUE"),
    (RequestId, "6req_id=VALUE"), (RequestId, r#"7{"requestId":"VALUE"}"#), (RequestId, r#"7{"request_id":"VALUE"} []"#),
    (RequestId, r#"7{"aws_request_id":"VALUE"} []"#),
    (TraceId, "!2[trace_id=VALUE]"), (TraceId, "3TraceID: VALUE"), (TraceId, "6trace_id=VALUE"),
    (TraceId, r#"7{"traceId":"VALUE"}"#), (TraceId, r#"7{"error":"denied","trace_id":"VALUE"}"#),
];

/// These slots never have the logger's value.
const PAYLOAD_SLOTS: [&str; 1] = ["5at VALUE"];

/// The positions and values of one record, sorted so that both orders of a pair have the same layout.
type Values<'a> = [(&'a str, String)];

fn format_json(values: &Values<'_>) -> String {
    let mut record = json!({"msg": "charge failed"});
    for (path, value) in values {
        let member = (path.split('.')).fold(&mut record, |parent, name| &mut parent[name]);
        *member = Value::from(&value[..]);
    }
    record.sort_all_objects();
    format!("{record}\n")
}

fn format_logfmt(values: &Values<'_>) -> String {
    let pairs = values
        .iter()
        .map(|(name, value)| format!("{name}={value} "));
    pairs.collect::<String>() + "msg=\"charge failed\"\n"
}

fn format_text(values: &Values<'_>) -> String {
    let mut parts = Vec::from_iter(
        values
            .iter()
            .map(|(part, value)| part.replace("VALUE", value)),
    );
    parts.push(MESSAGE.into());
    parts.sort_by_key(|part| part.as_bytes()[0]);
    Vec::from_iter(parts.iter().map(|part| &part[1..])).join(" ") + "\n"
}

fn create_value(kind: Kind, is_own: bool, random: &mut StdRng) -> String {
    let hex = format!("{:032x}", random.random::<u128>());
    match kind {
        Time => if is_own { TIME } else { "2020-03-01T10:00:00Z" }.into(),
        Level => if is_own { "ERROR" } else { "DEBUG" }.into(),
        Service => if is_own { "pay" } else { "stock" }.into(),
        TraceId => hex,
        RequestId => [0..8, 8..12, 12..16, 16..20, 20..32]
            .map(|range| &hex[range])
            .join("-"),
    }
}

fn get_aspect(kind: Kind) -> &'static str {
    match kind {
        Time => "time",
        Level => "level",
        Service => "service",
        RequestId | TraceId => "id",
    }
}

/// A record has the time and level in `defaults`, unless they are the aspect of the pair.
fn check_pairs(
    syntax: &str,
    slots: &[Slot],
    defaults: [Slot; 2],
    format: fn(&Values<'_>) -> String,
) {
    let time = TIME.parse::<jiff::Timestamp>().unwrap().as_microsecond();
    let create_record = |own: Slot, foreign: Option<Slot>, random: &mut StdRng| {
        let own_slots = [own]
            .into_iter()
            .chain(defaults.into_iter().filter(|slot| slot.0 != own.0));
        let slots = own_slots
            .map(|slot| (slot, true))
            .chain(foreign.map(|slot| (slot, false)));
        let mut values = Vec::from_iter(slots.map(|((kind, position), is_own)| {
            (
                position.trim_start_matches('!'),
                create_value(kind, is_own, random),
            )
        }));
        let id = (get_aspect(own.0) == "id").then(|| values[0].1.clone());
        values.sort();
        Record {
            text: format(&values),
            name: foreign.map(|foreign| format!("{} | {}", own.1, foreign.1).replace(": ", ":")),
            times: time..=time,
            level: Some("error".into()),
            services: if own.0 == Service {
                &[Some("pay")]
            } else {
                &[None]
            },
            id,
        }
    };
    let mut failures = Vec::new();
    for aspect in [Time, Level, Service, TraceId].map(get_aspect) {
        let mut outcomes = Outcomes::default();
        let slots = slots
            .iter()
            .copied()
            .filter(|slot| get_aspect(slot.0) == aspect);
        for own in slots
            .clone()
            .filter(|slot| !PAYLOAD_SLOTS.contains(&slot.1))
        {
            for foreign in slots
                .clone()
                .filter(|&slot| slot != own && !slot.1.starts_with('!'))
            {
                let mut random = StdRng::seed_from_u64(1);
                let records = Vec::from_iter((0..=REQUEST_COUNT).map(|index| {
                    create_record(
                        own,
                        (index == REQUEST_COUNT).then_some(foreign),
                        &mut random,
                    )
                }));
                outcomes.add_file("requests", &records);
                outcomes.add_file("alone", &records[REQUEST_COUNT..]);
            }
        }
        failures.extend(outcomes.list_failures(&format!("pairs-{syntax}-{aspect}")));
    }
    assert_no_failures(&failures);
}

#[test]
fn json_slot_pairs_do_not_regress() {
    check_pairs(
        "json",
        JSON_SLOTS,
        [(Time, "time"), (Level, "level")],
        format_json,
    );
}

#[test]
fn logfmt_slot_pairs_do_not_regress() {
    check_pairs(
        "logfmt",
        LOGFMT_SLOTS,
        [(Time, "time"), (Level, "level")],
        format_logfmt,
    );
}

#[test]
fn text_slot_pairs_do_not_regress() {
    check_pairs("text", TEXT_SLOTS, [TIME_COLUMN, LEVEL_COLUMN], format_text);
}
