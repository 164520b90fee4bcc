//! Sends queries through a client with an open connection.

use crate::observation::{Observation, Revisions};
use anyhow::Result;
use insitu_model::aggregate::{AggregateSpec, GroupBy};
use insitu_model::record::{Record, Summary};
use insitu_model::request::{Operation, Options, Request};
use insitu_query::time::Window;
use insitu_testkit::{Grouping, Query};
use std::path::Path;
use std::time::{Duration, Instant};

pub struct ReceivedRevision {
    pub records: Vec<Record>,
    pub summary: Summary,
    /// Until the summary arrived.
    pub elapsed: Duration,
}

#[derive(Clone)]
pub struct Connection {
    client: insitu_client::Client,
    /// For the options that a `Query` does not set.
    options: Options,
}

impl Connection {
    /// Must be called inside a Tokio runtime. It connects on the first query.
    pub fn new(config_path: Option<&Path>, options: Options) -> Result<Connection> {
        Ok(Connection {
            client: insitu::load_client(config_path)?,
            options,
        })
    }

    /// The final revision of `query`.
    pub async fn run_query(&self, query: &Query, start: Instant) -> Result<Observation> {
        self.collect_revisions(query, start)
            .await
            .get_final()
            .cloned()
    }

    /// Each observed time runs from `start` until that revision's summary has arrived.
    pub async fn collect_revisions(&self, query: &Query, start: Instant) -> Revisions {
        let (received, result) = match self.create_request(query) {
            Ok(request) => self.receive_revisions(request, start).await,
            Err(error) => (Vec::new(), Err(error)),
        };
        // Digests are computed last, so that they delay no later revision.
        let digest = |revision: ReceivedRevision| {
            Observation::from_records(revision.records, revision.summary, revision.elapsed)
        };
        Revisions {
            observations: received.into_iter().map(digest).collect(),
            error: result.err().map(|error| format!("{error:#}")),
        }
    }

    /// The revisions that arrived before the response ended, and how it ended.
    pub async fn receive_revisions(
        &self,
        request: Request,
        start: Instant,
    ) -> (Vec<ReceivedRevision>, Result<()>) {
        let mut response = self.client.run(request);
        let mut revisions = Vec::new();
        let mut records = Vec::new();
        loop {
            match response.next_record().await {
                Ok(Some(Record::Summary(summary))) => revisions.push(ReceivedRevision {
                    records: std::mem::take(&mut records),
                    summary: *summary,
                    elapsed: start.elapsed(),
                }),
                Ok(Some(record)) => records.push(record),
                Ok(None) => return (revisions, Ok(())),
                Err(error) => return (revisions, Err(error.into())),
            }
        }
    }

    fn create_request(&self, query: &Query) -> Result<Request> {
        let operation = match query.operation.clone() {
            insitu_testkit::Operation::Search { filter } => {
                Operation::Search { filter, context: 0 }
            }
            insitu_testkit::Operation::Traces { pattern } => Operation::Traces {
                pattern,
                aggregate: None,
            },
            insitu_testkit::Operation::Trace { trace_id } => Operation::Trace { trace_id },
            insitu_testkit::Operation::Stats { filter } => {
                let Grouping {
                    by,
                    step,
                    value,
                    top,
                } = query.grouping.clone();
                let by = if by.is_empty() {
                    GroupBy::Nothing
                } else {
                    GroupBy::Fields(by)
                };
                let top = top.map(u32::try_from).transpose()?;
                Operation::Stats {
                    filter,
                    aggregate: AggregateSpec {
                        by,
                        step,
                        value,
                        top,
                        ..AggregateSpec::default()
                    },
                }
            }
            other => anyhow::bail!("{other:?} is not a benchmarked operation"),
        };
        let options = Options {
            limit: query.limit.map(|limit| limit as u64),
            lookback: query.lookback,
            margin: query.margin,
            clock_skew: query.clock_skew,
            explain: true,
            ..self.options.clone()
        };
        Ok(Request {
            operation,
            window: Window {
                since: query.window.start,
                until: query.window.end,
            },
            options,
        })
    }
}
