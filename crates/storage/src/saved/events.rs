//! Makes a saved line an event again. Its fields come from its text, and its time, level, service, IDs and other
//! readings from its record.

use insitu_formats::{
    Event, EventReader, Field, Format, FormatConfig, LineFormat, ReadState, Reading, Resolution,
    Role, TimeSource,
};
use insitu_model::record::Line;
use insitu_query::Micros;
use std::ops::ControlFlow;
use std::sync::{Arc, LazyLock};

/// Is parsed in place of a text in which the parser finds no event.
const PLACEHOLDER_TEXT: &[u8] = b"-";

pub(super) struct LineParser(EventReader);

impl LineParser {
    pub fn new() -> LineParser {
        static FORMAT: LazyLock<Arc<Format>> = LazyLock::new(|| {
            let config = FormatConfig {
                timezone: Some("UTC".to_owned()),
                ..FormatConfig::default()
            };
            Arc::new(Format::new(&config).expect("the default format is valid"))
        });
        let now = insitu_query::time::get_current_time();
        LineParser(EventReader::new(FORMAT.clone(), now, ReadState::default()))
    }

    /// Returns what `visit` returns for the one event of `line`.
    /// An event without a service of its own has none: the service of `line` is then that of its source.
    pub fn visit_event<T>(
        &mut self,
        line: &Line,
        mut visit: impl FnMut(&Event<'_>) -> T,
    ) -> Option<T> {
        let text = line.content.get_text();
        let mut result = None;
        for parsed_text in [text, PLACEHOLDER_TEXT] {
            self.0.set_state(ReadState::default(), line.key.time);
            self.0.read(parsed_text, true, |event| {
                // One OTLP line has the events of many times.
                let is_other_event =
                    event.format == LineFormat::Otlp && event.time != line.key.time;
                if result.is_none() && !is_other_event {
                    let parsed_length = if parsed_text == text {
                        event.frame.end
                    } else {
                        0
                    };
                    result = Some(restore_event(
                        event,
                        line,
                        &text[parsed_length..],
                        &mut visit,
                    ));
                }
                ControlFlow::Continue(())
            });
            if result.is_some() {
                break;
            }
        }
        result
    }
}

fn create_field<'a>(name: &'a [u8], value: &'a [u8]) -> Field<'a> {
    Field {
        name,
        name_id: 0,
        value,
        role: Role::Other,
        is_derived: false,
        is_mention: false,
        nesting: Default::default(),
    }
}

/// `rest` is the text after `parsed`, which the source's settings or its other lines have made a part of the event.
fn restore_event<T>(
    parsed: &Event<'_>,
    line: &Line,
    rest: &[u8],
    visit: &mut impl FnMut(&Event<'_>) -> T,
) -> T {
    let saved = line.content.get_fields();
    let mut added_fields = Vec::from_iter((!rest.is_empty()).then(|| create_field(b"", rest)));
    for (name, values) in &line.columns {
        let mut own_fields = parsed.fields().filter(|it| it.name == name.as_bytes());
        // A node's label outranks a pair in the message.
        let is_other_mention = |field: Field<'_>| {
            field.is_mention && values.iter().all(|value| value.as_bytes() != field.value)
        };
        if own_fields.all(is_other_mention) {
            let fields = values
                .iter()
                .map(|value| create_field(name.as_bytes(), value.as_bytes()));
            added_fields.extend(fields.map(|field| Field {
                is_derived: true,
                ..field
            }));
        }
    }
    // An aggregate takes the first field of a name, and a sparse array refers to the indexes of its fields.
    let all_fields = (!added_fields.is_empty()).then(|| match parsed.sparse_arrays {
        [] => [&added_fields, parsed.fields].concat(),
        _ => [parsed.fields, &added_fields].concat(),
    });
    let message = (!rest.is_empty()).then(|| [parsed.message, rest].join(&b'\n'));
    let details = line.parse.details.as_deref();
    let more_trace_ids = details.iter().flat_map(|it| &it.more_trace_ids);
    let more_trace_ids = Vec::from_iter(more_trace_ids.map(|id| id.as_bytes()));
    let alternatives = details.iter().flat_map(|it| &it.alternatives);
    let alternatives = match line.parse.is_known {
        true => Vec::from_iter(alternatives.map(Into::into)),
        // The source's settings have decided an aspect in which the record differs from the parse.
        false => Vec::from_iter(parsed.alternatives.iter().copied().filter(
            |it| match it.reading {
                Reading::Ids { .. } => parsed.trace_id == saved.trace_id.map(str::as_bytes),
                Reading::Level(_) => parsed.level == line.level,
                Reading::Service(_) => parsed.service == Some(saved.service.as_bytes()),
                Reading::Time(_) | Reading::Continuation => false,
            },
        )),
    };
    // A source's service is no value of the record, so it does not tell two copies apart.
    let has_own_service = parsed.service.is_some()
        || (alternatives.iter()).any(|it| matches!(it.reading, Reading::Service(_)));
    let mut event = Event {
        resolution: match (line.parse.is_known, parsed.time_source) {
            (true, _) => line.resolution,
            (false, TimeSource::Own) => parsed.resolution,
            (false, _) => Resolution::Second.widen(Micros::MAX, Micros::MAX),
        },
        frame: parsed.frame.clone(),
        raw: saved.text,
        time: line.key.time,
        level: line.level,
        message: message.as_deref().unwrap_or(parsed.message),
        service: has_own_service.then_some(saved.service.as_bytes()),
        trace_id: saved.trace_id.map(str::as_bytes),
        span_id: saved.span_id.map(str::as_bytes),
        parent_span_id: saved.parent_span_id.map(str::as_bytes),
        fields: all_fields.as_deref().unwrap_or(parsed.fields),
        alternatives: &alternatives,
        skeleton: None,
        ..*parsed
    };
    if line.parse.is_known || line.parse.has_lone_request_id || details.is_some() {
        event.has_trace_id = event.trace_id.is_some() && !line.parse.has_lone_request_id;
        let request_id = details.and_then(|it| Some(it.request_id.as_ref()?.as_bytes()));
        event.request_id = request_id.or(event.trace_id.filter(|_| !event.has_trace_id));
        event.more_trace_ids = &more_trace_ids;
    } else if event.trace_id != parsed.trace_id {
        event.has_trace_id = event.trace_id.is_some() && event.trace_id != parsed.request_id;
        event.request_id = parsed.request_id.filter(|_| event.trace_id.is_some());
        event.more_trace_ids = &[];
    }
    visit(&event)
}
