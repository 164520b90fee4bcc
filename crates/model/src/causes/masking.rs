//! A message's template: its text with each variable part replaced by [`WILDCARD`]. It depends on the event alone, so
//! all nodes give the same, with or without an index. The index stores templates, so a change here needs a new version of it.

use super::decode_text;
use crate::display::split_context;
use insitu_formats::{Event, Role};
use memchr::memmem::Finder;
use memchr::{memchr, memrchr_iter};
use std::sync::LazyLock;

pub const WILDCARD: &str = "<*>";
/// Separates a message's first line from the exception of its stack trace.
const EXCEPTION_SEPARATOR: &str = " | ";
/// The tokens of a line after this many are left out.
const MAX_TOKENS: usize = 40;
/// A longer run of letters is data.
const MAX_WORD_BYTES: usize = 100;
/// No token is added to a line's template once it has this length.
const MAX_LINE_BYTES: usize = 300;
const MIN_HEX_ID_BYTES: usize = 8;

static PYTHON_TRACE_START: LazyLock<Finder<'static>> =
    LazyLock::new(|| Finder::new("Traceback (most recent call last)"));

/// A set of the classes below: those of a byte, or of any byte of a text.
type Classes = u8;
const DIGIT_OR_AT: Classes = 1;
const NOT_HEX: Classes = 2;
const DOT: Classes = 4;
const UPPER_CASE: Classes = 8;
const DELIMITER: Classes = 16;
const EQUALS: Classes = 32;
const NOT_ASCII: Classes = 64;
const SPACE: Classes = 128;

static BYTE_CLASSES: [Classes; 256] = {
    let mut table = [NOT_ASCII | NOT_HEX; 256];
    let mut byte = 0u8;
    while byte.is_ascii() {
        let class = match byte {
            b'0'..=b'9' | b'@' => DIGIT_OR_AT,
            b'.' => DOT,
            b'A'..=b'Z' => UPPER_CASE,
            b'/' | b'(' | b')' | b'[' | b']' | b'{' | b'}' | b'<' | b'>' => DELIMITER,
            b',' | b';' | b':' | b'"' | b'\'' | b'`' => DELIMITER,
            b'=' => EQUALS,
            _ if byte.is_ascii_whitespace() => SPACE,
            _ => 0,
        };
        table[byte as usize] = class | if byte.is_ascii_hexdigit() { 0 } else { NOT_HEX };
        byte += 1;
    }
    table
};

/// The length of the longest start of `text` without a byte of `stops`, and the classes of that start.
#[inline(always)]
fn scan_until(text: &str, stops: Classes) -> (usize, Classes) {
    let mut classes = 0;
    for (index, &byte) in text.as_bytes().iter().enumerate() {
        let class = BYTE_CLASSES[usize::from(byte)];
        if class & stops != 0 {
            return (index, classes);
        }
        classes |= class;
    }
    (text.len(), classes)
}

/// The parts of a line between spaces, each with its classes.
#[derive(Clone)]
struct Tokens<'a>(&'a str);

impl<'a> Iterator for Tokens<'a> {
    type Item = (&'a str, Classes);

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        let text = self.0.trim_ascii_start();
        let (length, classes) = scan_until(text, SPACE);
        let token;
        (token, self.0) = text.split_at(length);
        (length > 0).then_some((token, classes))
    }
}

/// Replaces the content of `template` by that of `event`. An event without a message has its field names instead.
pub fn write_template(event: &Event<'_>, template: &mut String) {
    if !write_message_template(event.message, template) {
        let fields = (event.fields()).filter(|field| field.role == Role::Other);
        let mut names = Vec::from_iter(fields.map(|field| String::from_utf8_lossy(field.name)));
        names.retain(|name| !name.is_empty());
        names.dedup();
        mask_line(&(names.join("=0 ") + "=0"), template);
    }
}

