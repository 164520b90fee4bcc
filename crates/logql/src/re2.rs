//! A regex of Go's RE2 in the syntax of the `regex` crate.
//!
//! In RE2, `\d`, `\s`, `\w` and `\b` are ASCII, `\Q…\E` quotes text, and these are literal: a brace that starts no
//! repetition, `\<` and `\>`, and in a class `[`, `&&`, `--` and `~~`.

use crate::{Error, Result};
use insitu_query::syntax::MAX_REGEX_BYTES;
use regex::bytes::{Regex, RegexBuilder};

/// The regex that matches where `pattern` does, or with `is_anchored` only a whole value.
pub(crate) fn compile_regex(pattern: &str, is_anchored: bool) -> Result<Regex> {
    let converted = convert_syntax(pattern);
    let describe_error = |error: &dyn std::fmt::Display| {
        // The last line has the cause, and the others repeat the regex.
        let message = error.to_string();
        let cause = message.lines().last().unwrap_or_default();
        let cause = cause.trim_start_matches("error: ");
        Error::Invalid(format!("invalid regex `{pattern}`: {cause}"))
    };
    // Only a regex that is valid by itself keeps its meaning inside a group.
    (regex_syntax::ast::parse::Parser::new().parse(&converted))
        .map_err(|error| describe_error(&error))?;
    // Filters compile with the flag `R`, which makes a carriage return end a line.
    let text = match is_anchored {
        true => format!(r"\A(?s-R:{converted})\z"),
        false => format!("(?-R:{converted})"),
    };
    let regex = RegexBuilder::new(&text).size_limit(MAX_REGEX_BYTES).build();
    regex.map_err(|error| describe_error(&error))
}

fn convert_syntax(pattern: &str) -> String {
    let mut output = String::new();
    let mut rest = pattern;
    // The length of `output` at the first member of an open class.
    let mut class_start = None;
    while let Some(character) = take_character(&mut rest) {
        match (character, class_start) {
            ('\\', _) => convert_escape(&mut rest, &mut output),
            ('[', None) => {
                output.push('[');
                if rest.starts_with('^') {
                    output.extend(take_character(&mut rest));
                }
                class_start = Some(output.len());
            }
            ('[', Some(_)) if let Some(length) = find_class_name(rest) => {
                output.extend(["[", &rest[..length]]);
                rest = &rest[length..];
            }
            (']', Some(start)) if output.len() > start => {
                output.push(']');
                class_start = None;
            }
            ('[' | ']' | '&' | '~', Some(_)) => output.extend(['\\', character]),
            // A hyphen beside a class such as `\w` is no range.
            ('-', Some(start))
                if output.len() == start || output.ends_with('-') || ends_with_class(&output) =>
            {
                output.push_str(r"\x2d")
            }
            ('{', None) if !is_repetition(rest) => output.push_str(r"\{"),
            _ => output.push(character),
        }
    }
    output
}

fn take_character(text: &mut &str) -> Option<char> {
    let character = text.chars().next()?;
    *text = &text[character.len_utf8()..];
    Some(character)
}

fn ends_with_class(output: &str) -> bool {
    output.ends_with(']') && !output.ends_with(r"\]")
}

/// The length of the rest of a class such as `[:alpha:]`, after its bracket.
fn find_class_name(text: &str) -> Option<usize> {
    let name = text.strip_prefix(':')?;
    let tail = name
        .trim_start_matches(|character: char| character == '^' || character.is_ascii_lowercase());
    Some(text.len() - tail.strip_prefix(":]")?.len())
}

/// Whether `text`, which follows a brace, has the bounds of a repetition.
fn is_repetition(text: &str) -> bool {
    let is_digit = |character: char| character.is_ascii_digit();
    let tail = text.trim_start_matches(is_digit);
    let end = (tail.strip_prefix(',')).map_or(tail, |upper| upper.trim_start_matches(is_digit));
    tail.len() < text.len() && end.starts_with('}')
}

/// `rest` follows a backslash.
fn convert_escape(rest: &mut &str, output: &mut String) {
    let Some(letter) = take_character(rest) else {
        return output.push('\\');
    };
    match letter {
        'd' => output.push_str("[0-9]"),
        'D' => output.push_str("[^0-9]"),
        's' => output.push_str(r"[\t\n\f\r ]"),
        'S' => output.push_str(r"[^\t\n\f\r ]"),
        'w' => output.push_str("[0-9A-Za-z_]"),
        'W' => output.push_str("[^0-9A-Za-z_]"),
        'b' => output.push_str(r"(?-u:\b)"),
        'B' => output.push_str(r"(?-u:\B)"),
        '<' | '>' => output.push(letter),
        'Q' => {
            let (text, tail) = rest.split_once(r"\E").unwrap_or((rest, ""));
            output.push_str(&regex::escape(text));
            *rest = tail;
        }
        'p' | 'P' | 'x' if rest.starts_with('{') => {
            let (argument, tail) = rest.split_at(rest.find('}').map_or(0, |index| index + 1));
            output.push_str(&format!("\\{letter}{argument}"));
            *rest = tail;
        }
        _ => output.extend(['\\', letter]),
    }
}

#[cfg(test)]
mod tests {
    use super::compile_regex;

    #[test]
    fn regexes_keep_the_meaning_of_re2() {
        for (pattern, matching, rejected) in [
            (r"\d+", "12", "١٢"),
            (r"\w+", "a_1", "é"),
            (r"a\sb", "a b", "a\u{a0}b"),
            (r"é\bx", "éx", "ex"),
            (r#"{"a":\d{1,2}}"#, r#"{"a":12}"#, r#"{"a":123}"#),
            (r"a{,2}", "a{,2}", "aa"),
            (r"\Qa.b\E+", "a.bb", "axb"),
            (r"\<a\>", "<a>", "a"),
            (r"[a&&b[]+", "a&[", "c"),
            (r"[\w-.]+", "a-b.c", "a/b"),
            (r"[]a]+", "]a", "b"),
            (r"[^\d[:upper:]]", "a", "A"),
            (r"\p{Greek}\x{41}", "αA", "aA"),
            (r"a|b", "b", "ab"),
            (r"(?i)a.c", "A\nC", "ac"),
        ] {
            let regex = compile_regex(pattern, true).unwrap();
            assert!(regex.is_match(matching.as_bytes()), "{pattern}");
            assert!(!regex.is_match(rejected.as_bytes()), "{pattern}");
        }
        assert!(compile_regex("a)(b", true).is_err());
    }
}
