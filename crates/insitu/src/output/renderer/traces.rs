//! Renders a run of traces, on several threads if they have many events.

use super::Renderer;
use crate::output::style::Terminal;
use crate::output::{Format, folding, timeline, trace_list};
use insitu_model::display::EventParser;
use insitu_model::ndjson;
use insitu_model::record::{Record, Trace};
use insitu_model::request::Request;
use insitu_model::shares::split_into_shares;
use std::io;
use std::panic::resume_unwind;

/// These take about 1 ms to render, which is several times the start of a thread.
const MIN_EVENTS_PER_THREAD: usize = 400;
/// An event's JSON besides its content, with its share of the escapes and spans.
const USUAL_JSON_BYTES: usize = 448;

/// What all threads read.
#[derive(Clone, Copy)]
struct TraceWriter<'a> {
    format: Format,
    is_list: bool,
    request: &'a Request,
    terminal: &'a Terminal,
}

impl Renderer {
    pub(super) fn render_traces(&mut self, traces: Vec<Trace>) -> io::Result<()> {
        if self.format == Format::Raw {
            let lines = traces.into_iter().flat_map(|trace| trace.events);
            let mut lines = lines.filter(|line| line.get_shared_with().is_none());
            return lines.try_for_each(|line| self.render_line(line));
        }
        let rows = &mut self.max_timeline_rows;
        let add_max_rows = |trace| {
            let later_rows = rows.and(Some(folding::MAX_LISTED_ROWS));
            (trace, std::mem::replace(rows, later_rows))
        };
        let traces = traces.into_iter().map(add_max_rows).collect();
        let shares = split_into_shares(traces, MIN_EVENTS_PER_THREAD, |(trace, _)| {
            trace.events.len()
        });
        let mut shares = shares.into_iter();
        let writer = TraceWriter {
            format: self.format,
            is_list: self.is_list,
            request: &self.request,
            terminal: &self.terminal,
        };
        let first_share = shares.next().unwrap_or_default();
        std::thread::scope(|scope| {
            let start_thread = |share| {
                std::thread::Builder::new().spawn_scoped(scope, move || {
                    let mut output = Vec::new();
                    writer.write_traces(&mut output, &mut EventParser::default(), share)?;
                    io::Result::Ok(output)
                })
            };
            let threads: Vec<_> = shares.map(start_thread).collect::<io::Result<_>>()?;
            let parser = &mut self.line_writer.parser;
            writer.write_traces(&mut self.chunk.stdout, parser, first_share)?;
            for thread in threads {
                let output = thread.join().unwrap_or_else(|panic| resume_unwind(panic))?;
                self.chunk.append_stdout(output);
            }
            Ok(())
        })
    }
}

impl TraceWriter<'_> {
    /// Each of `traces` comes with the row limit of its timeline.
    fn write_traces(
        self,
        output: &mut Vec<u8>,
        parser: &mut EventParser,
        traces: Vec<(Trace, Option<usize>)>,
    ) -> io::Result<()> {
        if self.format == Format::Ndjson {
            let lines = traces.iter().flat_map(|(trace, _)| &trace.events);
            let sizes = lines.map(|line| line.content.get_size_bytes() + USUAL_JSON_BYTES);
            output.reserve(sizes.sum());
        }
        for (trace, max_rows) in traces {
            match self.format {
                Format::Ndjson => {
                    ndjson::write_record(Record::Trace(trace), self.request, None, output)?
                }
                _ if self.is_list => {
                    trace_list::write_trace_row(output, self.terminal, parser, &trace)?
                }
                _ => timeline::write_timeline(output, self.terminal, parser, &trace, max_rows)?,
            }
        }
        Ok(())
    }
}
