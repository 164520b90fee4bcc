//! Splits the start of a text line into columns, and tells what each is: a word, a name, a level or IDs.

use crate::Level;
use crate::id::{is_hex_id, is_uuid};
use crate::scan::{find_any, has_uppercase, skip_alphanumeric, skip_while};
use crate::tables::ids::NULL_VALUES;
use crate::tables::levels::{
    ERROR_LOGGERS, INFO_COLUMN_SUFFIXES, LEVEL_LABELS, MARKED_COLUMNS, MARKED_FIRST_COLUMNS,
    MESSAGE_WORDS, Usage,
};
use crate::tables::{ends_with_any, equals_any};
use bumpalo::Bump;

/// A word, or a group in brackets.
#[derive(Clone, Copy)]
pub struct Column<'a> {
    pub start: usize,
    pub end: usize,
    /// With the brackets.
    pub whole: &'a [u8],
    /// Without the brackets and their padding.
    pub text: &'a [u8],
    pub is_bracketed: bool,
    /// A tab, bar or dash follows, so the column is not a word of a sentence.
    pub is_delimited: bool,
}

/// The index of the next column at or after `index`.
#[inline]
pub fn skip_separators(line: &[u8], index: usize) -> usize {
    // Between the quoted values of a CSV line, the quotes are separators too.
    let is_quoted_csv = matches!(line[index..], [b'"', b',' | b';', b'"', ..]);
    let start = if is_quoted_csv { index + 3 } else { index };
    skip_while(line, start, |byte| {
        matches!(byte, b' ' | b'\t' | b'|' | b']' | b',' | b';')
    })
}

impl<'a> Column<'a> {
    /// The column that starts at `start`, which is within `line`.
    #[inline(always)]
    pub fn parse(line: &'a [u8], start: usize) -> Column<'a> {
        let closing = match line[start] {
            b'[' => find_any(line, start, [b']']),
            b'<' => find_any(line, start, [b'>']),
            b'(' => find_any(line, start, [b')']),
            _ => line.len(),
        };
        let is_bracketed = closing < line.len();
        let (text, end) = if is_bracketed {
            (line[start + 1..closing].trim_ascii(), closing + 1)
        } else {
            let end = find_any(line, start + 1, [b' ', b'\t', b'|']);
            (&line[start..end], end)
        };
        let next = skip_while(line, end, |byte| byte == b' ');
        let is_delimited = matches!(line[next..], [b'\t' | b'|', ..] | [b'-' | b':', b' ', ..]);
        Column {
            start,
            end,
            whole: &line[start..end],
            text,
            is_bracketed,
            is_delimited,
        }
    }

    /// Whether a quoted string starts in the column, so that the next columns may be inside it.
    pub fn has_quoted_value(&self) -> bool {
        !self.is_bracketed && find_any(self.text, 0, [b'"']) < self.text.len()
    }

    /// Whether the column is a word of a sentence.
    #[inline]
    pub fn is_prose(&self) -> bool {
        let word = self
            .text
            .strip_suffix(b":")
            .or(self.text.strip_suffix(b","))
            .unwrap_or(self.text);
        !self.is_bracketed
            && !self.is_delimited
            && !word.is_empty()
            && word
                .iter()
                .all(|&byte| byte.is_ascii_alphabetic() || !byte.is_ascii())
    }

    /// Whether the column may be a logger's name or source location, such as `c.e.Pay` or `shop:run:7`.
    pub fn is_logger_name(&self) -> bool {
        let [first, rest @ ..] = self.text else {
            return false;
        };
        first.is_ascii_alphabetic()
            && skip_alphanumeric(rest, 0, *b".:$#_") == rest.len()
            && rest.iter().any(|byte| !byte.is_ascii_lowercase())
    }

    /// Finds a level name: `INFO`, `[warn]`, `WARNING:root:text`, `app.ERROR:`, `[core:error]`. A bare word that
    /// is not in upper case counts only if `is_first`.
    #[inline]
    pub fn find_level(&self, is_first: bool) -> Option<LevelColumn<'a>> {
        self.find_level_prefix(is_first)
            .or_else(|| self.find_level_suffix())
    }

