//! `traces --list`: one line per trace.

use super::style::{ACCENT, DIM, ERROR, Terminal, WARNING, escape_text, truncate_text};
use super::timeline::format_trace_duration;
use insitu_model::display::EventParser;
use insitu_model::record::{Certainty, Trace};
use std::io::{self, Write};

const MAX_NAMED_SERVICES: usize = 5;
const MAX_MESSAGE_WIDTH: usize = 120;

/// Writes the match time, the ID, the duration, the services and the first error.
pub fn write_trace_row(
    output: &mut impl Write,
    terminal: &Terminal,
    parser: &mut EventParser,
    trace: &Trace,
) -> io::Result<()> {
    write!(
        output,
        "{}  {}  {:>9}  {}",
        terminal.paint(DIM, terminal.format_time(trace.match_time, 3)),
        escape_text(&trace.trace_id),
        format_trace_duration(trace),
        terminal.paint(ACCENT, escape_text(&format_services(trace))),
    )?;
    if trace.certainty == Certainty::Possible {
        write!(output, "  {}", terminal.paint(WARNING, "(possible)"))?;
    }
    if let Some(error) = trace.get_first_error() {
        if error.placement.may_be_first_error {
            write!(
                output,
                "  {}",
                terminal.paint(WARNING, "(first error undecided)")
            )?;
        }
        let mut text = parser.parse_line(error);
        text.remove_ids(error);
        let message = escape_text(text.message.lines().next().unwrap_or(&text.fields));
        let service = escape_text(error.content.get_service());
        write!(
            output,
            "  {} {}",
            terminal.paint(ERROR, format_args!("! {service}:")),
            truncate_text(&message, MAX_MESSAGE_WIDTH)
        )?;
    }
    writeln!(output)
}

/// `gateway,checkout,payment +3`, callers first.
fn format_services(trace: &Trace) -> String {
    let mut spans = Vec::from_iter(&trace.spans);
    spans.sort_by_key(|span| span.depth);
    let mut seen = foldhash::HashSet::default();
    let services = spans.iter().map(|span| span.service.as_str());
    let services = Vec::from_iter(services.filter(|service| seen.insert(*service)));
    match services.split_at_checked(MAX_NAMED_SERVICES) {
        Some((named, others @ [_, ..])) => format!("{} +{}", named.join(","), others.len()),
        _ => services.join(","),
    }
}
