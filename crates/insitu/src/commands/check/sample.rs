//! Parses the start of a stream's newest files and counts what is recognised.

use crate::output::style::{escape_text, truncate_text};
use insitu_formats::{
    EnvelopeFormat, Event, EventReader, Format, LineFormat, ReadState, Role, TimeSource,
};
use insitu_logfiles::{Generation, Problem, ReadError, Stream};
use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::Arc;

/// How much of each stream is read.
const SAMPLE_BYTES: usize = 4 << 20;
const MAX_EXAMPLE_WIDTH: usize = 160;

pub struct StreamSample {
    pub stream: Stream,
    /// Whether all of the stream was read.
    pub is_whole: bool,
    pub event_count: u64,
    pub timestamp_count: u64,
    pub ambiguous_date_count: u64,
    pub level_count: u64,
    pub service_count: u64,
    pub trace_id_count: u64,
    pub format_counts: BTreeMap<(Option<EnvelopeFormat>, LineFormat), u64>,
    pub undecided_count: u64,
    /// The settings that decide the undecided events.
    pub deciding_settings: BTreeSet<&'static str>,
    /// The source's `fields` that state the profile of the newest file that has one.
    pub profile_fields: Vec<(&'static str, String)>,
    /// Those of the source's configured names that no event has.
    pub missing_names: BTreeSet<Vec<u8>>,
    /// The lines that describe each of the first events.
    pub examples: Vec<Vec<String>>,
    pub problems: Vec<Problem>,
}

impl StreamSample {
    pub fn read(stream: Stream, format: &Arc<Format>, example_count: usize) -> StreamSample {
        let generations = stream.generations.clone();
        let mut sample = StreamSample {
            stream,
            is_whole: true,
            event_count: 0,
            timestamp_count: 0,
            ambiguous_date_count: 0,
            level_count: 0,
            service_count: 0,
            trace_id_count: 0,
            format_counts: BTreeMap::new(),
            undecided_count: 0,
            deciding_settings: BTreeSet::new(),
            profile_fields: Vec::new(),
            missing_names: format.list_configured_names().map(<[u8]>::to_vec).collect(),
            examples: Vec::new(),
            problems: Vec::new(),
        };
        let mut remaining_bytes = SAMPLE_BYTES;
        for generation in generations.iter().rev() {
            let (bytes, error) = read_start(generation, remaining_bytes);
            let error = error.or_else(|| generation.check_archive().err());
            let is_end = bytes.len() < remaining_bytes;
            remaining_bytes -= bytes.len();
            sample.is_whole &= is_end;
            sample.problems.extend(error.map(|error| Problem {
                path: generation.path.clone(),
                modified: None,
                error,
                access: Default::default(),
            }));
            // A sample that ends inside the first event still shows that event.
            let length = bytes
                .iter()
                .rposition(|&byte| byte == b'\n')
                .filter(|_| !is_end)
                .unwrap_or(bytes.len());
            let state = ReadState::assume_last_day(generation.modified);
            let format = format.with_path(&generation.path).for_file(&bytes);
            if sample.profile_fields.is_empty() {
                sample.profile_fields = format.list_profile_fields();
            }
            let mut reader = EventReader::new(format, generation.modified, state);
            reader.read(&bytes[..length], true, |event| {
                sample.add_event(event, example_count);
                ControlFlow::Continue(())
            });
        }
        sample
    }

    fn add_event(&mut self, event: &Event<'_>, example_count: usize) {
        self.event_count += 1;
        self.timestamp_count += u64::from(event.time_source == TimeSource::Own);
        self.ambiguous_date_count += u64::from(event.is_date_ambiguous);
        self.level_count += u64::from(event.level.is_some());
        self.service_count += u64::from(event.service.is_some());
        self.trace_id_count += u64::from(event.trace_id.is_some());
        self.undecided_count += u64::from(event.is_undecided());
        (self.deciding_settings)
            .extend(event.alternatives.iter().filter_map(|other| other.setting));
        *self
            .format_counts
            .entry((event.envelope, event.format))
            .or_default() += 1;
        (self.missing_names).retain(|name| event.fields().all(|field| field.name != name));
        if self.examples.len() < example_count {
            self.examples.push(describe_event(event));
        }
    }
}

/// Up to `max_length` bytes, and the error that stopped the read early.
fn read_start(generation: &Arc<Generation>, max_length: usize) -> (Vec<u8>, Option<ReadError>) {
    let mut reader = generation.open_reader();
    let mut bytes = vec![0; max_length];
    let (mut length, mut error) = (0, None);
    while length < max_length && error.is_none() {
        match reader.read_at(generation.start + length as u64, &mut bytes[length..]) {
            Ok(0) => break,
            Ok(count) => length += count,
            Err(cause) => error = Some(cause),
        }
    }
    bytes.truncate(length);
    (bytes, error)
}

/// The canonical fields, the message and the other fields, each on a line.
fn describe_event(event: &Event<'_>) -> Vec<String> {
    let time = match jiff::Timestamp::from_microsecond(event.time) {
        Ok(time) if event.time_source == TimeSource::Own => time.to_string(),
        _ => "(no timestamp)".into(),
    };
    let canonical = [
        ("level", event.level.map(|level| level.as_str().as_bytes())),
        ("service", event.service),
        ("trace_id", event.trace_id),
        ("span_id", event.span_id),
        ("parent_span_id", event.parent_span_id),
    ];
    let canonical: String = canonical
        .iter()
        .filter_map(|(name, value)| Some(format!(" {name}={}", escape_text((*value)?))))
        .collect();
    let others = event.fields().filter(|field| {
        matches!(field.role, Role::Other | Role::RequestId) && !field.name.is_empty()
    });
    let others: Vec<_> = others
        .map(|field| {
            format!(
                "{}={}",
                escape_text(field.name),
                truncate_text(&escape_text(field.value), 40)
            )
        })
        .collect();
    let details = [
        ("message", escape_text(event.message).into_owned()),
        ("fields", others.join(" ")),
    ];
    let details = details.into_iter().filter(|(_, text)| !text.is_empty());
    let details = details
        .map(|(label, text)| format!("  {label}: {}", truncate_text(&text, MAX_EXAMPLE_WIDTH)));
    std::iter::once(time + &canonical).chain(details).collect()
}
