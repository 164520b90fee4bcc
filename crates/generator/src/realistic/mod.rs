//! The content of [`Variant::Realistic`](crate::Variant::Realistic).
//!
//! It extends the default flows and keeps their levels, message prefixes and `status` and `tenant` fields, so
//! the benchmark's model needs no knowledge of the added text. `patterns` expands that text from `vocabulary`.

mod patterns;
mod vocabulary;

pub use patterns::append_pattern;

use crate::catalog::{GATEWAY, INVENTORY, SERVICES};
use crate::pool::PoolId;
use crate::{Level, LogFormat, Template, Value};

/// A second log on each node of a service. Its lines have no trace ID.
pub struct Sidecar {
    pub host_service: usize,
    pub name: &'static str,
    pub format: LogFormat,
    pub pattern: &'static str,
}

pub const SIDECARS: [Sidecar; 2] = [
    Sidecar {
        host_service: GATEWAY,
        name: "access",
        format: LogFormat::Access,
        pattern: "\"{method} {url} HTTP/1.1\" {http_status} {~900000} \"{referrer}\" \"{user_agent}\"",
    },
    Sidecar {
        host_service: INVENTORY,
        name: "postgres",
        format: LogFormat::Postgres,
        pattern: "[{~60000}] app@freight LOG:  duration: {decimal} ms  statement: {sql}",
    },
];
/// The lines of each sidecar per request of any route.
pub const SIDECAR_LINES_PER_REQUEST: f64 = 3.0;

/// The length of a wide event, in default lines.
const WIDE_EVENT_SIZE: f64 = 4.1;

const WIDE_FIELDS: [(&str, Value); 26] = [
    ("env", Value::Text("production")),
    ("zone", Value::Pattern("{zone}")),
    ("pod", Value::Pattern("{pod}")),
    ("git_sha", Value::Pattern("{git_sha}")),
    ("idempotency_key", Value::Pattern("{request_uuid}")),
    ("method", Value::Pattern("{method}")),
    ("endpoint", Value::Pattern("{endpoint}")),
    ("url", Value::QuotedPattern("{url}")),
    ("client_ip", Value::Pattern("{client_ip}")),
    ("user_agent", Value::QuotedPattern("{user_agent}")),
    ("referrer", Value::QuotedPattern("{referrer}")),
    ("email", Value::Pattern("{email}")),
    ("session_id", Value::Pattern("{session_id}")),
    ("shipment_id", Value::Pattern("{shipment_id}")),
    ("plan", Value::Pattern("{plan}")),
    ("country", Value::Pattern("{country}")),
    ("db_statement", Value::QuotedPattern("{sql}")),
    ("cache", Value::Pattern("{cache}")),
    ("flags", Value::Pattern("{flag},{flag}")),
    ("user_id", Value::NumberPattern("{user_id}")),
    ("db_ms", Value::NumberPattern("{decimal}")),
    ("queue_ms", Value::NumberPattern("{decimal}")),
    ("db_rows", Value::NumberPattern("{~500}")),
    ("bytes_in", Value::NumberPattern("{~20000}")),
    ("bytes_out", Value::NumberPattern("{~600000}")),
    ("cargo_value", Value::NumberPattern("{~90000}.{99}")),
];

/// The line that replaces a span's detail line: one of thousands of templates per service.
pub fn create_detail_template(level: Level) -> Template {
    Template::new(level, "").with_argument(Value::Pattern("{statement}"), "")
}

/// Adds a free-text cause to a warning or an error, and the request's context to a span's last line.
pub fn extend_template(mut template: Template, pool: PoolId) -> Template {
    if template.level >= Level::Warn && template.arguments.is_empty() {
        template = template.with_argument(Value::Pattern(": {error}"), "");
    }
    if !template.has_value(Value::Duration) {
        return template;
    }
    let has_wide_events = matches!(pool, PoolId::Service(service) if service != GATEWAY
        && !matches!(SERVICES[service].format, LogFormat::Text | LogFormat::Docker));
    if has_wide_events {
        template.fields.extend(WIDE_FIELDS);
        template.relative_size = WIDE_EVENT_SIZE;
        template
    } else {
        template
            .with_field("user_id", Value::NumberPattern("{user_id}"))
            .with_field("session_id", Value::Pattern("{session_id}"))
    }
}
