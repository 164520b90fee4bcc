//! Adds the fields of the lines that match a row of [`crate::tables::layouts`]. All are derived fields.

use crate::fields::meaning::{Encoding, Meaning};
use crate::fields::rank::{Origin, Rank, priority};
use crate::fields::record::Record;
use crate::id::carrier::Carrier;
use crate::id::classify::is_unique_column;
use crate::scan::{find_any, find_closing_quote, skip_alphanumeric, skip_while};
use crate::tables::crashes;
use crate::tables::layouts::{self, COMMENT_PREFIX, RequestRow, Row};
use crate::tables::levels::{LETTERS, RARE_LETTERS, SYMBOLS};
use crate::text::header::HeaderRules;
use crate::text::template::{Captures, Class, Slot, Template};
use crate::text::user_column::find_user_column;
use crate::{Level, Role};
use bumpalo::Bump;
use std::ops::Range;
use std::sync::LazyLock;

/// The rows of one table, with filters that are derived from their templates.
pub struct RowSet {
    rows: Vec<(&'static Row, Template)>,
    /// By byte: one bit for each row whose first word can start with it, and for each whose can end with it.
    first_byte_masks: [u64; 256],
    last_byte_masks: [u64; 256],
}

pub static LINE_ROWS: LazyLock<RowSet> = LazyLock::new(|| RowSet::compile(layouts::LINE_ROWS));
pub static LEVEL_ROWS: LazyLock<RowSet> = LazyLock::new(|| RowSet::compile(layouts::LEVEL_ROWS));
pub static MESSAGE_ROWS: LazyLock<RowSet> =
    LazyLock::new(|| RowSet::compile(layouts::MESSAGE_ROWS));
pub static TIME_ROWS: LazyLock<RowSet> = LazyLock::new(|| RowSet::compile(layouts::TIME_ROWS));
pub static CRASH_ROWS: LazyLock<RowSet> = LazyLock::new(|| RowSet::compile(crashes::CRASH_ROWS));

impl RowSet {
    fn compile(rows: &'static [Row]) -> RowSet {
        assert!(
            rows.len() <= u64::BITS as usize,
            "a mask has one bit for each row"
        );
        let rows: Vec<_> = rows
            .iter()
            .map(|row| (row, Template::compile(row.columns)))
            .collect();
        let (mut first_byte_masks, mut last_byte_masks) = ([0; 256], [0; 256]);
        for (index, (_, template)) in rows.iter().enumerate() {
            template.visit_first_bytes(|byte| first_byte_masks[usize::from(byte)] |= 1 << index);
            match template.get_first_word_end() {
                Some(byte) => last_byte_masks[usize::from(byte)] |= 1 << index,
                None => last_byte_masks
                    .iter_mut()
                    .for_each(|mask| *mask |= 1 << index),
            }
        }
        RowSet {
            rows,
            first_byte_masks,
            last_byte_masks,
        }
    }

    /// Adds the fields of the first row that matches `line` from `start` on. Returns the row and its end.
    #[inline]
    pub fn add_fields<'a>(
        &'static self,
        record: &mut Record<'a>,
        line: &'a [u8],
        start: usize,
    ) -> Option<(&'static Row, usize)> {
        let mask = self.find_candidates(line, start)?;
        let mut captures = Captures::new_in(record.arena);
        let (row, end) = self.find_first_match(line, start, mask, &mut captures)?;
        add_captures(record, &captures);
        if let Some(level) = row.level {
            record.add_level(b"", level, Rank::new(record.origin, priority::HEADER));
        }
        Some((row, end))
    }

    /// The level of the first row that matches the start of `line`.
    #[inline]
    pub fn find_level(&'static self, line: &[u8], arena: &Bump) -> Option<Level> {
        let mask = self.find_candidates(line, 0)?;
        let (row, _) = self.find_first_match(line, 0, mask, &mut Captures::new_in(arena))?;
        row.level
    }

    /// The mask of the rows that may match `line` from `start` on, unless there is none.
    #[inline(always)]
    fn find_candidates(&self, line: &[u8], start: usize) -> Option<u64> {
        let mask = self.first_byte_masks[usize::from(*line.get(start)?)];
        let last_byte = (mask != 0).then(|| line[find_any(line, start + 1, [b' ', b'\t']) - 1])?;
        Some(mask & self.last_byte_masks[usize::from(last_byte)]).filter(|&mask| mask != 0)
    }

