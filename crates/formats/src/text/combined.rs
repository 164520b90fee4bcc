//! The fast path for the default layout of nginx and Apache. It gives the fields that the general rules give.
//!
//! ```text
//! 192.0.2.1 - - [05/Mar/2024:10:00:00 +0000] "GET /cart HTTP/1.1" 200 512 "referrer" "user agent"
//! ```

use super::header::skip_client_columns;
use super::layout::{add_request, split_request};
use crate::fields::meaning::Meaning;
use crate::fields::rank::{Origin, Rank, priority};
use crate::fields::record::Record;
use crate::scan::{find_any, skip_while};
use crate::time::fast::parse_common_log_time;
use crate::{LineFormat, Role};

/// Adds nothing and returns `None` unless `line` has just that layout, without an escape.
#[inline]
pub fn add_fields<'a>(record: &mut Record<'a>, line: &'a [u8]) -> Option<()> {
    let time_start = skip_client_columns(line)? + 1;
    let (timestamp, time_length) = parse_common_log_time(&line[time_start..])?;
    let (time, after_time) = line[time_start..].split_at(time_length);
    let (request, rest) = split_quoted(&after_time[1..])?;
    let request = split_request(request)?;
    let (status, rest) = split_number(rest)?;
    let (bytes, rest) = split_number(rest)?;
    let (referrer, rest) = split_quoted(rest)?;
    let (user_agent, []) = split_quoted(rest)? else {
        return None;
    };
    record.format = LineFormat::Access;
    record.add_column(&line[..time_start]);
    record.add_time(
        time,
        timestamp,
        false,
        Rank::new(Origin::Record, priority::HEADER),
    );
    record.add(
        b"",
        &after_time[2..],
        false,
        Meaning::new(Role::Message, priority::HEADER),
    );
    add_request(record, request);
    record.add_column_value("client", &line[..time_start - b" - - [".len()]);
    record.add_column_value("status", status);
    record.add_column_value("bytes", bytes);
    record.add_column_value("referrer", referrer);
    record.add_column_value("user_agent", user_agent);
    Some(())
}

/// The content of the quoted string after the space that `text` starts with, and what follows it.
#[inline(always)]
fn split_quoted(text: &[u8]) -> Option<(&[u8], &[u8])> {
    let content = text.strip_prefix(b" \"")?;
    let (content, rest) = content.split_at(find_any(content, 0, [b'"', b'\\']));
    Some((content, rest.strip_prefix(b"\"")?))
}

/// The digits or the `-` after the space that `text` starts with, and what follows them.
#[inline(always)]
fn split_number(text: &[u8]) -> Option<(&[u8], &[u8])> {
    let text = text.strip_prefix(b" ")?;
    let length = match text.first()? {
        b'-' => 1,
        _ => skip_while(text, 0, |byte| byte.is_ascii_digit()),
    };
    (length > 0).then(|| text.split_at(length))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::context::FileLayout;
    use crate::fields::name_table::NameTable;
    use bumpalo::Bump;

    /// Everything that `add` gives an event, or `None` if it rejects `line`.
    fn describe_record(
        line: &[u8],
        add: impl for<'a> Fn(&mut Record<'a>, &'a FileLayout, &'a [u8]) -> Option<()>,
    ) -> Option<String> {
        let arena = Bump::new();
        let mut names = NameTable::new(Vec::new());
        let layout = FileLayout::default();
        let mut record = Record::new(&arena, &mut names);
        add(&mut record, &layout, line)?;
        let canonical = &record.canonical;
        let ids = [
            canonical.trace_id,
            canonical.request_id,
            canonical.span_id,
            canonical.service,
        ];
        let values = (canonical.timestamp, canonical.level, canonical.message, ids);
        Some(format!("{:?}", (&record.fields, record.format, values)))
    }

    #[test]
    fn each_variation_of_a_line_has_the_fields_of_the_general_rules() {
        let line = br#"10.0.2.1 - - [05/Mar/2024:10:00:00 -0500] "GET /a?b=1 HTTP/1.1" 200 51 "-" "x/1 (ERROR)""#;
        let insertions = [
            " ",
            "\t",
            "\"",
            "\\",
            "-",
            ".",
            "7",
            "[",
            "]",
            "{",
            "}",
            "\u{e9}",
            "trace_id=4bf92f3577b34da6a3ce929d0e0e4736",
            "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01",
            "",
        ];
        let mut accepted_count = 0;
        for (start, removed_length) in (0..line.len()).flat_map(|start| [(start, 0), (start, 1)]) {
            for insertion in insertions {
                let line = [
                    &line[..start],
                    insertion.as_bytes(),
                    &line[start + removed_length..],
                ]
                .concat();
                let Some(fast) = describe_record(&line, |record, _, line| add_fields(record, line))
                else {
                    continue;
                };
                let general = describe_record(&line, |record, layout, line| {
                    crate::text::add_any_fields(record, layout, line, line.len());
                    Some(())
                });
                assert_eq!(Some(fast), general, "{}", line.escape_ascii());
                accepted_count += 1;
            }
        }
        assert!(accepted_count > 500, "{accepted_count} lines were accepted");
    }
}
