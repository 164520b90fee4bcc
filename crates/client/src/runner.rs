//! Runs the requests of one query.

use crate::shared_lines::SharedLines;
use crate::{Client, ClientError};
use futures::FutureExt;
use insitu_model::record::{Progress, Record, Summary};
use insitu_model::request::Request;
use std::time::{Duration, Instant};
use tokio::sync::mpsc;
use tokio_util::sync::CancellationToken;

/// A batch ends at this many records, or as soon as no further one has arrived.
const BATCH_RECORD_COUNT: usize = 1_024;
/// It also ends once its traces have this many events, which are enough to render on several threads.
const BATCH_EVENT_COUNT: usize = 16_384;
/// And once it has this size, which only long lines reach.
const BATCH_BYTES: usize = 16 << 20;
/// How long, and how often, a runner with `outage_progress` repeats a request that finds no coordinator.
const RECONNECT_TIMEOUT: Duration = Duration::from_secs(120);
const RECONNECT_INTERVAL: Duration = Duration::from_millis(500);

/// Why a query ends without a summary.
pub enum Stop {
    Failed(ClientError),
    OutputClosed,
}

pub struct Runner<'a> {
    pub client: &'a Client,
    pub output: &'a mpsc::Sender<Vec<Record>>,
    pub interrupt: &'a CancellationToken,
    /// If set, [`Runner::fold_records`] repeats a request that finds no coordinator, and sends this meanwhile.
    pub outage_progress: Option<&'a Progress>,
}

impl Runner<'_> {
    pub async fn send(&self, batch: Vec<Record>) -> Result<(), Stop> {
        self.output
            .send(batch)
            .await
            .map_err(|_| Stop::OutputClosed)
    }

    /// Sends every record of `request` to the output, except the final summary.
    pub async fn stream(&self, request: Request) -> Result<Summary, Stop> {
        self.run(request, Some).await
    }

    /// The records of the final revision of `request`, without progress reports.
    pub async fn collect(&self, mut request: Request) -> Result<(Vec<Record>, Summary), Stop> {
        request.options.revisions = false;
        let keep_record = |records: &mut Vec<Record>, record| {
            records.extend(Some(record).filter(|record| !matches!(record, Record::Progress(_))));
        };
        self.fold_records(request, keep_record).await
    }

    /// Like [`Runner::collect`], but sends the progress reports to the output.
    pub async fn run_to_end(&self, request: Request) -> Result<(Vec<Record>, Summary), Stop> {
        let mut records = Vec::new();
        let keep_record = |record| match record {
            Record::Progress(_) => Some(record),
            _ => {
                records.push(record);
                None
            }
        };
        let summary = self.run(request, keep_record).await?;
        Ok((records, summary))
    }

    /// The state after `add_record` has seen each record of `request`, and the final summary.
    pub async fn fold_records<T: Default>(
        &self,
        request: Request,
        add_record: impl Fn(&mut T, Record),
    ) -> Result<(T, Summary), Stop> {
        let mut outage_start = None;
        loop {
            let mut state = T::default();
            let consume_record = |record| {
                add_record(&mut state, record);
                None
            };
            match (
                self.run(request.clone(), consume_record).await,
                self.outage_progress,
            ) {
                (Err(Stop::Failed(error)), Some(progress))
                    if error.is_outage()
                        && !self.interrupt.is_cancelled()
                        && outage_start.get_or_insert_with(Instant::now).elapsed()
                            < RECONNECT_TIMEOUT =>
                {
                    self.send(vec![Record::Progress(progress.clone())]).await?;
                    tokio::time::sleep(RECONNECT_INTERVAL).await;
                }
                (result, _) => return Ok((state, result?)),
            }
        }
    }

    /// Sends what `map_record` makes of each record of `request` to the output, except the final summary.
    pub async fn run(
        &self,
        request: Request,
        mut map_record: impl FnMut(Record) -> Option<Record>,
    ) -> Result<Summary, Stop> {
        let mut response = self.client.run(request);
        let mut is_interrupted = false;
        let mut shared_lines = SharedLines::default();
        loop {
            let mut next = tokio::select! {
                biased;
                () = self.interrupt.cancelled(), if !is_interrupted => {
                    is_interrupted = true;
                    response.interrupt();
                    continue;
                }
                next = response.next_record() => Some(next),
            };
            let (mut batch, mut event_count, mut byte_count) = (Vec::new(), 0, 0);
            let end = loop {
                match next {
                    None => break None,
                    Some(Err(error)) => break Some(Err(error)),
                    Some(Ok(None)) => {
                        break Some(Err(ClientError::Failed(
                            "the result has no summary".to_owned(),
                        )));
                    }
                    Some(Ok(Some(Record::Summary(summary)))) if summary.is_final => {
                        break Some(Ok(*summary));
                    }
                    Some(Ok(Some(mut record))) => {
                        if let Err(error) = shared_lines.mark_record(&mut record) {
                            break Some(Err(ClientError::Failed(format!(
                                "cannot read a temporary file: {error}"
                            ))));
                        }
                        event_count += record.as_trace().map_or(0, |trace| trace.events.len());
                        byte_count += record.measure_size();
                        batch.extend(map_record(record));
                    }
                }
                next = (batch.len() < BATCH_RECORD_COUNT
                    && event_count < BATCH_EVENT_COUNT
                    && byte_count < BATCH_BYTES)
                    .then(|| response.next_record().now_or_never())
                    .flatten();
            };
            if !batch.is_empty() {
                self.send(batch).await?;
            }
            if let Some(end) = end {
                return end.map_err(Stop::Failed);
            }
        }
    }
}