/// Replaces the content of `template` by that of an event with `message`. Returns false if `message` is blank.
pub fn write_message_template(message: &[u8], template: &mut String) -> bool {
    template.clear();
    if message.trim_ascii().is_empty() {
        return false;
    }
    let message = decode_text(message);
    match split_request(&message) {
        Some((request, status)) => {
            mask_line(request, template);
            template.extend([" ", status]);
        }
        None => mask_message(&message, template),
    }
    true
}

/// Like [`write_message_template`], for all messages that are `masked` with an ASCII word that has a digit in place of
/// each `0`. Returns false if their templates may differ.
pub fn write_template_of_masked(masked: &[u8], template: &mut String) -> bool {
    let text = String::from_utf8_lossy(masked);
    let may_have_status = text.starts_with('"') && text.contains("\" 0");
    let may_name_exception = |line| get_line_name(strip_line_prefix(line)).contains('0');
    !may_have_status
        && !text.lines().skip(1).any(may_name_exception)
        && write_message_template(masked, template)
}

/// The request line and the status at the start of a message such as an access log's. The client chooses most of the rest.
fn split_request(message: &str) -> Option<(&str, &str)> {
    let quoted = message.strip_prefix('"')?;
    let mut quotes = quoted
        .match_indices('"')
        .map(|(index, _)| quoted.split_at(index));
    let (request, rest) =
        quotes.find_map(|(before, after)| Some((before, after.strip_prefix("\" ")?)))?;
    let status = rest.split(' ').next()?;
    let is_status = status.len() == 3 && status.bytes().all(|byte| byte.is_ascii_digit());
    let target = request
        .rsplit_once(' ')
        .filter(|(_, protocol)| protocol.starts_with("HTTP/"));
    is_status.then_some((target.map_or(request, |(target, _)| target), status))
}

fn mask_message(message: &str, template: &mut String) {
    let message = split_context(message).map_or(message, |(_, text)| text);
    let (first_line, exception) = split_exception(message);
    mask_line(first_line, template);
    if let Some(exception) = exception {
        template.push_str(EXCEPTION_SEPARATOR);
        let start = template.len();
        mask_line(exception, template);
        // A package such as `s3` or `oauth2` does not vary.
        let name = get_line_name(exception);
        let is_in_name = |byte: u8| byte.is_ascii_alphanumeric() || b"._$".contains(&byte);
        if is_exception_name(name)
            && name.len() <= MAX_LINE_BYTES
            && name.bytes().all(is_in_name)
            && template[start..].starts_with(WILDCARD)
        {
            template.replace_range(start..start + WILDCARD.len(), name);
        }
    }
}

/// The first line of `message` that has any text of its own, and the last line of its stack trace that names an exception.
pub fn split_exception(message: &str) -> (&str, Option<&str>) {
    let message = message.trim_start();
    let Some(length) = memchr(b'\n', message.as_bytes()) else {
        return (message, None);
    };
    let (mut first_line, mut rest) = (&message[..length], &message[length + 1..]);
    while !has_own_text(first_line) && !rest.trim_ascii().is_empty() {
        (first_line, rest) = rest.split_once('\n').unwrap_or((rest, ""));
        first_line = strip_line_prefix(first_line);
    }
    let is_python = PYTHON_TRACE_START.find(message.as_bytes()).is_some();
    let find_exception = |line| {
        let text = strip_line_prefix(line);
        // Python indents its frames and their source lines.
        let is_exception = match is_python {
            true => !line.starts_with(char::is_whitespace),
            false => is_exception_name(get_line_name(text)),
        };
        (text.starts_with(char::is_alphabetic) && is_exception).then_some(text)
    };
    let mut end = rest.len();
    let starts = memrchr_iter(b'\n', rest.as_bytes()).map(|index| index + 1);
    let mut lines = starts.chain([0]).map(|start| {
        rest[start..std::mem::replace(&mut end, start.saturating_sub(1))].trim_end_matches('\r')
    });
    (first_line.trim_end(), lines.find_map(find_exception))
}

