//! Tests of the query language through its public interface.

mod aggregate;
mod filter;
mod ndjson;
mod syntax;
mod time;
mod timeline;

use insitu_query::Resolution;
use insitu_query::record::{EventId, Line, LineKey};

fn build_line(node: &str, position: u64, time: i64) -> Line {
    Line {
        key: LineKey { time, node: node.to_owned(), id: EventId { generation: 7, offset: position } },
        stream: 0,
        position,
        resolution: Resolution::default(),
        service: "api".to_owned(),
        path: "/var/log/api.log".to_owned(),
        level: None,
        trace_id: None,
        span_id: None,
        parent_span_id: None,
        text: b"text".to_vec(),
        parts: Vec::new(),
        is_unterminated: false,
        steps: 0,
        is_matched: false,
        is_context: false,
    }
}
