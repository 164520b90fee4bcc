//! A trace as a waterfall: one row per event, indented by span, with the span's extent as a bar.

use super::folding::{Candidate, Entry, fold_events};
use super::lines::{MAX_SOURCE_WIDTH, format_source};
use super::style::{ACCENT, BOLD, DIM, ERROR, PLAIN, Terminal, WARNING};
use super::style::{
    escape_lines, escape_text, format_count, format_elapsed, format_quantity, truncate_text,
};
use foldhash::HashSet;
use insitu_model::display::{EventParser, EventText};
use insitu_model::record::{Certainty, ClockCorrection, Line, Span, Trace};
use insitu_query::Micros;
use insitu_query::time::MILLISECOND;
use std::collections::BTreeSet;
use std::io::{self, Write};

const BAR_WIDTH: usize = 16;
const MAX_NAMED_SERVICES: usize = 3;
const MAX_NAMED_IDS: usize = 4;
const MAX_INDENT: usize = 8;

/// The width of the marker, offset, bar and level columns with their separators.
const FIXED_WIDTH: usize = 2 + 9 + 1 + BAR_WIDTH + 2 + 6;
/// The width of a message in a pipe or a file, and its least width in a terminal.
const MESSAGE_WIDTHS: (usize, usize) = (240, 40);
/// The number of continuation lines that the first error and matched events show.
const MAX_CONTINUATION_LINES: usize = 5;

struct Event<'a> {
    line: &'a Line,
    span: Option<&'a Span>,
    text: EventText,
}

impl Event<'_> {
    fn is_pinned(&self) -> bool {
        let placement = self.line.placement;
        self.line.is_matched || placement.is_first_error || placement.may_be_first_error
    }

    fn get_depth(&self) -> u32 {
        self.span.map_or(0, |span| span.depth)
    }

    fn format_source(&self) -> String {
        " ".repeat((self.get_depth() as usize).min(MAX_INDENT)) + &format_source(self.line)
    }
}

struct Waterfall<'a> {
    terminal: &'a Terminal,
    events: Vec<Event<'a>>,
    duration: Micros,
    source_width: usize,
    is_full: bool,
}

/// Without `max_rows`, nothing is folded or shortened.
pub fn write_timeline(
    output: &mut impl Write,
    terminal: &Terminal,
    parser: &mut EventParser,
    trace: &Trace,
    max_rows: Option<usize>,
) -> io::Result<()> {
    let mut parse_text = |line: &Line| {
        if let Some(trace_id) = line.get_shared_with() {
            return EventText {
                message: format!("(shared line, shown above in trace {trace_id})"),
                ..EventText::default()
            };
        }
        let mut text = parser.parse_line(line);
        if max_rows.is_some() {
            text.remove_ids(line);
        }
        text
    };
    let events: Vec<Event<'_>> = (trace.events.iter())
        .map(|line| Event {
            line,
            span: trace.spans.get(line.placement.span as usize),
            text: parse_text(line),
        })
        .collect();
    let is_full = max_rows.is_none();
    let entries = match max_rows {
        Some(max_rows) => fold_timeline(&events, max_rows),
        None => (0..events.len())
            .map(|index| Entry::Shown(vec![index]))
            .collect(),
    };
    let shown = entries.iter().filter_map(|entry| {
        if let Entry::Shown(group) = entry {
            Some(group[0])
        } else {
            None
        }
    });
    let source_width = shown
        .map(|index| events[index].format_source().chars().count())
        .max()
        .unwrap_or(0);
    let source_width = source_width.min(MAX_SOURCE_WIDTH);
    let waterfall = Waterfall {
        terminal,
        events,
        duration: trace.get_duration().unwrap_or(0),
        source_width,
        is_full,
    };

    write_heading(output, terminal, trace, entries.len() < trace.events.len())?;
    for entry in &entries {
        match entry {
            Entry::Shown(group) => waterfall.write_row(output, group)?,
            Entry::Omitted(group) => {
                let text = format!(
                    "… {}",
                    describe_events(group.iter().map(|index| &trace.events[*index]))
                );
                writeln!(
                    output,
                    "{:indent$}{}",
                    "",
                    terminal.paint(DIM, text),
                    indent = FIXED_WIDTH - 7
                )?;
            }
        }
    }
    writeln!(output)
}

fn fold_timeline(events: &[Event<'_>], max_rows: usize) -> Vec<Entry> {
    let pinned_events = events.iter().filter(|event| event.is_pinned());
    let pinned_spans: HashSet<_> = pinned_events
        .map(|event| event.line.placement.span)
        .collect();
    let candidates = events.iter().map(|event| Candidate {
        service: event.line.content.get_service(),
        level: event.line.level,
        message: event
            .text
            .message
            .lines()
            .next()
            .unwrap_or(&event.text.fields),
        depth: event.get_depth(),
        is_pinned: event.is_pinned(),
        is_in_pinned_span: pinned_spans.contains(&event.line.placement.span),
    });
    fold_events(&candidates.collect::<Vec<_>>(), max_rows)
}

fn count_nodes<'a>(lines: impl Iterator<Item = &'a Line>) -> usize {
    lines
        .map(|line| &line.key.node)
        .collect::<HashSet<_>>()
        .len()
}

