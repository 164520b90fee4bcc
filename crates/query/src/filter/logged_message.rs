//! Lets a regex see the Unicode spaces in the message of a text line, which the parser may have replaced by ASCII spaces.

use super::line::test_line;
use super::{Filter, Predicate, Target, Test};
use crate::lazy_regex::LazyRegex;
use insitu_formats::{Event, LineFormat};
use regex_syntax::hir::{Class, Hir, HirKind};

fn is_unicode_space(character: char) -> bool {
    character.is_whitespace() && !character.is_ascii()
}

/// Whether `hir` has a Unicode space as a literal, or in a class without ASCII characters.
fn has_unicode_space(hir: &Hir) -> bool {
    match hir.kind() {
        HirKind::Literal(literal) => String::from_utf8_lossy(&literal.0).contains(is_unicode_space),
        HirKind::Class(Class::Unicode(class)) => {
            let mut characters =
                (class.iter()).flat_map(|range| range.start()..=range.end().min('\u{3000}'));
            class.iter().all(|range| !range.start().is_ascii()) && characters.any(is_unicode_space)
        }
        kind => kind.subs().iter().any(has_unicode_space),
    }
}

impl Filter {
    /// The filter `message~regex`.
    pub(crate) fn from_message_regex(regex: LazyRegex) -> Filter {
        let build = |target, test| Filter::Predicate(Predicate { target, test });
        let on_message = build(Target::Message, Test::Regex(regex.clone()));
        let mut parser = regex_syntax::ParserBuilder::new().utf8(false).build();
        if !(parser.parse(regex.as_str())).is_ok_and(|hir| has_unicode_space(&hir)) {
            return on_message;
        }
        let any_space = LazyRegex::parse(r"[\s--\p{ASCII}]", false).expect("the regex is valid");
        let on_logged_message = vec![
            build(Target::Raw, Test::Regex(any_space)),
            build(Target::Raw, Test::LoggedMessage(regex)),
        ];
        Filter::Or(vec![on_message, Filter::And(on_logged_message)])
    }
}

/// Whether `regex` matches the message of `event` with the spaces of its line.
pub(super) fn test_logged_message(event: &Event<'_>, regex: &LazyRegex) -> bool {
    !matches!(
        event.format,
        LineFormat::Json | LineFormat::Logfmt | LineFormat::Journal | LineFormat::Otlp
    ) && test_line(event, |line| {
        restore_spaces(event.message, line).is_some_and(|message| regex.is_match(&message))
    })
}

/// `message` with its first line as it is in the first line of `text`.
fn restore_spaces(message: &[u8], text: &[u8]) -> Option<Vec<u8>> {
    let find_line_end = |text: &[u8]| memchr::memchr(b'\n', text).unwrap_or(text.len());
    let (first_line, rest) = message.split_at(find_line_end(message));
    // `offsets` has the index in `text` of each byte of `spaced`, and of its end.
    let (mut spaced, mut offsets) = (Vec::new(), vec![0]);
    for chunk in text[..find_line_end(text)].utf8_chunks() {
        let characters = chunk.valid().split_inclusive(|_| true).map(|character| {
            (
                character.as_bytes(),
                character.starts_with(is_unicode_space),
            )
        });
        for (bytes, is_space) in characters.chain([(chunk.invalid(), false)]) {
            let (start, end) = (offsets[spaced.len()], offsets[spaced.len()] + bytes.len());
            spaced.extend(if is_space { b" " } else { bytes });
            offsets.extend(if is_space { end } else { start + 1 }..=end);
        }
    }
    let start = memchr::memmem::rfind(&spaced, first_line)?;
    Some(
        [
            &text[offsets[start]..offsets[start + first_line.len()]],
            rest,
        ]
        .concat(),
    )
}
