//! Rules of structured loggers that depend on more than one field.

use super::levels::{Scale, TENS_SCALE, VERBOSITY_SCALE};
use crate::Level;

/// The fields that identify a logger.
pub enum Marker {
    Name(&'static str),
    Prefix(&'static str),
    /// All of these names.
    All(&'static [&'static str]),
}

/// Where the level of a record without a level field is.
pub enum MissingLevel {
    Constant(Level),
    /// `error`, if this field follows the message, has a letter and is no null such as `false`. go-kit, whose records
    /// may have an error at any level, sorts it before the message.
    Error(&'static str),
    Field(&'static str),
    Number(&'static str, &'static Scale),
}

/// The first row whose marker is present applies.
pub const MISSING_LEVELS: [(Marker, MissingLevel); 5] = [
    // Serilog leaves out the level `Information`.
    (Marker::Name("@t"), MissingLevel::Constant(Level::Info)),
    // Datadog calls the level `status`, which in other logs is the outcome of a request.
    (Marker::Prefix("dd."), MissingLevel::Field("status")),
    // The JSON of Kubernetes components.
    (
        Marker::All(&["v", "ts", "msg"]),
        MissingLevel::Number("v", VERBOSITY_SCALE),
    ),
    // Their errors have no verbosity, and neither have those of logr's funcr.
    (
        Marker::All(&["err", "ts", "caller", "msg"]),
        MissingLevel::Error("err"),
    ),
    (
        Marker::All(&["error", "logger", "msg"]),
        MissingLevel::Error("error"),
    ),
];

/// Serilog's message template, which names the event's properties in braces, and its level.
pub const TEMPLATE_NAME: &str = "@mt";
pub const TEMPLATE_LEVEL_NAME: &str = "@l";

/// The field that [`DIGIT_SCALES`] applies to.
pub const DIGIT_LEVEL_NAME: &str = "level";

/// The scale of a level of one digit. The first row whose marker is present applies, and `None` is syslog's scale.
/// Without a marker the scale is syslog's too, except that 0 is `info`.
pub const DIGIT_SCALES: [(Marker, Option<&Scale>); 6] = [
    // GELF, also as Graylog stores it.
    (Marker::Name("short_message"), None),
    (Marker::Name("facility"), None),
    (Marker::All(&["version", "host"]), None),
    // logr's funcr and stdr.
    (Marker::All(&["logger", "msg"]), Some(VERBOSITY_SCALE)),
    (Marker::All(&["ts", "msg"]), Some(VERBOSITY_SCALE)),
    (Marker::All(&["caller.file", "msg"]), Some(VERBOSITY_SCALE)),
];

/// The scale of any other numeric level, if a marker is present. These are attributes of Python's log records.
pub const NUMBER_SCALES: [(Marker, &Scale); 2] = [
    (Marker::Name("lineno"), TENS_SCALE),
    (Marker::Name("funcName"), TENS_SCALE),
];

/// The fields of pino and bunyan, whose numbers are never on Python's scale.
pub const USUAL_SCALE_MARKER: Marker = Marker::All(&["pid", "hostname"]);

/// The field that is the service of a record with a numeric level. bunyan has a format version `v`.
pub const NUMERIC_LEVEL_SERVICE: (Marker, &str) = (Marker::Name("v"), "name");

/// log4j2 and winston may log an object as the message.
pub const MESSAGE_OBJECT_PREFIX: &str = "message.";

/// The fields in which shippers put a whole line: Fluent Bit, Fluentd, Filebeat, Vector, journald, Google Cloud,
/// OTLP, GELF and Loki.
pub const LINE_NAMES: [&str; 7] = [
    "log",
    "message",
    "MESSAGE",
    "textPayload",
    "body",
    "short_message",
    "line",
];

/// Those of [`LINE_NAMES`] that no application's logger uses for its message.
pub const SHIPPER_LINE_NAMES: [&str; 3] = ["log", "MESSAGE", "textPayload"];

/// The fields of shippers and their syslog sources: those of Vector, Filebeat, Logstash, Fluent Bit and rsyslog.
pub const SHIPPER_MARKERS: [Marker; 8] = [
    Marker::Name("facility"),
    Marker::Name("source_type"),
    Marker::Name("agent.type"),
    Marker::Name("syslogtag"),
    Marker::Name("programname"),
    Marker::Prefix("log.syslog."),
    Marker::Prefix("log.file."),
    Marker::Prefix("kubernetes."),
];

/// The JSON access log of a proxy, and the names that its fields have in other access logs.
pub struct AliasRow {
    /// A name that identifies the log.
    pub marker: &'static str,
    /// Each alias, with the name in the log.
    pub aliases: &'static [(&'static str, &'static str)],
}

pub const ALIAS_ROWS: [AliasRow; 3] = [
    // Traefik.
    AliasRow {
        marker: "DownstreamStatus",
        aliases: &[
            ("status", "DownstreamStatus"),
            ("duration_ns", "Duration"),
            ("client", "ClientHost"),
            ("method", "RequestMethod"),
            ("bytes", "DownstreamContentSize"),
        ],
    },
    // Caddy.
    AliasRow {
        marker: "request.remote_ip",
        aliases: &[
            ("duration_seconds", "duration"),
            ("client", "request.client_ip"),
            ("client", "request.remote_ip"),
            ("method", "request.method"),
            ("url", "request.uri"),
            ("bytes", "size"),
        ],
    },
    // Envoy and Istio.
    AliasRow {
        marker: "response_flags",
        aliases: &[
            ("status", "response_code"),
            ("duration_ms", "duration"),
            ("url", "path"),
            ("bytes", "bytes_sent"),
        ],
    },
];
