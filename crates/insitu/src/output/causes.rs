//! The rows of `patterns`, `compare` and `graph` as tables.

use super::chart::{draw_bars, draw_horizontal_bar, shorten_end};
use super::edges::{format_edge_tsv, format_edges};
use super::style::{DIM, Terminal, escape_text, format_count, truncate_text};
use super::table::{Align, Table};
use insitu_model::causes::differences::Difference;
use insitu_model::causes::histogram::Series;
use insitu_model::causes::masking::split_exception;
use insitu_model::causes::templates::TemplateRow;
use insitu_model::display::EventParser;
use insitu_model::graph::Edge;
use insitu_model::record::{Line, Record};
use insitu_query::Micros;
use insitu_query::time::{format_duration, format_utc};
use std::fmt::Write;

const MAX_LISTED_SERVICES: usize = 3;
const MAX_EXAMPLE_WIDTH: usize = 200;
const MAX_VALUE_WIDTH: usize = 80;
const COUNT_WIDTH: usize = 10;

/// The rows of one revision.
#[derive(Default)]
pub struct CauseRows {
    templates: Vec<TemplateRow>,
    differences: Vec<Difference>,
    edges: Vec<Edge>,
}

impl CauseRows {
    /// Ignores the records of other commands.
    pub fn add_record(&mut self, record: Record) {
        match record {
            Record::Template(row) => self.templates.push(*row),
            Record::Difference(row) => self.differences.push(row),
            Record::Edge(edge) => self.edges.push(*edge),
            _ => {}
        }
    }

    pub fn format_text(&self, terminal: &Terminal) -> String {
        format_templates(terminal, &self.templates)
            + &format_differences(terminal, &self.differences)
            + &format_edges(terminal, &self.edges)
    }

    /// Tab-separated values without a header.
    pub fn format_tsv(&self) -> String {
        let templates = self.templates.iter().map(|row| {
            let template = escape_text(&row.template);
            format!(
                "{template}\t{}\t{}\n",
                row.count,
                format_utc(row.first_seen)
            )
        });
        let differences = self.differences.iter().map(|row| {
            let [field, value] = [&row.field, &row.value].map(escape_text);
            format!("{field}\t{value}\t{}\t{}\n", row.share, row.baseline_share)
        });
        let edges = self.edges.iter().map(format_edge_tsv);
        templates.chain(differences).chain(edges).collect()
    }
}

fn describe_series(terminal: &Terminal, series: &Series) -> String {
    let duration = series.step.saturating_mul(series.counts.len() as Micros);
    let start = terminal.format_time(series.start, 0);
    let end = terminal.format_time(series.start.saturating_add(duration), 0);
    let step = format_duration(series.step);
    format!(
        "{start} to {}, {step} per column",
        shorten_end(&start, &end)
    )
}

fn describe_services(row: &TemplateRow) -> String {
    let names = row.services.iter().take(MAX_LISTED_SERVICES);
    let names = Vec::from_iter(names.map(|name| escape_text(name.as_str())));
    let ellipsis = if row.services.len() > names.len() {
        ", …"
    } else {
        ""
    };
    names.join(", ") + ellipsis
}

fn describe_example(parser: &mut EventParser, line: &Line) -> String {
    let mut text = parser.parse_line(line);
    text.move_leading_ids(line);
    let example = match split_exception(&text.message) {
        (first_line, Some(exception)) => format!("{first_line} | {exception}"),
        (first_line, None) => format!("{first_line} {}", text.fields),
    };
    truncate_text(&escape_text(example.trim()), MAX_EXAMPLE_WIDTH).into_owned()
}

/// Three lines for each template: its text, its sparkline with its services, and its example.
fn format_templates(terminal: &Terminal, rows: &[TemplateRow]) -> String {
    let mut text = String::new();
    let mut parser = EventParser::default();
    let indent = " ".repeat(COUNT_WIDTH + "  ERROR ".len());
    for row in rows {
        let buckets = Vec::from_iter(row.series.counts.iter().map(|&count| (count, false)));
        let peak = row.series.counts.iter().copied().max().unwrap_or(0);
        let doubt = if row.is_possibly_old {
            ", may be old"
        } else {
            ""
        };
        let _ = writeln!(
            text,
            "{:>COUNT_WIDTH$}  {} {}\n{indent}│{}│ {}, first seen {}{doubt}",
            format_count(row.count),
            terminal.format_level(row.level),
            escape_text(&row.template),
            draw_bars(&buckets, peak, 0, 1),
            describe_services(row),
            terminal.format_time(row.first_seen, 0),
        );
        if let Some(line) = &row.example {
            let example = describe_example(&mut parser, line);
            let _ = writeln!(text, "{indent}{}", terminal.paint(DIM, example));
        }
    }
    if let Some(row) = rows.first() {
        let _ = writeln!(text, "{indent}{}", describe_series(terminal, &row.series));
    }
    text
}

fn format_differences(terminal: &Terminal, rows: &[Difference]) -> String {
    let mut table = Table::new([
        ("field", Align::Left),
        ("value", Align::Left),
        ("matches", Align::Right),
        ("baseline", Align::Right),
        ("score", Align::Left),
    ]);
    let format_text = |text| truncate_text(&escape_text(text), MAX_VALUE_WIDTH).into_owned();
    for row in rows {
        table.add_row([
            format_text(&row.field),
            format_text(&row.value),
            format!("{:.1}%", 100.0 * row.share),
            format!("{:.1}%", 100.0 * row.baseline_share),
            format!(
                "{:.2} {}",
                row.score,
                draw_horizontal_bar((row.score * 1e3) as u64, 1_000)
            ),
        ]);
    }
    let sizes = rows.first().map(|row| {
        let [matches, baseline] = [row.sample_size, row.baseline_sample_size].map(format_count);
        format!("shares of {matches} matches and {baseline} others\n")
    });
    table.format(terminal) + &sizes.unwrap_or_default()
}