    #[inline]
    fn find_level_prefix(&self, is_first: bool) -> Option<LevelColumn<'a>> {
        let (name, rest) = self.text.split_at(skip_alphanumeric(self.text, 0, []));
        let (level, usage) = Level::parse_with_usage(name)?;
        let (is_uppercase, is_word) = (
            !name.iter().any(u8::is_ascii_lowercase),
            is_ordinary_word(usage),
        );
        let is_marked = match rest {
            [] if self.is_bracketed => is_uppercase || !is_word,
            [] if self.is_delimited => {
                (is_uppercase || is_first) && !name.eq_ignore_ascii_case(b"http")
            }
            [] | [b']'] => {
                is_uppercase && usage != Usage::Topic && !equals_any(name, &MESSAGE_WORDS)
            }
            [b':'] => (is_uppercase || is_first) && !is_word,
            [
                b':' | b'/' | b'[' | b']' | b' ' | b',' | b';' | b'"' | b'+',
                ..,
            ] => is_uppercase && !is_word,
            _ => false,
        } || equals_any(self.whole, &MARKED_COLUMNS)
            || is_first && equals_any(self.whole, &MARKED_FIRST_COLUMNS);
        let is_first_word = is_first && rest.is_empty() && usage == Usage::Plain;
        let is_whole_column =
            self.is_bracketed || rest.len() <= 2 || rest.ends_with(b"]") && rest[0] != b'[';
        let end = if is_whole_column {
            self.end
        } else {
            self.start + name.len()
        };
        (is_marked || is_first_word).then_some(LevelColumn {
            level,
            name,
            end,
            is_marked,
        })
    }

    fn find_level_suffix(&self) -> Option<LevelColumn<'a>> {
        let text = if self.is_bracketed {
            self.text
        } else {
            self.text.strip_suffix(b":")?
        };
        let start = text.iter().rposition(|byte| !byte.is_ascii_alphabetic())? + 1;
        let name = &text[start..];
        let is_marked = match text[start - 1] {
            b':' if self.is_bracketed => true,
            b':' | b'.' | b'/' | b' ' => name.iter().all(u8::is_ascii_uppercase),
            _ => false,
        };
        let (level, usage) = Level::parse_with_usage(Some(name).filter(|_| is_marked)?)?;
        (!is_ordinary_word(usage) || ends_with_any(self.whole, &INFO_COLUMN_SUFFIXES)).then_some(
            LevelColumn {
                level,
                name,
                end: self.end,
                is_marked,
            },
        )
    }

    /// Whether this column of `line`, in which [`Column::find_level`] has `found` a level, is the name of a logger or a
    /// thread, because a column with a level in upper case follows.
    #[inline]
    pub fn is_name_before_level(&self, line: &[u8], found: LevelColumn<'_>) -> bool {
        const MAX_DISTANCE: usize = 3;
        if matches!(found.name, b"INFO" | b"DEBUG") || found.name != self.text {
            return false;
        }
        let Some((_, usage)) = Level::parse_with_usage(found.name) else {
            return false;
        };
        if !is_ordinary_word(usage) && !found.name.iter().any(u8::is_ascii_lowercase) {
            return false;
        }
        let parse_next = |previous: &Column<'_>| {
            let start = skip_while(line, previous.end, |byte| b" \t|-".contains(&byte));
            (start < line.len()).then(|| Column::parse(line, start))
        };
        let is_level = |column: &Column<'_>| {
            column.text.iter().all(u8::is_ascii_uppercase)
                && Level::parse_with_usage(column.text)
                    .is_some_and(|(_, usage)| !is_ordinary_word(usage))
        };
        // spdlog writes `[logger] [level]` in lower case, and `trace` and `alert` also name loggers.
        let is_bracketed_level = |next: Column<'_>| {
            next.is_bracketed
                && matches!(
                    next.text,
                    b"debug" | b"info" | b"warning" | b"error" | b"critical"
                )
        };
        if self.is_bracketed
            && matches!(found.name, b"trace" | b"alert" | b"notice")
            && parse_next(self).is_some_and(is_bracketed_level)
        {
            return true;
        }
        if usage != Usage::Plain {
            let columns = std::iter::successors(parse_next(self), |column| {
                (column.is_bracketed || column.is_delimited).then(|| parse_next(column))?
            });
            return columns.take(MAX_DISTANCE).any(|column| is_level(&column));
        }
        // After a usual level's name, a word in upper case may also start the message.
        parse_next(self).filter(is_level).is_some_and(|next| {
            let precedes_logger =
                || parse_next(&next).is_some_and(|last| last.is_logger_name() && last.is_delimited);
            self.is_delimited && next.is_delimited
                || !found.is_marked && !matches!(found.level, Level::Info | Level::Warn)
                || precedes_logger()
        })
    }

    /// The service of a column such as `[service,,]`, which has IDs only inside a request.
    #[inline]
    pub fn find_untraced_service(&self) -> Option<&'a [u8]> {
        let comma = find_any(Some(self.text).filter(|_| self.is_bracketed)?, 0, [b',']);
        let mut ids = self.text.get(comma + 1..)?.split(|&byte| byte == b',');
        let is_null = |id: &[u8]| matches!(id.trim_ascii(), b"" | b"-") || NULL_VALUES.contains(id);
        let service = &self.text[..comma];
        (service.first()?.is_ascii_alphabetic()
            && skip_alphanumeric(service, 0, *b"-_.") == comma
            && !is_null(service)
            && is_null(ids.next()?)
            && is_null(ids.next()?)
            && ids.count() <= 1)
            .then_some(service)
    }

    /// Finds a level after a label or a channel: `severity:ERROR`, `level: warn`, `[app.error]`, `app.error:`,
    /// `[thread ERROR logger]`. The column is part of `line`. It may also be a logger's name, so any other level of the header outranks it.
    #[inline]
    pub fn find_qualified_level(&self, line: &'a [u8]) -> Option<(Level, &'a [u8])> {
        let start = self.start + usize::from(self.is_bracketed);
        line.get(start).filter(|byte| byte.is_ascii_alphabetic())?;
        let end = skip_alphanumeric(line, start, *b"._-");
        let (word, has_colon) = (&line[start..end], line.get(end) == Some(&b':'));
        let is_label = |label: &&str| word.eq_ignore_ascii_case(label.as_bytes());
        if has_colon && LEVEL_LABELS.iter().any(is_label) {
            let name_start = skip_while(line, end + 1, |byte| matches!(byte, b' ' | b'"'));
            let name = &line[name_start..skip_alphanumeric(line, name_start, *b"_")];
            return Some((Level::parse(name)?, name));
        }
        if self.is_bracketed
            && let Some(found) = self
                .text
                .split(|&byte| byte == b' ')
                .skip(1)
                .find_map(|name| {
                    let (level, usage) = Level::parse_with_usage(name)?;
                    (usage == Usage::Plain && name.iter().all(u8::is_ascii_uppercase))
                        .then_some((level, name))
                })
        {
            return Some(found);
        }
        let is_whole = end + 1 == self.end && (self.is_bracketed || has_colon);
        let (channel, name) = word.split_at(find_any(word, 0, [b'.']));
        let name = name.get(1..).filter(|_| is_whole && !channel.is_empty())?;
        let (level, usage) = Level::parse_with_usage(name)?;
        let is_lowercase = name.iter().all(u8::is_ascii_lowercase);
        (is_lowercase && !is_ordinary_word(usage) && !equals_any(word, &ERROR_LOGGERS))
            .then_some((level, name))
    }

    /// Finds a level among the parts that punctuation joins into this column, as in `worker::INFO::7`, `*WARN*`
    /// and `[db:error,7]`. Hyphens and lower case count only if `is_header`, since names and sentences have them.
    #[inline]
    pub fn find_inner_level(&self, is_header: bool) -> Option<LevelColumn<'a>> {
        const MIN_BYTES: usize = "*ERR*".len();
        // A plain word has one part, and a pair has a value.
        let mut end = Some(skip_alphanumeric(self.whole, 0, *b"._"))
            .filter(|&end| end < self.whole.len() && self.whole[end] != b'=')?;
        let text = Some(self.whole)
            .filter(|text| text.len() >= MIN_BYTES && (is_header || has_uppercase(text)))?;
        let is_separator = |byte: u8| {
            matches!(
                byte,
                b':' | b',' | b';' | b'|' | b'*' | b'#' | b'{' | b'}' | b'[' | b']' | b'<' | b'>'
            ) || is_header && byte == b'-'
        };
        while end < text.len() {
            let start = end + 1;
            // The rest is a value, a path or a URL.
            if matches!(text[end], b'=' | b'/' | b'"' | b'\'' | b'?') {
                return None;
            }
            end = skip_alphanumeric(text, start, *b"._");
            let name = &text[start..end];
            if is_separator(text[start - 1])
                && text.get(end).map_or(is_header, |&byte| is_separator(byte))
                && (is_header || name.last().is_some_and(u8::is_ascii_uppercase))
                && let Some((level, usage)) = Level::parse_with_usage(name)
                && !is_ordinary_word(usage)
            {
                let end = if self.is_bracketed {
                    self.end
                } else {
                    self.start + skip_while(text, end, is_separator)
                };
                return Some(LevelColumn {
                    level,
                    name,
                    end,
                    is_marked: true,
                });
            }
        }
        None
    }

    /// Finds IDs without a label: `[trace]`, `[trace-span]`, `[service,trace,span]` or a bare 128-bit ID.
    #[inline]
    pub fn find_ids(&self) -> Option<IdColumn<'a>> {
        if self.text.len() < 32 {
            return None;
        }
        if is_hex_id(self.text) || (self.is_bracketed || self.is_delimited) && is_uuid(self.text) {
            return Some(IdColumn {
                service: None,
                trace_id: self.text,
                span_id: None,
            });
        }
        if !self.is_bracketed {
            return None;
        }
        let split_ids = |text: &'a [u8]| {
            let (trace_id, rest) =
                text.split_at(skip_while(text, 0, |byte| byte.is_ascii_hexdigit()));
            let start = skip_while(rest, 0, |byte| b",-/:| ".contains(&byte));
            let span_id =
                &rest[start..skip_while(rest, start, |byte| byte.is_ascii_alphanumeric())];
            (is_hex_id(trace_id) && is_hex_id(span_id)).then_some((trace_id, span_id))
        };
        let (service, (trace_id, span_id)) =
            split_ids(self.text).map(|ids| (None, ids)).or_else(|| {
                let comma = find_any(self.text, 0, [b',']);
                Some((
                    Some(&self.text[..comma]),
                    split_ids(self.text.get(comma + 1..)?.trim_ascii_start())?,
                ))
            })?;
        Some(IdColumn {
            service,
            trace_id,
            span_id: Some(span_id),
        })
    }
}

