//! Counts over time, one character per bucket.

use super::style::{ACCENT, DIM, Terminal, format_count};
use insitu_model::aggregate::{AggregateSpec, DistinctCount, Row};
use insitu_model::record::Summary;
use insitu_model::request::Request;
use insitu_query::Micros;
use insitu_query::time::{DAY, HOUR, Window, choose_step, format_duration};
use std::collections::BTreeSet;

const MAX_COLUMNS: i64 = 60;
const HISTOGRAM_HEIGHT: usize = 3;
const BLOCKS: [char; 9] = [' ', '▁', '▂', '▃', '▄', '▅', '▆', '▇', '█'];
const BAR_ENDS: [&str; 8] = ["", "▏", "▎", "▍", "▌", "▋", "▊", "▉"];
const BAR_WIDTH: usize = 30;
pub const PARTIAL_LEGEND: &str =
    "? a node is missing or partial, or a log was deleted, so the count may be too low";
/// Marks a bucket that the window covers only in part.
pub const CLIPPED_MARK: char = '~';
pub const CLIPPED_LEGEND: &str = "~ the window covers only part of the bucket";

/// Consecutive time buckets.
#[derive(Clone, Copy)]
pub struct Axis {
    pub start: Micros,
    pub step: Micros,
    pub bucket_count: usize,
    /// What the query has searched.
    window: Window,
    /// How far daylight saving can move the start of a row's bucket from its multiple of `step`.
    tolerance: Micros,
}

impl Axis {
    /// The window's buckets of `step`, or only those from the first to the last of `rows` if the window has more
    /// than `max_bucket_count` and is mostly empty. A window without a lower bound starts at the first row.
    pub fn new(
        step: Micros,
        rows: &[Row],
        summary: &Summary,
        max_bucket_count: i64,
    ) -> Option<Axis> {
        let times = || rows.iter().filter_map(|row| row.time);
        let (first, last) = (times().min()?, times().max()?);
        let since = Some(summary.coverage.window.since)
            .filter(|&since| since > 0)
            .unwrap_or(first)
            .min(first);
        let until = summary.coverage.get_end().unwrap_or(last).max(last + 1);
        let is_sparse =
            (until - since) / step > max_bucket_count && (until - since) / 10 > last - first;
        let (since, until) = if is_sparse {
            (first, last + 1)
        } else {
            (since, until)
        };
        // Buckets are aligned to the zone of the client that ran the query, which only the rows show.
        let is_shifted = step % DAY == 0 || times().any(|time| (time - first) % step != 0);
        let tolerance = if is_shifted {
            (step / 2).min(2 * HOUR)
        } else {
            0
        };
        let count_buckets = |duration: Micros| (duration - tolerance).max(0) / step;
        let start = first - count_buckets(first - since + step - 1) * step;
        Some(Axis {
            start,
            step,
            bucket_count: ((last + tolerance - start) / step + count_buckets(until - 1 - last) + 1)
                as usize,
            window: Window {
                since: summary.coverage.window.since,
                until: summary.coverage.get_end().unwrap_or(Micros::MAX),
            },
            tolerance,
        })
    }

    /// The index of the bucket that has the row at `time`.
    pub fn get_index(self, time: Micros) -> usize {
        ((time + self.tolerance - self.start) / self.step) as usize
    }

    /// The buckets that none of `rows` is in.
    pub fn list_empty_buckets(self, rows: &[Row], spec: &AggregateSpec) -> Vec<Window> {
        let times = rows.iter().filter_map(|row| row.time);
        // A saved result does not have its zone.
        if spec.utc_offsets.is_empty() {
            let used = BTreeSet::from_iter(times.map(|time| self.get_index(time)));
            let empty = (0..self.bucket_count).filter(|bucket| !used.contains(bucket));
            return Vec::from_iter(empty.map(|bucket| Window {
                since: self.get_time(bucket),
                until: self.get_time(bucket + 1),
            }));
        }
        let used = BTreeSet::from_iter(times);
        let since = (self.start + self.tolerance).max(self.window.since);
        let until = (self.get_time(self.bucket_count) - self.tolerance).min(self.window.until);
        let find_next = |bucket: &Window| spec.get_bucket_window(bucket.until);
        std::iter::successors(spec.get_bucket_window(since), find_next)
            .take_while(|bucket| bucket.since < until)
            .filter(|bucket| !used.contains(&bucket.since))
            .collect()
    }

    /// A row without matches for the bucket `range`.
    pub fn create_empty_row(self, range: Window, spec: &AggregateSpec) -> Row {
        Row {
            time: Some(range.since),
            share_count: spec.share.as_ref().map(|_| 0),
            distinct: spec.distinct.as_ref().map(|_| DistinctCount::ZERO),
            covered: Some(range.intersect(self.window)).filter(|covered| *covered != range),
            ..Row::default()
        }
    }

    /// Whether the window covers only part of `bucket`.
    fn is_clipped(self, bucket: usize) -> bool {
        self.get_time(bucket) + self.tolerance < self.window.since
            || self.get_time(bucket + 1) - self.tolerance > self.window.until
    }

    /// Whether the window covers only part of the first or the last bucket.
    pub fn has_clipped_bucket(self) -> bool {
        self.is_clipped(0) || self.is_clipped(self.bucket_count - 1)
    }

