//! Matches the columns of a line with a template of [`crate::tables::layouts`].
//!
//! Spaces separate a template's columns, and match any run of blanks. A column has literal text and slots, and
//! matches a whole word. It may end in `?` (optional) or `*` (any number of times). There is no backtracking.
//!
//! A slot is `{names:class}`. `|` separates several names, and a slot without one is skipped. `@time` and `@level`
//! supply those canonical fields. [`Class`] lists the classes.

use crate::Level;
use crate::id::is_uuid;
use crate::scan::{
    find_any, find_closing_quote, find_last, is_blank, skip_alphanumeric, skip_while,
};
use crate::tables::levels::Usage;
use bumpalo::collections::Vec as ArenaVec;

/// Every class treats all digits alike, which skeletons rely on.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Class {
    /// The default: the bytes up to a blank or the next literal.
    Word,
    /// A word without a final `~`.
    Name,
    /// A word up to its last colon.
    Host,
    /// A decimal number or `-`.
    Number,
    /// A string in double quotes.
    Quoted,
    /// A quoted string, or a word that is no integer.
    Text,
    /// The bytes up to the next literal, blanks included.
    Span,
    /// Words that `, ` or ` : ` join.
    List,
    /// The rest of the line, which may be empty.
    Rest,
    /// Nothing, at the end of the line.
    End,
    Uuid,
    /// At least 10 upper-case hex digits, or 12 to 20 letters and digits that start with a digit and have an upper-case letter.
    Code,
    /// A capitalized word that a tab or the line's end follows, with any second word.
    Command,
    /// One upper-case letter.
    Letter,
    /// The name of a level that is no ordinary word in its letter case.
    Level,
    /// One punctuation mark.
    Symbol,
}

pub struct Slot {
    pub names: Vec<&'static str>,
    pub class: Class,
    /// The literal after the slot.
    suffix: &'static [u8],
}

struct Column {
    prefix: &'static [u8],
    slots: Vec<Slot>,
    /// The last byte of every match, if it is fixed.
    last_byte: Option<u8>,
    is_optional: bool,
    is_repeated: bool,
}

pub struct Template {
    columns: Vec<Column>,
}

/// The slots with a name, and their values.
pub type Captures<'a> = ArenaVec<'a, (&'static Slot, &'a [u8])>;

impl Class {
    fn from_name(name: &str) -> Class {
        match name {
            "" => Class::Word,
            "name" => Class::Name,
            "host" => Class::Host,
            "number" => Class::Number,
            "quoted" => Class::Quoted,
            "text" => Class::Text,
            "span" => Class::Span,
            "list" => Class::List,
            "rest" => Class::Rest,
            "end" => Class::End,
            "uuid" => Class::Uuid,
            "code" => Class::Code,
            "command" => Class::Command,
            "letter" => Class::Letter,
            "level" => Class::Level,
            "symbol" => Class::Symbol,
            _ => panic!("a template has the unknown class {name}"),
        }
    }

    /// Whether a value of this class can start with `byte`.
    fn may_start_with(self, byte: u8) -> bool {
        match self {
            Class::Number => byte.is_ascii_digit() || b"+-".contains(&byte),
            Class::Code => byte.is_ascii_digit() || byte.is_ascii_uppercase(),
            Class::Letter => byte.is_ascii_uppercase(),
            _ => true,
        }
    }
}