fn is_ordinary_word(usage: Usage) -> bool {
    matches!(usage, Usage::Word | Usage::Topic)
}

/// Replaces each space of Unicode in `line` by an ASCII space, if its first columns have one.
#[inline(always)]
pub fn replace_unicode_spaces<'a>(line: &[u8], arena: &'a Bump) -> Option<&'a [u8]> {
    const SEARCHED_BYTES: usize = 48;
    let is_ascii = line.first_chunk::<SEARCHED_BYTES>().map_or_else(
        || line.is_ascii(),
        |start| start.iter().fold(0, |bits, byte| bits | byte) < 0x80,
    );
    if is_ascii {
        None
    } else {
        replace_spaces(line, SEARCHED_BYTES, arena)
    }
}

/// Like [`replace_unicode_spaces`], but also if only the JSON object at the end of `line` has one between its tokens.
#[inline]
pub fn replace_header_or_object_spaces<'a>(line: &[u8], arena: &'a Bump) -> Option<&'a [u8]> {
    let may_end_in_object = matches!(line, [.., b'}' | 0x80..] | [.., b'}', b' ']);
    if may_end_in_object && !line.is_ascii() && has_space_beside_delimiter(line) {
        replace_spaces(line, line.len(), arena)
    } else {
        replace_unicode_spaces(line, arena)
    }
}

