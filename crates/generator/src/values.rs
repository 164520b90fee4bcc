//! The text of a line's variable parts.

use crate::random::{mix_hash, scale_to_range};
use crate::realistic::append_pattern;
use crate::request::Attribute;
use crate::{Event, Fleet, INCIDENT_PROVIDER, Value};

const PROVIDERS: [&str; 4] = ["harborpay", "cargocard", "eurogiro", INCIDENT_PROVIDER];
const PAYLOAD_LENGTH: usize = 4_720;

const ADJECTIVES: [&str; 16] = [
    "stale", "pending", "inbound", "outbound", "bonded", "chilled", "oversize", "partial",
    "sealed", "overdue", "domestic", "priority", "returned", "unsigned", "draft", "archived",
];
const NOUNS: [&str; 16] = [
    "manifest",
    "waybill",
    "pallet",
    "consignment",
    "trailer",
    "berth",
    "voucher",
    "lane",
    "permit",
    "parcel",
    "crate",
    "convoy",
    "seal",
    "tender",
    "rebate",
    "wagon",
];
const VERBS: [&str; 16] = [
    "merged into",
    "moved to",
    "copied from",
    "matched with",
    "split from",
    "queued behind",
    "linked to",
    "evicted from",
    "loaded into",
    "checked against",
    "released from",
    "assigned to",
    "detached from",
    "reconciled with",
    "promoted to",
    "replayed from",
];

pub fn append_number(number: impl itoa::Integer, output: &mut Vec<u8>) {
    output.extend_from_slice(itoa::Buffer::new().format(number).as_bytes());
}

pub fn append_texts<const N: usize>(texts: [&str; N], output: &mut Vec<u8>) {
    for text in texts {
        output.extend_from_slice(text.as_bytes());
    }
}

/// `position` tells apart the values of one line.
pub fn append_value(
    fleet: &Fleet,
    event: &Event,
    value: Value,
    position: usize,
    output: &mut Vec<u8>,
) {
    let request = &event.request;
    let draw_for_line = |salt: u32| {
        mix_hash(
            request.draw(Attribute::Line),
            u64::from(event.line) << 32 | u64::from(salt),
        )
    };
    match value {
        Value::Order => {
            output.extend_from_slice(b"o-");
            append_number(fleet.get_order_number(request), output);
        }
        Value::Tenant => {
            output.extend_from_slice(b"t-");
            append_number(request.get_tenant(), output);
        }
        Value::User => {
            output.extend_from_slice(b"u-");
            append_number(request.get_user(), output);
        }
        Value::Provider => append_texts(
            [PROVIDERS[request.draw(Attribute::Provider) as usize % PROVIDERS.len()]],
            output,
        ),
        Value::Version => append_texts(
            [if fleet.get_stream(event).is_canary {
                "2.4.0"
            } else {
                "2.3.1"
            }],
            output,
        ),
        Value::Duration => {
            let flow = fleet.get_flow(request);
            let first_line = flow.spans[flow.lines[event.line as usize].span].lines[0];
            let timing = request.get_timing();
            let duration = timing.get_true_time(flow, event.line as usize)
                - timing.get_true_time(flow, first_line);
            append_number(duration / 1_000, output);
        }
        Value::Count(bound) => append_number(
            1 + scale_to_range(draw_for_line(bound), u64::from(bound)),
            output,
        ),
        Value::Number(number) => append_number(number, output),
        Value::Text(text) => append_texts([text], output),
        Value::Pattern(pattern) | Value::QuotedPattern(pattern) | Value::NumberPattern(pattern) => {
            let line_hash = draw_for_line(position as u32);
            append_pattern(fleet, event, pattern, line_hash, output);
        }
        Value::Sentence => append_sentence(draw_for_line(0), output),
        Value::Payload => {
            let end = output.len() + PAYLOAD_LENGTH;
            let mut hash = draw_for_line(0);
            while output.len() < end {
                hash = mix_hash(hash, 0);
                append_sentence(hash, output);
                output.extend_from_slice(b"; ");
            }
        }
    }
}

fn append_sentence(hash: u64, output: &mut Vec<u8>) {
    let get_nibble = |index: u32| (hash >> (4 * index)) as usize % 16;
    append_texts(
        [ADJECTIVES[get_nibble(0)], " ", NOUNS[get_nibble(1)], " "],
        output,
    );
    append_number((hash >> 12) % 100_000, output);
    append_texts([" ", VERBS[get_nibble(2)], " batch "], output);
    append_number((hash >> 40) % 1_000, output);
}
