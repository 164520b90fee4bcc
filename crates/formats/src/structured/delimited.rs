//! Rows whose columns the file's header names: the W3C extended format, and CSV or TSV with a header row.

use crate::Role;
use crate::fields::meaning::find_default_meaning;
use crate::fields::rank::priority;
use crate::fields::record::Record;
use crate::scan::find_any;
use crate::tables::names::{COLUMN_ALIASES, COLUMN_DIRECTIVES};
use bumpalo::Bump;
use bumpalo::collections::Vec as ArenaVec;
use serde::{Deserialize, Serialize};

const MIN_COLUMN_COUNT: usize = 3;
const TIME_TAKEN_NAME: &str = "time-taken";
const TIME_TAKEN_SECONDS_NAME: &str = "time-taken_seconds";

/// The columns that one header line names.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Columns {
    /// A space stands for a tab in a row that has one.
    separator: u8,
    /// The name of each column, and its usual name if that differs.
    names: Vec<(String, Option<String>)>,
}

impl Columns {
    fn new<'n>(separator: u8, names: impl Iterator<Item = &'n str>) -> Columns {
        let find_alias = |name: &str| {
            COLUMN_ALIASES
                .iter()
                .find(|row| row.0.eq_ignore_ascii_case(name))
                .map(|row| row.1.to_owned())
        };
        Columns {
            separator,
            names: names
                .map(|name| (name.to_owned(), find_alias(name)))
                .collect(),
        }
    }

    /// Parses a directive such as `#Fields: date time c-ip`.
    pub(crate) fn parse_directive(line: &[u8]) -> Option<Columns> {
        let names = COLUMN_DIRECTIVES
            .iter()
            .find_map(|directive| line.strip_prefix(directive.as_bytes()))?;
        Some(Columns::new(
            b' ',
            str::from_utf8(names).ok()?.split_whitespace(),
        ))
    }

    /// Tomcat logs `time-taken` in seconds, and since release 10.1 in whole ones, which look like the milliseconds of IIS.
    pub(crate) fn add_seconds_alias(mut self, is_in_seconds: bool) -> Columns {
        for (name, alias) in self.names.iter_mut().filter(|_| is_in_seconds) {
            if name == TIME_TAKEN_NAME {
                *alias = Some(TIME_TAKEN_SECONDS_NAME.to_owned());
            }
        }
        self
    }

    fn has_seconds_alias(&self) -> bool {
        (self.names.iter()).any(|(_, alias)| alias.as_deref() == Some(TIME_TAKEN_SECONDS_NAME))
    }

    /// Parses a row of names, of which one is that of a timestamp.
    pub(crate) fn parse_header_row(line: &[u8]) -> Option<Columns> {
        let separator = *line.get(find_any(line, 0, *b",;\t|"))?;
        let names = str::from_utf8(line)
            .ok()?
            .split(char::from(separator))
            .map(|name| name.trim().trim_matches('"'));
        let is_name = |name: &str| {
            name.starts_with(|first: char| first.is_alphabetic() || "@_".contains(first))
                && name
                    .chars()
                    .all(|character| character.is_alphanumeric() || "@_-. ".contains(character))
        };
        let is_time = |name: &str| {
            let meaning = find_default_meaning(name.as_bytes());
            meaning.role == Role::Time && meaning.priority >= priority::FALLBACK
        };
        // Several tabs between two names align them, as in MariaDB's general log.
        let is_aligned = line.trim_ascii().windows(2).any(|pair| pair == b"\t\t");
        let is_header = !is_aligned
            && names.clone().count() >= MIN_COLUMN_COUNT
            && names.clone().all(|name| name.is_empty() || is_name(name))
            && names.clone().any(is_time);
        is_header.then(|| Columns::new(separator, names))
    }

    /// Parses a later header of a file that starts with these columns.
    pub(crate) fn parse_next_header(&self, line: &[u8]) -> Option<Columns> {
        let line = line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(line);
        match line {
            [b'0'..=b'9', ..] => None,
            _ if self.is_directive() => {
                Some(Columns::parse_directive(line)?.add_seconds_alias(self.has_seconds_alias()))
            }
            _ => Columns::parse_header_row(line).filter(|next| next.separator == self.separator),
        }
    }

    /// Whether `line` cannot be in one frame with the line `previous` before it, because a header starts or ends there.
    pub(crate) fn is_header_boundary(&self, previous: &[u8], line: &[u8]) -> bool {
        let is_header = |line| self.parse_next_header(line).is_some();
        is_header(previous)
            || match self.is_directive() {
                true => line.starts_with(b"#") && !previous.starts_with(b"#"),
                false => is_header(line),
            }
    }

    fn is_directive(&self) -> bool {
        self.separator == b' '
    }

    pub(crate) fn has_name(&self, name: &str) -> bool {
        self.names.iter().any(|(own, _)| own == name)
    }

    pub(crate) fn is_row(&self, line: &[u8], arena: &Bump) -> bool {
        self.split_row(line, arena).is_some()
    }

    fn split_row<'a>(&self, line: &'a [u8], arena: &'a Bump) -> Option<ArenaVec<'a, &'a [u8]>> {
        let separator = if self.separator == b' ' && line.contains(&b'\t') {
            b'\t'
        } else {
            self.separator
        };
        let cells = ArenaVec::from_iter_in(
            split_cells(line, separator).take(self.names.len() + 1),
            arena,
        );
        // A status tells apart two headers of one file that have the same number of columns.
        let is_valid = |((name, alias), cell): (&(String, Option<String>), &&[u8])| {
            (name.is_empty() || name.as_bytes() != *cell)
                && (alias.as_deref() != Some("status")
                    || *cell == b"-"
                    || cell.len() == 3 && cell.iter().all(u8::is_ascii_digit))
        };
        let is_row = !line.starts_with(b"#")
            && cells.len() == self.names.len()
            && self.names.iter().zip(&cells).all(is_valid);
        is_row.then_some(cells)
    }

    /// Adds the cells of `line` as derived fields, if it is a row of these columns. Returns whether it is.
    pub(crate) fn add_cells<'a>(&'a self, record: &mut Record<'a>, line: &'a [u8]) -> bool {
        let Some(cells) = self.split_row(line, record.arena) else {
            return false;
        };
        for ((name, alias), cell) in self.names.iter().zip(cells) {
            for name in [name]
                .into_iter()
                .chain(alias)
                .filter(|_| !matches!(cell, [] | [b'-']))
            {
                record.add_named(name.as_bytes(), cell, true);
            }
        }
        true
    }
}

/// The cells of `line`, without their quotes. They borrow the line, so a doubled quote stays doubled.
fn split_cells(line: &[u8], separator: u8) -> impl Iterator<Item = &[u8]> {
    let mut start = 0;
    std::iter::from_fn(move || {
        let rest = line.get(start..)?;
        let mut end = 0;
        while separator != b'\t' && rest.get(end) == Some(&b'"') {
            end = rest.len().min(find_any(rest, end + 1, [b'"']) + 1);
        }
        let cell = &rest[..find_any(rest, end, [separator])];
        start += cell.len() + 1;
        Some(match cell.trim_ascii() {
            [b'"', inner @ .., b'"'] => inner,
            cell => cell,
        })
    })
}
