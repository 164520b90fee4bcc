//! Follows a search by polling.
//!
//! A line can reach the disk after newer ones: loggers buffer, clocks differ, and nodes come back. So the newest
//! timestamp is no cursor. Instead each poll counts the matches per second, fetches the seconds whose count has
//! changed, and drops the lines that it has already returned. Now and then a sweep counts the matches per minute of
//! the whole window, which finds a line however late it is. A second that has the last event of a file is fetched
//! again until that file has a later one, because the event can still gain lines.

mod counted_lengths;
mod deletions;
mod growing_events;
mod known_files;
mod line_batches;
mod node_counts;
mod repeated_files;
pub(crate) mod returned_lines;
mod run_coverage;
mod skipped_counts;
mod skipped_lines;
mod unsearched_nodes;

use crate::runner::{Runner, Stop};
use growing_events::{GrowingEvents, MAX_GROWN_COUNT};
use insitu_model::aggregate::{AggregateSpec, GroupBy};
use insitu_model::coverage::{Coverage, NodeCoverage, NodeStatus, Round};
use insitu_model::record::{Line, LineKey, Progress, Record, Status, Summary};
use insitu_model::request::{Operation, Options, Request};
use insitu_query::Micros;
use insitu_query::syntax::quote_value;
use insitu_query::time::{HOUR, MINUTE, SECOND, Window, format_utc, get_current_time};
use known_files::KnownFiles;
use line_batches::LineBatches;
use node_counts::{CountKey, NodeCounts, is_included};
use repeated_files::remove_repeated_files;
use returned_lines::{ReturnedLines, get_file_key};
use run_coverage::LostContent;
use skipped_lines::{SkippedLines, create_min_key};
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, RandomState};
use std::time::Duration;
use tokio_util::sync::CancellationToken;
use unsearched_nodes::UnsearchedNodes;

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// How far back each poll looks.
const POLL_HORIZON: Micros = 10 * SECOND;
/// How often a poll looks further back, and how far.
const LONG_POLL_INTERVAL: Micros = 10 * SECOND;
const LONG_POLL_HORIZON: Micros = 2 * MINUTE;
/// A sweep covers the whole window. Its interval grows so that it takes at most this share of the time.
const MIN_SWEEP_INTERVAL: Micros = 10 * SECOND;
const SWEEP_TIME_DIVISOR: Micros = 20;
/// A sweep that has read more slowly has mostly waited, as for a stalled node or a busy host.
const MIN_READ_BYTES_PER_MICROSECOND: u64 = 10;
/// How long the sweep after an interrupt may take.
const LAST_SWEEP_TIMEOUT: Duration = Duration::from_secs(3);
/// How long the IDs of returned lines are kept while no sweep is complete.
const OUTAGE_TIMEOUT: Micros = HOUR;
/// The number of lines that one fetch holds in memory to reverse them, unless a single second has more.
const FETCH_LINE_COUNT: u64 = 20_000;

/// The most nodes that a filter names, which keeps it far below the maximum size of a query.
const MAX_NAMED_NODE_COUNT: usize = 100;

/// By the start of a second or minute.
type Counts = BTreeMap<Micros, u64>;

struct Follower<'a> {
    runner: &'a Runner<'a>,
    request: &'a Request,
    filter: &'a str,
    /// Set if `--limit` has left lines out.
    skipped_lines: Option<SkippedLines>,
    /// Set if `--limit` may still leave lines out, because the first search has lacked nodes.
    unsearched_nodes: Option<UnsearchedNodes>,
    /// The number of matches in each second, or bucket of `skipped_lines`, when it was last fetched or counted.
    fetched_counts: NodeCounts,
    /// Each time range has the coverage of its last count, less what a fetch has failed to read since.
    coverage: Coverage,
    lost_content: LostContent,
    known_files: KnownFiles,
    returned_lines: ReturnedLines,
    growing_events: GrowingEvents,
    /// The number of events of which any line was returned.
    returned_count: u64,
    /// The nodes of those events.
    returned_nodes: BTreeSet<String>,
    /// When the last sweep was complete, or was taken as complete.
    covered_time: Micros,
    has_abandoned_gap: bool,
    /// Of logs and indexes, by the last sweep's count of the whole window.
    swept_byte_count: u64,
}

