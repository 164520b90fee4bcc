//! One event in the formats of several loggers.

use crate::reference::WrittenEvent;
use crate::time::{MILLISECOND, Micros, SECOND, format_time};
use insitu_formats::Level;
use serde_json::{Map, Value, json};

#[derive(Clone, Debug)]
pub struct LoggedEvent {
    pub time: Micros,
    /// An index from `debug` to `error`.
    pub level: usize,
    pub message: String,
    /// `trace_id`, `span_id` and `parent_span_id` among them.
    pub fields: Vec<(&'static str, Value)>,
    pub has_stack_trace: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Logger {
    /// Microseconds, and a service field.
    Json,
    /// Epoch milliseconds, numeric levels, and trace IDs in upper case.
    Pino,
    /// logfmt with whole seconds.
    Logrus,
    /// Text with milliseconds, CRLF, stack traces and Latin-1 bytes.
    Java,
    /// JSON inside Docker's json-file.
    Docker,
    /// logfmt inside CRI, split into partial lines.
    Cri,
}

const LEVELS: [&str; 4] = ["debug", "info", "warning", "error"];
const STACK_TRACE: &str = "java.net.SocketTimeoutException: read timed out\n\tat com.example.Pool.acquire(Pool.java:42)\n";

impl Logger {
    pub const ALL: [Logger; 6] = [
        Logger::Json,
        Logger::Pino,
        Logger::Logrus,
        Logger::Java,
        Logger::Docker,
        Logger::Cri,
    ];

    /// The event as this logger writes it at `offset`, with the values that a reader must find in it.
    pub fn write_event(self, event: &LoggedEvent, service: &str, offset: u64) -> WrittenEvent {
        let resolution = match self {
            Logger::Logrus => SECOND,
            Logger::Pino | Logger::Java => MILLISECOND,
            Logger::Json | Logger::Docker | Logger::Cri => 1,
        };
        let list_ids = |name: &str| -> Vec<String> {
            let fields = event.fields.iter().filter(|field| field.0 == name);
            fields
                .filter_map(|(_, value)| value.as_str().map(String::from))
                .collect()
        };
        let get_id = |name| list_ids(name).pop();
        WrittenEvent {
            bytes: self.render(event, service),
            offset,
            time: event.time - event.time % resolution,
            resolution,
            level: Some([Level::Debug, Level::Info, Level::Warn, Level::Error][event.level]),
            trace_ids: list_ids("trace_id"),
            request_id: get_id("request_id"),
            span_id: get_id("span_id"),
            parent_span_id: get_id("parent_span_id"),
            ..WrittenEvent::default()
        }
    }

    /// The event's bytes with the final newline.
    fn render(self, event: &LoggedEvent, service: &str) -> Vec<u8> {
        let time = format_time(event.time);
        let level = LEVELS[event.level];
        let text = match self {
            Logger::Json => render_json(
                event,
                json!({ "ts": time, "level": level, "service": service }),
            ),
            Logger::Pino => {
                let mut event = event.clone();
                if let Some((_, Value::String(id))) = event
                    .fields
                    .iter_mut()
                    .find(|(name, _)| *name == "trace_id")
                {
                    id.make_ascii_uppercase();
                }
                render_json(
                    &event,
                    json!({ "time": event.time / MILLISECOND, "level": 20 + 10 * event.level }),
                )
            }
            Logger::Logrus => {
                format!(
                    "time=\"{}Z\" level={level} msg={}{}\n",
                    &time[..19],
                    json!(event.message),
                    render_pairs(event)
                )
            }
            Logger::Java => return render_java(event, &time),
            Logger::Docker => {
                let inner = render_json(event, json!({ "severity": level.to_uppercase() }));
                format!(
                    "{}\n",
                    json!({ "log": inner, "stream": "stdout", "time": time })
                )
            }
            Logger::Cri => {
                let (head, tail) = (
                    format!("level={level} msg={}", json!(event.message)),
                    render_pairs(event),
                );
                let cut = if event.has_stack_trace {
                    format!("\n{time} stdout F ")
                } else {
                    String::new()
                };
                format!(
                    "{time} stdout {} {head}{cut}{tail}\n",
                    if cut.is_empty() { 'F' } else { 'P' }
                )
            }
        };
        text.into_bytes()
    }
}

fn render_json(event: &LoggedEvent, header: Value) -> String {
    let mut object: Map<String, Value> = header.as_object().cloned().unwrap_or_default();
    object.insert("msg".into(), json!(event.message));
    for (name, value) in &event.fields {
        match name.split_once('.') {
            Some((outer, inner)) => object.insert(outer.into(), json!({ inner: value })),
            None => {
                // A repeated name becomes an array.
                let first = object.remove(*name);
                object.insert(
                    name.to_string(),
                    first.map_or(value.clone(), |first| json!([first, value])),
                )
            }
        };
    }
    if event.has_stack_trace {
        object.insert("stack".into(), json!(STACK_TRACE));
    }
    format!("{}\n", Value::Object(object))
}

fn render_pairs(event: &LoggedEvent) -> String {
    let render_pair = |(name, value): &(&str, Value)| match value {
        Value::String(text) if !text.contains(' ') && !text.is_empty() => format!(" {name}={text}"),
        _ => format!(" {name}={value}"),
    };
    event.fields.iter().map(render_pair).collect()
}

fn render_java(event: &LoggedEvent, time: &str) -> Vec<u8> {
    let level = ["DEBUG", "INFO", "WARN", "ERROR"][event.level];
    let mut bytes = format!("{}Z {level:5} [main] {}", &time[..23], event.message).into_bytes();
    if event.level == 0 {
        bytes.extend(b" na\xefve");
    }
    bytes.extend(format!("{}\r\n", render_pairs(event)).bytes());
    if event.has_stack_trace {
        bytes.extend(STACK_TRACE.bytes());
    }
    bytes
}
