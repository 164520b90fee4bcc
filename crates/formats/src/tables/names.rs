//! What the field names of common loggers mean. Names are in lower case, without `_`, `-`, `.` and spaces.

use crate::Role::{self, Level, Message, ParentSpanId, RequestId, Service, SpanId, Time, TraceId};
use crate::fields::meaning::Encoding::{self, *};
use crate::fields::rank::priority::*;

/// A role, its priority, the encoding of the values, and the names separated by white space.
pub type NameRow = (Role, u8, Encoding, &'static str);

/// These names count inside any object, as in `contextMap.traceId` and `req.headers.traceparent`.
#[rustfmt::skip]
pub const ID_NAMES: &[NameRow] = &[
    (TraceId, USUAL, Plain, "traceid @tr oteltraceid logginggoogleapiscom/trace"),
    (TraceId, ALTERNATIVE, Plain, "xb3traceid httpxb3traceid xtraceid xraytraceid awsxraytraceid swtraceid"),
    (TraceId, ALTERNATIVE, Decimal, "ddtraceid xdatadogtraceid"),
    (TraceId, CARRIER, Traceparent, "traceparent httptraceparent"),
    (TraceId, CARRIER, Carrier, "b3 httpb3 xamzntraceid httpxamzntraceid ubertraceid xcloudtracecontext sentrytrace"),
    (TraceId, CARRIER, LongId, "trace"),
    // SkyWalking's label, which other loggers use for a thread ID.
    (TraceId, CARRIER, WideId, "tid"),
    (TraceId, FALLBACK, IdList, "traceids linkedtraceids linkstraceid linkscontexttraceid"),
    (TraceId, FOREIGN, Plain, "linkedtraceid"),
    (RequestId, CARRIER, Plain, "requestid xrequestid httpxrequestid httprequestid correlationid xcorrelationid
        awsrequestid xedgerequestid"),
    (RequestId, LAST_RESORT, LongId, "reqid httpreqid"),
    (SpanId, USUAL, Plain, "spanid @sp otelspanid xb3spanid logginggoogleapiscom/spanid"),
    (SpanId, ALTERNATIVE, Decimal, "ddspanid"),
    (SpanId, CARRIER, LongId, "span"),
    (ParentSpanId, USUAL, Plain, "parentspanid parentspan @ps xb3parentspanid"),
    (ParentSpanId, FALLBACK, LongId, "parentid"),
];

/// What proxies put before the name of a request's header, as in Traefik's `request_Uber-Trace-Id`, nginx's
/// `http_x_correlation_id` and W3C's `cs(X-Request-ID)`.
pub const HEADER_PREFIXES: [&str; 8] = [
    "request",
    "requestheader",
    "req",
    "reqheader",
    "http",
    "httprequestheader",
    "header",
    "cs(",
];

/// These names count at the top level, and the usual ones also inside [`WRAPPERS`].
#[rustfmt::skip]
pub const OTHER_NAMES: &[NameRow] = &[
    (Time, USUAL, Plain, "time timestamp @timestamp ts @t timeunixnano"),
    (Time, ALTERNATIVE, Plain, "t t$date datetime asctime eventtime logtime timelocal timeiso8601 timemillis msec
        instantepochsecond timestampseconds realtimetimestamp @time recordtimetimestamp"),
    (Time, FALLBACK, Plain, "date created createdat loggedat when at dt epoch starttime startedat startutc
        observedtimeunixnano"),
    (Time, ALTERNATIVE, Nanoseconds, "instantnanoofsecond timestampnanos"),
    // Beside it, `Severity` is a number on OpenTelemetry's own scale.
    (Level, HEADER, Plain, "severitytext"),
    (Level, USUAL, Plain, "level loglevel severity levelname @l @level"),
    (Level, ALTERNATIVE, Plain, "lvl sev errorseverity recordlevelname"),
    (Level, ALTERNATIVE, TensNumber, "levelno"),
    (Level, FALLBACK, LevelName, "s l priority"),
    (Level, FALLBACK, SeverityNumber, "severitynumber"),
    (Message, USUAL, Plain, "message msg @m @message"),
    (Message, ALTERNATIVE, Plain, "@mt fieldsmessage shortmessage renderedmessage formattedmessage textpayload
        jsonpayloadmessage recordmessage logmessage"),
    (Message, NESTED, Plain, "event messagetemplate"),
    (Message, FALLBACK, Plain, "body log text m line"),
    (Service, USUAL, Plain, "service servicename"),
    (Service, ALTERNATIVE, Plain, "ddservice servicecontextservice resourceservicename otelservicename svc
        resourceattributesservicename syslogidentifier"),
    (SpanId, LAST_RESORT, LongId, "transactionid"),
];

/// The name for the service that a transport adds to every record, whatever the logger states.
pub const TRANSPORT_SERVICE_NAME: &str = "syslogidentifier";

/// These names count only in exactly this spelling. journald's `PRIORITY` is a syslog severity.
pub const EXACT_NAMES: &[NameRow] = &[(Level, ALTERNATIVE, Plain, "PRIORITY")];

/// Objects that loggers put their own fields in. In any other object, such as `error`, a `message` or `service`
/// describes that object and not the event.
pub const WRAPPERS: [&str; 9] = [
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

/// Top-level objects beside [`WRAPPERS`] that describe the event's own request.
pub static CONTEXT_OBJECTS: super::WordTable<()> = super::WordTable::new(&[(
    (),
    "req request http httprequest headers request_headers context ctx extra meta span spans attributes named_tags",
)]);

/// Inside an error: the parts of an answer, and the request that was sent, which has the event's own trace.
pub static RESPONSE_OBJECTS: super::WordTable<()> =
    super::WordTable::new(&[((), "response $response headers httpheaders body")]);
pub static SENT_REQUEST_OBJECTS: super::WordTable<()> =
    super::WordTable::new(&[((), "config request req options")]);

/// Objects that describe another request, or another system's answer.
pub static FOREIGN_OBJECTS: super::WordTable<()> = super::WordTable::new(&[(
    (),
    "err error errors exception exc cause $metadata responsemetadata upstream link original previous related referenced",
)]);

/// The objects of [`CONTEXT_OBJECTS`] that are the request that the server has received.
pub static RECEIVED_REQUEST_OBJECTS: super::WordTable<()> =
    super::WordTable::new(&[((), "req request httprequest request_headers")]);

/// The `traceparent` that a server has received, as pino-http and nginx log it.
pub const RECEIVED_TRACEPARENT_NAMES: [&str; 2] = ["req.headers.traceparent", "http_traceparent"];

/// The start of the member that winston's `timestamp` format adds.
pub const WINSTON_TIME_MEMBER: &str = "\"timestamp\":\"";

/// The end of the header that carries a request ID between services.
pub const PROPAGATED_REQUEST_SUFFIX: &str = "xrequestid";

/// Objects whose content a client chose: the parts of a logged request, other than its headers.
pub static CLIENT_OBJECTS: super::WordTable<()> = super::WordTable::new(&[(
    (),
    "query querystring query_string queryparams query_params queryparameters query_parameters qs params parameters
     body requestbody request_body reqbody req_body form formdata form_data cookie cookies get post input user_input
     variables",
)]);

/// In the name of a timestamp, these say that it is not the time of the event, as in `expireTime`.
pub const OTHER_TIME_WORDS: [&str; 11] = [
    "monotonic",
    "expir",
    "deadline",
    "due",
    "next",
    "last",
    "prev",
    "valid",
    "sched",
    "birth",
    "boot",
];

/// The usual names of the columns that a file's header names: those of IIS and CloudFront.
pub const COLUMN_ALIASES: [(&str, &str); 11] = [
    ("c-ip", "client"),
    ("cs-username", "user"),
    ("cs-method", "method"),
    ("cs-uri", "url"),
    ("cs-uri-stem", "request_path"),
    ("cs-version", "protocol"),
    ("cs-protocol-version", "protocol"),
    ("sc-status", "status"),
    ("sc-bytes", "bytes"),
    ("cs(Referer)", "referrer"),
    ("cs(User-Agent)", "user_agent"),
];

/// What starts the line that names the columns: that of the W3C extended format, and Zeek's.
pub const COLUMN_DIRECTIVES: [&str; 2] = ["#Fields:", "#fields\t"];

/// With this line, Windows Firewall departs from the W3C extended format's UTC.
pub const LOCAL_TIME_DIRECTIVE: &str = "#Time Format: Local";
