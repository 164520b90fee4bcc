//! What the field names of common loggers mean.

use crate::Role;

/// How a field's value supplies a canonical field.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Encoding {
    Plain,
    /// The nanoseconds of a time whose seconds are another field.
    Nanoseconds,
    /// OpenTelemetry's level number.
    SeverityNumber,
    /// A name that is also used for other things, so a number is not a level.
    LevelName,
    /// Datadog's decimal ID.
    Decimal,
    /// A name that is also used for per-process counters, so only a long value is an ID.
    LongId,
    /// A propagation header, which may hold only a sampling decision, as in `b3: 1`.
    Carrier,
}

/// Among the fields that could supply one canonical field, the first with the highest priority does.
pub mod priority {
    pub const CONFIGURED: u8 = 9;
    pub const ENVELOPE: u8 = 8;
    pub const HEADER: u8 = 7;
    pub const USUAL: u8 = 6;
    pub const ALTERNATIVE: u8 = 5;
    pub const NESTED: u8 = 4;
    pub const CARRIER: u8 = 3;
    pub const FALLBACK: u8 = 2;
    pub const LAST_RESORT: u8 = 1;
}

/// The IDs of the names that the parsers supply themselves.
pub mod name_id {
    pub const ENVELOPE_TIME: u16 = 1;
    pub const ENVELOPE_STREAM: u16 = 2;
    pub const FIRST_LOGGED: u16 = 3;
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(align(8))]
pub struct Meaning {
    pub role: Role,
    pub priority: u8,
    pub encoding: Encoding,
    /// See [`crate::Field::name_id`].
    pub name_id: u16,
}

impl Meaning {
    pub const NONE: Meaning = Meaning::new(Role::Other, 0);

    pub const fn new(role: Role, priority: u8) -> Meaning {
        Meaning {
            role,
            priority,
            encoding: Encoding::Plain,
            name_id: 0,
        }
    }

    pub const fn with_name_id(self, name_id: u16) -> Meaning {
        Meaning { name_id, ..self }
    }

    const fn with(self, encoding: Encoding) -> Meaning {
        Meaning { encoding, ..self }
    }
}

pub const MAX_KNOWN_NAME_BYTES: usize = 96;

/// Objects that loggers put their own fields in. In any other object, such as `error`, a `message` or `service`
/// describes that object and not the event.
const WRAPPERS: [&str; 9] = [
    "fields.",
    "@fields.",
    "log.",
    "record.",
    "jsonPayload.",
    "labels.",
    "mdc.",
    "contextMap.",
    "Properties.",
];

/// In the name of a timestamp, these say that it is not the time of the event, as in `expireTime`.
const OTHER_TIME_WORDS: [&str; 10] = [
    "expir", "deadline", "due", "next", "last", "prev", "valid", "sched", "birth", "boot",
];

/// The default meaning of `name`, ignoring letter case and separators.
pub fn find_default_meaning(name: &[u8]) -> Meaning {
    if name.len() > MAX_KNOWN_NAME_BYTES {
        return Meaning::NONE;
    }
    // journald's syslog severity. In any other spelling, a numeric priority is not a level.
    if name == b"PRIORITY" {
        return Meaning::new(Role::Level, priority::ALTERNATIVE);
    }
    let fold = |name: &[u8]| -> String {
        let kept = name.iter().filter(|byte| !b"_-. ".contains(byte));
        kept.map(|byte| char::from(byte.to_ascii_lowercase()))
            .collect()
    };
    let folded = fold(name);
    if let Some(meaning) = match_id_name(&folded).or_else(|| match_other_name(&folded)) {
        return meaning;
    }
    // IDs are often nested in a context object: `contextMap.traceId`, `req.headers.traceparent`.
    let dots = name.iter().enumerate().filter(|&(_, &byte)| byte == b'.');
    if let Some(meaning) = dots
        .into_iter()
        .find_map(|(index, _)| match_id_name(&fold(&name[index..])))
    {
        return Meaning {
            priority: meaning.priority.min(priority::NESTED),
            ..meaning
        };
    }
    let unwrapped = WRAPPERS
        .iter()
        .find_map(|wrapper| name.strip_prefix(wrapper.as_bytes()));
    if let Some(meaning) = unwrapped
        .and_then(|name| match_other_name(&fold(name)))
        .filter(|meaning| meaning.priority >= priority::ALTERNATIVE)
    {
        return Meaning {
            priority: priority::FALLBACK,
            ..meaning
        };
    }
    let is_time =
        folded.ends_with("timestamp") || folded.ends_with("time") || folded.starts_with("time");
    if is_time && !OTHER_TIME_WORDS.iter().any(|word| folded.contains(word)) {
        return Meaning::new(Role::Time, priority::LAST_RESORT);
    }
    Meaning::NONE
}

