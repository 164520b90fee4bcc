//! Sends each record of one result to the module that renders it.

mod revisions;
mod traces;

use super::causes::CauseRows;
use super::lines::{LineWriter, MAX_CONTEXT_LINES};
use super::style::{BOLD, Terminal, escape_json, escape_lines, escape_text};
use super::{Chunk, Format, OutputArguments, chart, folding, footer, reports, rows};
use crate::ExitStatus;
use insitu_model::aggregate::Row;
use insitu_model::csv::CsvTable;
use insitu_model::ndjson;
use insitu_model::record::{Line, NodeReport, Progress, Record, RunningQuery, Status, Summary};
use insitu_model::request::{Operation, Request};
use insitu_query::Micros;
use jiff::tz::TimeZone;
use revisions::RevisionState;
use std::io::{self, Write};

/// Lines and traces stream, and tables wait for the summary.
pub struct Renderer {
    /// The rows were not asked for, so they are drawn small.
    pub has_default_histogram: bool,
    /// Progress reports name only the nodes that are missing.
    pub is_following: bool,
    format: Format,
    /// The row limit of the next timeline, or `None` with `--full`.
    max_timeline_rows: Option<usize>,
    /// One line per trace.
    is_list: bool,
    request: Request,
    chunk: Chunk,
    terminal: Terminal,
    error_terminal: Terminal,
    line_writer: LineWriter,
    csv_table: Option<CsvTable>,
    /// Lines that wait to be arranged in file order.
    context_lines: Vec<Line>,
    rows: Vec<Row>,
    cause_rows: CauseRows,
    nodes: Vec<NodeReport>,
    queries: Vec<RunningQuery>,
    missing_nodes: Vec<String>,
    status: Option<Status>,
    /// Set if text output gets revisions.
    revisions: Option<RevisionState>,
}

