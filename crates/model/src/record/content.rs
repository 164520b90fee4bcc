//! The text and the strings of a line in one allocation, which is also their form on the wire.
//!
//! A result has thousands of lines, and each passes through a relay, the coordinator and the client. Each of
//! those copies the content as a whole, and decodes only the strings that it uses.

use crate::varint::{read_varint, write_varint};
use serde::{Deserialize, Serialize};
use std::fmt;

/// The strings in the order of [`ContentFields::list_strings`], and then the text. A string is 0 if absent, or
/// twice its length plus 1 and its bytes, or twice its length plus 2 and its distance from the end of the text
/// that it is part of. A malformed string reads as absent.
#[derive(Clone, Serialize, Deserialize)]
pub struct LineContent(#[serde(with = "serde_bytes")] pub Box<[u8]>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ContentFields<'a> {
    pub span_id: Option<&'a str>,
    pub parent_span_id: Option<&'a str>,
    pub trace_id: Option<&'a str>,
    pub service: &'a str,
    pub path: &'a str,
    /// The exact bytes, without the final newline.
    pub text: &'a [u8],
}

/// The strings that put a line into its span, without a check of their UTF-8, which costs more than comparing them.
#[derive(Clone, Copy)]
pub struct SpanBytes<'a> {
    pub span_id: Option<&'a [u8]>,
    pub parent_span_id: Option<&'a [u8]>,
    pub trace_id: Option<&'a [u8]>,
    pub service: Option<&'a [u8]>,
}

const STRING_COUNT: usize = 5;
const USUAL_STRING_BYTES: usize = 192;

impl<'a> ContentFields<'a> {
    fn list_strings(&self) -> [Option<&'a str>; STRING_COUNT] {
        [
            self.span_id,
            self.parent_span_id,
            self.trace_id,
            Some(self.service),
            Some(self.path),
        ]
    }
}

impl From<ContentFields<'_>> for LineContent {
    fn from(fields: ContentFields<'_>) -> LineContent {
        let mut strings = Vec::with_capacity(USUAL_STRING_BYTES);
        for string in fields.list_strings() {
            let Some(string) = string.map(str::as_bytes) else {
                strings.push(0);
                continue;
            };
            let (range, text_range) = (string.as_ptr_range(), fields.text.as_ptr_range());
            let is_in_text = text_range.start <= range.start && range.end <= text_range.end;
            write_varint(
                &mut strings,
                2 * string.len() as u64 + 1 + u64::from(is_in_text),
            );
            match is_in_text {
                true => write_varint(
                    &mut strings,
                    (text_range.end.addr() - range.start.addr()) as u64,
                ),
                false => strings.extend_from_slice(string),
            }
        }
        LineContent([&strings, fields.text].concat().into())
    }
}

impl LineContent {
    pub fn get_span_id(&self) -> Option<&str> {
        self.get_string(0)
    }

    pub fn get_parent_span_id(&self) -> Option<&str> {
        self.get_string(1)
    }

    pub fn get_trace_id(&self) -> Option<&str> {
        self.get_string(2)
    }

    pub fn get_service(&self) -> &str {
        self.get_string(3).unwrap_or_default()
    }