/// False for a line with only tags, as in Rails, or with only a category such as `Program[0]` or its scopes, as in .NET.
fn has_own_text(line: &str) -> bool {
    let text = strip_line_prefix(line).trim_end();
    let is_category = text.ends_with(']') && text.contains('[') && !text.contains(' ');
    !(text.is_empty() || is_category || text.starts_with("=> "))
}

fn is_exception_name(name: &str) -> bool {
    name.ends_with("Error") || name.ends_with("Exception")
}

/// `line` without its indentation, its tags in brackets, and the mark of a cause.
fn strip_line_prefix(line: &str) -> &str {
    if let Some(cause) = line.strip_prefix("Caused by: ") {
        return cause;
    }
    let mut text = line.trim_start();
    while let Some((_, rest)) = text.strip_prefix('[').and_then(|tag| tag.split_once(']'))
        && !rest.starts_with(|character: char| !character.is_whitespace())
    {
        text = rest.trim_start();
    }
    text.strip_prefix("---> ").unwrap_or(text)
}

/// The start of a line of a stack trace, which may name an exception. `::` separates the modules of Ruby.
fn get_line_name(line: &str) -> &str {
    let word = line.split(' ').next().unwrap_or_default();
    let mut end = 0;
    while let Some(index) = word[end..].find(':') {
        if !word[end + index..].starts_with("::") {
            return &word[..end + index];
        }
        end += index + 2;
    }
    word
}

/// Whether `name` is a spelling of `trace_id`, `span_id` or `parent_span_id`.
fn is_id_label(name: &str) -> bool {
    let letters = name.bytes().filter(|byte| !b"_-.".contains(byte));
    let letters = letters.map(|byte| byte.to_ascii_lowercase());
    matches!(name.as_bytes(), [.., b'd' | b'D'])
        && (["traceid", "spanid", "parentspanid"].iter())
            .any(|label| letters.clone().eq(label.bytes()))
}

fn mask_line(line: &str, template: &mut String) {
    let start = template.len();
    let mut tokens = Tokens(line);
    for _ in 0..MAX_TOKENS {
        let Some((token, classes)) = tokens.next() else {
            break;
        };
        if template.len() > start + MAX_LINE_BYTES {
            break;
        }
        let pair = (classes & EQUALS != 0)
            .then(|| token.split_once('='))
            .flatten();
        let pair = pair.filter(|(key, _)| key.ends_with(char::is_alphanumeric));
        if pair.is_some_and(|(key, _)| is_id_label(key)) {
            continue;
        }
        if token.strip_suffix(':').is_some_and(is_id_label)
            && let mut rest = tokens.clone()
            && (rest.next()).is_some_and(|(value, classes)| is_variable(value, classes))
        {
            tokens = rest;
            continue;
        }
        if template.len() > start {
            template.push(' ');
        }
        match pair {
            Some((key, value)) => {
                mask_token(key, template);
                template.push('=');
                template.push_str(WILDCARD);
                if value.starts_with('"') && value.matches('"').count() == 1 {
                    tokens.find(|(token, _)| token.contains('"'));
                }
            }
            None if classes & (DELIMITER | NOT_ASCII) == 0 => mask_word(token, classes, template),
            None => mask_token(token, template),
        }
    }
    if template.len() == start {
        template.push_str(WILDCARD);
    }
}

/// The word at the start of `text`, its classes, and the delimiter after it, which is empty at the end of `text`.
#[inline(always)]
fn split_word(text: &str) -> (&str, Classes, &str) {
    let (mut length, mut classes) = scan_until(text, DELIMITER | NOT_ASCII);
    while let Some(character) = text[length..].chars().next() {
        let end = length + character.len_utf8();
        if !character.is_alphanumeric() {
            return (&text[..length], classes, &text[length..end]);
        }
        let (further_length, further_classes) = scan_until(&text[end..], DELIMITER | NOT_ASCII);
        length = end + further_length;
        classes |= further_classes | NOT_ASCII | NOT_HEX;
    }
    (text, classes, "")
}

