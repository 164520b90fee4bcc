//! Compares the tags of all messages and samples of the packed formats with the files in `tests/golden`.
//!
//! `INSITU_GOLDEN=add cargo test -p insitu-cluster golden` adds new lines to them. `INSITU_GOLDEN=replace` also
//! removes lines, which is safe only for a renamed field or for one that no release has sent.

use crate::leaf::Operator;
use crate::operators::describe_operators;
use bytes::Bytes;
use insitu_join::links::{
    Link, OfferedLinks, PartitionLinks, answer_selection, encode_ids, encode_links, encode_offer,
};
use insitu_join::presence::prefixes::{PrefixBits, shorten_set};
use insitu_join::presence::{PresenceSpec, PresenceWriter};
use insitu_join::{BatchWriter, IdFilter};
use insitu_model::aggregate::{Aggregate, AggregateSpec, GroupBy};
use insitu_model::facts::{ErrorSpans, EventFacts};
use insitu_model::links::TupleOrigin;
use insitu_model::record::{ContentFields, EventId, Line, LineContent, LineKey};
use insitu_model::store::{Tuple, TupleRun};
use insitu_protocol::description::Schema;
use insitu_protocol::timelines::{LineFormat, LineWriter};
use insitu_protocol::{
    FromClient, Hello, Ping, Pong, Query, ToCallee, ToCaller, ToClient, Value, encode,
};
use insitu_query::Resolution;
use insitu_query::ids::Id;
use insitu_query::time::Window;
use parking_lot::Mutex;
use std::collections::BTreeSet;

pub(crate) fn describe_operator<O: Operator>(schema: &mut Schema) {
    let [request, argument, output] =
        [O::describe, O::Argument::describe, O::Output::describe].map(|describe| describe(schema));
    schema.0.insert(format!(
        "Operator.{:02} {request}({argument}) -> {output}",
        O::TAG
    ));
}

#[test]
fn tags_match_the_golden_schema() {
    let mut schema = Schema::default();
    let roots = [
        Hello::describe,
        Query::describe,
        ToClient::describe,
        FromClient::describe,
        ToCallee::describe,
        ToCaller::describe,
        Ping::describe,
        Pong::describe,
        insitu_protocol::delivery::DeliveryHeader::describe,
    ];
    roots.iter().for_each(|describe| _ = describe(&mut schema));
    describe_operators(&mut schema);
    check_golden_file("schema.txt", &schema.0);
}

/// These formats are packed by hand and have no tags. A change to one needs a new feature level.
#[test]
fn packed_formats_match_their_golden_samples() {
    const FINGERPRINTS: [u64; 3] = [
        0x0123_4567_89ab_cdef,
        0x7777_0000_1111_2222,
        0xfedc_ba98_7654_3210,
    ];
    let ids = FINGERPRINTS.map(|fingerprint| Id {
        rank: 2,
        fingerprint,
    });
    let link = Link {
        child: ids[0],
        parent: Id { rank: 0, ..ids[1] },
        times: Window {
            since: 5_000_000,
            until: 9_000_000,
        },
    };
    let facts = EventFacts {
        lacks_dating: false,
        value: Some(b"tenant"),
        error: Some(ErrorSpans {
            span: Some(300),
            parent: None,
            duration: Some(insitu_model::timeline::LoggedDuration {
                length: 2_000,
                starts_at_event: true,
                is_from_proxy: true,
            }),
        }),
        duration: Some(1_500),
    };
    let content = LineContent::from(ContentFields {
        span_id: Some("a1"),
        service: "app",
        path: "/var/log/app.log",
        text: b"started",
        ..ContentFields::default()
    });
    let spec = AggregateSpec {
        by: GroupBy::Fields(vec!["route".into(), "zone".into()]),
        step: Some(60_000_000),
        ..AggregateSpec::default()
    };
    let mut aggregate = Aggregate::default();
    aggregate.add(&spec, 61_000_000, &[Some(b"/cart"), None], 2, Some(12.5));
    let (pack, bits) = (
        PartitionLinks::from_links(2, link.times, &[link]),
        PrefixBits::new(33).unwrap(),
    );
    let (offer, mut offered) = (
        encode_offer(&pack, bits),
        OfferedLinks::new(&FINGERPRINTS, bits),
    );
    offered.add_offer(&offer).unwrap();
    let selection = offered.encode_selection(0).unwrap();
    // Both start with an identity, which only its node compares.
    let identity_bytes = size_of::<u64>();
    let samples = [
        ("offer of links", offer[identity_bytes..].to_vec()),
        ("selection of links", selection[identity_bytes..].to_vec()),
        (
            "selected links",
            answer_selection(&pack, &selection).unwrap(),
        ),
        ("sorted set", IdFilter::encode_sorted_set(&FINGERPRINTS)),
        ("coarse set", IdFilter::encode_coarse_set(&FINGERPRINTS)),
        ("Bloom filter", IdFilter::encode_bloom(&FINGERPRINTS)),
        ("IDs", encode_ids(&ids)),
        ("links", encode_links(vec![link], &ids)),
        ("tuple batch", encode_tuples(&FINGERPRINTS)),
        ("presence set", encode_presence_set(&FINGERPRINTS)),
        (
            "prefix set",
            shorten_set(
                &encode_presence_set(&FINGERPRINTS),
                PrefixBits::new(36).unwrap(),
            )
            .unwrap(),
        ),
        ("event facts", postcard::to_vec(&facts).unwrap()),
        ("line columns", encode_line_columns(&FINGERPRINTS)),
        ("line content", encode(&content).into()),
        ("aggregate cells", encode(&aggregate.cells).into()),
    ];
    let lines = samples.map(|(name, bytes)| format!("{name}: {:x}", Bytes::from(bytes)));
    check_golden_file("packed.txt", &lines.into());
}

