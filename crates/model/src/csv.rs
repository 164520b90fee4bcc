//! Records as the comma-separated values that the CLI and the HTTP API write. docs/reference/cli.md has the columns.

use crate::aggregate::{
    AggregateSpec, Measures, Row, ValueSummary, compute_fraction, escape_invalid_bytes,
};
use crate::causes::Analysis;
use crate::record::{Line, Record};
use crate::request::{Operation, Request};
use insitu_query::Level;
use insitu_query::time::format_utc;
use std::io::{self, Write};

const LINE_COLUMNS: [&str; 7] = [
    "time", "node", "service", "level", "trace_id", "path", "text",
];
const TEMPLATE_COLUMNS: [&str; 7] = [
    "template",
    "count",
    "level",
    "services",
    "first_seen",
    "last_seen",
    "possibly_old",
];
const DIFFERENCE_COLUMNS: [&str; 5] = ["field", "value", "share", "baseline_share", "score"];
const EDGE_COLUMNS: [&str; 6] = [
    "caller",
    "callee",
    "count",
    "error_count",
    "inferred_count",
    "estimated",
];
const VALUE_COLUMNS: [&str; 8] = [
    "value_count",
    "sum",
    "min",
    "max",
    "p50",
    "p90",
    "p95",
    "p99",
];

/// The table of one result.
pub struct CsvTable {
    request: Request,
    has_written_header: bool,
}

impl CsvTable {
    pub fn new(request: &Request) -> Result<CsvTable, &'static str> {
        match request.operation {
            Operation::Status | Operation::ListQueries | Operation::Cancel { .. } => {
                Err("--output csv is for events and aggregates; use --output ndjson")
            }
            _ => Ok(CsvTable {
                request: request.clone(),
                has_written_header: false,
            }),
        }
    }

    /// Writes the rows of `records`, after the header if they are the first of the result.
    pub fn write_records(&mut self, records: &[Record], output: impl Write) -> io::Result<()> {
        let mut writer = csv::WriterBuilder::new().flexible(true).from_writer(output);
        let mut write_row =
            |cells: Vec<String>| writer.write_record(cells.into_iter().map(escape_formula));
        for record in records {
            if !matches!(record, Record::Progress(_))
                && !std::mem::replace(&mut self.has_written_header, true)
            {
                write_row(self.list_columns())?;
            }
            match (record, self.request.operation.get_aggregate()) {
                (Record::Row(row), Some(spec)) => write_row(list_row_cells(row, spec))?,
                (Record::Line(line), None) => {
                    write_row(self.list_line_cells(line, line.content.get_trace_id()))?
                }
                (Record::Trace(trace), None) => {
                    for line in &trace.events {
                        write_row(self.list_line_cells(line, Some(&trace.trace_id)))?;
                    }
                }
                (Record::Template(row), _) => write_row(vec![
                    row.template.clone(),
                    row.count.to_string(),
                    format_optional(row.level.map(Level::as_str)),
                    row.services.join(" "),
                    format_utc(row.first_seen).to_string(),
                    format_utc(row.last_seen).to_string(),
                    row.is_possibly_old.to_string(),
                ])?,
                (Record::Difference(row), _) => {
                    let figures =
                        [row.share, row.baseline_share, row.score].map(|figure| figure.to_string());
                    write_row([&[row.field.clone(), row.value.clone()][..], &figures].concat())?
                }
                (Record::Edge(edge), _) => {
                    let counts = [edge.count, edge.error_count, edge.inferred_count];
                    let mut cells = vec![edge.caller.clone(), edge.callee.clone()];
                    cells.extend(counts.map(|count| count.to_string()));
                    cells.push(edge.is_estimated.to_string());
                    add_value_cells(&mut cells, edge.value.as_ref());
                    write_row(cells)?
                }
                _ => {}
            }
        }
        writer.flush()
    }

    fn has_context(&self) -> bool {
        matches!(
            self.request.operation,
            Operation::Search { context: 1.., .. } | Operation::Context { .. }
        )
    }

    fn list_columns(&self) -> Vec<String> {
        let Request {
            operation, options, ..
        } = &self.request;
        let mut columns = match (&options.analysis, operation.get_aggregate()) {
            (Some(Analysis::Patterns { .. }), _) => TEMPLATE_COLUMNS.map(String::from).to_vec(),
            (Some(Analysis::Compare { .. }), _) => DIFFERENCE_COLUMNS.map(String::from).to_vec(),
            (Some(Analysis::Graph), _) => Vec::from_iter(
                EDGE_COLUMNS
                    .into_iter()
                    .chain(VALUE_COLUMNS)
                    .map(String::from),
            ),
            (_, Some(spec)) => list_row_columns(operation.get_group_names(), spec),
            _ if options.fields.columns.is_empty() => LINE_COLUMNS.map(String::from).to_vec(),
            _ => options.fields.columns.clone(),
        };
        columns.extend(self.has_context().then(|| "context".to_owned()));
        columns
    }

    fn list_line_cells(&self, line: &Line, trace_id: Option<&str>) -> Vec<String> {
        let content = line.content.get_fields();
        let format_column = |name: &String| match name.as_str() {
            // Each logger has its own format.
            "time" => format_utc(line.key.time).to_string(),
            _ => format_optional(line.columns.get(name).map(|values| values.join(","))),
        };
        let mut cells = match self.request.options.fields.columns.as_slice() {
            [] => vec![
                format_utc(line.key.time).to_string(),
                line.key.node.to_string(),
                content.service.to_owned(),
                format_optional(line.level.map(Level::as_str)),
                format_optional(trace_id),
                content.path.to_owned(),
                escape_invalid_bytes(content.text),
            ],
            names => names.iter().map(format_column).collect(),
        };
        cells.extend(self.has_context().then(|| line.is_context.to_string()));
        cells
    }
}