fn floor_time(time: Micros, step: Micros) -> Micros {
    time.saturating_sub(time.rem_euclid(step))
}

/// The `step` that starts at `since`.
fn get_bucket_window(since: Micros, step: Micros) -> Window {
    Window {
        since,
        until: since.saturating_add(step),
    }
}

/// The time from the end of a sweep that has read `byte_count` in `duration` to the start of the next.
fn compute_sweep_interval(duration: Micros, byte_count: u64) -> Micros {
    let read_duration = duration.min((byte_count / MIN_READ_BYTES_PER_MICROSECOND) as Micros);
    MIN_SWEEP_INTERVAL.max(read_duration * SWEEP_TIME_DIVISOR)
}

fn format_node_filter<'a>(nodes: impl IntoIterator<Item = &'a String>) -> String {
    let names = Vec::from_iter(nodes.into_iter().map(|node| quote_value(node)));
    format!("node:({})", names.join(" or "))
}

fn select_worse(earlier: Summary, later: Summary) -> Summary {
    if later.status > earlier.status {
        later
    } else {
        earlier
    }
}

fn select_lines(records: Vec<Record>) -> Vec<Line> {
    records.into_iter().filter_map(Record::into_line).collect()
}

/// The nodes that did not answer in full. A node that only has files that it cannot read is not among them.
fn list_lost_nodes(coverage: &Coverage) -> BTreeSet<String> {
    let is_lost = |node: &&NodeCoverage| {
        node.status.is_failed()
            && (node.status != NodeStatus::Partial
                || node.gaps.iter().any(|gap| gap.path.is_none()))
    };
    coverage
        .nodes
        .iter()
        .filter(is_lost)
        .map(|node| node.node.clone())
        .collect()
}

/// The nodes of which the request with `summary` may have missed a line.
fn list_unread_nodes(summary: &Summary) -> BTreeSet<String> {
    let nodes = summary.coverage.nodes.iter();
    let unread = nodes.filter(|node| summary.status > Status::Partial || node.status.is_failed());
    unread.map(|node| node.node.clone()).collect()
}

