//! A result as a CSV file. The format has no summary, so the headers state it, and the body waits in a temporary file.

use crate::error::ApiError;
use axum::body::Body;
use axum::http::StatusCode;
use axum::http::header::{CACHE_CONTROL, CONTENT_LENGTH, CONTENT_TYPE};
use axum::response::{IntoResponse, Response};
use insitu_client::{CancellationToken, Client, Extension, Query, run_query};
use insitu_model::coverage::caveats::{Caveat, join_node_names};
use insitu_model::csv::CsvTable;
use insitu_model::record::{Record, Status, Summary};
use std::io;
use tokio::fs::File;
use tokio::io::{AsyncSeekExt, AsyncWriteExt};
use tokio::sync::mpsc;
use tokio_util::io::ReaderStream;

const READ_BUFFER_BYTES: usize = 256 << 10;

pub(crate) async fn send_table(client: &Client, query: &Query) -> Result<Response, ApiError> {
    if query.extension == Some(Extension::Follow) {
        return Err(ApiError::bad_request("follow needs output=ndjson"));
    }
    let table = CsvTable::new(&query.request).map_err(ApiError::bad_request)?;
    let (sender, receiver) = mpsc::channel(1);
    let interrupt = CancellationToken::new();
    let (result, written) = tokio::join!(
        run_query(client, query, sender, &interrupt),
        write_table(table, receiver)
    );
    result?;
    let (file, length, summary) = written.map_err(|error| {
        let message = format!("cannot write the result to a temporary file: {error}");
        ApiError::new(StatusCode::INTERNAL_SERVER_ERROR, message)
    })?;
    let status = match summary.status {
        Status::Complete => "complete",
        Status::Partial => "partial",
        Status::Truncated => "truncated",
        Status::Refused => {
            let reason = summary.reason.unwrap_or_default();
            return Err(ApiError::new(StatusCode::SERVICE_UNAVAILABLE, reason));
        }
    };
    let caveats = summary.list_caveats();
    let (mut count, mut missing_nodes) = (summary.count.total, String::new());
    for caveat in &caveats {
        match caveat {
            Caveat::FailedNodes { nodes, .. } => missing_nodes = join_node_names(nodes, ","),
            // The total is only the size of the sample.
            Caveat::Estimate(estimate) if summary.status == Status::Complete => {
                count = estimate.value;
            }
            Caveat::Refused(_)
            | Caveat::Truncated(_)
            | Caveat::DeletedLogs { .. }
            | Caveat::Estimate(_)
            | Caveat::InexactCount
            | Caveat::AccessGroups(_) => {}
        }
    }
    let kinds = Vec::from_iter(caveats.iter().map(Caveat::get_kind));
    // A header's value is ASCII.
    let reason = (summary.reason.as_deref().unwrap_or_default())
        .replace(|character| !matches!(character, ' '..='~'), "?");
    let headers = [
        (CONTENT_TYPE.as_str(), "text/csv; charset=utf-8".to_owned()),
        (CONTENT_LENGTH.as_str(), length.to_string()),
        (CACHE_CONTROL.as_str(), "no-store".to_owned()),
        ("insitu-status", status.to_owned()),
        ("insitu-count", count.to_string()),
        ("insitu-returned", summary.returned.to_string()),
        ("insitu-reason", reason),
        ("insitu-missing-nodes", missing_nodes),
        ("insitu-caveats", kinds.join(",")),
    ];
    let body = Body::from_stream(ReaderStream::with_capacity(file, READ_BUFFER_BYTES));
    Ok((headers, body).into_response())
}

/// Returns the file at its start, its length, and the result's summary.
async fn write_table(
    mut table: CsvTable,
    mut batches: mpsc::Receiver<Vec<Record>>,
) -> io::Result<(File, u64, Summary)> {
    let mut file = File::from_std(tempfile::tempfile()?);
    let (mut bytes, mut length) = (Vec::new(), 0);
    while let Some(mut batch) = batches.recv().await {
        bytes.clear();
        table.write_records(&batch, &mut bytes)?;
        file.write_all(&bytes).await?;
        length += bytes.len() as u64;
        if let Some(Record::Summary(summary)) = batch.pop() {
            file.flush().await?;
            file.rewind().await?;
            return Ok((file, length, *summary));
        }
    }
    Err(io::ErrorKind::UnexpectedEof.into())
}