    pub fn get_span_bytes(&self) -> SpanBytes<'_> {
        let mut rest = &self.0[..];
        let [span_id, parent_span_id, trace_id, service] = [(); 4].map(|()| read_string(&mut rest));
        SpanBytes {
            span_id: span_id.map(trim_span_id),
            parent_span_id: parent_span_id.map(trim_span_id),
            trace_id,
            service,
        }
    }

    pub fn get_path(&self) -> &str {
        self.get_string(4).unwrap_or_default()
    }

    pub fn get_text(&self) -> &[u8] {
        self.skip_strings(STRING_COUNT)
    }

    pub fn get_fields(&self) -> ContentFields<'_> {
        let mut text = &self.0[..];
        let [span_id, parent_span_id, trace_id, service, path] =
            [(); STRING_COUNT].map(|()| str::from_utf8(read_string(&mut text)?).ok());
        ContentFields {
            span_id,
            parent_span_id,
            trace_id,
            service: service.unwrap_or_default(),
            path: path.unwrap_or_default(),
            text,
        }
    }

    /// The strings without the text, with positions in the text counted from its start. Lines of one layout have the same.
    pub fn split_strings(&self) -> (LineContent, &[u8]) {
        let text = self.get_text();
        let strings = &self.0[..self.0.len() - text.len()];
        let mut mirrored = Vec::with_capacity(strings.len() + STRING_COUNT);
        mirror_positions(strings, text.len(), &mut mirrored);
        (LineContent(mirrored.into()), text)
    }

    /// Reverses [`Self::split_strings`]. `buffer` saves an allocation.
    pub fn join_text(&self, text: &[u8], buffer: &mut Vec<u8>) -> LineContent {
        buffer.clear();
        mirror_positions(&self.0, text.len(), buffer);
        LineContent([buffer, text].concat().into())
    }

    /// In memory and on the wire.
    pub fn get_size_bytes(&self) -> usize {
        self.0.len()
    }

    #[inline]
    fn get_string(&self, index: usize) -> Option<&str> {
        str::from_utf8(read_string(&mut self.skip_strings(index))?).ok()
    }

    #[inline]
    fn skip_strings(&self, count: usize) -> &[u8] {
        let mut rest = &self.0[..];
        (0..count).for_each(|_| _ = read_string(&mut rest));
        rest
    }
}

/// Appends `strings` to `output`, with each position in a text of `text_length` counted from its other end.
fn mirror_positions(mut strings: &[u8], text_length: usize, output: &mut Vec<u8>) {
    while let Some(code) = read_varint(&mut strings) {
        write_varint(output, code);
        if code % 2 == 1 {
            output.extend(strings.split_off(..(code / 2) as usize).unwrap_or_default());
        } else if code > 0 {
            let position = read_varint(&mut strings).unwrap_or_default();
            write_varint(output, (text_length as u64).wrapping_sub(position));
        }
    }
}

#[inline]
fn read_string<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let code = usize::try_from(read_varint(bytes)?).ok()?.checked_sub(1)?;
    if code % 2 == 0 {
        return bytes.split_off(..code / 2);
    }
    let distance = usize::try_from(read_varint(bytes)?).ok()?;
    bytes[bytes.len().checked_sub(distance)?..].get(..code / 2)
}

impl PartialEq for LineContent {
    fn eq(&self, other: &LineContent) -> bool {
        self.get_fields() == other.get_fields()
    }
}

impl fmt::Debug for LineContent {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.get_fields().fmt(formatter)
    }
}

/// The form in which a span ID equals itself with or without leading zeros, which Jaeger's clients leave out.
pub fn trim_span_id(id: &[u8]) -> &[u8] {
    &id[id.iter().take_while(|&&byte| byte == b'0').count()..]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fields_round_trip() {
        let long_path = "/directory".repeat(100);
        let absent = ContentFields::default();
        let empty = ContentFields {
            span_id: Some(""),
            trace_id: Some(""),
            ..absent
        };
        let full = ContentFields {
            span_id: Some("a"),
            parent_span_id: Some("b"),
            trace_id: Some("c"),
            service: "é",
            path: &long_path,
            text: b"\x00\xff text",
        };
        let text = "service=api span=0af7651916cd43dd";
        let shared = ContentFields {
            service: &text[8..11],
            span_id: Some(&text[17..]),
            text: text.as_bytes(),
            ..absent
        };
        assert!(LineContent::from(shared).get_size_bytes() < text.len() + 10);
        for fields in [absent, empty, full, shared] {
            let content = LineContent::from(fields);
            assert_eq!(content.get_fields(), fields);
            let (strings, text) = content.split_strings();
            assert_eq!(strings.join_text(text, &mut Vec::new()).0, content.0);
        }
    }

    #[test]
    fn malformed_strings_are_absent() {
        for bytes in [&[][..], &[0xff; 20], &[9, b'a'], &[3, 0xff], &[4, 9, b'a']] {
            assert_eq!(LineContent(bytes.into()).get_span_id(), None);
            assert_eq!(LineContent(bytes.into()).get_path(), "");
        }
    }
}
