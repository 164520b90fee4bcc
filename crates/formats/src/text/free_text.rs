//! Finds where the free text of a message starts: after the groups, names and pairs that a logger puts before it.

use crate::scan::{find_any, find_closing_quote};
use crate::text::tokens::{Column, skip_separators};

/// The most bytes of a message that precede its free text.
const MAX_CONTEXT_BYTES: usize = 1024;

/// The start of the free text, which is searched only as far as a caller asks.
#[derive(Clone, Copy)]
pub struct FreeText<'a> {
    /// The line that is searched, or `None` if `start` is final.
    line: Option<&'a [u8]>,
    /// The free text starts here or later.
    start: usize,
    message_start: usize,
}

impl<'a> FreeText<'a> {
    /// All of the text is free text.
    pub const ALL: FreeText<'static> = FreeText::at(0);
    /// The logger wrote all of the text.
    pub const NONE: FreeText<'static> = FreeText::at(usize::MAX);

    pub const fn at(start: usize) -> FreeText<'a> {
        FreeText {
            line: None,
            start,
            message_start: start,
        }
    }

    /// The free text of the message that starts at `message_start` of `line`.
    pub fn after(line: &'a [u8], message_start: usize) -> FreeText<'a> {
        FreeText {
            line: Some(&line[..line.len().min(message_start + MAX_CONTEXT_BYTES)]),
            start: message_start,
            message_start,
        }
    }

    #[inline(always)]
    pub fn contains(&mut self, index: usize) -> bool {
        if self.line.is_some() && self.start <= index {
            self.advance(index);
        }
        self.start <= index
    }

    pub fn is_message_start(&self, index: usize) -> bool {
        self.message_start == index
    }

    /// Skips the logger's columns, up to the first that ends after `index`.
    #[inline(never)]
    fn advance(&mut self, index: usize) {
        while let Some(line) = self.line
            && self.start <= index
        {
            self.start = skip_separators(line, self.start);
            match find_column_end(line, self.start) {
                Some(end) => self.start = end,
                None => self.line = None,
            }
        }
    }
}

/// The end of the column at `start`, unless it starts the free text.
#[inline(always)]
fn find_column_end(line: &[u8], start: usize) -> Option<usize> {
    if matches!(
        line[start..],
        [] | [b'"' | b'\'', ..] | [b'{', b'"' | b'\'', ..]
    ) {
        return None;
    }
    let column = Column::parse(line, start);
    if column.is_bracketed {
        return Some(column.end);
    }
    // A single word before a group is a logger's name.
    if column.is_prose() {
        return line[column.end..].starts_with(b" [").then_some(column.end);
    }
    match find_any(&line[..column.end], start, [b'"']) {
        quote if quote == column.end => Some(column.end),
        quote => Some(find_closing_quote(line, quote + 1)?.0 + 1),
    }
}