    /// A `?` under each partial bucket, a [`CLIPPED_MARK`] under each clipped one, and `fill` under the others.
    pub fn draw_marks(self, buckets: &[(u64, bool)], fill: char) -> String {
        let draw_mark = |(index, (_, is_partial)): (usize, &(u64, bool))| match is_partial {
            true => '?',
            false if self.is_clipped(index) => CLIPPED_MARK,
            false => fill,
        };
        buckets.iter().enumerate().map(draw_mark).collect()
    }

    pub fn get_time(self, bucket: usize) -> Micros {
        self.start + self.step * bucket as Micros
    }

    /// The same range in at most about [`MAX_COLUMNS`] buckets, each a whole number of the present ones.
    pub fn fit_columns(self) -> Axis {
        if self.bucket_count as i64 <= MAX_COLUMNS + 1 {
            return self;
        }
        let duration = self.step * (self.bucket_count as Micros - 1);
        let step = (choose_step(duration, MAX_COLUMNS) + self.step - 1) / self.step * self.step;
        let start = self.start - (self.start - self.start.rem_euclid(self.step)).rem_euclid(step);
        Axis {
            start,
            step,
            bucket_count: ((self.start + duration - start) / step + 1) as usize,
            ..self
        }
    }

    /// The count of each bucket, and whether it is partial.
    pub fn sum_rows(self, rows: &[Row]) -> Vec<(u64, bool)> {
        let mut buckets = vec![(0, false); self.bucket_count];
        for row in rows {
            let index = row.time.map(|time| self.get_index(time));
            if let Some((count, is_partial)) = index.and_then(|index| buckets.get_mut(index)) {
                *count = row.count.saturating_add(*count);
                *is_partial |= row.is_partial;
            }
        }
        buckets
    }

    pub fn describe(self, terminal: &Terminal) -> String {
        let (start, end) = (
            terminal.format_time(self.start, 0),
            terminal.format_time(self.get_time(self.bucket_count), 0),
        );
        format!(
            "{start} to {}, {} per column",
            shorten_end(&start, &end),
            format_duration(self.step)
        )
    }
}

/// `end` without its date if `start` has the same.
pub fn shorten_end<'a>(start: &str, end: &'a str) -> &'a str {
    end.split_once(' ')
        .filter(|(date, _)| start.starts_with(date))
        .map_or(end, |(_, time)| time)
}

/// The length of a bar in eighths of a character, where `max_count` fills `length` characters. It is 0 only for 0.
fn measure_bar(count: u64, max_count: u64, length: usize) -> usize {
    (count as f64 / max_count.max(1) as f64 * (8 * length) as f64).ceil() as usize
}

pub fn draw_horizontal_bar(count: u64, max_count: u64) -> String {
    let eighths = measure_bar(count, max_count, BAR_WIDTH);
    "█".repeat(eighths / 8) + BAR_ENDS[eighths % 8]
}

/// Line `line_index`, from the bottom, of a bar chart that is `height` lines high.
pub fn draw_bars(
    buckets: &[(u64, bool)],
    max_count: u64,
    line_index: usize,
    height: usize,
) -> String {
    let draw_bar = |(count, _): &(u64, bool)| {
        BLOCKS[measure_bar(*count, max_count, height)
            .saturating_sub(8 * line_index)
            .min(8)]
    };
    buckets.iter().map(draw_bar).collect()
}

pub fn describe_first_seen(terminal: &Terminal, summary: &Summary) -> Option<String> {
    summary
        .first_seen
        .map(|time| format!("first seen {}", terminal.format_time(time, 3)))
}

/// The small histogram below the traces.
pub fn format_histogram(
    terminal: &Terminal,
    request: &Request,
    rows: &[Row],
    summary: &Summary,
) -> String {
    let step = request
        .operation
        .get_aggregate()
        .and_then(|spec| spec.step)
        .filter(|_| summary.count.total > 0);
    let mut lines = Vec::new();
    let axis = step
        .and_then(|step| Axis::new(step, rows, summary, 720))
        .map(Axis::fit_columns);
    if let Some(axis) = axis.filter(|axis| axis.bucket_count > 1 && summary.count.total > 1) {
        let buckets = axis.sum_rows(rows);
        let max_count = buckets.iter().map(|(count, _)| *count).max().unwrap_or(0);
        let label = format_count(max_count);
        for line_index in (0..HISTOGRAM_HEIGHT).rev() {
            let bars = draw_bars(&buckets, max_count, line_index, HISTOGRAM_HEIGHT);
            let tick = if line_index + 1 == HISTOGRAM_HEIGHT {
                label.as_str()
            } else {
                ""
            };
            lines.push(format!(
                "{tick:>0$} │{1}",
                label.len(),
                terminal.paint(ACCENT, bars.trim_end())
            ));
        }
        lines.push(format!(
            "{:>1$} └{2}",
            0,
            label.len(),
            axis.draw_marks(&buckets, '─')
        ));
        lines.push(format!(
            "{:1$}  {2}",
            "",
            label.len(),
            terminal.paint(DIM, axis.describe(terminal))
        ));
        lines.extend(
            axis.has_clipped_bucket()
                .then(|| terminal.paint(DIM, CLIPPED_LEGEND).to_string()),
        );
        lines.extend(
            buckets
                .iter()
                .any(|(_, is_partial)| *is_partial)
                .then(|| PARTIAL_LEGEND.to_owned()),
        );
    }
    lines.extend(describe_first_seen(terminal, summary));
    lines.into_iter().map(|line| line + "\n").collect()
}
