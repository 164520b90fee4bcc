//! A message's template: its text with each variable part replaced by [`WILDCARD`]. It depends on the event alone, so
//! all nodes give the same, with or without an index.

use crate::display::split_context;
use insitu_formats::{Event, LineFormat, Role};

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

/// Replaces the content of `template` by that of `event`. An event without a message has its field names instead.
pub fn write_template(event: &Event<'_>, template: &mut String) {
    template.clear();
    if event.message.trim_ascii().is_empty() {
        let fields = (event.fields()).filter(|field| field.role == Role::Other);
        let mut names = Vec::from_iter(fields.map(|field| String::from_utf8_lossy(field.name)));
        names.retain(|name| !name.is_empty());
        names.dedup();
        return mask_line(&(names.join("=0 ") + "=0"), template);
    }
    let message = String::from_utf8_lossy(event.message);
    match split_request(&message).filter(|_| event.format == LineFormat::Access) {
        Some((request, status)) => {
            mask_line(request, template);
            template.extend([" ", status]);
        }
        None => mask_message(&message, template),
    }
}

/// The request line and the status at the start of an access log's message. The client chooses most of the rest.
fn split_request(message: &str) -> Option<(&str, &str)> {
    let (request, rest) = message.strip_prefix('"')?.split_once("\" ")?;
    let status = rest.split(' ').next()?;
    let is_status = status.len() == 3 && status.bytes().all(|byte| byte.is_ascii_digit());
    is_status.then_some((request.split(" HTTP/").next()?, status))
}

fn mask_message(message: &str, template: &mut String) {
    let message = split_context(message).map_or(message, |(_, text)| text);
    let (first_line, exception) = split_exception(message);
    mask_line(first_line, template);
    if let Some(exception) = exception {
        template.push_str(EXCEPTION_SEPARATOR);
        mask_line(exception, template);
    }
}

/// The first line of `message`, and the last line of its stack trace that names an exception.
pub fn split_exception(message: &str) -> (&str, Option<&str>) {
    let message = message.trim_start();
    let Some((first_line, rest)) = message.split_once('\n') else {
        return (message, None);
    };
    let is_python = message.contains("Traceback (most recent call last)");
    let names_exception = |line: &&str| {
        let name = line.split([':', ' ']).next().unwrap_or_default();
        let is_unindented = line.starts_with(char::is_alphabetic);
        is_unindented && (is_python || name.ends_with("Error") || name.ends_with("Exception"))
    };
    let mut lines = (rest.lines().rev()).map(|line| line.trim_start_matches("Caused by: "));
    (first_line.trim_end(), lines.find(names_exception))
}

fn mask_line(line: &str, template: &mut String) {
    let start = template.len();
    let mut tokens = line.split_ascii_whitespace();
    for _ in 0..MAX_TOKENS {
        let Some(token) = tokens.next() else { return };
        if template.len() > start + MAX_LINE_BYTES {
            return;
        }
        if template.len() > start {
            template.push(' ');
        }
        match token.split_once('=') {
            Some((key, value)) if key.ends_with(char::is_alphanumeric) => {
                mask_token(key, template);
                template.extend(["=", WILDCARD]);
                if value.starts_with('"') && value.matches('"').count() == 1 {
                    tokens.find(|token| token.contains('"'));
                }
            }
            _ => mask_token(token, template),
        }
    }
}

fn is_delimiter(character: char) -> bool {
    matches!(
        character,
        '/' | '(' | ')' | '[' | ']' | '{' | '}' | '<' | '>' | ',' | ';' | ':' | '"' | '\'' | '`'
    ) || (!character.is_ascii() && !character.is_alphanumeric())
}

/// Masks each part of `token` between delimiters that is a number, an ID, an address or a quoted value.
fn mask_token(token: &str, template: &mut String) {
    let limit = template.len() + MAX_LINE_BYTES;
    let mut previous = None;
    for part in token.split_inclusive(is_delimiter) {
        let word = part.strip_suffix(is_delimiter).unwrap_or(part);
        let delimiter = &part[word.len()..];
        let is_quoted = matches!(delimiter, "'" | "\"" | "`") && previous == Some(delimiter);
        if !word.is_empty() && (is_quoted || is_variable(word)) {
            add_wildcard(template);
        } else {
            template.push_str(word);
        }
        template.push_str(delimiter);
        previous = Some(delimiter);
        if template.len() > limit {
            return;
        }
    }
}

fn is_variable(word: &str) -> bool {
    (word.bytes()).any(|byte| byte.is_ascii_digit() || byte == b'@')
        || word.len() > MAX_WORD_BYTES
        || (word.len() >= MIN_HEX_ID_BYTES && word.bytes().all(|byte| byte.is_ascii_hexdigit()))
        || is_host_name(word)
        || has_random_case(word)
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
            ("ids [1, 2, 3] lost", "ids [<*>] lost"),
            ("done user=ann note=\"a b\" ok", "done user=<*> note=<*> ok"),
            ("[trace=7 span=8] - paid", "paid"),
            ("用户，42，失败", "用户，<*>，失败"),
            (
                "failed\njava.io.IOException: a\n\tat A.b\nCaused by: x.TimeoutException: 30 s\n\tat C.d",
                "failed | x.TimeoutException: <*> s",
            ),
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
    fn a_template_has_a_bounded_length() {
        for unit in ["word ", "a/", "x"] {
            let mut template = String::new();
            mask_message(&unit.repeat(100_000), &mut template);
            assert!(template.len() < 3 * MAX_LINE_BYTES, "{unit}");
        }
    }
}
