//! The labels and streams of a window, for pickers and dashboard variables.

use super::lines::{DEFAULT_LINE_COUNT, build_search};
use super::{Call, LokiError, LokiResult};
use axum::extract::Path;
use futures::future::try_join_all;
use insitu_logql::Selection;
use insitu_logql::metrics::{GroupedCount, GroupedRows};
use insitu_logql::syntax::parse_log_query;
use insitu_model::aggregate::AggregateSpec;
use insitu_model::record::Record;
use insitu_query::Micros;
use insitu_query::time::{HOUR, Window};
use serde_json::json;
use std::collections::BTreeSet;

const DEFAULT_WINDOW_LENGTH: Micros = 6 * HOUR;
const MAX_SELECTOR_COUNT: usize = 16;

/// Without a `query`, it selects every event.
fn parse_selection(call: &Call, query: Option<&str>) -> LokiResult<Selection> {
    let query = query.map(parse_log_query).transpose()?.unwrap_or_default();
    Ok(Selection::new(&query, &call.stream_labels)?)
}

async fn count_by_labels(
    call: &Call,
    query: Option<&str>,
    labels: &[String],
    window: Window,
) -> LokiResult<GroupedRows> {
    let count = GroupedCount::new(
        &parse_selection(call, query)?,
        labels,
        AggregateSpec::default(),
    )?;
    call.run_count(&count.allow_several_values(), window).await
}

pub(super) async fn list_labels(call: Call) -> LokiResult {
    let window = call.parameters.parse_window(DEFAULT_WINDOW_LENGTH)?;
    let query = call.parameters.get_value("query");
    let streams = count_by_labels(&call, query, &call.stream_labels.list_names(), window).await?;
    let names = BTreeSet::from_iter(streams.keys().flat_map(|labels| labels.keys()));
    call.respond_with_list(Vec::from_iter(names))
}

pub(super) async fn list_values(Path(name): Path<String>, call: Call) -> LokiResult {
    let window = call.parameters.parse_window(DEFAULT_WINDOW_LENGTH)?;
    let groups =
        count_by_labels(&call, call.parameters.get_value("query"), &[name], window).await?;
    let values = BTreeSet::from_iter(groups.keys().flat_map(|labels| labels.values()));
    call.respond_with_list(Vec::from_iter(values))
}

pub(super) async fn list_series(call: Call) -> LokiResult {
    let parameters = &call.parameters;
    let window = parameters.parse_window(HOUR)?;
    let selectors = (parameters.list_values("match[]")).chain(parameters.list_values("match"));
    let mut selectors = Vec::from_iter(selectors.map(Some));
    if selectors.len() > MAX_SELECTOR_COUNT {
        let message = format!("a request has at most {MAX_SELECTOR_COUNT} values of match[]");
        return Err(LokiError::bad_request(message));
    }
    if selectors.is_empty() {
        selectors.push(None);
    }
    let names = call.stream_labels.list_names();
    let counts =
        (selectors.into_iter()).map(|selector| count_by_labels(&call, selector, &names, window));
    let results = try_join_all(counts).await?;
    let streams = BTreeSet::from_iter(results.iter().flat_map(GroupedRows::keys));
    call.respond_with_list(Vec::from_iter(streams))
}

/// Agents do not count bytes, so those are an estimate from the lengths of the newest lines.
pub(super) async fn measure_streams(call: Call) -> LokiResult {
    let window = call.parameters.parse_window(HOUR)?;
    let query = Some(call.parameters.get_query()?);
    let search = build_search(&parse_selection(&call, query)?, window, DEFAULT_LINE_COUNT)?;
    let names = call.stream_labels.list_names();
    let (streams, (records, entry_count)) = tokio::try_join!(
        count_by_labels(&call, query, &names, window),
        call.run_request(search)
    )?;
    let lines = records.iter().filter_map(Record::as_line);
    let sample_bytes: usize = lines.map(|line| line.content.get_text().len()).sum();
    let bytes = entry_count * sample_bytes as u64 / records.len().max(1) as u64;
    let content = json!({ "streams": streams.len(), "chunks": streams.len(), "entries": entry_count, "bytes": bytes });
    call.respond(content, entry_count == 0)
}
