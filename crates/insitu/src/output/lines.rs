//! Search results as text.

use super::folding::extract_template;
use super::style::{
    ACCENT, BOLD, DIM, HIGHLIGHT, PLAIN, Terminal, WARNING, escape_lines, escape_text,
};
use anstyle::Style;
use insitu_model::display::EventParser;
use insitu_model::record::{Line, Record};
use insitu_model::request::{Operation, Request};
use insitu_query::filter::{RequiredWord, Test};
use insitu_query::syntax::parse_filter;
use insitu_query::words::{find_words, with_folded_case};
use std::io::{self, Write};
use unicode_width::UnicodeWidthStr;

/// A longer source is not cut, but no longer widens its column.
pub const MAX_SOURCE_WIDTH: usize = 44;
/// The same for a column of `--fields`.
const MAX_COLUMN_WIDTH: usize = 60;
/// The number of lines that are arranged in blocks at a time.
pub const MAX_CONTEXT_LINES: usize = 100_000;
/// Blank lines up to this many bytes may lie between the events of a block.
const MAX_BLOCK_GAP_BYTES: u64 = 8;

pub struct LineWriter {
    /// The words that the filter looks for, which are highlighted.
    searched_words: Vec<RequiredWord>,
    pub parser: EventParser,
    /// The widest source so far. The column can only grow, since lines stream.
    source_width: usize,
    /// The names of `--fields`, each with its width so far. They replace the usual columns.
    columns: Vec<(String, usize)>,
    has_written_heading: bool,
    /// The logger's header, such as its thread and class, follows the fields.
    shows_headers: bool,
    is_reversed: bool,
}

/// The node, preceded by the service unless the node is named after it.
pub fn format_source(line: &Line) -> String {
    let (service, node) = (
        escape_text(line.content.get_service()),
        escape_text(&line.key.node),
    );
    let is_replica = node
        .strip_prefix(&*service)
        .is_some_and(|suffix| !suffix.contains(char::is_alphabetic));
    if is_replica {
        node.into_owned()
    } else {
        [&*service, "@", &*node].concat()
    }
}

fn format_column(line: &Line, name: &str) -> String {
    match line.columns.get(name).filter(|values| !values.is_empty()) {
        Some(values) => escape_text(&values.join(",")).into_owned(),
        None => "-".to_owned(),
    }
}

impl LineWriter {
    pub fn new(request: &Request, shows_headers: bool) -> LineWriter {
        let mut searched_words = Vec::new();
        if let Operation::Search { filter, .. } = &request.operation
            && let Ok(filter) = parse_filter(filter)
        {
            let tests = filter
                .get_predicates()
                .into_iter()
                .map(|predicate| &predicate.test);
            searched_words.extend(
                tests
                    .filter(|test| matches!(test, Test::Phrase(_)))
                    .flat_map(Test::get_required_words),
            );
        }
        LineWriter {
            searched_words,
            parser: EventParser::default(),
            source_width: 0,
            columns: Vec::from_iter(
                (request.options.fields.columns.iter())
                    .map(|name| (name.clone(), escape_text(name).width())),
            ),
            has_written_heading: false,
            shows_headers,
            is_reversed: request.options.is_reversed,
        }
    }

    /// Widens the columns in advance, so that the first batch of `records` is aligned.
    pub fn fit_sources(&mut self, records: &[Record]) {
        let measure_source = |record: &Record| {
            if let Record::Line(line) = record {
                format_source(line).width()
            } else {
                0
            }
        };
        for record in records {
            if let Record::Line(line) = record {
                for (name, width) in &mut self.columns {
                    *width = format_column(line, name)
                        .width()
                        .min(MAX_COLUMN_WIDTH)
                        .max(*width);
                }
            }
        }
        if self.source_width == 0 {
            self.source_width = records.iter().map(measure_source).max().unwrap_or(0);
        }
    }

    /// Writes untrusted `text` in `style`, with the searched words highlighted.
    fn write_text(
        &self,
        output: &mut impl Write,
        terminal: &Terminal,
        style: Style,
        text: &str,
    ) -> io::Result<()> {
        let text = escape_lines(text.as_bytes());
        let mut written_length = 0;
        if terminal.has_color {
            for range in find_words(text.as_bytes()) {
                let word = &text[range.clone()];
                if with_folded_case(word.as_bytes(), |word| {
                    self.searched_words
                        .iter()
                        .any(|searched| searched.matches(word))
                }) {
                    let before = &text[written_length..range.start];
                    write!(
                        output,
                        "{}{}",
                        terminal.paint(style, before),
                        terminal.paint(HIGHLIGHT, word)
                    )?;
                    written_length = range.end;
                }
            }
        }
        write!(output, "{}", terminal.paint(style, &text[written_length..]))
    }

    /// One row of the `--fields` table, with `format_cell` of each name.
    fn format_columns(&self, format_cell: impl Fn(&str) -> String) -> String {
        let cells = self.columns.iter().map(|(name, width)| {
            let cell = format_cell(name);
            let padding = " ".repeat(width.saturating_sub(cell.width()) + 2);
            cell + &padding
        });
        String::from_iter(cells).trim_end().to_owned()
    }

