//! Whole results in memory, for the APIs whose response is one JSON document.

use crate::error::ApiError;
use crate::request_limits::reserve_result_memory;
use axum::http::StatusCode;
use insitu_client::Client;
use insitu_model::record::{Record, Summary};
use insitu_model::request::Request;

/// The records of `request` without progress reports, and its summary. That is truncated if they exceed the memory of the
/// HTTP request.
pub(crate) async fn collect_records(
    client: &Client,
    request: Request,
) -> Result<(Vec<Record>, Summary), ApiError> {
    collect_selected_records(client, request, |_| true).await
}

/// Like [`collect_records`], but only those that pass `is_selected` take memory.
pub(crate) async fn collect_selected_records(
    client: &Client,
    mut request: Request,
    mut is_selected: impl FnMut(&Record) -> bool,
) -> Result<(Vec<Record>, Summary), ApiError> {
    insitu_client::add_default_links(client, &mut request);
    let mut response = client.run(request);
    let (mut records, mut truncation) = (Vec::new(), None);
    while let Some(record) = response.next_record().await? {
        match record {
            Record::Summary(mut summary) => {
                if let Some(reason) = truncation {
                    summary.truncate(&reason);
                    summary.reason = Some(reason);
                }
                return Ok((records, *summary));
            }
            Record::Progress(_) => {}
            record if truncation.is_some() || !is_selected(&record) => {}
            record => match reserve_result_memory(record.measure_size()).await {
                Ok(()) => records.push(record),
                Err(reason) => {
                    truncation = Some(reason);
                    response.interrupt();
                }
            },
        }
    }
    Err(ApiError::new(
        StatusCode::BAD_GATEWAY,
        "the result ended before its summary",
    ))
}

/// The message of each caveat.
pub(crate) fn describe_caveats(summary: &Summary) -> Vec<String> {
    let caveats = summary.list_caveats();
    caveats.iter().map(ToString::to_string).collect()
}
