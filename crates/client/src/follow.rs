//! Follows a search by polling.
//!
//! A line can reach the disk after newer ones: loggers buffer, clocks differ, and nodes come back. So the newest
//! timestamp is no cursor. Instead each node keeps the length of each file for the follower, and a poll is a search of
//! what the files have gained. It tells each node the last poll that has arrived whole, and drops the lines that are
//! repeated because of that.

mod known_files;
mod left_out_lines;
mod line_batches;
pub(crate) mod returned_lines;
mod run_coverage;

use crate::runner::{Runner, Stop};
use insitu_model::coverage::Round;
use insitu_model::follow::{FollowPoll, ReceivedPoll};
use insitu_model::record::{Line, Progress, Record, Status, Summary};
use insitu_model::request::{Operation, Request};
use insitu_protocol::runtime::to_micros;
use insitu_query::Micros;
use insitu_query::time::{MINUTE, SECOND, Window, format_utc, get_current_time};
use known_files::KnownFiles;
use left_out_lines::LeftOutLines;
use line_batches::LineBatches;
use returned_lines::{ReturnedLines, get_file_key};
use run_coverage::{RunCoverage, has_answered};
use std::collections::BTreeSet;
use std::hash::{BuildHasher, RandomState};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tokio_util::sync::CancellationToken;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// How long the poll after an interrupt may take.
const LAST_POLL_TIMEOUT: Duration = Duration::from_secs(3);
/// If that poll does not finish, and the last one began longer ago, the result is truncated.
const MAX_POLL_AGE: Micros = 10 * SECOND;
/// A client's clock that is this close to those of the nodes counts as right.
const MAX_START_ERROR: Micros = SECOND;
/// The number of lines that a poll holds in memory to reverse them.
const BATCH_LINE_COUNT: u64 = 20_000;

struct Follower<'a> {
    request: &'a Request,
    started: Instant,
    /// Of the last poll that was sent.
    poll_number: u64,
    coverage: RunCoverage,
    known_files: KnownFiles,
    left_out_lines: LeftOutLines,
    /// The limit of the first search may have left out lines of this window on these nodes, which no search has returned yet.
    start_window: Window,
    unfetched_nodes: BTreeSet<String>,
    returned_lines: ReturnedLines,
    /// The number of events of which any line was returned.
    returned_count: u64,
}

/// The result of one request.
struct Reply {
    /// Newest first.
    batches: LineBatches,
    line_count: u64,
    summary: Summary,
}

async fn run_search(runner: &Runner<'_>, request: Request) -> Result<Reply, Stop> {
    run_watched_search(runner, request, &AtomicBool::default()).await
}

/// Sets `has_record` if a coordinator sends anything, also if it then fails.
async fn run_watched_search(
    runner: &Runner<'_>,
    request: Request,
    has_record: &AtomicBool,
) -> Result<Reply, Stop> {
    let add_record = |(batches, line_count): &mut (LineBatches, u64), record| {
        has_record.store(true, Relaxed);
        if let Record::Line(line) = record {
            batches.add_line(line, BATCH_LINE_COUNT);
            *line_count += 1;
        }
    };
    let ((batches, line_count), summary) = runner.fold_records(request, add_record).await?;
    Ok(Reply {
        batches,
        line_count,
        summary,
    })
}

/// Waits out an outage only once a coordinator has run the search, so a wrong config fails at once.
async fn run_first_search(runner: &Runner<'_>, request: Request) -> Result<Reply, Stop> {
    let has_record = AtomicBool::default();
    match run_watched_search(runner, request.clone(), &has_record).await {
        Err(Stop::Failed(error)) if error.is_outage() && has_record.load(Relaxed) => {
            let progress = Progress {
                round: Round::Count,
                finished_node_count: 0,
                node_count: 0,
                waiting_for: Vec::new(),
                notices: Vec::new(),
            };
            let first_progress = Progress {
                notices: vec![format!("{error}; trying again")],
                ..progress.clone()
            };
            runner.send(vec![Record::Progress(first_progress)]).await?;
            let runner = Runner {
                outage_progress: Some(&progress),
                ..*runner
            };
            run_search(&runner, request).await
        }
        result => result,
    }
}

