//! Log queries, and the fields that a parser would find in their newest lines.

use super::call::DEFAULT_OPTIONS;
use super::parameters::convert_to_nanos;
use super::{Call, LokiError, LokiResult};
use crate::request_limits::reserve_result_memory;
use axum::extract::Path;
use insitu_logql::syntax::{Format, LogQuery, Parser, parse_log_query};
use insitu_logql::{LineLabels, Selection};
use insitu_model::record::Record;
use insitu_model::request::{Operation, Options, Request};
use insitu_query::Micros;
use insitu_query::duration::parse_nanoseconds;
use insitu_query::label::{Bump, read_line};
use insitu_query::number::Number;
use insitu_query::time::{HOUR, Window};
use serde::{Serialize, Serializer};
use serde_json::json;
use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

pub(super) const DEFAULT_LINE_COUNT: u64 = 100;
const DEFAULT_FIELD_COUNT: u64 = 1_000;
/// The window of [`find_lines`] is this many times its first part.
const FIRST_PART_RATIO: Micros = 32;

#[derive(Serialize)]
pub(super) struct Stream<'a> {
    pub stream: LineLabels<'a>,
    pub values: Vec<(EntryTime, Cow<'a, str>)>,
}

/// It is written as a string of nanoseconds.
pub(super) struct EntryTime(pub Micros);

impl Serialize for EntryTime {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&convert_to_nanos(self.0))
    }
}

/// Groups the lines of `records` by their labels. Streams are in the order of their first lines. The error names the limit that the
/// stages have exceeded.
pub(super) async fn build_streams<'a>(
    selection: &'a Selection,
    records: &'a [Record],
) -> Result<Vec<Stream<'a>>, String> {
    let mut groups = foldhash::HashMap::with_capacity_and_hasher(records.len(), Default::default());
    for (index, line) in records.iter().filter_map(Record::as_line).enumerate() {
        let entry = (selection.build_entry(line)).map_err(|error| error.to_string())?;
        reserve_result_memory(entry.measure_size().saturating_sub(line.measure_size())).await?;
        let (_, values) = groups.entry(entry.labels).or_insert((index, Vec::new()));
        values.push((EntryTime(line.key.time), entry.text));
    }
    let mut groups = Vec::from_iter(groups);
    groups.sort_unstable_by_key(|(_, (index, _))| *index);
    let streams = groups.into_iter();
    Ok(streams
        .map(|(stream, (_, values))| Stream { stream, values })
        .collect())
}

/// The search for the newest `limit` lines of `selection`.
pub(super) fn build_search(
    selection: &Selection,
    window: Window,
    limit: u64,
) -> LokiResult<Request> {
    let mut options = Options {
        limit: Some(limit),
        ..DEFAULT_OPTIONS.clone()
    };
    options.fields.columns = selection.list_columns();
    Ok(Request {
        operation: Operation::Search {
            filter: selection.build_filter()?,
            context: 0,
        },
        window,
        options,
    })
}

/// The records of `request`, which is the search of `selection`. Agents count all matches of a window, for which they
/// parse its lines. So it first searches a small part, which often has enough.
async fn find_lines(
    call: &Call,
    selection: &Selection,
    mut request: Request,
) -> LokiResult<Vec<Record>> {
    if !selection.tests_parsed_labels() {
        return Ok(call.run_request(request).await?.0);
    }
    let Window { since, until } = request.window;
    let length = until.saturating_sub(since) / FIRST_PART_RATIO;
    let mut first = request.clone();
    match request.options.is_reversed {
        true => [first.window.until, request.window.since] = [since + length; 2],
        false => [first.window.since, request.window.until] = [until - length; 2],
    }
    let (mut records, _) = call.run_request(first).await?;
    let line_count = records.iter().filter_map(Record::as_line).count() as u64;
    request.options.limit = (request.options.limit).map(|it| it.saturating_sub(line_count));
    if request.options.limit != Some(0) {
        records.extend(call.run_request(request).await?.0);
    }
    Ok(records)
}

