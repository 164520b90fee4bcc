//! The rows of a finished aggregate.

use super::{ABSENT_LENGTH, Aggregate, AggregateSpec, Cell, DistinctCount, GroupBy, ValueSummary};
use crate::coverage::Coverage;
use foldhash::HashMap;
use insitu_query::Micros;
use insitu_query::time::{Window, format_utc};
use serde::{Deserialize, Serialize};

/// The limit on the rows of empty buckets that are partial, and on those of the other empty buckets.
const MAX_EMPTY_ROWS: usize = 20_000;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Row {
    /// The start of the bucket, with a `step`.
    pub time: Option<Micros>,
    /// One value per field, and `None` where it is absent. A byte that is not UTF-8 is written as `\xfc`.
    pub group: Vec<Option<String>>,
    pub count: u64,
    pub value: Option<ValueSummary>,
    /// Set with [`AggregateSpec::distinct`].
    pub distinct: Option<DistinctCount>,
    /// A gap in the coverage overlaps the row's time, so `count` may be too low.
    pub is_partial: bool,
    /// The part of the bucket that lies in the window, unless that is all of it. It is empty after the end of the coverage.
    pub covered: Option<Window>,
    /// Set with [`AggregateSpec::share`].
    pub share_count: Option<u64>,
    /// Those of the row's group and bucket, [`AggregateSpec::offset`] earlier. They are also partial before a log's start.
    pub previous: Option<Box<Measures>>,
}

/// What a [`Row`] has of one period.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Measures {
    pub count: u64,
    pub value: Option<ValueSummary>,
    pub distinct: Option<DistinctCount>,
    pub share_count: Option<u64>,
    pub is_partial: bool,
}

/// `None` if `total` is 0.
pub fn compute_fraction(part: u64, total: u64) -> Option<f64> {
    (total > 0).then(|| part as f64 / total as f64)
}

impl Row {
    pub fn get_measures(&self) -> Measures {
        Measures {
            count: self.count,
            value: self.value,
            distinct: self.distinct,
            share_count: self.share_count,
            is_partial: self.is_partial,
        }
    }

    /// The value of [`Row::covered`] for `bucket`, in a result that covers `window`.
    pub fn find_covered_part(bucket: Window, window: Window) -> Option<Window> {
        if window.until > Micros::MIN && bucket.since >= window.until {
            return Some(Window {
                until: bucket.since,
                ..bucket
            });
        }
        Some(bucket.intersect(window))
            .filter(|covered| *covered != bucket && covered.since < covered.until)
    }

    /// Whether the row only fills a series. Text output draws its own axis.
    pub fn is_empty_bucket(&self) -> bool {
        self.time.is_some() && self.count == 0 && !self.is_partial && self.previous.is_none()
    }
}

/// The cells of one group, each with the start of its bucket.
pub(super) struct Group<'a> {
    pub key: &'a [u8],
    pub total: u128,
    rank: f64,
    cells: Vec<(Micros, &'a Cell)>,
}

pub(super) fn split_values(mut key: &[u8]) -> impl Iterator<Item = Option<&[u8]>> {
    std::iter::from_fn(move || {
        let (length, rest) = key.split_first_chunk()?;
        let length = Some(u16::from_le_bytes(*length)).filter(|length| *length != ABSENT_LENGTH);
        let (value, rest) = rest.split_at_checked(length.unwrap_or(0).into())?;
        key = rest;
        Some(length.map(|_| value))
    })
}

/// Ends a group with an escaped byte if another group has the text of that escape.
pub const BYTES_MARK: &str = " (not UTF-8)";

pub(crate) fn escape_invalid_bytes(value: &[u8]) -> String {
    (value.utf8_chunks()).fold(String::new(), |text, chunk| {
        text + chunk.valid() + &chunk.invalid().escape_ascii().to_string()
    })
}

/// The first `limit` buckets, newest first, that one of the ascending `ranges` overlaps within `window`.
fn list_buckets(
    spec: &AggregateSpec,
    ranges: &[Window],
    window: Window,
    limit: usize,
) -> Vec<Micros> {
    let buckets = ranges.iter().rev().flat_map(|range| {
        let since = range.since.max(window.since);
        let find_bucket_before =
            move |end: Micros| (end > since).then(|| spec.get_bucket(end - 1)).flatten();
        std::iter::successors(
            find_bucket_before(range.until.min(window.until)),
            move |end| find_bucket_before(*end),
        )
    });
    buckets.take(limit).collect()
}