impl Slot {
    /// The value at `start` and its end.
    #[inline(always)]
    fn match_value<'a>(&self, line: &'a [u8], start: usize) -> Option<(&'a [u8], usize)> {
        let stop = self.suffix.first().copied().unwrap_or(b' ');
        let find_word_end = |start: usize| find_any(line, start, [b' ', b'\t', stop]);
        let end = match self.class {
            Class::Quoted | Class::Text if line.get(start) == Some(&b'"') => {
                let (quote, _) = find_closing_quote(line, start + 1)?;
                return Some((&line[start + 1..quote], quote + 1));
            }
            Class::Quoted => return None,
            Class::Word => find_word_end(start),
            Class::Text => Some(find_word_end(start))
                .filter(|&end| !line[start..end].iter().all(u8::is_ascii_digit))?,
            Class::Name => {
                let word = &line[start..find_word_end(start)];
                return Some((word.strip_suffix(b"~").unwrap_or(word), start + word.len()));
            }
            Class::Host => start + find_last(&line[start..find_any(line, start, [b' '])], b':')?,
            Class::Number => {
                let digits_start = start + usize::from(matches!(line.get(start)?, b'-' | b'+'));
                skip_while(line, digits_start, |byte| {
                    byte.is_ascii_digit() || byte == b'.'
                })
            }
            Class::Span => {
                return Some(find_any(line, start, [stop])).map(|end| (&line[start..end], end));
            }
            Class::Rest => return Some((&line[start..], line.len())),
            Class::End => return (start == line.len()).then_some((&line[start..], start)),
            Class::List => {
                let mut end = find_word_end(start);
                while end > start
                    && end < line.len()
                    && (line[end - 1] == b',' || line[end..].starts_with(b" : "))
                {
                    end = find_word_end(end + if line[end - 1] == b',' { 1 } else { 3 });
                }
                end
            }
            Class::Uuid => line
                .get(start..start + 36)
                .filter(|id| is_uuid(id))
                .map(|_| start + 36)?,
            Class::Code => {
                let code = &line[start..skip_alphanumeric(line, start, [])];
                let is_hex = code.len() >= 10
                    && code
                        .iter()
                        .all(|byte| matches!(byte, b'0'..=b'9' | b'A'..=b'F'));
                let is_long = (12..=20).contains(&code.len())
                    && code[0].is_ascii_digit()
                    && code.iter().any(u8::is_ascii_uppercase);
                (is_hex || is_long).then_some(start + code.len())?
            }
            Class::Command => {
                let end = skip_while(line, start, |byte| {
                    byte.is_ascii_alphabetic() || byte == b' '
                });
                (matches!(line[start..], [b'A'..=b'Z', b'a'..=b'z', ..])
                    && matches!(line[end..], [] | [b'\t', ..]))
                .then_some(end)?
            }
            Class::Letter => line.get(start)?.is_ascii_uppercase().then_some(start + 1)?,
            Class::Level => {
                let name = &line[start..skip_while(line, start, |byte| byte.is_ascii_alphabetic())];
                let (_, usage) = Level::parse_with_usage(name)?;
                let is_uppercase = name.iter().all(u8::is_ascii_uppercase);
                (usage == Usage::Plain || usage == Usage::Marked && is_uppercase)
                    .then_some(start + name.len())?
            }
            Class::Symbol => line
                .get(start)?
                .is_ascii_punctuation()
                .then_some(start + 1)?,
        };
        (end > start).then(|| (&line[start..end], end))
    }
}

/// The end of `literal`, if `line` has it at `start`.
#[inline(always)]
fn match_literal(line: &[u8], start: usize, literal: &[u8]) -> Option<usize> {
    let text = match literal {
        [] => return Some(start),
        [byte] => return (line.get(start) == Some(byte)).then_some(start + 1),
        _ => line.get(start..start + literal.len())?,
    };
    text.iter()
        .zip(literal)
        .all(|(left, right)| left == right)
        .then_some(start + literal.len())
}