/// Masks each part of `token` between delimiters that is a number, an ID, an address or a quoted value.
fn mask_token(mut token: &str, template: &mut String) {
    let limit = template.len() + MAX_LINE_BYTES;
    let mut previous = "";
    while !token.is_empty() && template.len() <= limit {
        let (word, classes, delimiter) = split_word(token);
        match delimiter {
            _ if word.is_empty() => {}
            "'" | "\"" | "`" if previous == delimiter => add_wildcard(template),
            _ => mask_word(word, classes, template),
        }
        template.push_str(delimiter);
        previous = delimiter;
        token = &token[word.len() + delimiter.len()..];
    }
}

#[inline(always)]
fn mask_word(word: &str, classes: Classes, template: &mut String) {
    match is_variable(word, classes) {
        true => add_wildcard(template),
        false => template.push_str(word),
    }
}

#[inline(always)]
fn is_variable(word: &str, classes: Classes) -> bool {
    classes & DIGIT_OR_AT != 0
        || word.len() > MAX_WORD_BYTES
        || (word.len() >= MIN_HEX_ID_BYTES && classes & NOT_HEX == 0)
        || (classes & (DOT | UPPER_CASE) == DOT && is_host_name(word))
        || (classes & UPPER_CASE != 0 && has_random_case(word))
}

/// Three labels or more, without the upper case of a class's name.
fn is_host_name(word: &str) -> bool {
    let word = word.trim_matches('.');
    word.bytes().filter(|&byte| byte == b'.').count() >= 2 && !word.contains(char::is_uppercase)
}

/// The case changes more often than between the words of an identifier.
fn has_random_case(word: &str) -> bool {
    let is_change = |pair: &&[u8]| pair[0].is_ascii_lowercase() && pair[1].is_ascii_uppercase();
    let change_count = word.as_bytes().windows(2).filter(is_change).count();
    let upper_count = word.bytes().filter(u8::is_ascii_uppercase).count();
    change_count >= 3 && 3 * upper_count >= word.len()
}

