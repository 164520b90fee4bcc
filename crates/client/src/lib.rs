//! Queries as users ask them. The CLI and the HTTP server share all of it, so they cannot disagree.
//!
//! [`arguments`] turns flags, or the parameters of a URL, into a [`Query`]. [`run_query`] streams its records.
//! Most queries are one request, which a [`Client`] sends to a coordinator. The others
//! are composed here from several: following a
//! search, comparing two periods, finding the events near a trace, waiting for indexes, and explaining why nothing matched.

pub mod arguments;
mod client;
mod diagnosis;
mod follow;
mod indexing;
mod link_notices;
mod nearby;
mod previous_period;
mod result_clocks;
mod runner;
pub mod saved_queries;
mod saved_scope;
mod shared_lines;

pub use client::{Client, ClientError, ClientInventory, Response};
pub use previous_period::PeriodOffset;
pub use saved_scope::SavedScope;

use result_clocks::ClockCollector;
pub use tokio_util::sync::CancellationToken;

use insitu_model::aggregate::AggregateSpec;
use insitu_model::record::Record;
use insitu_model::request::{Operation, Request};
use insitu_query::Micros;
use insitu_query::time::{Window, choose_step};
use runner::{Runner, Stop};
use tokio::sync::mpsc;

#[derive(Clone, Debug, PartialEq)]
pub struct Query {
    pub request: Request,
    pub extension: Option<Extension>,
}

impl Query {
    /// Makes a pattern query that has no aggregate also count its matches over time, in at most 720 buckets.
    /// Returns whether it did.
    pub fn add_default_histogram(&mut self, now: Micros) -> bool {
        let (
            Operation::Traces {
                aggregate: aggregate @ None,
                ..
            },
            None,
        ) = (&mut self.request.operation, &self.request.options.analysis)
        else {
            return false;
        };
        let Window { since, until } = self.request.window;
        let step = choose_step(until.min(now).saturating_sub(since.max(0)), 720);
        *aggregate = Some(AggregateSpec {
            step: Some(step),
            ..AggregateSpec::default()
        });
        true
    }
}

/// What a query does beyond its one request.
#[derive(Clone, Debug, PartialEq)]
pub enum Extension {
    /// Returns a search's lines oldest first, and then new ones until it is interrupted.
    Follow,
    /// Adds the untraced events that match `filter` on a trace's nodes during its seconds.
    Nearby { filter: String },
    /// Adds to each row of an aggregate its figures of this long before.
    PreviousPeriod(PeriodOffset),
    /// Repeats a status request until every reachable node has indexed the logs that it had at the start.
    WaitIndexed { timeout: Option<Micros> },
    /// Leaves the nodes that need no attention out of a status.
    Problems,
}

/// Gives a request for traces the links of the client's config, unless it chooses its own.
pub fn add_default_links(client: &Client, request: &mut Request) {
    let fields = &mut request.options.fields;
    if matches!(
        request.operation,
        Operation::Traces { .. } | Operation::Trace { .. }
    ) && fields.links.is_empty()
        && !fields.no_link
    {
        fields.links = client.list_default_links();
    }
}

/// Sends the records of `query` to `output` in batches, and last the final summary. With
/// `options.revisions`, and without an extension, each earlier revision's records and summary come first.
/// Once `interrupt` is cancelled,
/// the query ends with what it has covered. Closing `output` cancels it on every node, and is not an error.
pub async fn run_query(
    client: &Client,
    query: &Query,
    output: mpsc::Sender<Vec<Record>>,
    interrupt: &CancellationToken,
) -> Result<(), ClientError> {
    let runner = Runner {
        client,
        output: &output,
        interrupt,
        outage_progress: None,
    };
    let mut request = query.request.clone();
    request.options.revisions &= query.extension.is_none();
    add_default_links(client, &mut request);
    if let Some(scope) = client.get_saved_scope() {
        if query.extension == Some(Extension::Follow) {
            return Err(ClientError::Failed(
                "a saved result cannot be followed".into(),
            ));
        }
        scope.fill_window(&mut request.window);
    }
    let request = &request;
    let run = async {
        let mut seen = diagnosis::SeenFields::default();
        let mut summary = match &query.extension {
            None => {
                let mut clocks = ClockCollector::default();
                let observe_record = |mut record| {
                    seen.add_record(&record);
                    clocks.take_clocks(&mut record);
                    Some(record)
                };
                let mut summary = runner.run(request.clone(), observe_record).await?;
                summary.clocks = clocks.merged.or(summary.clocks);
                summary
            }
            Some(Extension::Problems) => {
                let (mut records, mut summary) = runner.collect(request.clone()).await?;
                let now = insitu_query::time::get_current_time();
                records.retain(
                    |record| matches!(record, Record::Node(node) if node.needs_attention(now)),
                );
                summary.returned = records.len() as u64;
                runner.send(records).await?;
                summary
            }
            Some(Extension::Follow) => follow::follow_search(&runner, request).await?,
            Some(Extension::Nearby { filter }) => {
                nearby::run_with_nearby(&runner, request, filter).await?
            }
            Some(Extension::PreviousPeriod(offset)) => {
                let (records, summary) =
                    previous_period::compare_periods(&runner, request, offset).await?;
                records.iter().for_each(|record| seen.add_record(record));
                runner.send(records).await?;
                summary
            }
            Some(Extension::WaitIndexed { timeout }) => {
                indexing::wait_until_indexed(&runner, request, *timeout).await?
            }
        };
        diagnosis::explain_result(&runner, request, &seen, &mut summary).await;
        // The default links of the client config serve many queries, and most need none of them.
        link_notices::explain_links(&runner, &query.request, &mut summary).await;
        runner.send(vec![Record::Summary(Box::new(summary))]).await
    };
    tokio::select! {
        result = run => if let Err(Stop::Failed(error)) = result { Err(error) } else { Ok(()) },
        () = output.closed() => Ok(()),
    }
}
