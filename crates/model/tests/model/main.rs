//! Tests of requests and results through their public interface.

mod aggregate;
mod ndjson;
mod timeline;
mod timeline_offsets;

use insitu_model::record::{ContentFields, EventId, Line, LineKey};
use insitu_query::Resolution;

const CONTENT: ContentFields<'_> = ContentFields {
    span_id: None,
    parent_span_id: None,
    trace_id: None,
    service: "api",
    path: "/var/log/api.log",
    text: b"text",
};

fn build_line(node: &str, position: u64, time: i64) -> Line {
    Line {
        key: LineKey {
            time,
            node: node.into(),
            id: EventId {
                generation: 7,
                offset: position,
            },
        },
        stream: 0,
        position,
        resolution: Resolution::default(),
        level: None,
        content: CONTENT.into(),
        parts: Vec::new(),
        is_unterminated: false,
        steps: 0,
        is_matched: false,
        is_context: false,
        is_last_in_file: false,
        columns: Default::default(),
        parse: Default::default(),
        duration: None,
        placement: Default::default(),
        ids: None,
    }
}
