//! Follows a search by polling.
//!
//! A line can reach the disk after newer ones: loggers buffer, clocks differ, and nodes come back. So the newest
//! timestamp is no cursor. Instead each poll counts the matches per second, fetches the seconds whose count has
//! changed, and drops the lines that it has already returned.

use crate::runner::{Runner, Stop};
use foldhash::HashMap;
use insitu_query::Micros;
use insitu_query::aggregate::AggregateSpec;
use insitu_query::coverage::{Coverage, Round};
use insitu_query::record::{EventId, Line, LineKey, Progress, Record, Status, Summary};
use insitu_query::request::{Operation, Options, Request};
use insitu_query::time::{HOUR, MINUTE, SECOND, Window, get_current_time};
use std::time::Duration;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// How far back each poll looks.
const POLL_HORIZON: Micros = 10 * SECOND;
/// A sweep is a poll that looks back to `SWEEP_HORIZON` before the previous complete sweep.
const SWEEP_INTERVAL: Micros = 10 * SECOND;
const SWEEP_HORIZON: Micros = 2 * MINUTE;
/// How long the lines of a missing node are awaited.
const OUTAGE_HORIZON: Micros = HOUR;
/// The number of lines that one fetch holds in memory to reverse them, unless a single second has more.
const FETCH_LINE_COUNT: u64 = 20_000;

struct Follower<'a> {
    runner: &'a Runner<'a>,
    request: &'a Request,
    filter: &'a str,
    /// Lines before this one were left out by `--limit`.
    first_key: Option<LineKey>,
    /// Earlier lines are no longer looked for.
    horizon: Micros,
    /// The number of matches in each second when it was last fetched.
    fetched_counts: HashMap<Micros, u64>,
    /// The time of each returned line. It is no part of the key, since it changes if it is the file's.
    returned_lines: HashMap<(String, EventId), Micros>,
    returned_count: u64,
    has_abandoned_gap: bool,
}

fn floor_to_second(time: Micros) -> Micros {
    time.saturating_sub(time.rem_euclid(SECOND))
}

fn select_lines(records: Vec<Record>) -> Vec<Line> {
    records
        .into_iter()
        .filter_map(|record| if let Record::Line(line) = record { Some(line) } else { None })
        .collect()
}

/// Names the nodes whose lines are delayed.
fn describe_progress(coverage: &Coverage) -> Progress {
    let failed = coverage.nodes.iter().filter(|node| node.status.is_failed());
    let waiting_for: Vec<String> = failed.map(|node| node.node.clone()).collect();
    let node_count = coverage.nodes.len() as u32;
    Progress {
        round: Round::Fetch,
        finished_node_count: node_count - waiting_for.len() as u32,
        node_count,
        waiting_for,
    }
}

/// Returns when it is interrupted, with the coverage of the last poll.
pub async fn follow_search(runner: &Runner<'_>, request: &Request) -> Result<Summary, Stop> {
    let Operation::Search { filter, .. } = &request.operation else {
        return runner.stream(request.clone()).await;
    };
    let start = get_current_time();
    let (records, mut summary) = runner.collect(request.clone()).await?;
    if summary.status > Status::Partial {
        return runner.send(records).await.map(|()| summary);
    }
    let lines = select_lines(records);
    let is_limited = summary.count.total > lines.len() as u64;
    // A line from the future must not hide those that are written before its time comes.
    let first_key = lines.last().map(|line| line.key.clone()).filter(|key| is_limited && key.time < start);
    let first_time = first_key.as_ref().map_or(if is_limited { start } else { Micros::MIN }, |key| key.time);
    let horizon = first_time.max(start - SWEEP_HORIZON);
    let mut follower = Follower {
        runner,
        request,
        filter,
        first_key,
        horizon: horizon.max(request.window.since),
        fetched_counts: HashMap::default(),
        returned_lines: HashMap::default(),
        returned_count: 0,
        has_abandoned_gap: false,
    };
    follower.send_new_lines(lines).await?;
    let mut sweep_time = start;
    while runner.interrupt.run_until_cancelled(tokio::time::sleep(POLL_INTERVAL)).await.is_some() {
        let now = get_current_time();
        let is_sweep = now - sweep_time >= SWEEP_INTERVAL;
        let since = if is_sweep {
            follower.horizon
        } else {
            follower.horizon.max(floor_to_second(now - POLL_HORIZON))
        };
        let poll = follower.poll(since).await?;
        if runner.interrupt.is_cancelled() {
            break;
        }
        if is_sweep {
            sweep_time = now;
            follower.advance_horizon(now, poll.status == Status::Complete);
        }
        (summary.status, summary.reason) = (poll.status.min(Status::Truncated), poll.reason);
        summary.coverage.nodes = poll.coverage.nodes;
    }
    Ok(follower.finish(summary))
}