fn format_optional(value: Option<impl ToString>) -> String {
    value.map(|value| value.to_string()).unwrap_or_default()
}

/// Keeps a spreadsheet from evaluating `cell`. A signed number stays as it is.
fn escape_formula(mut cell: String) -> String {
    let is_number = || cell.parse::<f64>().is_ok_and(f64::is_finite);
    if cell.starts_with(['=', '+', '-', '@', '\t', '\r']) && !is_number() {
        cell.insert(0, '\'');
    }
    cell
}

fn list_row_columns(group_names: Vec<String>, spec: &AggregateSpec) -> Vec<String> {
    let mut measures = vec!["count"];
    measures.extend(spec.share.iter().flat_map(|_| ["share_count", "share"]));
    measures.extend(spec.distinct.as_ref().map(|_| "distinct"));
    measures.extend(spec.value.iter().flat_map(|_| VALUE_COLUMNS));
    measures.push("partial");
    let mut columns = Vec::from_iter(spec.step.map(|_| "time".to_owned()));
    columns.extend(group_names);
    for prefix in [Some(""), spec.offset.map(|_| "previous_")]
        .iter()
        .flatten()
    {
        columns.extend(measures.iter().map(|name| format!("{prefix}{name}")));
    }
    if spec.distinct.is_some() {
        columns.push("distinct_exact".into());
        columns.extend(spec.offset.map(|_| "previous_distinct_exact".into()));
    }
    if spec.step.is_some() {
        columns.extend(["covered_from", "covered_to"].map(String::from));
    }
    columns
}

fn list_row_cells(row: &Row, spec: &AggregateSpec) -> Vec<String> {
    let mut cells = Vec::from_iter(row.time.map(|time| format_utc(time).to_string()));
    cells.extend(
        row.group
            .iter()
            .map(|value| format_optional(value.as_ref())),
    );
    add_measure_cells(&mut cells, &row.get_measures(), spec);
    if let Some(previous) = &row.previous {
        add_measure_cells(&mut cells, previous, spec);
    }
    let previous_distinct = row.previous.as_ref().and_then(|previous| previous.distinct);
    let distinct_counts = row.distinct.into_iter().chain(previous_distinct);
    cells.extend(distinct_counts.map(|distinct| distinct.is_exact.to_string()));
    if spec.step.is_some() {
        let bounds = row.covered.map(|window| [window.since, window.until]);
        let bounds = bounds.map(|times| times.map(|time| format_utc(time).to_string()));
        cells.extend(bounds.unwrap_or_default());
    }
    cells
}

fn add_measure_cells(cells: &mut Vec<String>, measures: &Measures, spec: &AggregateSpec) {
    cells.push(measures.count.to_string());
    if let Some(count) = measures.share_count {
        cells.extend([
            count.to_string(),
            format_optional(compute_fraction(count, measures.count)),
        ]);
    }
    cells.extend(measures.distinct.map(|distinct| distinct.count.to_string()));
    if spec.value.is_some() {
        add_value_cells(cells, measures.value.as_ref());
    }
    cells.push(measures.is_partial.to_string());
}

fn add_value_cells(cells: &mut Vec<String>, value: Option<&ValueSummary>) {
    cells.push(value.map_or(0, |value| value.count).to_string());
    let figures = value.map(|it| {
        [it.sum, it.min, it.max, it.p50, it.p90, it.p95, it.p99].map(|figure| figure.to_string())
    });
    cells.extend(figures.unwrap_or_default());
}