fn is_unicode_space(character: char) -> bool {
    character.is_whitespace() && !character.is_ascii()
}

/// Whether a Unicode space of `line` may be white space in or around a JSON object, where the JSON parser rejects it.
#[cold]
fn has_space_beside_delimiter(line: &[u8]) -> bool {
    line.contains(&b'{')
        && line.utf8_chunks().any(|chunk| {
            let text = chunk.valid();
            text.match_indices(is_unicode_space).any(|(index, space)| {
                let (before, after) = (&text[..index], &text[index + space.len()..]);
                before.ends_with(['{', '}', '[', ':', ','])
                    || after.starts_with(['{', '}', ']', ':', ','])
            })
        })
}

#[cold]
fn replace_spaces<'a>(line: &[u8], searched_length: usize, arena: &'a Bump) -> Option<&'a [u8]> {
    line[..line.len().min(searched_length)]
        .utf8_chunks()
        .find(|chunk| chunk.valid().contains(is_unicode_space))?;
    let mut replaced = Vec::with_capacity(line.len());
    for chunk in line.utf8_chunks() {
        replaced.extend(chunk.valid().replace(is_unicode_space, " ").bytes());
        replaced.extend(chunk.invalid());
    }
    Some(arena.alloc_slice_copy(&replaced))
}

#[derive(Clone, Copy)]
pub struct LevelColumn<'a> {
    pub level: Level,
    pub name: &'a [u8],
    /// Where the text after the level starts.
    pub end: usize,
    /// Letter case or punctuation marks the name as a level. Otherwise it is also the message's first word.
    pub is_marked: bool,
}

#[derive(Clone, Copy)]
pub struct IdColumn<'a> {
    pub service: Option<&'a [u8]>,
    pub trace_id: &'a [u8],
    pub span_id: Option<&'a [u8]>,
}
