//! Sends queries through a client with an open connection.

use crate::observation::{Observation, Revisions};
use anyhow::Result;
use insitu_model::aggregate::{AggregateSpec, GroupBy};
use insitu_model::record::{Record, Summary};
use insitu_model::request::{Operation, Options, Request};
use insitu_query::time::Window;
use insitu_testkit::{Grouping, Query};
use rayon::{ThreadPool, ThreadPoolBuilder};
use std::path::Path;
use std::sync::LazyLock;
use std::time::{Duration, Instant};
use tokio::sync::oneshot;

const DIGEST_NICE: i32 = 19;

/// On the runtime's threads, hashing and freeing one query's lines would count towards the time of other queries.
static DIGEST_THREADS: LazyLock<ThreadPool> = LazyLock::new(|| {
    let lower_priority =
        |_| _ = rustix::process::setpriority_process(Some(rustix::thread::gettid()), DIGEST_NICE);
    let builder = ThreadPoolBuilder::new().thread_name(|_| "digest".into());
    (builder.start_handler(lower_priority).build()).expect("the digest threads start")
});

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

/// Frees the records of `revision` without waiting for the end of its query.
fn start_digest(revision: ReceivedRevision) -> oneshot::Receiver<Observation> {
    let (sender, receiver) = oneshot::channel();
    let is_empty = revision.records.is_empty();
    let digest = move || {
        let observation =
            Observation::from_records(revision.records, revision.summary, revision.elapsed);
        sender.send(observation).ok();
    };
    // A scan without matches starts again at its end, so it must not queue.
    match is_empty {
        true => digest(),
        false => DIGEST_THREADS.spawn(digest),
    }
    receiver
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
        let mut digests = Vec::new();
        let result = match self.create_request(query) {
            Ok(request) => {
                let visit = |revision| digests.push(start_digest(revision));
                self.visit_revisions(request, start, visit).await
            }
            Err(error) => Err(error),
        };
        let mut observations = Vec::new();
        for digest in digests {
            observations.push(digest.await.expect("a panic of a digest aborts"));
        }
        Revisions {
            observations,
            error: result.err().map(|error| format!("{error:#}")),
        }
    }

    /// The revisions that arrived before the response ended, and how it ended.
    pub async fn receive_revisions(
        &self,
        request: Request,
        start: Instant,
    ) -> (Vec<ReceivedRevision>, Result<()>) {
        let mut revisions = Vec::new();
        let result = (self.visit_revisions(request, start, |it| revisions.push(it))).await;
        (revisions, result)
    }

    async fn visit_revisions(
        &self,
        request: Request,
        start: Instant,
        mut visit: impl FnMut(ReceivedRevision),
    ) -> Result<()> {
        let mut response = self.client.run(request);
        let mut records = Vec::new();
        while let Some(record) = response.next_record().await? {
            match record {
                Record::Summary(summary) => visit(ReceivedRevision {
                    records: std::mem::take(&mut records),
                    summary: *summary,
                    elapsed: start.elapsed(),
                }),
                record => records.push(record),
            }
        }
        Ok(())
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
