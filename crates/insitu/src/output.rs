//! Prints the records of a result as text, NDJSON or raw bytes.
//!
//! Results go to stdout, and progress and the footer to stderr. Whatever comes from a log or an agent passes
//! through [`style::escape_text`] before it can reach a terminal.

mod chart;
mod folding;
mod footer;
mod lines;
mod reports;
mod rows;
pub mod style;
mod table;
mod timeline;

use crate::ExitStatus;
use insitu_query::aggregate::Row;
use insitu_query::ndjson;
use insitu_query::record::{Line, NodeReport, Progress, Record, RunningQuery, Status, Summary};
use insitu_query::request::{Operation, Request};
use jiff::tz::TimeZone;
use lines::LineWriter;
use std::io::{self, BufWriter, IsTerminal, Stdout, Write};
use style::{Terminal, escape_lines};

const BUFFER_BYTES: usize = 256 * 1024;
/// Returns the cursor to the start of the line and erases the line.
const ERASE_LINE: &str = "\r\x1b[K";

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
enum Format {
    Text,

    Ndjson,

    Raw,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Output options")]
pub struct OutputArguments {
    /// Format of the results; raw is the source bytes only
    #[arg(long, short, value_name = "FORMAT", default_value = "text")]
    output: Format,
    /// In text output, show every event of a timeline in full, without folding
    #[arg(long)]
    full: bool,
    /// Whether text output has colours; auto also obeys NO_COLOR
    #[arg(long, value_name = "WHEN", default_value = "auto")]
    color: clap::ColorChoice,
}

impl OutputArguments {
    pub fn is_text(&self) -> bool {
        self.output == Format::Text
    }
}

pub fn print_error(error: &impl std::fmt::Display) {
    eprintln!("error: {}", escape_lines(error.to_string().as_bytes()));
}

/// A reader that has seen enough, such as `head`, is no failure.
pub fn finish_printing(result: io::Result<ExitStatus>) -> anyhow::Result<ExitStatus> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(ExitStatus::Complete),
        result => anyhow::Context::context(result, "cannot write the output"),
    }
}

/// Prints one result. Lines and traces stream, and tables wait for the summary.
pub struct Printer {
    /// The rows were not asked for, so they are drawn small.
    pub has_default_histogram: bool,
    /// Progress reports name only the nodes that are missing.
    pub is_following: bool,
    format: Format,
    /// The row limit of the next timeline, or `None` with `--full`.
    max_timeline_rows: Option<usize>,
    request: Request,
    stdout: BufWriter<Stdout>,
    terminal: Terminal,
    error_terminal: Terminal,
    line_writer: LineWriter,
    /// Lines that wait to be arranged in file order.
    context_lines: Vec<Line>,
    rows: Vec<Row>,
    nodes: Vec<NodeReport>,
    queries: Vec<RunningQuery>,
    is_progress_visible: bool,
    missing_nodes: Vec<String>,
    status: Option<Status>,
}

impl Printer {
    pub fn new(arguments: &OutputArguments, request: Request, zone: TimeZone) -> Printer {
        Printer {
            has_default_histogram: false,
            is_following: false,
            format: arguments.output,
            max_timeline_rows: (!arguments.full).then_some(folding::MAX_ROWS),
            line_writer: LineWriter::new(&request),
            request,
            stdout: BufWriter::with_capacity(BUFFER_BYTES, io::stdout()),
            terminal: Terminal::detect(io::stdout(), arguments.color, zone.clone()),
            error_terminal: Terminal::detect(io::stderr(), arguments.color, zone),

            context_lines: Vec::new(),
            rows: Vec::new(),
            nodes: Vec::new(),
            queries: Vec::new(),
            is_progress_visible: false,
            missing_nodes: Vec::new(),
            status: None,
        }
    }

    pub fn get_exit_status(&self) -> ExitStatus {
        match self.status {
            Some(Status::Complete) => ExitStatus::Complete,
            Some(Status::Partial | Status::Truncated) => ExitStatus::Partial,
            Some(Status::Refused) => ExitStatus::Refused,
            None => ExitStatus::Failure,
        }
    }

    /// Prints the query of a saved result.
    pub fn print_query(&mut self) -> io::Result<()> {
        match footer::describe_query(&self.request).filter(|_| self.format == Format::Text) {
            Some(query) => writeln!(self.stdout, "{}\n", self.terminal.paint(style::BOLD, query)),
            None => Ok(()),
        }
    }