/// Below its `limit`, a search lacks counted lines only if it has lost them in the fetch. A later one must return those.
fn has_left_out_lines(limit: Option<u64>, returned_count: u64, total: u64) -> bool {
    total > returned_count && limit.is_some_and(|limit| returned_count >= limit)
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

/// The newest matches of `request` for a follower that began at `start`, the key before which its limit has left lines
/// out, if it has, and its summary.
async fn search_newest_lines(
    runner: &Runner<'_>,
    request: &Request,
    start: Micros,
) -> Result<(LineBatches, Option<LineKey>, Summary), Stop> {
    let limit = request.options.limit;
    // The newest match tells where the left-out lines end, also if none is to be returned.
    let mut request = request.clone();
    request.options.limit = limit.map(|limit| limit.max(1));
    request.options.lists_files = true;
    request.options.revisions = false;
    // Left-out lines are counted with all of a limited result.
    let batch_length = limit.map_or(FETCH_LINE_COUNT, |_| u64::MAX);
    let add_record = |batches: &mut LineBatches, record| {
        if let Record::Line(line) = record {
            batches.add_line(line, batch_length);
        }
    };
    let (mut batches, mut summary) = runner.fold_records(request, add_record).await?;
    let lines = &mut batches.last_batch;
    let mut first_key = lines.last().map(|line| line.key.clone());
    if limit == Some(0) {
        first_key = first_key.map(|key| create_min_key(key.time + 1));
        (*lines, summary.returned) = (Vec::new(), 0);
    }
    let first_key = has_left_out_lines(limit, lines.len() as u64, summary.count.total)
        .then(|| first_key.unwrap_or(create_min_key(start)));
    Ok((batches, first_key, summary))
}

/// Returns when it is interrupted, with the coverage of the whole window as of a last sweep, or else of the last
/// finished poll.
pub async fn follow_search(runner: &Runner<'_>, request: &Request) -> Result<Summary, Stop> {
    let Operation::Search { filter, .. } = &request.operation else {
        return runner.stream(request.clone()).await;
    };
    let start = get_current_time();
    let mut request = request.clone();
    request.options.follower_id = Some(RandomState::new().hash_one(start));
    let request = &request;
    let (batches, first_key, mut summary) = search_newest_lines(runner, request, start).await?;
    if summary.status > Status::Partial {
        for lines in batches.into_batches() {
            runner
                .send(lines?.into_iter().map(Record::Line).collect())
                .await?;
        }
        return Ok(summary);
    }
    let last_runner = Runner {
        interrupt: &CancellationToken::new(),
        ..*runner
    };
    let outage_progress = Progress {
        finished_node_count: 0,
        waiting_for: Vec::from_iter(summary.coverage.nodes.iter().map(|node| node.node.clone())),
        ..describe_progress(&summary.coverage)
    };
    let runner = &Runner {
        outage_progress: Some(&outage_progress),
        ..*runner
    };
    let mut follower = Follower {
        runner,
        request,
        filter,
        skipped_lines: None,
        unsearched_nodes: None,
        fetched_counts: NodeCounts::default(),
        coverage: summary.coverage.clone(),
        lost_content: LostContent::default(),
        known_files: KnownFiles::default(),
        returned_lines: ReturnedLines::default(),
        growing_events: GrowingEvents::default(),
        returned_count: 0,
        returned_nodes: BTreeSet::new(),
        covered_time: start,
        has_abandoned_gap: false,
        swept_byte_count: 0,
    };
    follower.lost_content.add_gaps(&summary.coverage);
    follower.known_files.add_listings(&summary);
    follower.known_files.remove_deleted_files(&summary);
    if let Some(first_key) = first_key {
        follower
            .count_skipped_lines(first_key, &batches.last_batch, &summary, start)
            .await?;
    }
    if request.options.limit.is_some() {
        follower.unsearched_nodes = UnsearchedNodes::new(&summary, start);
    }
    for lines in batches.into_batches().rev() {
        let mut lines = lines?;
        if remove_repeated_files(&mut lines, &summary.coverage) {
            // It has the repeated lines too.
            summary.count.total = 0;
        }
        follower.add_fetched_counts(&lines);
        follower.growing_events.update(
            &lines,
            &follower.known_files,
            None,
            &BTreeSet::new(),
            start,
        );
        // A last line that has lacked its newline since long before the start is returned at once.
        follower
            .send_new_lines(lines, |line| line.key.time.min(start))
            .await?;
    }
    let (mut long_poll_time, mut sweep_time) =
        (start + LONG_POLL_INTERVAL, start + MIN_SWEEP_INTERVAL);
    let mut lost_nodes = list_lost_nodes(&summary.coverage);
    let mut previous_poll_time = start;
    // When the poll began that `summary` stands for.
    let mut summary_time = start;
    // When the last finished sweep began, and how long it took.
    let (mut swept_time, mut previous_sweep_duration) = (start, 0);
    // The summary of a request since the last sweep that was truncated or refused.
    let mut failure: Option<Summary> = None;
    while runner
        .interrupt
        .run_until_cancelled(tokio::time::sleep(POLL_INTERVAL))
        .await
        .is_some()
    {
        let now = get_current_time();
        let mut horizon = POLL_HORIZON;
        if now >= long_poll_time {
            (horizon, long_poll_time) = (LONG_POLL_HORIZON, now + LONG_POLL_INTERVAL);
        }
        let mut poll = follower
            .poll(
                Window {
                    since: floor_time(previous_poll_time.min(now) - horizon, SECOND),
                    until: Micros::MAX,
                },
                false,
            )
            .await?;
        follower.count_returned_nodes(&poll.coverage).await?;
        poll = follower.fetch_growing_events(poll, MAX_GROWN_COUNT).await?;
        previous_poll_time = now;
        let previous_lost_nodes =
            std::mem::replace(&mut lost_nodes, list_lost_nodes(&poll.coverage));
        if now >= sweep_time || !previous_lost_nodes.is_subset(&lost_nodes) {
            failure = None;
            let sweep_start = get_current_time();
            poll = select_worse(poll, follower.sweep().await?);
            // One sweep that a stalled node has slowed down says nothing about the cost of the next.
            let duration = get_current_time() - sweep_start;
            let cost = duration.min(std::mem::replace(&mut previous_sweep_duration, duration));
            sweep_time =
                get_current_time() + compute_sweep_interval(cost, follower.swept_byte_count);
            if !runner.interrupt.is_cancelled() {
                swept_time = sweep_start;
            }
        }
        if runner.interrupt.is_cancelled() {
            break;
        }
        runner
            .send(vec![Record::Progress(describe_progress(
                &follower.coverage,
            ))])
            .await?;
        follower.update_summary(&mut summary, failure.as_ref().unwrap_or(&poll));
        summary_time = now;
        if poll.status > Status::Partial {
            failure = Some(poll);
        }
    }
    let is_behind = get_current_time() - summary_time > POLL_HORIZON;
    follower.runner = &last_runner;
    match follower.run_last_sweep().await? {
        Some(mut sweep) => {
            follower.update_summary(&mut summary, &sweep);
            sweep
                .notices
                .retain(|notice| !summary.notices.contains(notice));
            summary.notices.extend(sweep.notices);
        }
        None => {
            summary.notices.push(format!(
                "late lines that reached the disk after {} may be missing",
                format_utc(swept_time)
            ));
            if is_behind && summary.status == Status::Complete {
                summary.status = Status::Truncated;
                summary.reason = Some(format!(
                    "the follower was interrupted, and its last finished poll began at {}",
                    format_utc(summary_time)
                ));
            }
        }
    }
    Ok(follower.finish(summary))
}

impl Follower<'_> {
    fn build_request(&self, operation: Operation, window: Window) -> Request {
        Request {
            operation,
            window,
            options: Options {
                limit: None,
                lists_files: true,
                ..self.request.options.clone()
            },
        }
    }

    /// The number of matches of `filter` in each `step` of `window` that has any, with `is_by_node` for each node.
    /// Without `step`, the bucket is 0.
    async fn count_filter(
        &self,
        filter: &str,
        window: Window,
        step: Option<Micros>,
        is_by_node: bool,
    ) -> Result<(NodeCounts, Summary), Stop> {
        let mut aggregate = AggregateSpec {
            step,
            ..AggregateSpec::default()
        };
        if is_by_node {
            aggregate.by = GroupBy::Fields(vec!["node".into()]);
        }
        let operation = Operation::Stats {
            filter: filter.to_owned(),
            aggregate,
        };
        let (records, summary) = self
            .runner
            .collect(self.build_request(operation, window))
            .await?;
        let counts = records.into_iter().filter_map(|record| match record {
            Record::Row(row) if row.count > 0 => Some((
                (
                    row.time.unwrap_or(0),
                    row.group.into_iter().next().flatten(),
                ),
                row.count,
            )),
            _ => None,
        });
        Ok((NodeCounts(counts.collect()), summary))
    }

    /// The number of matches in each `step` of `window` that has any, and whether one has lost matches.
    async fn count_matches(
        &mut self,
        window: Window,
        step: Micros,
    ) -> Result<(Counts, bool, Summary), Stop> {
        let (counts, summary) = self
            .count_filter(self.filter, window, Some(step), false)
            .await?;
        let counts =
            Counts::from_iter(counts.0.into_iter().map(|((time, _), count)| (time, count)));
        run_coverage::replace_window(&mut self.coverage, window, summary.coverage.nodes.iter());
        self.known_files.add_listings(&summary);
        self.search_returned_nodes(window, &summary.coverage)
            .await?;
        let mut has_deletion = false;
        if summary.status <= Status::Partial {
            // The count of lines that were deleted would hide as many new ones.
            let lost_nodes = list_lost_nodes(&summary.coverage);
            has_deletion = self
                .fetched_counts
                .has_lower_count(window, step, &counts, &lost_nodes);
            let is_empty =
                |(bucket, _): &CountKey| !counts.contains_key(&floor_time(*bucket, step));
            (self.fetched_counts).remove_counts(window, |key| {
                is_included(key.1.as_ref(), &lost_nodes) && is_empty(key)
            });
            if let Some(skipped_lines) = &mut self.skipped_lines {
                skipped_lines.remove_empty_buckets(window, &list_unread_nodes(&summary), is_empty);
            }
        }
        Ok((counts, has_deletion, summary))
    }

    /// The length of the unit in which the lines at `time` are counted and fetched.
    fn get_step(&self, time: Micros) -> Micros {
        self.skipped_lines
            .as_ref()
            .map_or(SECOND, |skipped_lines| skipped_lines.get_step(time))
    }

    /// Sends the lines that events have gained. Returns the less complete of `summary` and those of its requests.
    async fn fetch_growing_events(
        &mut self,
        mut summary: Summary,
        max_grown_count: usize,
    ) -> Result<Summary, Stop> {
        let mut seconds = self
            .growing_events
            .take_grown_seconds(&self.known_files, max_grown_count);
        seconds.extend(self.growing_events.take_due_seconds(get_current_time()));
        seconds.sort_unstable();
        seconds.dedup();
        for run in seconds.chunk_by(|previous, next| *next == previous + SECOND) {
            summary = select_worse(summary, self.fetch(run[0], run[run.len() - 1]).await?);
        }
        Ok(summary)
    }

    /// Sends the new lines of any time, by polling the minutes whose count has changed.
    async fn sweep(&mut self) -> Result<Summary, Stop> {
        self.returned_lines.begin_sweep();
        let window = Window {
            since: self.request.window.since,
            until: Micros::MAX,
        };
        let (counts, _, mut summary) = self.count_matches(window, MINUTE).await?;
        self.swept_byte_count = summary.stats.log_bytes_read + summary.stats.index_bytes_read;
        let lost_nodes = list_lost_nodes(&summary.coverage);
        self.known_files.remove_deleted_files(&summary);
        // A truncated count is lower in every minute, and is no reason to fetch them all again.
        if summary.status > Status::Partial && lost_nodes.is_empty() {
            return Ok(summary);
        }
        // Fetching a minute whose left-out lines are not counted would find no late line.
        let uncounted_end = (self.skipped_lines.as_ref())
            .filter(|skipped_lines| skipped_lines.retry_time > get_current_time())
            .map(|skipped_lines| skipped_lines.first_key.time.min(skipped_lines.start));
        for (minute, count) in counts {
            if self.runner.interrupt.is_cancelled() {
                return Ok(summary);
            }
            let window = get_bucket_window(minute, MINUTE);
            if uncounted_end < Some(window.until)
                && self.fetched_counts.has_changed(window, count, &lost_nodes)
            {
                summary = select_worse(summary, self.update_minute(window, false).await?);
            }
        }
        summary = self.fetch_reduced_minutes(summary).await?;
        summary = self.fetch_cancelled_lines(summary).await?;
        if self.runner.interrupt.is_cancelled() {
            return Ok(summary);
        }
        let now = get_current_time();
        if summary.status == Status::Complete || now - self.covered_time > OUTAGE_TIMEOUT {
            self.has_abandoned_gap |= summary.status != Status::Complete;
            self.covered_time = now;
            self.returned_lines.finish_sweep();
        }
        Ok(summary)
    }

    /// Sends the new lines of `minute`, as [`Self::poll`] does.
    async fn update_minute(&mut self, minute: Window, has_deletion: bool) -> Result<Summary, Stop> {
        match self.get_step(minute.since) {
            MINUTE => self.fetch(minute.since, minute.since).await,
            _ => self.poll(minute, has_deletion).await,
        }
    }

    /// A sweep that is abandoned after [`LAST_SWEEP_TIMEOUT`]. Returns `None` if it did not finish.
    async fn run_last_sweep(&mut self) -> Result<Option<Summary>, Stop> {
        let output = self.runner.output;
        let mut sweep = std::pin::pin!(async {
            // A node that has returned since the last poll has left-out lines too.
            let summary = self.sweep().await?;
            self.count_returned_nodes(&summary.coverage).await?;
            self.fetch_growing_events(summary, usize::MAX).await
        });
        let result = loop {
            match tokio::time::timeout(LAST_SWEEP_TIMEOUT, &mut sweep).await {
                Ok(result) => break result,
                // Lines that wait for a slow reader already count as returned.
                Err(_) if output.capacity() == 0 => {}
                Err(_) => return Ok(None),
            }
        };
        match result {
            Ok(summary) if summary.status <= Status::Partial => Ok(Some(summary)),
            Ok(_) | Err(Stop::Failed(_)) => Ok(None),
            Err(stop) => Err(stop),
        }
    }

    /// Gives `summary` the present coverage, and the status of `worst`, the least complete request since the last sweep.
    fn update_summary(&self, summary: &mut Summary, worst: &Summary) {
        summary.coverage.clone_from(&self.coverage);
        self.lost_content.amend_coverage(&mut summary.coverage);
        summary.status = worst.status.min(Status::Truncated);
        summary.reason.clone_from(&worst.reason);
        if !summary.coverage.list_failed_nodes().is_empty() {
            summary.status = summary.status.max(Status::Partial);
        }
    }

    /// Sends the new lines of `window`. Returns the summary of the least complete request. After a deletion in
    /// `window`, which `has_deletion` or a lower count shows, an equal count can hide a line, so all seconds are fetched.
    async fn poll(&mut self, window: Window, has_deletion: bool) -> Result<Summary, Stop> {
        let since = self.request.window.since;
        let window = Window {
            since: window.since.max(since),
            until: window.until.max(since),
        };
        let (counts, has_lower_count, mut summary) = self.count_matches(window, SECOND).await?;
        let lost_nodes = list_lost_nodes(&summary.coverage);
        let changed: Vec<_> = counts
            .into_iter()
            .filter(|&(second, count)| {
                has_deletion
                    || has_lower_count
                    || self.fetched_counts.has_changed(
                        get_bucket_window(second, SECOND),
                        count,
                        &lost_nodes,
                    )
            })
            .collect();
        let mut line_count = 0;
        let runs = changed.chunk_by(|(previous, count), (next, _)| {
            line_count += count;
            let continues = *next == previous + SECOND && line_count < FETCH_LINE_COUNT;
            line_count *= u64::from(continues);
            continues
        });
        for run in runs.collect::<Vec<_>>() {
            summary = select_worse(summary, self.fetch(run[0].0, run[run.len() - 1].0).await?);
        }
        Ok(summary)
    }

    /// Sends the new lines of the seconds or buckets from the one with `first_time` to the one with `last_time`.
    async fn fetch(&mut self, first_time: Micros, last_time: Micros) -> Result<Summary, Stop> {
        let start = floor_time(first_time, self.get_step(first_time));
        let last_step = self.get_step(last_time);
        let window = Window {
            since: start.max(self.request.window.since),
            until: floor_time(last_time, last_step) + last_step,
        };
        let operation = Operation::Search {
            filter: self.filter.to_owned(),
            context: 0,
        };
        let (records, summary) = self
            .runner
            .collect(self.build_request(operation, window))
            .await?;
        let mut lines = select_lines(records);
        if let Some(nodes) = &self.unsearched_nodes {
            lines.retain(|line| !nodes.may_leave_out(line));
        }
        remove_repeated_files(&mut lines, &summary.coverage);
        self.add_failed_nodes(window, &summary);
        self.lost_content.add_gaps(&summary.coverage);
        self.known_files.add_listings(&summary);
        let may_be_copy = |key: &_| self.known_files.may_be_edited_copy(key);
        self.returned_lines
            .move_to_edited_copies(&lines, may_be_copy, |key| {
                self.known_files.get_start_time(key)
            });
        let buckets = Window {
            since: start,
            ..window
        };
        self.fetched_counts.remove_counts(buckets, |_| true);
        self.add_fetched_counts(&lines);
        if let Some(skipped_lines) = &mut self.skipped_lines {
            let is_returned = |line: &Line| self.returned_lines.contains(line);
            skipped_lines.remove_from(
                &mut lines,
                buckets,
                &list_unread_nodes(&summary),
                &self.known_files,
                is_returned,
            );
        }
        let now = get_current_time();
        let complete_window = (summary.status <= Status::Partial).then_some(window);
        let lost_nodes = list_lost_nodes(&summary.coverage);
        self.growing_events
            .update(&lines, &self.known_files, complete_window, &lost_nodes, now);
        self.send_new_lines(lines, |_| now).await?;
        Ok(summary)
    }

    /// Records what the search of `window` with `summary` has failed to read.
    fn add_failed_nodes(&mut self, window: Window, summary: &Summary) {
        let failed_nodes = summary.coverage.list_failed_nodes();
        run_coverage::replace_window(&mut self.coverage, window, failed_nodes.iter().copied());
    }

    /// `lines` is newest first. `get_fragment_time` tells since when a line has lacked its newline.
    async fn send_new_lines(
        &mut self,
        lines: Vec<Line>,
        get_fragment_time: impl Fn(&Line) -> Micros,
    ) -> Result<(), Stop> {
        let now = get_current_time();
        let mut records = Vec::new();
        // One result has each file once, so an alias with lines in it is a clone.
        let fetched_files = foldhash::HashSet::from_iter(lines.iter().map(get_file_key));
        for line in lines.into_iter().rev() {
            let aliases = self.known_files.list_aliases(&get_file_key(&line));
            for alias in aliases.filter(|alias| !fetched_files.contains(*alias)) {
                self.returned_lines.copy_from_alias(&line, alias);
            }
            let fragment_time = get_fragment_time(&line);
            if let Some(new_text) = self.returned_lines.take_new_text(line, fragment_time, now) {
                self.returned_count += u64::from(new_text.is_new_event);
                self.returned_count = self.returned_count.saturating_sub(new_text.absorbed_count);
                let nodes = new_text.lines.iter().map(|line| line.key.node.to_string());
                self.returned_nodes.extend(nodes);
                records.extend(new_text.lines.into_iter().map(Record::Line));
            }
        }
        self.runner.send(records).await
    }

    fn add_fetched_counts(&mut self, lines: &[Line]) {
        for line in lines {
            let bucket = floor_time(line.key.time, self.get_step(line.key.time));
            self.fetched_counts
                .add_count((bucket, Some(line.key.node.to_string())), 1);
        }
    }

    fn finish(self, mut summary: Summary) -> Summary {
        let mut total = self.returned_count;
        if let Some(skipped_lines) = &self.skipped_lines {
            total += skipped_lines.line_count;
            summary.count.exact = skipped_lines.uncounted_nodes.is_empty()
                && !skipped_lines
                    .counted_lengths
                    .has_repeated_file(&self.known_files);
            if let Some(cause) = &skipped_lines.failure {
                summary.status = Status::Truncated;
                summary.reason = Some(format!(
                    "late lines may be missing, since those that --limit left out could not be counted: {cause}"
                ));
            }
        } else {
            summary.count.exact = true;
        }
        summary.count.total = summary.count.total.max(total);
        summary.count.certain = summary.count.total;
        summary.returned = self.returned_count;
        run_coverage::mark_returned_nodes(&mut summary.coverage, &self.returned_nodes);
        if self.has_abandoned_gap {
            summary.status = summary.status.max(Status::Partial);
            summary
                .notices
                .push("coverage was incomplete for over an hour, so lines that were written late may have been skipped".into());
        }
        summary.count.exact &= summary.status == Status::Complete;
        summary
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_sweep_that_reads_much_delays_the_next() {
        let intervals = [100_000, 1 << 30].map(|bytes| compute_sweep_interval(4 * SECOND, bytes));
        assert_eq!(intervals, [MIN_SWEEP_INTERVAL, 80 * SECOND]);
    }

    #[test]
    fn lines_that_are_lost_in_the_first_fetch_are_not_left_out() {
        let results = [None, Some(100), Some(20)].map(|limit| has_left_out_lines(limit, 20, 300));
        assert_eq!(results, [false, false, true]);
    }
}