/// The text of each line has its own time, a repeated hexadecimal ID and its span's ID.
fn encode_line_columns(fingerprints: &[u64]) -> Vec<u8> {
    let mut writer = LineWriter::new(7, LineFormat::Columns);
    for (index, &fingerprint) in (0..).zip(fingerprints) {
        let span_id = format!("{fingerprint:016x}");
        let text = format!(
            "2027-01-15T08:00:0{index}.250Z trace=4bf92f3577b34da6a3ce929d0e0e4736 span={span_id} started"
        );
        let content = ContentFields {
            span_id: Some(&span_id),
            service: "app",
            path: "/var/log/app.log",
            text: text.as_bytes(),
            ..ContentFields::default()
        };
        let line = Line {
            key: LineKey {
                time: 1_800_000_000_250_000 + index as i64 * 1_000_000,
                node: "node-7".into(),
                id: EventId {
                    generation: 9,
                    offset: index * 100,
                },
            },
            stream: 3,
            position: 70_000 + index * 100,
            resolution: Resolution::Microsecond,
            level: None,
            content: content.into(),
            parts: Vec::new(),
            is_unterminated: false,
            is_last_in_file: false,
            steps: 1 << index,
            is_matched: false,
            is_context: false,
            duration: None,
            placement: Default::default(),
            ids: None,
            columns: Default::default(),
            parse: Default::default(),
        };
        writer.add_line(fingerprint, line);
    }
    writer.into_frames().remove(0).bytes.into()
}

fn encode_presence_set(fingerprints: &[u64]) -> Vec<u8> {
    let spec = PresenceSpec {
        steps: 1,
        positive_steps: 0,
        since: 0,
        settled_until: 0,
        aggregate: None,
    };
    let writer = PresenceWriter::new(spec, BatchWriter::new(1, 0..1, 0, &|_, _| {}), 0);
    let build_tuple = |&fingerprint: &u64| Tuple {
        fingerprint,
        time: 1_800_000_000_000_000,
        steps: 1,
        resolution: Resolution::Microsecond,
        origin: TupleOrigin::default(),
    };
    writer.push_run(&TupleRun {
        tuples: fingerprints.iter().map(build_tuple).collect(),
        ..TupleRun::default()
    });
    let sets = Mutex::new(Vec::new());
    writer.finish(|_, set| sets.lock().extend(set));
    sets.into_inner()
}

fn encode_tuples(fingerprints: &[u64]) -> Vec<u8> {
    let build_tuple = |(index, &fingerprint): (i64, _)| Tuple {
        fingerprint,
        time: 1_800_000_000_000_000 + index * 250_001,
        steps: 1 << index,
        resolution: Resolution::Microsecond,
        origin: TupleOrigin::default(),
    };
    let batches = Mutex::new(Vec::new());
    let add_batch = |_, batch: Vec<u8>| batches.lock().extend(batch);
    let writer = BatchWriter::new(1, 0..1, 0, &add_batch);
    writer.push_run(&TupleRun {
        stream: 4,
        position: 70_000,
        tuples: (0..).zip(fingerprints).map(build_tuple).collect(),
        groups: Vec::new(),
    });
    writer.finish();
    batches.into_inner()
}

fn check_golden_file(name: &str, lines: &BTreeSet<String>) {
    let path = format!("{}/tests/golden/{name}", env!("CARGO_MANIFEST_DIR"));
    let text = std::fs::read_to_string(&path).unwrap();
    let golden = BTreeSet::from_iter(text.lines().map(String::from));
    let mode = std::env::var("INSITU_GOLDEN").unwrap_or_default();
    let removed = Vec::from_iter(golden.difference(lines));
    assert!(
        removed.is_empty() || mode == "replace",
        "these lines of {name} have changed; if no release relies on them, set INSITU_GOLDEN=replace: {removed:#?}"
    );
    let added = Vec::from_iter(lines.difference(&golden));
    if mode.is_empty() {
        assert!(
            added.is_empty(),
            "add these lines to {name} with INSITU_GOLDEN=add: {added:#?}"
        );
    } else {
        let text = String::from_iter(lines.iter().flat_map(|line| [line, "\n"]));
        std::fs::write(path, text).unwrap();
    }
}
