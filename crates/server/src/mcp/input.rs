//! The client's messages. The transport drops a line that is not JSON, which would leave the client waiting for its response.

use axum::body::Bytes;
use serde_json::{Value, json};
use std::io;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncReadExt, BufReader};
use tokio_util::io::StreamReader;

/// A longer line goes to the transport as it is.
const MAX_CHECKED_BYTES: u64 = 1 << 20;

/// The other members are skipped without a check of their escapes.
#[derive(serde::Deserialize)]
struct MessageId {
    id: Option<Value>,
}

/// Stdin, with a request that gets an error response in place of each line that is not JSON.
pub(super) fn read_stdin() -> impl AsyncRead + Send + Unpin {
    let stdin = BufReader::new(tokio::io::stdin());
    let chunks = futures::stream::try_unfold((stdin, true), async |(mut stdin, starts_line)| {
        let mut chunk = Vec::new();
        let mut limited = (&mut stdin).take(MAX_CHECKED_BYTES);
        let length = limited.read_until(b'\n', &mut chunk).await?;
        let ends_line = chunk.ends_with(b"\n");
        if starts_line && ends_line {
            chunk = replace_invalid_line(chunk);
        }
        io::Result::Ok((length > 0).then(|| (Bytes::from(chunk), (stdin, ends_line))))
    });
    StreamReader::new(Box::pin(chunks))
}

fn replace_invalid_line(line: Vec<u8>) -> Vec<u8> {
    let text = (line.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&line)).trim_ascii();
    if text.is_empty() || serde_json::from_slice::<Value>(text).is_ok() {
        return line;
    }
    let replacement = match serde_json::from_str(&String::from_utf8_lossy(text)) {
        // A notification gets no response.
        Ok(MessageId { id: None }) => return line,
        Ok(MessageId { id: Some(id) }) => {
            json!({ "jsonrpc": "2.0", "id": id, "method": "invalid JSON" })
        }
        Err(_) => json!({ "jsonrpc": "2.0" }),
    };
    format!("{replacement}\n").into_bytes()
}

#[cfg(test)]
mod tests {
    use super::replace_invalid_line;

    #[test]
    fn invalid_request_keeps_its_id() {
        let replace = |line: &str| String::from_utf8(replace_invalid_line(line.into())).unwrap();
        assert!(replace(r#"{"params":{"query":"\ud83d"},"id":7}"#).contains(r#""id":7"#));
        assert_eq!(replace("hello\n"), "{\"jsonrpc\":\"2.0\"}\n");
        for line in ["\r\n", r#"{"id":1}"#, r#"{"method":"\ud83d"}"#] {
            assert_eq!(replace(line), line);
        }
    }
}