    pub fn write_line(
        &mut self,
        output: &mut impl Write,
        terminal: &Terminal,
        line: &Line,
        marker: &str,
    ) -> io::Result<()> {
        if !self.columns.is_empty() {
            if !std::mem::replace(&mut self.has_written_heading, true) {
                let heading = self.format_columns(|name| escape_text(name).into_owned());
                writeln!(
                    output,
                    "{}{}",
                    " ".repeat(marker.len()),
                    terminal.paint(BOLD, heading)
                )?;
            }
            return writeln!(
                output,
                "{marker}{}",
                self.format_columns(|name| format_column(line, name))
            );
        }
        let mut text = self.parser.parse_line(line);
        text.move_leading_ids(line);
        let source = format_source(line);
        self.source_width = self.source_width.max(source.width()).min(MAX_SOURCE_WIDTH);
        // A format width counts characters, some of which take two columns.
        let padded_length =
            source.chars().count() + self.source_width.saturating_sub(source.width());
        let mut lines = text.message.lines();
        let first_line = lines.next().unwrap_or_default();
        write!(
            output,
            "{marker}{} {} {:width$}",
            terminal.paint(DIM, terminal.format_time(line.key.time, 3)),
            terminal.format_level(line.level),
            terminal.paint(ACCENT, source),
            width = padded_length,
        )?;
        let message_style = if marker.starts_with('>') { BOLD } else { PLAIN };
        let fields = escape_text(&text.fields);
        let header = escape_text(if self.shows_headers {
            text.header.as_str()
        } else {
            ""
        });
        let parts = [
            (message_style, first_line),
            (DIM, &*fields),
            (DIM, &*header),
        ];
        for (style, part) in parts.into_iter().filter(|(_, part)| !part.is_empty()) {
            output.write_all(b" ")?;
            self.write_text(output, terminal, style, part)?;
        }
        if let Some(id) = line
            .content
            .get_trace_id()
            .filter(|id| !first_line.contains(*id))
        {
            write!(
                output,
                " {}",
                terminal.paint(DIM, format_args!("trace_id={}", escape_text(id)))
            )?;
        }
        for continuation in lines {
            output.write_all(b"\n    ")?;
            self.write_text(output, terminal, PLAIN, continuation)?;
        }
        writeln!(output)
    }

    /// Writes each run of adjacent events in file order under its path, in the result's order of their newest events.
    pub fn write_blocks(
        &mut self,
        output: &mut impl Write,
        terminal: &Terminal,
        mut lines: Vec<Line>,
    ) -> io::Result<()> {
        lines.sort_unstable_by(|left, right| {
            (&left.key.node, left.key.id).cmp(&(&right.key.node, right.key.id))
        });
        let mut blocks: Vec<&[Line]> = lines.chunk_by(is_adjacent).collect();
        blocks.sort_by_cached_key(|block| {
            std::cmp::Reverse(block.iter().map(|line| &line.key).max())
        });
        if self.is_reversed {
            blocks.reverse();
        }
        for block in blocks {
            let heading = format!(
                "-- {} {}",
                escape_text(&block[0].key.node),
                escape_text(block[0].content.get_path())
            );
            writeln!(output, "{}", terminal.paint(ACCENT, heading))?;
            for line in block {
                self.write_line(
                    output,
                    terminal,
                    line,
                    if line.is_context { "  " } else { "> " },
                )?;
            }
        }
        Ok(())
    }

    /// Writes `lines`, which are newest first, oldest first like the timeline above them. If `is_folded`, the
    /// first of a service's similar messages stands for all.
    pub fn write_nearby(
        &mut self,
        output: &mut impl Write,
        terminal: &Terminal,
        lines: &[Line],
        is_folded: bool,
    ) -> io::Result<()> {
        let texts: Vec<_> = lines
            .iter()
            .map(|line| self.parser.parse_line(line))
            .collect();
        let mut indexes = foldhash::HashMap::default();
        let mut rows: Vec<(&Line, u64)> = Vec::new();
        for (line, text) in lines.iter().zip(&texts).rev() {
            let kind = (
                line.content.get_service(),
                line.level,
                extract_template(&text.message),
            );
            let index = *indexes.entry(kind).or_insert(rows.len());
            match rows.get_mut(index).filter(|_| is_folded) {
                Some((_, count)) => *count += 1,
                None => rows.push((line, 1)),
            }
        }
        if !rows.is_empty() {
            writeln!(
                output,
                "{}",
                terminal.paint(BOLD, "nearby events without a trace ID")
            )?;
        }
        rows.into_iter().try_for_each(|(line, count)| {
            let repeats = if count > 1 {
                format!("×{count}")
            } else {
                String::new()
            };
            self.write_line(
                output,
                terminal,
                line,
                &format!("{:>5} ", terminal.paint(WARNING, repeats)),
            )
        })
    }
}

fn is_adjacent(previous: &Line, next: &Line) -> bool {
    let previous_end = previous
        .key
        .id
        .offset
        .saturating_add(previous.content.get_text().len() as u64);
    (&previous.key.node, previous.key.id.generation) == (&next.key.node, next.key.id.generation)
        && next.key.id.offset.saturating_sub(previous_end) <= MAX_BLOCK_GAP_BYTES
}