impl Renderer {
    /// Fails if the format does not suit `request`.
    pub fn new(
        arguments: &OutputArguments,
        request: Request,
        zone: TimeZone,
    ) -> Result<Renderer, &'static str> {
        let is_csv = arguments.output == Format::Csv;
        Ok(Renderer {
            csv_table: is_csv.then(|| CsvTable::new(&request)).transpose()?,
            has_default_histogram: false,
            is_following: false,
            format: arguments.output,
            max_timeline_rows: (!arguments.full).then_some(folding::MAX_ROWS),
            is_list: arguments.list,
            line_writer: LineWriter::new(&request, arguments.full),
            revisions: (request.options.revisions && arguments.output == Format::Text)
                .then(RevisionState::default),
            request,
            chunk: Chunk::default(),
            terminal: Terminal::detect(io::stdout(), arguments.color, zone.clone()),
            error_terminal: Terminal::detect(io::stderr(), arguments.color, zone),
            context_lines: Vec::new(),
            rows: Vec::new(),
            cause_rows: CauseRows::default(),
            nodes: Vec::new(),
            queries: Vec::new(),
            missing_nodes: Vec::new(),
            status: None,
        })
    }

    /// `None` until the summary.
    pub fn get_exit_status(&self) -> Option<ExitStatus> {
        self.status.map(|status| match status {
            Status::Complete => ExitStatus::Complete,
            Status::Partial | Status::Truncated => ExitStatus::Partial,
            Status::Refused => ExitStatus::Refused,
        })
    }

    /// Starts the next chunk with the query, for a saved result.
    pub fn add_query_heading(&mut self) {
        if let Some(query) =
            footer::describe_query(&self.request).filter(|_| self.format == Format::Text)
        {
            self.chunk
                .stdout
                .extend(format!("{}\n\n", self.terminal.paint(BOLD, query)).bytes());
        }
    }

    /// Starts the next chunk of `status` with a warning if the user's own credential expires soon.
    pub fn add_expiry_warning(&mut self, expiry: Micros) {
        if self.request.operation == Operation::Status
            && let Some(text) = reports::describe_expiry(&self.error_terminal, expiry)
        {
            self.chunk.stderr +=
                &format!("warning: your credential {text}; `insitu user add` issues a new one\n");
        }
    }

    pub fn render_batch(&mut self, mut records: Vec<Record>) -> io::Result<Chunk> {
        if let Some(table) = &mut self.csv_table {
            table.write_records(&records, &mut self.chunk.stdout)?;
            records.retain(|record| matches!(record, Record::Progress(_) | Record::Summary(_)));
            if self.terminal.width.is_some() {
                self.chunk.stdout = escape_lines(&self.chunk.stdout).into_owned().into_bytes();
            }
        }
        self.line_writer.fit_sources(&records);
        let mut revisions = self.revisions.take();
        let mut traces = Vec::new();
        for record in records {
            self.chunk.progress = None;
            let record = match &mut revisions {
                Some(state) => state.admit_record(record),
                None => Some(record),
            };
            match record {
                None => {}
                Some(Record::Trace(trace)) => traces.push(trace),
                Some(record) => {
                    self.render_traces(std::mem::take(&mut traces))?;
                    match &mut revisions {
                        Some(state) => self.render_revised_record(record, state)?,
                        None => self.render_record(record)?,
                    }
                }
            }
        }
        self.render_traces(traces)?;
        let live_footer = revisions
            .as_ref()
            .and_then(|state| state.live_footer.clone());
        self.chunk.progress = live_footer.or(self.chunk.progress.take());
        self.revisions = revisions;
        if self.format == Format::Ndjson && self.terminal.width.is_some() {
            let chunk = &mut self.chunk;
            for json in chunk.earlier_stdout.iter_mut().chain([&mut chunk.stdout]) {
                *json = escape_json(&String::from_utf8_lossy(json)).into_bytes();
            }
        }
        let next = Chunk {
            stdout: Vec::with_capacity(self.chunk.stdout.len()),
            ..Chunk::default()
        };
        Ok(std::mem::replace(&mut self.chunk, next))
    }

    /// The rows that wait for a summary which the result lacks.
    pub fn format_cut_tables(&self) -> String {
        match (self.format, self.rows.is_empty()) {
            (Format::Raw, _) => rows::format_tsv(&self.rows) + &self.cause_rows.format_tsv(),
            (_, false) => rows::format_cut_rows(&self.terminal, &self.request, &self.rows),
            (_, true) => self.cause_rows.format_text(&self.terminal),
        }
    }

    fn render_record(&mut self, record: Record) -> io::Result<()> {
        match record {
            Record::Progress(progress) => self.render_progress(&progress),
            Record::Summary(summary) => self.render_summary(summary)?,
            Record::Trace(trace) => self.render_traces(vec![trace])?,
            record if self.format == Format::Ndjson => {
                ndjson::write_record(record, &self.request, None, &mut self.chunk.stdout)?;
            }
            Record::Line(line) => self.render_line(line)?,
            Record::Row(row) if row.is_empty_bucket() => {}
            Record::Row(row) => self.rows.push(row),
            record @ (Record::Template(_) | Record::Difference(_) | Record::Edge(_)) => {
                self.cause_rows.add_record(record)
            }
            Record::Node(node) => self.nodes.push(node),
            Record::Query(query) => self.queries.push(query),
        }
        Ok(())
    }

    fn render_line(&mut self, line: Line) -> io::Result<()> {
        let output = &mut self.chunk.stdout;
        match (self.format, &self.request.operation) {
            (Format::Raw, _) if self.terminal.width.is_some() => {
                writeln!(output, "{}", escape_lines(line.content.get_text()))
            }
            (Format::Raw, _) => output
                .write_all(line.content.get_text())
                .and_then(|()| output.write_all(b"\n")),
            // The lines that an event has gained have no columns, unless they change its row.
            _ if self.is_following
                && line.columns.is_empty()
                && !self.request.options.fields.columns.is_empty() =>
            {
                Ok(())
            }
            (_, Operation::Search { context: 0, .. }) => {
                self.line_writer
                    .write_line(output, &self.terminal, &line, "")
            }
            _ => {
                self.context_lines.push(line);
                if self.context_lines.len() < MAX_CONTEXT_LINES {
                    Ok(())
                } else {
                    self.render_context()
                }
            }
        }
    }

    fn render_context(&mut self) -> io::Result<()> {
        let (output, lines) = (
            &mut self.chunk.stdout,
            std::mem::take(&mut self.context_lines),
        );
        if matches!(self.request.operation, Operation::Trace { .. }) {
            self.line_writer.write_nearby(
                output,
                &self.terminal,
                &lines,
                self.max_timeline_rows.is_some(),
            )
        } else {
            self.line_writer.write_blocks(output, &self.terminal, lines)
        }
    }

    fn render_summary(&mut self, summary: Box<Summary>) -> io::Result<()> {
        if self.format != Format::Ndjson {
            self.render_tables(&summary)?;
            self.render_footer(&summary);
            return Ok(());
        }
        self.status = Some(summary.status);
        if summary.is_final && summary.status != Status::Complete {
            self.chunk.stderr +=
                &footer::build_footer(&self.error_terminal, &self.request, &summary);
        }
        ndjson::write_record(
            Record::Summary(summary),
            &self.request,
            None,
            &mut self.chunk.stdout,
        )
    }

    /// Writes what has waited for the summary.
    fn render_tables(&mut self, summary: &Summary) -> io::Result<()> {
        self.render_context()?;
        let tables = self.format_tables(summary);
        self.chunk.stdout.extend(tables.bytes());
        Ok(())
    }

    fn render_footer(&mut self, summary: &Summary) {
        self.status = Some(summary.status);
        let plan = summary
            .plan
            .as_ref()
            .map(reports::format_plan)
            .unwrap_or_default();
        if self.format == Format::Text {
            self.chunk.stdout.extend(plan.bytes());
        } else {
            self.chunk.stderr += &plan;
        }
        self.chunk.stderr += &footer::build_footer(&self.error_terminal, &self.request, summary);
    }

    fn format_tables(&self, summary: &Summary) -> String {
        let (terminal, request) = (&self.terminal, &self.request);
        let is_count_only = request.options.limit == Some(0) && !self.is_following;
        match (&request.operation, request.operation.get_aggregate()) {
            _ if summary.status == Status::Refused || self.format == Format::Csv => String::new(),
            (Operation::Status, _) => {
                reports::format_nodes(terminal, &self.nodes, &summary.coverage)
            }
            (Operation::ListQueries, _) => reports::format_queries(terminal, &self.queries),
            _ if request.options.analysis.is_some() && !is_count_only => match self.format {
                Format::Raw => self.cause_rows.format_tsv(),
                _ => self.cause_rows.format_text(terminal),
            },
            _ if self.has_default_histogram => {
                chart::format_histogram(terminal, request, &self.rows, summary)
            }
            (Operation::Stats { .. }, _) if is_count_only => format!("{}\n", summary.count.total),
            (_, Some(_)) if self.format == Format::Raw => rows::format_tsv(&self.rows),
            (_, Some(_)) => rows::format_rows(terminal, request, &self.rows, summary),
            _ if is_count_only && self.format == Format::Text => {
                format!("{}\n", summary.count.total)
            }
            _ => String::new(),
        }
    }

    fn render_progress(&mut self, progress: &Progress) {
        let terminal = &self.error_terminal;
        for notice in &progress.notices {
            self.chunk.stderr += &format!("note: {}\n", escape_text(notice));
        }
        if self.is_following && progress.waiting_for != self.missing_nodes {
            // Only the first nodes are named, so those that have just gone missing lead.
            let mut outage = progress.clone();
            (outage.waiting_for).sort_by_cached_key(|node| self.missing_nodes.contains(node));
            self.missing_nodes.clone_from(&progress.waiting_for);
            self.chunk.stderr += &(footer::describe_outage(terminal, &outage) + "\n");
        } else if !self.is_following && terminal.width.is_some() {
            self.chunk.progress =
                Some(footer::describe_progress(terminal, &self.request, progress));
        }
    }
}