    #[inline(never)]
    fn find_first_match<'a>(
        &'static self,
        line: &'a [u8],
        start: usize,
        mut mask: u64,
        captures: &mut Captures<'a>,
    ) -> Option<(&'static Row, usize)> {
        while mask != 0 {
            let (row, template) = &self.rows[mask.trailing_zeros() as usize];
            if let Some(end) = template.match_after(line, start, captures) {
                return Some((row, end));
            }
            mask &= mask - 1;
        }
        None
    }
}

#[inline]
fn add_captures<'a>(record: &mut Record<'a>, captures: &[(&'static Slot, &'a [u8])]) {
    for &(slot, value) in captures {
        match slot.names[..] {
            [name] if name.starts_with('@') => add_canonical_value(record, name, slot.class, value),
            _ => slot
                .names
                .iter()
                .for_each(|name| record.add_column_value(name, value)),
        }
    }
}

#[inline(never)]
fn add_canonical_value<'a>(record: &mut Record<'a>, name: &str, class: Class, value: &'a [u8]) {
    let level = match class {
        _ if name == "@time" => {
            return record.add(
                b"",
                value,
                true,
                Meaning::new(Role::Time, priority::ALTERNATIVE),
            );
        }
        Class::Symbol => Level::from_symbol(value[0], &SYMBOLS),
        Class::Letter => Level::from_symbol(value[0], &LETTERS)
            .or_else(|| Level::from_symbol(value[0], &RARE_LETTERS)),
        _ => Level::parse(value),
    };
    if let Some(level) = level {
        record.add_level(value, level, Rank::new(record.origin, priority::HEADER));
    }
}

struct RequestLayout {
    row: &'static RequestRow,
    before: Template,
    after: Template,
    tails: Vec<Template>,
}

static REQUEST_LAYOUTS: LazyLock<Vec<RequestLayout>> = LazyLock::new(|| {
    let compile = |row: &'static RequestRow| RequestLayout {
        row,
        before: Template::compile(row.before),
        after: Template::compile(row.after),
        tails: row.tails.iter().copied().map(Template::compile).collect(),
    };
    layouts::REQUEST_ROWS.iter().map(compile).collect()
});

/// Adds the fields of `line` if it has a quoted HTTP request. Returns the range from the request to the end of the
/// last column, which holds text that clients chose.
#[inline]
pub fn add_request_fields<'a>(
    record: &mut Record<'a>,
    line: &'a [u8],
    rules: HeaderRules,
) -> Option<Range<usize>> {
    let mut quote = memchr::memchr(b'"', line)?;
    line[..quote].strip_suffix(b" ")?;
    let (mut closing, _) = find_closing_quote(line, quote + 1)?;
    let mut request = split_request(&line[quote + 1..closing]);
    // One quoted column, such as the host, may precede the request.
    if request.is_none()
        && line[closing + 1..].starts_with(b" \"")
        && let Some((end, _)) = find_closing_quote(line, closing + 3)
        && let Some(found) = split_request(&line[closing + 3..end])
    {
        (quote, closing, request) = (closing + 2, end, Some(found));
    }
    let mut before = &line[..quote - 1];
    // A malformed request ends the line or precedes a status.
    if request.is_none() && !matches!(line[closing + 1..], [] | [b' ', b'0'..=b'9', ..]) {
        return None;
    }
    // Captured headers, in braces, may precede the request.
    let headers_end = before.len();
    while before.ends_with(b"}")
        && let Some(brace) = memchr::memmem::rfind(before, b" {")
    {
        before = &before[..brace];
    }
    let mut captures = Captures::with_capacity_in(16, record.arena);
    let (layout, mut end) = REQUEST_LAYOUTS.iter().find_map(|layout| {
        (request.is_some() || layout.row.accepts_any_request).then_some(())?;
        captures.clear();
        layout.before.match_before(before, &mut captures)?;
        Some((
            layout,
            layout.after.match_after(line, closing + 1, &mut captures)?,
        ))
    })?;
    if let Some(request) = request {
        add_request(record, request);
    }
    if end < line.len() {
        end = layout
            .tails
            .iter()
            .find_map(|tail| tail.match_after(line, end, &mut captures))
            .unwrap_or(end);
    }
    // The rows match backwards, so they split a user's name at its spaces.
    if let Some(user) = find_user_column(line, rules) {
        for (slot, value) in &mut captures {
            match slot.names[..] {
                ["client"] => *value = &line[..user.start - " - ".len()],
                ["user"] => *value = &line[user.clone()],
                _ => {}
            }
        }
    }
    add_captures(record, &captures);
    for columns in [&line[end..], &line[before.len()..headers_end]] {
        if !columns.is_empty() {
            add_unique_column(record, columns);
        }
    }
    Some(before.len()..end)
}