/// `86 events from 13 services on 7 nodes`.
fn describe_events<'a>(lines: impl ExactSizeIterator<Item = &'a Line> + Clone) -> String {
    let services: BTreeSet<&str> = lines
        .clone()
        .map(|line| line.content.get_service())
        .collect();
    let services = match services.len() {
        ..=MAX_NAMED_SERVICES => escape_text(&Vec::from_iter(services).join(", ")).into_owned(),
        count => format_quantity(count, "service"),
    };
    let events = format_quantity(lines.len(), "event");
    format!(
        "{events} from {services} on {}",
        format_quantity(count_nodes(lines), "node")
    )
}

/// `×40 in 3 services on 12 nodes `, without the counts that are 1.
fn describe_repeats(lines: &[&Line]) -> String {
    if lines.len() == 1 {
        return String::new();
    }
    let service_count = lines
        .iter()
        .map(|line| line.content.get_service())
        .collect::<HashSet<_>>()
        .len();
    let parts = [
        ("×", lines.len(), ""),
        ("in ", service_count, " services"),
        ("on ", count_nodes(lines.iter().copied()), " nodes"),
    ];
    let parts = parts.into_iter().filter(|(_, count, _)| *count > 1);
    parts
        .map(|(prefix, count, noun)| format!("{prefix}{}{noun} ", format_count(count as u64)))
        .collect()
}

fn has_whole_seconds(trace: &Trace) -> bool {
    (trace.events.iter()).any(|line| line.resolution.is_whole_second())
}

/// `16.0 ms`, or `≈16.0 ms` if a timestamp in whole seconds makes it an estimate.
pub fn format_trace_duration(trace: &Trace) -> String {
    match trace.get_duration() {
        None => "unknown duration".to_owned(),
        Some(duration) if has_whole_seconds(trace) => format!("≈{}", format_elapsed(duration)),
        Some(duration) => format_elapsed(duration),
    }
}

fn write_heading(
    output: &mut impl Write,
    terminal: &Terminal,
    trace: &Trace,
    is_folded: bool,
) -> io::Result<()> {
    writeln!(
        output,
        "{}  {}  {}  {}",
        terminal.paint(BOLD, format_args!("trace {}", escape_text(&trace.trace_id))),
        terminal.format_time(trace.get_time_range().0, 3),
        format_trace_duration(trace),
        describe_events(trace.events.iter()),
    )?;
    if let [_, others @ ..] = &trace.list_ids()[..]
        && !others.is_empty()
    {
        let mut text = others[..others.len().min(MAX_NAMED_IDS)].join(", ");
        if others.len() > MAX_NAMED_IDS {
            text += &format!(" and {} more", others.len() - MAX_NAMED_IDS);
        }
        let text = format!("linked IDs: {}", escape_text(&text));
        writeln!(output, "{}", terminal.paint(DIM, text))?;
    }
    if trace.certainty == Certainty::Possible {
        let reason = trace
            .reason
            .as_deref()
            .unwrap_or("the order of its events is not proven");
        writeln!(
            output,
            "{}",
            terminal.paint(
                WARNING,
                format_args!("possible match: {}", escape_text(reason))
            )
        )?;
    }
    if trace.is_truncated {
        writeln!(
            output,
            "{}",
            terminal.paint(WARNING, "TRUNCATED: the trace has more events")
        )?;
    } else if !trace.is_whole {
        let text =
            "NOT WHOLE: the trace may have more events on nodes or at times that are not covered";
        writeln!(output, "{}", terminal.paint(WARNING, text))?;
    }
    let has_correction =
        |correction| (trace.spans.iter()).any(|span| span.correction == Some(correction));
    let has_match = trace.events.iter().any(|line| line.is_matched);
    let notes = [
        (
            has_match && trace.certainty == Certainty::Certain,
            "certain match",
        ),
        (has_match, "* matched"),
        (
            trace.get_first_error().is_some(),
            match trace
                .events
                .iter()
                .any(|line| line.placement.may_be_first_error)
            {
                true => "? possible first error",
                false => "! first error",
            },
        ),
        (
            trace.spans.iter().any(|span| span.is_inferred),
            "nesting inferred from timestamps",
        ),
        (
            has_correction(ClockCorrection::Measured),
            "offsets corrected by measured clocks",
        ),
        (
            has_correction(ClockCorrection::Inferred),
            "offsets shifted to fit spans in their parents",
        ),
        (
            has_whole_seconds(trace),
            "≈ some timestamps have a resolution of 1 s",
        ),
        (is_folded, "folded: --full shows all"),
    ];
    let notes: Vec<&str> = notes
        .into_iter()
        .filter_map(|(applies, note)| applies.then_some(note))
        .collect();
    writeln!(
        output,
        "{}",
        terminal.paint(DIM, format!("{:>11} {}", "ms", notes.join(", ")).trim_end())
    )
}