/// `start`, by the client's clock, moved into the bounds that the nodes' snapshots give it. The `first` search took `duration`.
fn correct_start(start: Micros, first: &Summary, duration: Micros) -> Micros {
    let ranges = (first.coverage.nodes.iter()).filter_map(|node| node.ranges.last());
    let ends = ranges.map(|range| range.until);
    let mut ends = Vec::from_iter(ends.filter(|&end| end < first.coverage.window.until));
    ends.sort_unstable();
    match ends.get(ends.len() / 2) {
        Some(&end) => start.clamp(end - duration - MAX_START_ERROR, end + MAX_START_ERROR),
        None => start,
    }
}

/// Returns when it is interrupted, with the coverage of the whole window as of the last finished poll.
pub async fn follow_search(runner: &Runner<'_>, request: &Request) -> Result<Summary, Stop> {
    let Operation::Search { .. } = &request.operation else {
        return runner.stream(request.clone()).await;
    };
    let (start, started) = (get_current_time(), Instant::now());
    let mut request = request.clone();
    request.options.follower_id = Some(RandomState::new().hash_one(start));
    (request.options.lists_files, request.options.revisions) = (true, false);
    let mut first_request = request.clone();
    first_request.options.follow = Some(Box::default());
    let first = run_first_search(runner, first_request).await?;
    if first.summary.status > Status::Partial {
        for lines in first.batches.into_batches() {
            (runner.send(lines?.into_iter().map(Record::Line).collect())).await?;
        }
        return Ok(first.summary);
    }
    let mut summary = first.summary.clone();
    let oldest_time = first.batches.last_batch.last().map(|line| line.key.time);
    let duration = to_micros(started.elapsed());
    let node_start = correct_start(start, &summary, duration);
    let left_out_lines = LeftOutLines::new(
        request.options.limit,
        &summary,
        first.line_count,
        (oldest_time, node_start),
    );
    let limited_nodes = (summary.coverage.nodes.iter())
        .filter(|node| left_out_lines.line_count > 0 && has_answered(node));
    let mut follower = Follower {
        request: &request,
        started,
        poll_number: 0,
        coverage: RunCoverage::new(&summary, start),
        known_files: KnownFiles::default(),
        start_window: Window {
            since: node_start.max(request.window.since),
            until: (node_start + duration).max(request.window.since) + MINUTE,
        },
        unfetched_nodes: limited_nodes.map(|node| node.node.clone()).collect(),
        left_out_lines,
        returned_lines: ReturnedLines::default(),
        returned_count: 0,
    };
    let outage_progress = follower.coverage.describe_outage();
    let runner = &Runner {
        outage_progress: Some(&outage_progress),
        ..*runner
    };
    follower.send_reply(runner, first, true).await?;
    follower.send_lines_since_start(runner).await?;
    let mut poll_time = start;
    while (runner
        .interrupt
        .run_until_cancelled(tokio::time::sleep(POLL_INTERVAL))
        .await)
        .is_some()
    {
        let time = get_current_time();
        let reply = match run_search(runner, follower.build_poll(false)).await {
            Err(Stop::Failed(error)) if error.is_outage() && runner.interrupt.is_cancelled() => {
                break;
            }
            result => result?,
        };
        if reply.summary.status > Status::Partial && runner.interrupt.is_cancelled() {
            break;
        }
        follower.accept_poll(runner, reply, time).await?;
        follower.send_lines_since_start(runner).await?;
        poll_time = time;
    }
    let interrupt_time = get_current_time();
    let is_finished = follower.run_last_poll(runner).await?;
    for node in &follower.unfetched_nodes {
        (follower.coverage).add_unfetched_gap(node, follower.start_window);
    }
    follower.coverage.update_summary(&mut summary);
    if !is_finished {
        describe_unfinished_poll(&mut summary, poll_time, interrupt_time);
    }
    summary.returned = follower.returned_count;
    summary.count.total = follower.returned_count + follower.left_out_lines.line_count;
    summary.count.certain = summary.count.total;
    summary.count.exact = follower.left_out_lines.is_exact && summary.status == Status::Complete;
    Ok(summary)
}

fn describe_unfinished_poll(summary: &mut Summary, poll_time: Micros, interrupt_time: Micros) {
    let time = format_utc(poll_time);
    (summary.notices).push(format!(
        "late lines that reached the disk after {time} may be missing"
    ));
    if interrupt_time - poll_time > MAX_POLL_AGE && summary.status == Status::Complete {
        summary.status = Status::Truncated;
        summary.reason = Some(format!(
            "the follower was interrupted, and its last finished poll began at {time}"
        ));
    }
}

