//! Whole results in memory, for the APIs whose response is one JSON document.

use crate::error::ApiError;
use axum::http::StatusCode;
use insitu_client::Client;
use insitu_model::coverage::NodeStatus;
use insitu_model::record::{Record, Summary};
use insitu_model::request::Request;

pub(crate) const MAX_NAMED_NODES: usize = 50;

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

pub(crate) fn describe_coverage(summary: &Summary) -> String {
    let nodes =
        Vec::from_iter(
            summary.coverage.nodes.iter().filter(|node| {
                !matches!(node.status, NodeStatus::Excluded | NodeStatus::Terminated)
            }),
        );
    let incomplete = summary.coverage.list_failed_nodes().into_iter();
    let names: Vec<&str> = incomplete.map(|node| node.node.as_str()).collect();
    let mut description = format!(
        "{} of {} nodes complete",
        nodes.len() - names.len(),
        nodes.len()
    );
    if !names.is_empty() {
        description += &format!(
            "; not covered: {}",
            names[..names.len().min(MAX_NAMED_NODES)].join(", ")
        );
    }
    if let Some(groups) = &summary.groups {
        description += &format!("; only the access groups {}", groups.join(", "));
    }
    summary
        .reason
        .iter()
        .fold(description, |description, reason| {
            format!("{description}; {reason}")
        })
}