impl Waterfall<'_> {
    /// The extent of the spans of `group`, with a mark at each event.
    fn format_bar(&self, group: &[usize]) -> String {
        let to_cell = |offset: Micros| {
            let fraction = offset as f64 / self.duration.max(1) as f64;
            ((fraction * BAR_WIDTH as f64) as usize).min(BAR_WIDTH - 1)
        };
        let mut cells = [' '; BAR_WIDTH];
        let events = group.iter().map(|index| &self.events[*index]);
        for span in events.clone().filter_map(|event| event.span) {
            let end = span.offset + span.duration.unwrap_or(0);
            (to_cell(span.offset)..=to_cell(end)).for_each(|cell| cells[cell] = '─');
        }
        events.for_each(|event| cells[to_cell(event.line.placement.offset)] = '●');
        cells.iter().collect()
    }

    fn get_message_width(&self) -> usize {
        let (piped_width, least_width) = MESSAGE_WIDTHS;
        let fit_terminal = |width: usize| {
            width
                .saturating_sub(FIXED_WIDTH + self.source_width)
                .max(least_width)
        };
        if self.is_full {
            usize::MAX
        } else {
            self.terminal.width.map_or(piped_width, fit_terminal)
        }
    }

    fn write_row(&self, output: &mut impl Write, group: &[usize]) -> io::Result<()> {
        let (terminal, event) = (self.terminal, &self.events[group[0]]);
        let repeats = describe_repeats(
            &group
                .iter()
                .map(|index| self.events[*index].line)
                .collect::<Vec<_>>(),
        );
        // The events that matter most are worth a wrapped line.
        let width = self.get_message_width().max(if event.is_pinned() {
            MESSAGE_WIDTHS.0
        } else {
            0
        });
        let width = width.saturating_sub(repeats.chars().count());
        let message = escape_lines(
            event
                .text
                .message
                .lines()
                .next()
                .unwrap_or_default()
                .as_bytes(),
        );
        let fields = escape_text(&event.text.fields);
        let message = truncate_text(&message, width);
        let fields = truncate_text(&fields, width.saturating_sub(message.chars().count() + 1));
        writeln!(
            output,
            "{}{}{:>9.1} {} {:source_width$} {} {}{}{}{}",
            terminal.paint(BOLD, if event.line.is_matched { '*' } else { ' ' }),
            terminal.paint(
                ERROR,
                if event.line.placement.may_be_first_error {
                    '?'
                } else if event.line.placement.is_first_error {
                    '!'
                } else {
                    ' '
                }
            ),
            event.line.placement.offset as f64 / MILLISECOND as f64,
            terminal.paint(DIM, self.format_bar(group)),
            terminal.paint(ACCENT, event.format_source()),
            terminal.format_level(event.line.level),
            terminal.paint(WARNING, repeats),
            terminal.paint(if event.line.is_matched { BOLD } else { PLAIN }, &message),
            if fields.is_empty() || message.is_empty() {
                ""
            } else {
                " "
            },
            terminal.paint(DIM, fields),
            source_width = self.source_width,
        )?;
        self.write_continuation(output, event, width)
    }

    /// Shows the start and the end of a pinned event's stack trace, since languages differ on where the cause is.
    fn write_continuation(
        &self,
        output: &mut impl Write,
        event: &Event<'_>,
        width: usize,
    ) -> io::Result<()> {
        let lines: Vec<&str> = event.text.message.lines().skip(1).collect();
        let (head_count, tail_count) = match event.is_pinned() {
            _ if self.is_full => (lines.len(), 0),
            true if lines.len() <= MAX_CONTINUATION_LINES => (lines.len(), 0),
            true => (MAX_CONTINUATION_LINES - 2, 1),
            false => (0, 0),
        };
        let omitted_count = lines.len() - head_count - tail_count;
        let omission = (omitted_count > 0)
            .then(|| format!("… {}", format_quantity(omitted_count, "more line")));
        let (head, tail) = (&lines[..head_count], &lines[lines.len() - tail_count..]);
        for line in head.iter().chain(&omission.as_deref()).chain(tail) {
            let line = escape_lines(line.as_bytes());
            writeln!(
                output,
                "{:FIXED_WIDTH$}{}",
                "",
                self.terminal.paint(DIM, truncate_text(&line, width))
            )?;
        }
        Ok(())
    }
}
