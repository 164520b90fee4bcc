//! Whole results in memory, for the APIs whose response is one JSON document.

use crate::error::ApiError;
use axum::http::StatusCode;
use insitu_client::Client;
use insitu_model::record::{Record, Summary};
use insitu_model::request::Request;

/// The records of `request` without progress reports, and its summary.
pub(crate) async fn collect_records(
    client: &Client,
    mut request: Request,
) -> Result<(Vec<Record>, Summary), ApiError> {
    insitu_client::add_default_links(client, &mut request);
    let mut response = client.run(request);
    let mut records = Vec::new();
    while let Some(record) = response.next_record().await? {
        match record {
            Record::Summary(summary) => return Ok((records, *summary)),
            Record::Progress(_) => {}
            record => records.push(record),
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