impl Column {
    fn compile(text: &'static str) -> Column {
        let mut parts = text.trim_end_matches(['?', '*']).split('{');
        let compile_slot = |part: &'static str| {
            let (slot, suffix) = part.split_once('}').expect("a template closes each slot");
            let (names, class) = slot.split_once(':').unwrap_or((slot, ""));
            Slot {
                names: names.split('|').filter(|name| !name.is_empty()).collect(),
                class: Class::from_name(class),
                suffix: suffix.as_bytes(),
            }
        };
        Column {
            prefix: parts.next().unwrap_or_default().as_bytes(),
            slots: parts.map(compile_slot).collect(),
            last_byte: text
                .trim_end_matches(['?', '*'])
                .bytes()
                .last()
                .filter(|&byte| byte != b'}'),
            is_optional: text.ends_with(['?', '*']),
            is_repeated: text.ends_with('*'),
        }
    }

    /// Returns the end of the column at `start`. After a mismatch, `captures` may have some of its values.
    #[inline(always)]
    fn match_at<'a>(
        &'static self,
        line: &'a [u8],
        start: usize,
        captures: &mut Captures<'a>,
    ) -> Option<usize> {
        let mut index = match_literal(line, start, self.prefix)?;
        for slot in &self.slots {
            let (value, end) = slot.match_value(line, index)?;
            index = match_literal(line, end, slot.suffix)?;
            if !slot.names.is_empty() {
                captures.push((slot, value));
            }
        }
        line.get(index)
            .is_none_or(|&byte| is_blank(byte))
            .then_some(index)
    }
}

impl Template {
    pub fn compile(text: &'static str) -> Template {
        Template {
            columns: text.split_whitespace().map(Column::compile).collect(),
        }
    }

    /// Passes each byte with which a match can start to `visit`.
    pub fn visit_first_bytes(&self, mut visit: impl FnMut(u8)) {
        for column in &self.columns {
            match (column.prefix.first(), column.slots.first()) {
                (Some(&first), _) => visit(first),
                (None, slot) => (0..=u8::MAX)
                    .filter(|&byte| slot.is_some_and(|slot| slot.class.may_start_with(byte)))
                    .for_each(&mut visit),
            }
            if !column.is_optional {
                return;
            }
        }
        (0..=u8::MAX).for_each(visit)
    }

    /// The last byte of the first word of every match, if it is fixed.
    pub fn get_first_word_end(&self) -> Option<u8> {
        let is_word = |column: &&Column| {
            !column.is_optional && column.slots.iter().all(|slot| slot.class != Class::Span)
        };
        self.columns.first().filter(is_word)?.last_byte
    }

    /// Matches the columns from `start` on, and returns their end. After a mismatch, `captures` is as before.
    pub fn match_after<'a>(
        &'static self,
        line: &'a [u8],
        start: usize,
        captures: &mut Captures<'a>,
    ) -> Option<usize> {
        let (initial_count, mut end) = (captures.len(), start);
        for column in &self.columns {
            loop {
                let count = captures.len();
                let Some(next) = column.match_at(line, skip_while(line, end, is_blank), captures)
                else {
                    captures.truncate(if column.is_optional {
                        count
                    } else {
                        initial_count
                    });
                    column.is_optional.then_some(())?;
                    break;
                };
                end = next;
                if !column.is_repeated {
                    break;
                }
            }
        }
        Some(end)
    }

    /// Matches the last columns of `line`, which single spaces separate. After a mismatch, `captures` is as before.
    pub fn match_before<'a>(
        &'static self,
        mut line: &'a [u8],
        captures: &mut Captures<'a>,
    ) -> Option<()> {
        let initial_count = captures.len();
        let is_match = self.columns.iter().rev().all(|column| {
            if column
                .last_byte
                .is_some_and(|last| line.last() != Some(&last))
            {
                return false;
            }
            let start = match column.prefix {
                b"[" => find_last(line, b'[').unwrap_or(0),
                _ => find_last(line, b' ').map_or(0, |space| space + 1),
            };
            let count = captures.len();
            let is_match = column.match_at(line, start, captures) == Some(line.len());
            captures[count..].reverse();
            line = line[..start].strip_suffix(b" ").unwrap_or(&line[..start]);
            is_match
        });
        captures[initial_count..].reverse();
        if !is_match {
            captures.truncate(initial_count);
        }
        is_match.then_some(())
    }
}
