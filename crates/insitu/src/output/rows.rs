//! The rows of an aggregate as a table.

use super::chart::{
    Axis, CLIPPED_LEGEND, CLIPPED_MARK, PARTIAL_LEGEND, describe_first_seen, draw_bars,
    draw_horizontal_bar,
};
use super::style::{Terminal, escape_text, format_count, format_number, truncate_text};
use super::table::{Align, Table};
use insitu_model::aggregate::{
    AggregateSpec, GroupBy, Measures, Row, ValueSummary, compute_fraction,
};
use insitu_model::record::Summary;
use insitu_model::request::{Operation, Request};
use insitu_query::Micros;
use insitu_query::time::{SECOND, format_utc};

const MAX_VALUE_WIDTH: usize = 100;
/// Empty buckets get a row unless the table would be longer than this.
const MAX_FILLED_ROWS: usize = 2_000;
const PREVIOUS_LEGEND: &str = "? before `previous`: a node is missing from the earlier period, or a log does not reach back to it";
const VALUE_COLUMNS: [&str; 7] = ["min", "p50", "p90", "p95", "p99", "max", "sum"];

fn list_values(value: &ValueSummary) -> [f64; VALUE_COLUMNS.len()] {
    [
        value.min, value.p50, value.p90, value.p95, value.p99, value.max, value.sum,
    ]
}

fn format_group(row: &Row) -> Vec<String> {
    let format_value =
        |value: &str| truncate_text(&escape_text(value), MAX_VALUE_WIDTH).into_owned();
    row.group
        .iter()
        .map(|value| value.as_deref().map_or("(absent)".to_owned(), format_value))
        .collect()
}

pub fn format_rows(
    terminal: &Terminal,
    request: &Request,
    rows: &[Row],
    summary: &Summary,
) -> String {
    let Some(spec) = request.operation.get_aggregate() else {
        return String::new();
    };
    let names = list_headings(request);
    let axis = spec
        .step
        .and_then(|step| Axis::new(step, rows, summary, 200));
    let mut text = match axis {
        Some(axis) if !names.is_empty() && has_only_counts(spec) && spec.distinct.is_none() => {
            format_sparklines(terminal, &names, rows, axis)
        }
        Some(axis)
            if names.is_empty()
                && spec.offset.is_none()
                && axis.bucket_count <= MAX_FILLED_ROWS =>
        {
            format_table(
                terminal,
                &names,
                &fill_buckets(rows, axis, spec),
                spec.step,
                None,
            )
        }
        _ => format_table(
            terminal,
            &names,
            rows,
            spec.step,
            has_shares(spec).then_some(summary.count.total),
        ),
    };
    let legend = rows
        .iter()
        .any(|row| row.is_partial)
        .then(|| PARTIAL_LEGEND.to_owned());
    let previous_legend = (rows.iter().flat_map(|row| &row.previous))
        .any(|previous| previous.is_partial)
        .then(|| PREVIOUS_LEGEND.to_owned());
    let has_values = rows.iter().any(|row| row.value.is_some());
    let missing_value = spec
        .value
        .as_ref()
        .filter(|_| summary.count.total > 0 && !has_values);
    let warning = missing_value.map(|name| match request.operation {
        Operation::Traces { .. } => "each trace has one event, which states no duration".into(),
        _ => format!("no matching event has a number in `{}`", escape_text(name)),
    });
    let is_pattern = matches!(request.operation, Operation::Traces { .. });
    let first_seen = describe_first_seen(terminal, summary).filter(|_| is_pattern);
    text.extend(
        [legend, previous_legend, warning, first_seen]
            .into_iter()
            .flatten()
            .map(|line| line + "\n"),
    );
    text
}

/// The table of `rows` whose summary, and so whose step and total, are unknown.
pub fn format_cut_rows(terminal: &Terminal, request: &Request, rows: &[Row]) -> String {
    let step = rows.iter().any(|row| row.time.is_some()).then_some(1);
    format_table(terminal, &list_headings(request), rows, step, None)
}

/// Whether each row shows its share of the total count.
pub(super) fn has_shares(spec: &AggregateSpec) -> bool {
    spec.step.is_none() && has_only_counts(spec) && spec.by != GroupBy::Nothing
}

