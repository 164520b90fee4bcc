//! Values that occur in a dataset, for the queries that look one up.

use crate::model::Model;
use anyhow::{Context, Result};
use insitu_generator::{Level, LogFormat, Micros, Renderer, SECOND, StreamCursor, Value};
use serde::Deserialize;

/// The wide event of a failed checkout.
#[derive(Deserialize)]
pub struct Checkout {
    pub trace_id: String,
    pub span_id: String,
    pub idempotency_key: String,
    pub shipment_id: String,
    pub client_ip: String,
    pub user_id: u64,
    #[serde(skip)]
    pub order: String,
}

/// The first failed checkout that starts at `since` or later.
pub fn find_failed_checkout(model: &Model, since: Micros) -> Result<Checkout> {
    let fleet = &model.fleet;
    let (flow, line) = (fleet.flows.iter().enumerate())
        .find_map(|(index, flow)| {
            let mut templates = flow.lines.iter().map(|line| &line.template);
            let line = templates.position(|template| {
                template.level == Level::Error
                    && template.message == "checkout failed"
                    && template.has_value(Value::Tenant)
            })?;
            Some((index, line))
        })
        .context("no flow has a failed checkout")?;
    let request = (since / SECOND..model.history.end / SECOND - 1)
        .find_map(|second| fleet.list_requests(flow, second).next())
        .context("the logs are too short to have a failed checkout")?;
    let mut text = Vec::new();
    Renderer::new(fleet).append_event(&fleet.get_event(&request, line), &mut text);
    Ok(Checkout {
        order: format!("o-{}", fleet.get_order_number(&request)),
        ..serde_json::from_slice(&text)?
    })
}

/// The address in the first line of an access log from `since` on.
pub fn find_access_client(model: &Model, since: Micros) -> Result<String> {
    let mut streams = model.fleet.streams.iter();
    let stream = streams.position(|stream| stream.format == LogFormat::Access);
    let mut log = Vec::new();
    StreamCursor::new(
        &model.fleet,
        stream.context("the fleet has no access log")?,
        since,
    )
    .append_until(since + 10 * SECOND, &mut log);
    let (address, _) = str::from_utf8(&log)?
        .split_once(' ')
        .context("the access log is empty")?;
    Ok(address.to_owned())
}
