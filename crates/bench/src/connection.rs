//! Sends queries through a client with an open connection.

use crate::observation::{Observation, Revisions};
use anyhow::Result;
use insitu_model::aggregate::{AggregateSpec, GroupBy};
use insitu_model::record::Record;
use insitu_model::request::{Operation, Options, Request};
use insitu_query::time::Window;
use insitu_testkit::{Grouping, Query};
use std::path::Path;
use std::time::Instant;

#[derive(Clone)]
pub struct Connection {
    client: insitu_cluster::Client,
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
        let mut received = Vec::new();
        let receive_all = async {
            let mut response = self.client.run(self.create_request(query)?);
            let mut records = Vec::new();
            while let Some(record) = response.next_record().await? {
                match record {
                    Record::Summary(summary) => {
                        received.push((std::mem::take(&mut records), *summary, start.elapsed()));
                    }
                    _ => records.push(record),
                }
            }
            anyhow::Ok(())
        };
        let error = receive_all.await.err().map(|error| format!("{error:#}"));
        // Digests are computed last, so that they delay no later revision.
        let observations = received.into_iter().map(|(records, summary, elapsed)| {
            Observation::from_records(records, summary, elapsed)
        });
        Revisions {
            observations: observations.collect(),
            error,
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
