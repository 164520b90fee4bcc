//! What the first bytes of a file say about all of its frames.

use serde::{Deserialize, Serialize};

/// How many bytes at the start of a file decide its [`FileContext`].
pub const CONTEXT_BYTES: usize = 8 << 10;

/// The properties of one file that a frame does not show. A frame parses from its bytes and this.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct FileContext {
    /// The number of bytes that `layout` is derived from.
    head_length: usize,
    pub(crate) layout: FileLayout,
}

/// The part of a [`FileContext`] that the digest of a format covers.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct FileLayout {
    /// The file's format defines its timestamps as UTC.
    pub is_utc: bool,
}

impl FileContext {
    /// The context of the file that starts with `head`, of which the first [`CONTEXT_BYTES`] count.
    pub fn detect(head: &[u8]) -> FileContext {
        let head = &head[..head.len().min(CONTEXT_BYTES)];
        let mut lines = head.split(|&byte| byte == b'\n');
        FileContext {
            head_length: head.len(),
            layout: FileLayout {
                is_utc: lines.any(|line| line.starts_with(b"#Fields: date time")),
            },
        }
    }

    /// Whether this is still the file's context now that its content has `length` bytes.
    pub fn is_current(&self, length: u64) -> bool {
        self.head_length as u64 >= length.min(CONTEXT_BYTES as u64)
    }
}