fn has_only_counts(spec: &AggregateSpec) -> bool {
    spec.value.is_none() && spec.share.is_none() && spec.offset.is_none()
}

/// Keeps a fraction that is not 0 from being shown as 0.
fn format_share(measures: &Measures) -> String {
    let fraction = (measures.share_count).and_then(|part| compute_fraction(part, measures.count));
    match fraction.map(|fraction| 100.0 * fraction) {
        Some(percent) if percent > 0.0 && percent < 0.01 => "<0.01%".to_owned(),
        Some(percent) => format!("{percent:.2}%"),
        None => "-".to_owned(),
    }
}

/// The count of `previous`, and the change from it to `count`.
fn format_change(count: u64, previous: &Measures) -> [String; 2] {
    let mark = if previous.is_partial { "? " } else { "" };
    let change = match compute_fraction(count, previous.count) {
        Some(ratio) => format!("{:+.0}%", 100.0 * (ratio - 1.0)),
        None => "-".to_owned(),
    };
    [format!("{mark}{}", format_count(previous.count)), change]
}

fn list_headings(request: &Request) -> Vec<String> {
    let names = request.operation.get_group_names();
    Vec::from_iter(names.iter().map(|name| escape_text(name).into()))
}

fn fill_buckets(rows: &[Row], axis: Axis, spec: &AggregateSpec) -> Vec<Row> {
    let buckets = axis.list_empty_buckets(rows, spec).into_iter();
    let mut filled = Vec::from_iter(buckets.map(|bucket| axis.create_empty_row(bucket, spec)));
    filled.extend_from_slice(rows);
    filled.sort_by_key(|row| row.time);
    filled
}

/// With `total`, each row shows its share of that.
fn format_table(
    terminal: &Terminal,
    names: &[String],
    rows: &[Row],
    step: Option<Micros>,
    total: Option<u64>,
) -> String {
    let has_values = rows.iter().any(|row| row.value.is_some());
    let has_share = rows.iter().any(|row| row.share_count.is_some());
    let previous_rows = || rows.iter().flat_map(|row| &row.previous);
    let has_previous = previous_rows().next().is_some();
    let has_previous_values = previous_rows().any(|previous| previous.value.is_some());
    let mut columns: Vec<_> = names
        .iter()
        .map(|name| (name.as_str(), Align::Left))
        .collect();
    columns.extend(step.map(|_| ("time", Align::Left)));
    columns.push(("count", Align::Right));
    columns.extend(total.map(|_| ("share", Align::Right)));
    let has_distinct = rows.iter().any(|row| row.distinct.is_some());
    let optional_columns = [
        ("previous", has_previous),
        ("change", has_previous),
        ("matching", has_share),
        ("share", has_share),
        ("previous share", has_share && has_previous),
        ("distinct", has_distinct),
        ("previous distinct", has_distinct && has_previous),
        ("previous p50", has_previous_values),
        ("previous p99", has_previous_values),
    ];
    let shown_columns = optional_columns
        .into_iter()
        .filter(|(_, is_shown)| *is_shown);
    columns.extend(shown_columns.map(|(name, _)| (name, Align::Right)));
    let count_values = |row: &Row| row.value.as_ref().map_or(0, |value| value.count);
    let has_value_counts = has_values && rows.iter().any(|row| count_values(row) != row.count);
    columns.extend(has_value_counts.then_some(("with value", Align::Right)));
    columns.extend(
        VALUE_COLUMNS
            .iter()
            .filter(|_| has_values)
            .map(|name| (*name, Align::Right)),
    );
    columns.push(("", Align::Left));
    let mut table = Table::new(columns);
    let max_count = rows.iter().map(|row| row.count).max().unwrap_or(0).max(1);
    let decimal_count = if step.is_some_and(|step| step % SECOND != 0) {
        3
    } else {
        0
    };
    for row in rows {
        let mut cells = format_group(row);
        cells.extend(
            row.time
                .map(|time| terminal.format_time(time, decimal_count)),
        );
        let marks = [
            row.is_partial.then_some('?'),
            row.covered.map(|_| CLIPPED_MARK),
        ];
        let marks = marks.into_iter().flatten().flat_map(|mark| [mark, ' ']);
        cells.push(String::from_iter(marks) + &format_count(row.count));
        cells.extend(
            total.map(|total| format!("{:.1}%", 100.0 * row.count as f64 / total.max(1) as f64)),
        );
        let previous = row.previous.as_deref();
        cells.extend(
            previous
                .into_iter()
                .flat_map(|previous| format_change(row.count, previous)),
        );
        if let Some(share_count) = row.share_count {
            cells.extend([format_count(share_count), format_share(&row.get_measures())]);
            cells.extend(previous.map(format_share));
        }
        let distinct_counts = [
            row.distinct,
            previous.and_then(|previous| previous.distinct),
        ];
        cells.extend(distinct_counts.into_iter().flatten().map(|distinct| {
            let mark = if distinct.is_exact { "" } else { "≈" };
            format!("{mark}{}", format_count(distinct.count))
        }));
        if has_previous_values {
            let value = previous.and_then(|previous| previous.value);
            let percentiles = value.map(|value| [value.p50, value.p99].map(format_number));
            cells.extend(percentiles.unwrap_or_default());
        }
        cells.extend(has_value_counts.then(|| format_count(count_values(row))));
        if has_values {
            cells.extend(row.value.iter().flat_map(list_values).map(format_number));
        } else if rows.len() > 1 {
            cells.push(draw_horizontal_bar(row.count, max_count));
        }
        table.add_row(cells);
    }
    table.format(terminal) + &format_clipped_legend(rows.iter().any(|row| row.covered.is_some()))
}