#[inline(always)]
pub(super) fn add_request<'a>(record: &mut Record<'a>, [method, url, protocol]: [&'a [u8]; 3]) {
    record.add_column_value("method", method);
    record.add_column_value("url", url);
    record.add_column_value("request_path", find_path(url));
    record.add_column_value("protocol", protocol);
}

#[inline(always)]
pub(super) fn split_request(request: &[u8]) -> Option<[&[u8]; 3]> {
    let (method, rest) = request.split_at(find_any(request, 0, [b' ']));
    let rest = rest.get(1..)?;
    let (url, protocol) = rest.split_at(find_any(rest, 0, [b' ']));
    protocol
        .starts_with(b" HTTP/")
        .then(|| [method, url, &protocol[1..]])
}

/// The path of `url`, which may have a scheme, a host and a query.
fn find_path(url: &[u8]) -> &[u8] {
    let path = &url[..find_any(url, 0, [b'?'])];
    match path
        .strip_prefix(b"https://")
        .or_else(|| path.strip_prefix(b"http://"))
    {
        Some(rest) => &rest[find_any(rest, 0, [b'/'])..],
        None => path,
    }
}

/// Adds the first of `columns` that is an ID by its form as the request ID, and a propagation header as the trace ID.
/// Of a quoted column, only the whole counts.
#[inline]
pub fn add_unique_column<'a>(record: &mut Record<'a>, columns: &'a [u8]) {
    const MIN_HEADER_BYTES: usize = 32;
    let (mut index, mut has_request_id) = (0, false);
    while let start = skip_while(columns, index, |byte| b" \t{}[]|".contains(&byte))
        && start < columns.len()
    {
        let column;
        (column, index) = match columns[start] {
            b'"' => find_closing_quote(columns, start + 1)
                .map_or((&columns[..0], columns.len()), |(quote, _)| {
                    (&columns[start + 1..quote], quote + 1)
                }),
            _ => {
                let end = find_any(columns, start, *b" }]|");
                (&columns[start..end], end)
            }
        };
        // The digit of `%3A` decides whether it separates the parts of a header.
        record.depends_on_digits |= column.len() >= MIN_HEADER_BYTES
            && column.contains(&b'%')
            && column[0].is_ascii_hexdigit();
        if column.len() >= MIN_HEADER_BYTES && Carrier::has_header_form(column) {
            let is_traceparent = column[2] == b'-';
            let encoding = if is_traceparent {
                Encoding::Traceparent
            } else {
                Encoding::Carrier
            };
            record.add(
                b"",
                column,
                true,
                Meaning::new(Role::TraceId, priority::CARRIER).with_encoding(encoding),
            );
        } else if !has_request_id && is_unique_column(column) {
            record.add_column_value("request_id", column);
            has_request_id = true;
        }
    }
}

/// Adds the `Name: value` pairs of the comment lines that `text` starts with.
#[inline(never)]
pub fn add_comment_fields<'a>(record: &mut Record<'a>, text: &'a [u8]) {
    let comments = text
        .split(|&byte| byte == b'\n')
        .map_while(|line| line.strip_prefix(COMMENT_PREFIX.as_bytes()));
    for comment in comments {
        let mut words = comment
            .split(|&byte| byte == b' ')
            .filter(|word| !word.is_empty())
            .peekable();
        while let Some(word) = words.next() {
            if let Some(name) = word
                .strip_suffix(b":")
                .filter(|name| skip_alphanumeric(name, 0, *b"_@") == name.len())
                && let Some(value) = words.next_if(|word| !word.ends_with(b":"))
            {
                record.with_origin(Origin::Client, |record| record.add_named(name, value, true));
            }
        }
    }
}
