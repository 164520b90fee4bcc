//! The text and the strings of a line in one allocation, which is also their form on the wire.
//!
//! A result has thousands of lines, and each passes through a relay, the coordinator and the client. Each of
//! those copies the content as a whole, and decodes only the strings that it uses.

use crate::varint::{read_varint, write_varint};
use serde::{Deserialize, Serialize};
use std::fmt;

/// The strings in the order of [`ContentFields::list_strings`], and then the text. Each string follows its
/// length plus 1, and an absent one is a 0. A malformed string reads as absent.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LineContent(#[serde(with = "serde_bytes")] Box<[u8]>);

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

const STRING_COUNT: usize = 5;

impl<'a> ContentFields<'a> {
    fn list_strings(&self) -> [Option<&'a str>; STRING_COUNT] {
        [self.span_id, self.parent_span_id, self.trace_id, Some(self.service), Some(self.path)]
    }
}

impl From<ContentFields<'_>> for LineContent {
    fn from(fields: ContentFields<'_>) -> LineContent {
        let strings = fields.list_strings();
        let string_bytes: usize = strings.iter().flatten().map(|string| string.len()).sum();
        let mut bytes = Vec::with_capacity(STRING_COUNT + string_bytes + fields.text.len());
        for string in strings {
            write_varint(&mut bytes, string.map_or(0, |string| string.len() as u64 + 1));
            bytes.extend_from_slice(string.unwrap_or_default().as_bytes());
        }
        bytes.extend_from_slice(fields.text);
        LineContent(bytes.into())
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

    pub fn get_path(&self) -> &str {
        self.get_string(4).unwrap_or_default()
    }

    pub fn get_text(&self) -> &[u8] {
        self.skip_strings(STRING_COUNT)
    }

    pub fn get_fields(&self) -> ContentFields<'_> {
        ContentFields {
            span_id: self.get_span_id(),
            parent_span_id: self.get_parent_span_id(),
            trace_id: self.get_trace_id(),
            service: self.get_service(),
            path: self.get_path(),
            text: self.get_text(),
        }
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

#[inline]
fn read_string<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = read_varint(bytes)?.checked_sub(1)?;
    bytes.split_off(..usize::try_from(length).ok()?)
}

impl fmt::Debug for LineContent {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.get_fields().fmt(formatter)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn fields_round_trip() {
        let long_path = "/directory".repeat(100);
        let absent = ContentFields::default();
        let empty = ContentFields { span_id: Some(""), trace_id: Some(""), ..absent };
        let full = ContentFields {
            span_id: Some("a"),
            parent_span_id: Some("b"),
            trace_id: Some("c"),
            service: "é",
            path: &long_path,
            text: b"\x00\xff text",
        };
        for fields in [absent, empty, full] {
            assert_eq!(LineContent::from(fields).get_fields(), fields);
        }
    }

    #[test]
    fn malformed_strings_are_absent() {
        for bytes in [&[][..], &[0xff; 20], &[9, b'a'], &[2, 0xff]] {
            assert_eq!(LineContent(bytes.into()).get_span_id(), None);
            assert_eq!(LineContent(bytes.into()).get_path(), "");
        }
    }
}
