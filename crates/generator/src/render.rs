//! Events to bytes, in each logger's format.

use crate::flow::ProxyRole;
use crate::realistic::append_pattern;
use crate::values::{append_number, append_texts, append_value};
use crate::{Event, Fleet, Level, LogFormat, Micros, SECOND, Template};
use jiff::Timestamp;

/// How a format spells key-value pairs.
struct Syntax {
    /// Precedes each key but the first.
    separator: &'static str,
    assignment: &'static str,
    /// Encloses a string without spaces.
    word_quote: &'static str,
    /// Encloses a string with spaces.
    quote: &'static str,
}

const JSON: Syntax = Syntax {
    separator: ",\"",
    assignment: "\":",
    word_quote: "\"",
    quote: "\"",
};
const LOGFMT: Syntax = Syntax {
    separator: " ",
    assignment: "=",
    word_quote: "",
    quote: "\"",
};
const ESCAPED_LOGFMT: Syntax = Syntax {
    quote: "\\\"",
    ..LOGFMT
};

/// The keys for the service, host, trace ID, span ID and parent span ID. An empty key omits its field.
type ContextKeys = [&'static str; 5];

const PLAIN_KEYS: ContextKeys = ["service", "host", "trace_id", "span_id", "parent_span_id"];
const PINO_KEYS: ContextKeys = ["service", "hostname", "traceId", "spanId", "parentSpanId"];
const ECS_KEYS: ContextKeys = [
    "service.name",
    "host.name",
    "trace.id",
    "span.id",
    "parent.id",
];
const TEXT_KEYS: ContextKeys = ["", "", "trace_id", "span_id", "parent_span_id"];
const DOCKER_KEYS: ContextKeys = ["", "", "trace_id", "span_id", ""];
const SHORT_KEYS: ContextKeys = ["", "", "trace_id", "", ""];

const STACK_TRACE: &str = "\n\
    com.freight.rpc.RequestException: the request cannot be completed\n\
    \tat com.freight.rpc.Handler.handle(Handler.java:118)\n\
    \tat com.freight.rpc.Dispatcher.dispatch(Dispatcher.java:64)\n\
    \tat java.base/java.lang.Thread.run(Thread.java:1583)";

pub struct Renderer<'a> {
    fleet: &'a Fleet,
    /// The second and the layout of `cached_prefix`.
    cached_key: (i64, &'static str),
    cached_prefix: String,
}

impl<'a> Renderer<'a> {
    pub fn new(fleet: &'a Fleet) -> Renderer<'a> {
        Renderer {
            fleet,
            cached_key: (i64::MIN, ""),
            cached_prefix: String::new(),
        }
    }

    /// Appends the event's exact bytes and a newline.
    pub fn append_event(&mut self, event: &Event, output: &mut Vec<u8>) {
        let stream = self.fleet.get_stream(event);
        let level = self.get_template(event).level;
        let level_name = ["debug", "info", "warn", "error"][level as usize];
        match stream.format {
            LogFormat::Json => {
                self.append_time("{\"ts\":\"", event, output);
                append_texts(["\",\"level\":\"", level_name, "\""], output);
                self.append_pairs(event, &JSON, &PLAIN_KEYS, "msg", output);
                output.push(b'}');
            }
            LogFormat::Pino => {
                append_texts(
                    [
                        "{\"level\":",
                        ["20", "30", "40", "50"][level as usize],
                        ",\"time\":",
                    ],
                    output,
                );
                append_number(event.clock_time.div_euclid(1_000), output);
                self.append_pairs(event, &JSON, &PINO_KEYS, "msg", output);
                output.push(b'}');
            }
            LogFormat::Ecs => {
                self.append_time("{\"@timestamp\":\"", event, output);
                append_texts(["\",\"log.level\":\"", level_name, "\""], output);
                self.append_pairs(event, &JSON, &ECS_KEYS, "message", output);
                output.push(b'}');
            }
            LogFormat::Logfmt | LogFormat::ShortLogfmt => {
                self.append_time("time=", event, output);
                append_texts([" level=", level_name], output);
                let keys = if stream.format == LogFormat::Logfmt {
                    &PLAIN_KEYS
                } else {
                    &SHORT_KEYS
                };
                self.append_pairs(event, &LOGFMT, keys, "msg", output);
            }
            LogFormat::Docker => {
                self.append_time("{\"log\":\"time=", event, output);
                append_texts([" level=", level_name], output);
                self.append_pairs(event, &ESCAPED_LOGFMT, &DOCKER_KEYS, "msg", output);
                self.append_time("\\n\",\"stream\":\"stdout\",\"time\":\"", event, output);
                output.extend_from_slice(b"\"}");
            }
            LogFormat::Text => self.append_text_event(event, output),
            LogFormat::Access => {
                append_pattern(self.fleet, event, "{client_ip} - - [", 0, output);
                append_texts([self.format_second(event), " +0000] "], output);
                self.append_message(event, output);
            }
            LogFormat::Postgres => {
                self.append_time("", event, output);
                output.push(b' ');
                self.append_message(event, output);
            }
        }
        output.push(b'\n');
    }

    fn get_template(&self, event: &Event) -> &'a Template {
        &self.fleet.get_flow(&event.request).lines[event.line as usize].template
    }

    fn append_text_event(&mut self, event: &Event, output: &mut Vec<u8>) {
        let level = self.get_template(event).level;
        self.append_time("", event, output);
        append_texts(
            [
                " ",
                ["DEBUG", " INFO", " WARN", "ERROR"][level as usize],
                " [http-nio-8080-exec-",
            ],
            output,
        );
        append_number(1 + event.request.index % 32, output);
        append_texts(["] com.freight.rpc.Handler - "], output);
        self.append_message(event, output);
        self.append_context(event, &LOGFMT, &TEXT_KEYS, output);
        self.append_fields(event, &LOGFMT, output);
        if level == Level::Error {
            append_texts([STACK_TRACE], output);
        }
    }

    /// The event's timestamp without its fraction and zone.
    fn format_second(&mut self, event: &Event) -> &str {
        let layout = match self.fleet.get_stream(event).format {
            LogFormat::Access => "%d/%b/%Y:%H:%M:%S",
            LogFormat::Postgres => "%Y-%m-%d %H:%M:%S.",
            _ => "%Y-%m-%dT%H:%M:%S.",
        };
        let second = event.clock_time.div_euclid(SECOND);
        if (second, layout) != self.cached_key {
            let timestamp =
                Timestamp::from_second(second).expect("LogWriter validates the time range");
            self.cached_prefix = timestamp.strftime(layout).to_string();
            self.cached_key = (second, layout);
        }
        &self.cached_prefix
    }

    fn append_time(&mut self, prefix: &str, event: &Event, output: &mut Vec<u8>) {
        let format = self.fleet.get_stream(event).format;
        // The leading 1 pads the fraction with zeros.
        let padded: Micros = SECOND + event.clock_time.rem_euclid(SECOND);
        let digit_count = if format.get_resolution() == 1 { 6 } else { 3 };
        append_texts(
            [
                prefix,
                self.format_second(event),
                &itoa::Buffer::new().format(padded)[1..=digit_count],
                if format == LogFormat::Postgres {
                    " UTC"
                } else {
                    "Z"
                },
            ],
            output,
        );
    }

    #[inline(always)] // Turns the copies of the constant `syntax` and `keys` into fixed-size moves.
    fn append_pairs(
        &self,
        event: &Event,
        syntax: &Syntax,
        keys: &ContextKeys,
        message_key: &str,
        output: &mut Vec<u8>,
    ) {
        self.append_context(event, syntax, keys, output);
        append_texts(
            [
                syntax.separator,
                message_key,
                syntax.assignment,
                syntax.quote,
            ],
            output,
        );
        self.append_message(event, output);
        append_texts([syntax.quote], output);
        self.append_fields(event, syntax, output);
    }

    #[inline(always)]
    fn append_context(
        &self,
        event: &Event,
        syntax: &Syntax,
        keys: &ContextKeys,
        output: &mut Vec<u8>,
    ) {
        let [service_key, host_key, trace_key, span_key, parent_key] = *keys;
        let mut append_pair = |key: &str, value: &[u8]| {
            if !key.is_empty() {
                append_texts(
                    [syntax.separator, key, syntax.assignment, syntax.word_quote],
                    output,
                );
                output.extend_from_slice(value);
                append_texts([syntax.word_quote], output);
            }
        };
        let stream = self.fleet.get_stream(event);
        append_pair(service_key, stream.service.as_bytes());
        append_pair(host_key, self.fleet.nodes[stream.node].name.as_bytes());
        let Some(trace_id) = self.fleet.get_trace_id(&event.request) else {
            return;
        };
        let flow = self.fleet.get_flow(&event.request);
        let span = flow.lines[event.line as usize].span;
        let proxy_role = flow.lines[event.line as usize].proxy_role;
        if proxy_role != ProxyRole::None {
            append_pair(
                "request_id",
                encode_id(get_request_id(trace_id)).as_flattened(),
            );
        }
        if proxy_role == ProxyRole::Proxy {
            return;
        }
        append_pair(trace_key, encode_id(trace_id).as_flattened());
        append_pair(span_key, &encode_hex(event.request.get_span_id(span)));
        if let Some(parent) = flow.spans[span].parent {
            append_pair(parent_key, &encode_hex(event.request.get_span_id(parent)));
        }
    }

    fn append_message(&self, event: &Event, output: &mut Vec<u8>) {
        let template = self.get_template(event);
        append_texts([&template.message], output);
        for (index, &(value, suffix)) in template.arguments.iter().enumerate() {
            append_value(
                self.fleet,
                event,
                value,
                template.fields.len() + index,
                output,
            );
            append_texts([suffix], output);
        }
    }

    #[inline(always)]
    fn append_fields(&self, event: &Event, syntax: &Syntax, output: &mut Vec<u8>) {
        for (index, &(key, value)) in self.get_template(event).fields.iter().enumerate() {
            let quote = match value {
                _ if value.is_numeric() => "",
                _ if value.has_spaces() => syntax.quote,
                _ => syntax.word_quote,
            };
            append_texts([syntax.separator, key, syntax.assignment, quote], output);
            append_value(self.fleet, event, value, index, output);
            append_texts([quote], output);
        }
    }
}

/// The ID that the proxy gives to the request with `trace_id`.
pub fn get_request_id(trace_id: u128) -> u128 {
    (!trace_id).rotate_left(45)
}

fn encode_id(id: u128) -> [[u8; 16]; 2] {
    [encode_hex((id >> 64) as u64), encode_hex(id as u64)]
}

pub(crate) fn encode_hex(value: u64) -> [u8; 16] {
    std::array::from_fn(|index| b"0123456789abcdef"[(value >> (60 - 4 * index)) as usize % 16])
}