impl Aggregate {
    pub(super) fn list_top_groups(&self, spec: &AggregateSpec) -> Vec<Group<'_>> {
        let mut cells: HashMap<&[u8], Vec<(Micros, &Cell)>> = HashMap::default();
        for (key, cell) in &self.cells {
            if let Some((bucket, group)) = key.split_first_chunk() {
                cells
                    .entry(group)
                    .or_insert_with(|| Vec::with_capacity(1))
                    .push((Micros::from_le_bytes(*bucket), cell));
            }
        }
        if spec.by == GroupBy::Nothing {
            cells.entry(&[]).or_default();
        }
        let groups = cells.into_iter().map(|(key, cells)| Group {
            key,
            rank: spec.sort.compute_rank(cells.iter().map(|(_, cell)| *cell)),
            total: cells.iter().map(|(_, cell)| u128::from(cell.count)).sum(),
            cells,
        });
        let mut groups: Vec<Group<'_>> = groups.collect();
        let compare_groups = |left: &Group<'_>, right: &Group<'_>| {
            (right.rank.total_cmp(&left.rank))
                .then(right.total.cmp(&left.total))
                .then_with(|| split_values(left.key).cmp(split_values(right.key)))
        };
        if let Some(top) = spec
            .top
            .map(|top| top as usize)
            .filter(|top| *top < groups.len())
        {
            groups.select_nth_unstable_by(top, compare_groups);
            groups.truncate(top);
        }
        groups.sort_unstable_by(compare_groups);
        groups
    }

    /// The result rows: the groups in the order of `spec.sort`, and each group's buckets oldest first. Those whose time a
    /// gap of `coverage` overlaps are marked partial. An empty bucket has a row if it is partial, or if there are no groups
    /// and the window has a lower bound.
    pub fn into_rows(self, spec: &AggregateSpec, coverage: &Coverage) -> Vec<Row> {
        self.list_rows(spec, coverage).0
    }

    /// Like [`Aggregate::into_rows`], with a notice if the limit on empty rows leaves some out.
    pub fn list_rows(
        &self,
        spec: &AggregateSpec,
        coverage: &Coverage,
    ) -> (Vec<Row>, Option<String>) {
        let groups = self.list_top_groups(spec);
        let gaps = coverage.get_uncovered_windows();
        let window = Window {
            since: coverage.window.since,
            until: coverage.get_end().unwrap_or(Micros::MIN),
        };
        // A window without a lower bound is reported to start at the epoch.
        let reported_window = match window.since {
            Micros::MIN => Window { since: 0, ..window },
            _ => window,
        };
        let max_bucket_count = MAX_EMPTY_ROWS / groups.len().max(1);
        let mut gap_buckets = list_buckets(spec, &gaps, reported_window, max_bucket_count + 1);
        let mut notice = (gap_buckets.len() > max_bucket_count && !groups.is_empty()).then(|| {
            let last_bucket = format_utc(gap_buckets.remove(max_bucket_count));
            format!("over {MAX_EMPTY_ROWS} empty rows are partial: a bucket up to {last_bucket} that has no row may not be empty")
        });
        let mut filled_buckets = gap_buckets;
        if spec.by == GroupBy::Nothing && window.since > Micros::MIN {
            let buckets = list_buckets(spec, &[window], window, MAX_EMPTY_ROWS + 1);
            match buckets.len() > MAX_EMPTY_ROWS {
                true => {
                    notice.get_or_insert(format!("the window has over {MAX_EMPTY_ROWS} buckets, so an empty one has a row only if it is partial"));
                }
                false => filled_buckets.extend(buckets),
            }
        }
        let values = groups
            .iter()
            .flat_map(|group| split_values(group.key))
            .flatten();
        let texts_with_backslash = std::collections::HashSet::<&[u8]>::from_iter(
            values.filter(|value| value.contains(&b'\\')),
        );
        let format_value = |value: &[u8]| {
            let name = escape_invalid_bytes(value);
            match name.len() != value.len() && texts_with_backslash.contains(name.as_bytes()) {
                true => name + BYTES_MARK,
                false => name,
            }
        };
        let empty_cell = Cell::default();
        let mut rows = Vec::with_capacity(groups.iter().map(|group| group.cells.len()).sum());
        for Group { key, mut cells, .. } in groups {
            cells.extend(filled_buckets.iter().map(|bucket| (*bucket, &empty_cell)));
            if cells.is_empty() && spec.step.is_none() {
                cells.push((0, &empty_cell));
            }
            cells.sort_by_key(|(bucket, _)| *bucket);
            cells.dedup_by_key(|(bucket, _)| *bucket);
            rows.extend(cells.into_iter().map(|(bucket, cell)| {
                let range = spec.get_bucket_window(bucket);
                Row {
                    time: range.map(|range| range.since),
                    group: split_values(key)
                        .map(|value| value.map(format_value))
                        .collect(),
                    count: cell.count,
                    value: cell.sketch.as_ref().map(|sketch| sketch.summarize()),
                    distinct: spec.distinct.as_ref().map(|_| match &cell.distinct {
                        Some(sketch) => sketch.count_values(),
                        None => DistinctCount::ZERO,
                    }),
                    covered: range.and_then(|range| Row::find_covered_part(range, window)),
                    share_count: spec.share.as_ref().map(|_| cell.share_count),
                    previous: None,
                    is_partial: gaps
                        .iter()
                        .any(|gap| gap.overlaps(range.unwrap_or(Window::ALL))),
                }
            }));
        }
        (rows, notice)
    }
}