fn match_id_name(folded: &str) -> Option<Meaning> {
    use priority::*;
    let trace = |priority| Meaning::new(Role::TraceId, priority);
    Some(match folded {
        "traceid" | "@tr" | "oteltraceid" | "logginggoogleapiscom/trace" => trace(USUAL),
        "xb3traceid" | "httpxb3traceid" | "xtraceid" | "xraytraceid" | "awsxraytraceid" => {
            trace(ALTERNATIVE)
        }
        "ddtraceid" | "xdatadogtraceid" => trace(ALTERNATIVE).with(Encoding::Decimal),
        "traceparent" | "httptraceparent" | "b3" | "httpb3" | "xamzntraceid"
        | "httpxamzntraceid" | "ubertraceid" | "xcloudtracecontext" => {
            trace(CARRIER).with(Encoding::Carrier)
        }
        "trace" => trace(CARRIER).with(Encoding::LongId),
        "requestid" | "xrequestid" | "httpxrequestid" | "httprequestid" | "correlationid"
        | "xcorrelationid" | "awsrequestid" => Meaning::new(Role::RequestId, FALLBACK),
        "reqid" | "httpreqid" => Meaning::new(Role::RequestId, LAST_RESORT).with(Encoding::LongId),
        "spanid" | "@sp" | "otelspanid" | "xb3spanid" | "logginggoogleapiscom/spanid" => {
            Meaning::new(Role::SpanId, USUAL)
        }
        "ddspanid" => Meaning::new(Role::SpanId, ALTERNATIVE).with(Encoding::Decimal),
        "span" => Meaning::new(Role::SpanId, CARRIER).with(Encoding::LongId),
        "parentspanid" | "parentspan" | "@ps" | "xb3parentspanid" => {
            Meaning::new(Role::ParentSpanId, USUAL)
        }
        "parentid" => Meaning::new(Role::ParentSpanId, FALLBACK).with(Encoding::LongId),
        _ => return None,
    })
}

fn match_other_name(folded: &str) -> Option<Meaning> {
    use priority::*;
    let (role, priority) = match folded {
        "time" | "timestamp" | "@timestamp" | "ts" | "@t" | "timeunixnano" => (Role::Time, USUAL),
        "t"
        | "t$date"
        | "datetime"
        | "asctime"
        | "eventtime"
        | "logtime"
        | "timelocal"
        | "timeiso8601"
        | "timemillis"
        | "msec"
        | "instantepochsecond"
        | "timestampseconds"
        | "realtimetimestamp"
        | "@time"
        | "recordtimetimestamp" => (Role::Time, ALTERNATIVE),
        "date"
        | "created"
        | "createdat"
        | "loggedat"
        | "when"
        | "at"
        | "dt"
        | "epoch"
        | "starttime"
        | "startedat"
        | "startutc"
        | "observedtimeunixnano" => (Role::Time, FALLBACK),
        "instantnanoofsecond" | "timestampnanos" => {
            return Some(Meaning::new(Role::Time, ALTERNATIVE).with(Encoding::Nanoseconds));
        }
        // Beside it, `Severity` is a number on OpenTelemetry's own scale.
        "severitytext" => (Role::Level, HEADER),
        "level" | "loglevel" | "severity" | "levelname" | "@l" | "@level" => (Role::Level, USUAL),
        "lvl" | "sev" | "errorseverity" | "recordlevelname" => (Role::Level, ALTERNATIVE),
        "s" | "l" | "priority" => {
            return Some(Meaning::new(Role::Level, FALLBACK).with(Encoding::LevelName));
        }
        "severitynumber" => {
            return Some(Meaning::new(Role::Level, FALLBACK).with(Encoding::SeverityNumber));
        }
        "message" | "msg" | "@m" | "@message" => (Role::Message, USUAL),
        "@mt" | "fieldsmessage" | "shortmessage" | "renderedmessage" | "formattedmessage"
        | "textpayload" | "jsonpayloadmessage" | "recordmessage" | "logmessage" => {
            (Role::Message, ALTERNATIVE)
        }
        "event" | "messagetemplate" => (Role::Message, NESTED),
        "body" | "log" | "text" | "m" => (Role::Message, FALLBACK),
        "service" | "servicename" => (Role::Service, USUAL),
        "ddservice"
        | "servicecontextservice"
        | "resourceservicename"
        | "otelservicename"
        | "svc"
        | "resourceattributesservicename"
        | "syslogidentifier" => (Role::Service, ALTERNATIVE),
        "transactionid" => {
            return Some(Meaning::new(Role::SpanId, LAST_RESORT).with(Encoding::LongId));
        }
        _ => return None,
    };
    Some(Meaning::new(role, priority))
}