/// A list of values is one wildcard, whatever its length.
fn add_wildcard(template: &mut String) {
    let before_separator = template.trim_end_matches([' ', ',', ':']);
    match before_separator.ends_with(WILDCARD) {
        true => template.truncate(before_separator.len()),
        false => template.push_str(WILDCARD),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn variable_parts_are_masked() {
        for (message, expected) in [
            ("took 12.5ms for o-77", "took <*> for <*>"),
            ("dial 10.0.0.1:5432: refused", "dial <*>: refused"),
            ("GET /users/42/cart", "GET /users/<*>/cart"),
            ("sent to a@b.org as 'ann'", "sent to <*> as '<*>'"),
            ("db.eu.example.org lost shp_WzWbkKbIdSeK", "<*> lost <*>"),
            ("no getUserById in a.b.Users", "no getUserById in a.b.Users"),
            ("can't find deadbeef", "can't find <*>"),
            (
                "failed\na.s3.KeyException: no key 7",
                "failed | a.s3.KeyException: no key <*>",
            ),
            ("ids [1, 2, 3] lost", "ids [<*>] lost"),
            ("done user=ann note=\"a b\" ok", "done user=<*> note=<*> ok"),
            ("[trace=7 span=8] - paid", "paid"),
            ("TraceID: 7a SpanID: 8b paid trace_id=7a", "paid"),
            ("no trace_id: skipped", "no trace_id: skipped"),
            ("größe5 über/maß", "<*> über/maß"),
            ("用户，42，失败", "用户，<*>，失败"),
            (
                "failed\njava.io.IOException: a\n\tat A.b\nCaused by: x.TimeoutException: 30 s\n\tat C.d",
                "failed | x.TimeoutException: <*> s",
            ),
            (
                "[7f3a-9c21]   \n[7f3a-9c21] NoMethodError (undefined method):\n[7f3a-9c21]   \n[7f3a-9c21] app/a.rb:12",
                "NoMethodError (undefined method):",
            ),
            (
                "failed\n[7f3a] ActionView::Template::Error (no partial):\n[7f3a] app/a.rb:12",
                "failed | ActionView::Template::Error (no partial):",
            ),
            (
                "Program[0]\n      => RequestPath:/order/7\n      retrying charge",
                "retrying charge",
            ),
            (
                "A.Kestrel[13]\n      Unhandled.\n      System.AggregateException: a\n       ---> System.IO.IOException: b\n         at A.B()",
                "Unhandled. | System.IO.IOException: b",
            ),
            (
                "failed\njava.io.IOException: a\n\tSuppressed: x.CloseException: b\n\tCaused by: x.OtherException: c",
                "failed | java.io.IOException: a",
            ),
            ("[main] started\n  on port 80", "[main] started"),
            (
                "failed\nTraceback (most recent call last):\n  File \"a\"\ndb.Canceled: 'q'",
                "failed | db.Canceled: '<*>'",
            ),
        ] {
            let mut template = String::new();
            mask_message(message, &mut template);
            assert_eq!(template, expected);
        }
    }

    #[test]
    fn an_access_line_keeps_its_request_and_status() {
        let message = "\"GET /a?b=1 HTTP/1.1\" 502 17 \"-\" \"curl\"";
        assert_eq!(split_request(message), Some(("GET /a?b=1", "502")));
        assert_eq!(split_request("\"GET /a\" failed"), None);
    }

    #[test]
    fn a_masked_message_has_the_template_of_its_messages() {
        use rand::prelude::*;
        const PARTS: [&str; 34] = [
            "\n[0] ",
            "\n  ",
            "::",
            "=> ",
            " ",
            " ",
            " ",
            "\n",
            "\"",
            "\" ",
            "'",
            "=",
            ":",
            ": ",
            ".",
            "/",
            "[",
            "]",
            "{",
            "}",
            ",",
            "-",
            "，",
            " HTTP/",
            " ab ",
            " Error",
            "Caused by: ",
            " TraceID: ",
            " span_id=",
            " é ",
            "0",
            "0",
            "0",
            "Traceback (most recent call last)",
        ];
        const WORDS: [&str; 6] = ["7", "502", "a1", "S3Error", "1xException", "9f8e7d6c5b"];
        let mut rng = StdRng::seed_from_u64(1);
        let mut decided_count = 0;
        for _ in 0..100_000 {
            let length = rng.random_range(1..10);
            let masked = String::from_iter((0..length).map(|_| *PARTS.choose(&mut rng).unwrap()));
            let mut words = masked.split(|character: char| !character.is_alphanumeric());
            let mut expected = String::new();
            if words.any(|word| word.contains('0') && word != "0")
                || !write_template_of_masked(masked.as_bytes(), &mut expected)
            {
                continue;
            }
            let mut message = String::new();
            for character in masked.chars() {
                match character {
                    '0' => message.push_str(WORDS.choose(&mut rng).unwrap()),
                    _ => message.push(character),
                }
            }
            let mut template = String::new();
            write_message_template(message.as_bytes(), &mut template);
            assert_eq!(template, expected, "{message:?}");
            decided_count += 1;
        }
        assert!(decided_count > 50_000);
    }

    #[test]
    fn a_template_has_a_bounded_length() {
        for unit in ["word ", "a/", "x"] {
            let mut template = String::new();
            mask_message(&unit.repeat(100_000), &mut template);
            assert!(template.len() < 3 * MAX_LINE_BYTES, "{unit}");
        }
    }
}