pub(super) async fn search_lines(call: Call, query: &LogQuery) -> LokiResult {
    let parameters = &call.parameters;
    if parameters.parse_duration("interval")? > Some(0) {
        return Err(LokiError::bad_request(
            "insitu does not support the parameter interval",
        ));
    }
    let selection = Selection::new(query, &call.stream_labels)?;
    let limit = parameters.parse_limit("limit", DEFAULT_LINE_COUNT)?;
    let mut request = build_search(&selection, parameters.parse_window(HOUR)?, limit)?;
    request.options.is_reversed = parameters.parse_is_forward()?;
    let records = find_lines(&call, &selection, request).await?;
    let streams = (build_streams(&selection, &records).await).map_err(LokiError::bad_request)?;
    call.respond_with_result("streams", streams)
}

#[derive(Default)]
struct DetectedField {
    values: BTreeSet<String>,
    parsers: BTreeSet<&'static str>,
}

impl DetectedField {
    fn detect_type(&self) -> &'static str {
        let are_all = |test: fn(&str) -> bool| self.values.iter().all(|value| test(value));
        match () {
            () if are_all(|value| value.parse::<i64>().is_ok()) => "int",
            () if are_all(|value| Number::parse(value.as_bytes()).is_some()) => "float",
            () if are_all(|value| value.parse::<bool>().is_ok()) => "boolean",
            () if are_all(|value| parse_nanoseconds(value).is_some()) => "duration",
            () => "string",
        }
    }
}

/// The labels that `json`, or else `logfmt`, extracts from the newest `line_limit` lines.
async fn detect_fields(call: &Call) -> LokiResult<BTreeMap<String, DetectedField>> {
    let parameters = &call.parameters;
    let selection = Selection::new(
        &parse_log_query(parameters.get_query()?)?,
        &call.stream_labels,
    )?;
    let limit = parameters.parse_limit("line_limit", DEFAULT_LINE_COUNT)?;
    let request = build_search(&selection, parameters.parse_window(HOUR)?, limit)?;
    let (records, _) = call.run_request(request).await?;
    let mut fields = BTreeMap::<_, DetectedField>::new();
    for line in records.iter().filter_map(Record::as_line) {
        let arena = Bump::new();
        let text = read_line(line.content.get_text(), &arena);
        let json = Parser::from_format(Format::Json);
        let (parser_name, parser) =
            match json.visit_labels(text, &arena, |_, _| ControlFlow::Continue(())) {
                true => ("json", json),
                false => ("logfmt", Parser::from_format(Format::Logfmt)),
            };
        let mut names = BTreeSet::new();
        parser.visit_labels(text, &arena, |name, value| {
            let name = selection.name_parsed_label(name);
            if names.insert(name.clone()) {
                let field = fields.entry(name).or_default();
                field.values.insert(value.decode(&arena).to_owned());
                field.parsers.insert(parser_name);
            }
            ControlFlow::Continue(())
        });
    }
    Ok(fields)
}

pub(super) async fn list_fields(call: Call) -> LokiResult {
    let limit = call.parameters.parse_limit("limit", DEFAULT_FIELD_COUNT)?;
    let fields = detect_fields(&call).await?;
    let described = fields.iter().take(limit as usize).map(|(label, field)| {
        json!({ "label": label, "type": field.detect_type(), "cardinality": field.values.len(), "parsers": field.parsers })
    });
    let content = json!({ "fields": Vec::from_iter(described), "limit": limit });
    call.respond(content, fields.is_empty())
}

pub(super) async fn list_field_values(Path(name): Path<String>, call: Call) -> LokiResult {
    let limit = call.parameters.parse_limit("limit", DEFAULT_FIELD_COUNT)?;
    let field = detect_fields(&call)
        .await?
        .remove(&name)
        .unwrap_or_default();
    let values = Vec::from_iter(field.values.iter().take(limit as usize));
    call.respond(
        json!({ "values": values, "limit": limit }),
        values.is_empty(),
    )
}