impl Follower<'_> {
    fn build_request(&self, operation: Operation, window: Window) -> Request {
        Request { operation, window, options: Options { limit: None, ..self.request.options.clone() } }
    }

    /// Sends the new lines from `since` on. Returns the summary of the least complete request.
    async fn poll(&mut self, since: Micros) -> Result<Summary, Stop> {
        let aggregate = AggregateSpec { step: Some(SECOND), ..AggregateSpec::default() };
        let operation = Operation::Stats { filter: self.filter.to_owned(), aggregate };
        let window = Window { since, until: Micros::MAX };
        let (records, mut summary) = self.runner.collect(self.build_request(operation, window)).await?;
        let counts = records.into_iter().filter_map(|record| match record {
            Record::Row(row) => Some((row.time?, row.count)),
            _ => None,
        });
        let get_fetched_count = |second| self.fetched_counts.get(&second).copied().unwrap_or(0);
        let changed: Vec<_> = counts.filter(|(second, count)| *count != get_fetched_count(*second)).collect();
        let mut line_count = 0;
        let runs = changed.chunk_by(|(previous, count), (next, _)| {
            line_count += count;
            let continues = *next == previous + SECOND && line_count < FETCH_LINE_COUNT;
            line_count *= u64::from(continues);
            continues
        });
        for run in runs.collect::<Vec<_>>() {
            let fetch = self.fetch(run).await?;
            summary = if fetch.status > summary.status { fetch } else { summary };
        }
        self.runner.send(vec![Record::Progress(describe_progress(&summary.coverage))]).await?;
        Ok(summary)
    }

    /// `counts` holds consecutive seconds, each with its number of matches.
    async fn fetch(&mut self, counts: &[(Micros, u64)]) -> Result<Summary, Stop> {
        let window =
            Window { since: counts[0].0.max(self.horizon), until: counts[counts.len() - 1].0 + SECOND };
        let operation = Operation::Search { filter: self.filter.to_owned(), context: 0 };
        let (records, summary) = self.runner.collect(self.build_request(operation, window)).await?;
        let mut lines = select_lines(records);
        for (second, _) in counts {
            self.fetched_counts.remove(second);
        }
        for line in &lines {
            *self.fetched_counts.entry(floor_to_second(line.key.time)).or_default() += 1;
        }
        lines.retain(|line| self.first_key.as_ref().is_none_or(|first| line.key >= *first));
        self.send_new_lines(lines).await?;
        Ok(summary)
    }

    /// `lines` is newest first.
    async fn send_new_lines(&mut self, mut lines: Vec<Line>) -> Result<(), Stop> {
        lines.retain(|Line { key, .. }| {
            self.returned_lines.insert((key.node.to_string(), key.id), key.time).is_none()
        });
        self.returned_count += lines.len() as u64;
        self.runner.send(lines.into_iter().rev().map(Record::Line).collect()).await
    }

    fn advance_horizon(&mut self, sweep_time: Micros, is_complete: bool) {
        let horizon = floor_to_second(sweep_time - if is_complete { SWEEP_HORIZON } else { OUTAGE_HORIZON });
        if horizon > self.horizon {
            self.has_abandoned_gap |= !is_complete;
            self.horizon = horizon;
            self.fetched_counts.retain(|second, _| *second >= horizon);
            self.returned_lines.retain(|_, time| *time >= horizon);
        }
    }

    fn finish(self, mut summary: Summary) -> Summary {
        let new_count = self.returned_count.saturating_sub(summary.returned);
        summary.count.total += new_count;
        summary.count.certain += new_count;
        summary.returned = self.returned_count;
        if self.has_abandoned_gap {
            summary.status = summary.status.max(Status::Partial);
            summary
                .notices
                .push("a node was missing for over an hour, so some of its lines were skipped".into());
        }
        summary.count.exact &= summary.status == Status::Complete;
        summary
    }
}