impl Follower<'_> {
    fn build_poll(&mut self, is_last: bool) -> Request {
        self.poll_number += 1;
        let (received, delayed_nodes) = self.coverage.list_received_polls();
        let mut request = self.request.clone();
        request.options.limit = None;
        request.options.follow = Some(Box::new(FollowPoll {
            number: self.poll_number,
            is_last,
            received,
            delayed_nodes,
            start_limit: self.left_out_lines.start_limit,
            elapsed: to_micros(self.started.elapsed()),
        }));
        request
    }

    /// Returns whether it has finished within [`LAST_POLL_TIMEOUT`].
    async fn run_last_poll(&mut self, runner: &Runner<'_>) -> Result<bool, Stop> {
        let runner = &Runner {
            interrupt: &CancellationToken::new(),
            outage_progress: None,
            ..*runner
        };
        let time = get_current_time();
        match tokio::time::timeout(LAST_POLL_TIMEOUT, run_search(runner, self.build_poll(true)))
            .await
        {
            Ok(Ok(reply)) if reply.summary.status <= Status::Partial => {
                self.accept_poll(runner, reply, time).await.map(|()| true)
            }
            Ok(Err(Stop::OutputClosed)) => Err(Stop::OutputClosed),
            _ => Ok(false),
        }
    }

    /// `reply` is that of the last poll, which began at `time`.
    async fn accept_poll(
        &mut self,
        runner: &Runner<'_>,
        reply: Reply,
        time: Micros,
    ) -> Result<(), Stop> {
        let number = self.poll_number;
        if self
            .coverage
            .add_poll(&reply.summary, ReceivedPoll { number, time })
        {
            self.known_files.add_listings(&reply.summary);
            self.left_out_lines
                .add_late_start(&reply.summary, reply.line_count);
            // Another reader of a shared file may have counted or returned its lines.
            self.left_out_lines.is_exact &=
                reply.summary.count.total <= reply.line_count || !self.known_files.has_aliases();
        }
        self.send_reply(runner, reply, true).await
    }

    /// Sends the lines that are dated from `start` on, and that the limit has left out because a node took its first snapshot
    /// later, or because others are dated further ahead. No poll returns them, so this is repeated until each node has answered.
    async fn send_lines_since_start(&mut self, runner: &Runner<'_>) -> Result<(), Stop> {
        if !(self.unfetched_nodes.iter()).any(|node| self.coverage.is_current(node)) {
            return Ok(());
        }
        let mut request = self.request.clone();
        (request.options.limit, request.window) = (None, self.start_window);
        let reply = run_search(runner, request).await?;
        for node in &reply.summary.coverage.nodes {
            if reply.summary.status <= Status::Partial && has_answered(node) {
                self.unfetched_nodes.remove(&node.node);
            }
        }
        self.send_reply(runner, reply, false).await
    }

    /// Sends the new lines of `reply`, oldest first, and the state of the nodes.
    async fn send_reply(
        &mut self,
        runner: &Runner<'_>,
        reply: Reply,
        is_poll: bool,
    ) -> Result<(), Stop> {
        self.known_files.add_listings(&reply.summary);
        for lines in reply.batches.into_batches().rev() {
            let mut records = Vec::new();
            // Only a poll holds back a line without its newline.
            for line in (lines?.into_iter().rev()).filter(|line| is_poll || !line.is_unterminated) {
                records.extend(
                    self.take_new_lines(line, is_poll)
                        .into_iter()
                        .map(Record::Line),
                );
            }
            if !records.is_empty() {
                runner.send(records).await?;
            }
        }
        self.returned_lines.limit_memory();
        let progress = self.coverage.take_progress();
        runner.send(vec![Record::Progress(progress)]).await
    }

    /// The parts of `line` that were not returned before.
    fn take_new_lines(&mut self, line: Line, is_poll: bool) -> Vec<Line> {
        if !self.coverage.accept_line(&line) {
            return Vec::new();
        }
        for alias in self.known_files.list_aliases(&get_file_key(&line)) {
            self.returned_lines.copy_from_alias(&line, alias);
        }
        let was_counted =
            (self.poll_number > 0 || !is_poll) && self.left_out_lines.may_include(&line);
        let is_confirmed = is_poll && self.coverage.has_whole_file(&line);
        let Some(new_text) = self.returned_lines.take_new_text(line, is_confirmed) else {
            return Vec::new();
        };
        if new_text.is_new_event && was_counted {
            self.left_out_lines.remove_line(is_poll);
        }
        self.returned_count += u64::from(new_text.is_new_event);
        self.returned_count = self.returned_count.saturating_sub(new_text.absorbed_count);
        new_text.lines
    }
}