    pub fn print_batch(&mut self, records: Vec<Record>) -> io::Result<()> {
        self.line_writer.fit_sources(&records);
        for record in records {
            self.erase_progress()?;
            match record {
                Record::Progress(progress) => self.print_progress(&progress)?,
                Record::Summary(summary) => self.print_summary(summary)?,
                record if self.format == Format::Ndjson => {
                    ndjson::write_record(record, &self.request, None, &mut self.stdout)?;
                }
                Record::Line(line) => self.print_line(line)?,
                Record::Trace(trace) if self.format == Format::Raw => {
                    trace.events.into_iter().try_for_each(|line| self.print_line(line))?;
                }
                Record::Trace(trace) => {
                    let parser = &mut self.line_writer.parser;
                    timeline::write_timeline(
                        &mut self.stdout,
                        &self.terminal,
                        parser,
                        &trace,
                        self.max_timeline_rows,
                    )?;
                    self.max_timeline_rows = self.max_timeline_rows.and(Some(folding::MAX_LISTED_ROWS));
                }
                Record::Row(row) => self.rows.push(row),
                Record::Node(node) => self.nodes.push(node),
                Record::Query(query) => self.queries.push(query),
            }
        }
        self.stdout.flush()
    }

    fn print_line(&mut self, line: Line) -> io::Result<()> {
        match (self.format, &self.request.operation) {
            (Format::Raw, _) if self.terminal.width.is_some() => {
                writeln!(self.stdout, "{}", escape_lines(&line.text))
            }
            (Format::Raw, _) => self.stdout.write_all(&line.text).and_then(|()| self.stdout.write_all(b"\n")),
            (_, Operation::Search { context: 0, .. }) => {
                self.line_writer.write_line(&mut self.stdout, &self.terminal, &line, "")
            }
            _ => {
                self.context_lines.push(line);
                if self.context_lines.len() < lines::MAX_CONTEXT_LINES {
                    Ok(())
                } else {
                    self.print_context()
                }
            }
        }
    }

    fn print_context(&mut self) -> io::Result<()> {
        let lines = std::mem::take(&mut self.context_lines);
        if matches!(self.request.operation, Operation::Trace { .. }) {
            self.line_writer.write_nearby(
                &mut self.stdout,
                &self.terminal,
                &lines,
                self.max_timeline_rows.is_some(),
            )
        } else {
            self.line_writer.write_blocks(&mut self.stdout, &self.terminal, lines)
        }
    }

    fn print_summary(&mut self, summary: Box<Summary>) -> io::Result<()> {
        self.status = Some(summary.status);
        let mut footer = footer::build_footer(&self.error_terminal, &self.request, &summary);
        let plan = summary.plan.as_ref().map(reports::format_plan).unwrap_or_default();
        match self.format {
            Format::Text => {
                self.print_context()?;
                self.print_tables(&summary)?;
                self.stdout.write_all(plan.as_bytes())?;
            }
            Format::Raw => {
                self.print_tables(&summary)?;
                footer.insert_str(0, &plan);
            }
            Format::Ndjson => {
                if summary.status == Status::Complete {
                    footer.clear();
                }
                ndjson::write_record(Record::Summary(summary), &self.request, None, &mut self.stdout)?;
            }
        }
        self.stdout.flush()?;
        io::stderr().write_all(footer.as_bytes())
    }

    fn print_tables(&mut self, summary: &Summary) -> io::Result<()> {
        let (terminal, request) = (&self.terminal, &self.request);
        let text = match &request.operation {
            _ if summary.status == Status::Refused => String::new(),
            Operation::Status => reports::format_nodes(terminal, &self.nodes),
            Operation::ListQueries => reports::format_queries(terminal, &self.queries),
            _ if self.has_default_histogram => {
                chart::format_histogram(terminal, request, &self.rows, summary)
            }
            operation if operation.get_aggregate().is_some() && self.format == Format::Raw => {
                rows::format_tsv(&self.rows)
            }
            operation if operation.get_aggregate().is_some() => {
                rows::format_rows(terminal, request, &self.rows, summary)
            }
            _ if request.options.limit == Some(0) && self.format == Format::Text && !self.is_following => {
                format!("{}\n", summary.count.total)
            }
            _ => String::new(),
        };
        self.stdout.write_all(text.as_bytes())
    }

    fn print_progress(&mut self, progress: &Progress) -> io::Result<()> {
        self.stdout.flush()?;
        if self.is_following && progress.waiting_for != self.missing_nodes {
            self.missing_nodes.clone_from(&progress.waiting_for);
            writeln!(io::stderr(), "{}", footer::describe_outage(&self.error_terminal, progress))?;
        } else if !self.is_following && io::stderr().is_terminal() {
            self.is_progress_visible = true;
            write!(
                io::stderr(),
                "{}",
                footer::describe_progress(&self.error_terminal, &self.request, progress)
            )?;
        }
        Ok(())
    }

    fn erase_progress(&mut self) -> io::Result<()> {
        if std::mem::take(&mut self.is_progress_visible) {
            write!(io::stderr(), "{ERASE_LINE}")
        } else {
            Ok(())
        }
    }
}