fn format_clipped_legend(has_clipped_bucket: bool) -> String {
    if has_clipped_bucket {
        format!("{CLIPPED_LEGEND}\n")
    } else {
        String::new()
    }
}

/// One line per group, each scaled to its own peak.
fn format_sparklines(terminal: &Terminal, names: &[String], rows: &[Row], axis: Axis) -> String {
    let axis = axis.fit_columns();
    let heading = axis.describe(terminal);
    let columns = [
        ("count", Align::Right),
        ("peak", Align::Right),
        (heading.as_str(), Align::Left),
    ];
    let mut table = Table::new(
        names
            .iter()
            .map(|name| (name.as_str(), Align::Left))
            .chain(columns),
    );
    for group in rows.chunk_by(|left, right| left.group == right.group) {
        let buckets = axis.sum_rows(group);
        let counts = || buckets.iter().map(|(count, _)| *count);
        let peak = counts().max().unwrap_or(0);
        let mut cells = format_group(&group[0]);
        cells.extend([
            format_count(counts().sum()),
            format_count(peak),
            format!("│{}│", draw_bars(&buckets, peak, 0, 1)),
        ]);
        table.add_row(cells);
    }
    if axis.has_clipped_bucket() || rows.iter().any(|row| row.is_partial) {
        let mut cells = vec![String::new(); names.len() + 2];
        cells.push(format!(" {}", axis.draw_marks(&axis.sum_rows(rows), ' ')));
        table.add_row(cells);
    }
    table.format(terminal) + &format_clipped_legend(axis.has_clipped_bucket())
}

/// Tab-separated values without a header: the group, the time, the count, the share's count, the earlier period's two
/// counts, the distinct count, and the statistics of a value.
pub fn format_tsv(rows: &[Row]) -> String {
    let format_row = |row: &Row| {
        let mut cells: Vec<String> = row
            .group
            .iter()
            .map(|value| escape_text(value.as_deref().unwrap_or("")).into())
            .collect();
        cells.extend(row.time.map(|time| format_utc(time).to_string()));
        let previous = row.previous.as_deref();
        let counts = [
            Some(row.count),
            row.share_count,
            previous.map(|previous| previous.count),
            previous.and_then(|previous| previous.share_count),
        ];
        cells.extend(counts.iter().flatten().map(u64::to_string));
        cells.extend(row.distinct.map(|distinct| distinct.count.to_string()));
        cells.extend(
            row.value
                .iter()
                .flat_map(list_values)
                .map(|value| value.to_string()),
        );
        cells.join("\t") + "\n"
    };
    rows.iter().map(format_row).collect()
}
