//! Holds back a last line without its newline, of which a buffered writer may have flushed only a part.

use super::Poll;
use super::new_events::get_part_range;
use crate::content::Content;
use crate::snapshot::log_file::{LogFile, Part};
use insitu_logfiles::ReadError;
use insitu_model::follow::FileCursor;
use insitu_query::Micros;
use insitu_query::time::SECOND;
use std::sync::Arc;

/// A fragment gets a notice once its file has been idle for this long.
const NOTICE_DELAY: Micros = 5 * SECOND;
const MAX_NOTICE_TEXT_BYTES: usize = 1024;
const FIRST_READ_BYTES: u64 = 512;
const MAX_READ_BYTES: u64 = 256 << 10;

fn find_line_end(bytes: &[u8]) -> Option<usize> {
    memchr::memrchr2(b'\n', 0, bytes).map(|index| index + 1)
}

impl Poll<'_> {
    /// Ends `file` after its last newline, unless its generation or the follower has ended. Returns whether that has left
    /// out any of its bytes.
    pub(super) fn hold_back_fragment(
        &self,
        file: &mut LogFile,
        previous: Option<&FileCursor>,
        successor: Option<&LogFile>,
    ) -> Result<bool, ReadError> {
        let content = &mut file.content;
        let length = content
            .generation
            .length
            .filter(|_| !content.generation.is_compressed);
        let Some(length) = length.filter(|_| !(self.search.is_last && content.is_settled)) else {
            return Ok(false);
        };
        if let Some(continuation) = &mut content.continuation {
            match find_line_end(&continuation.bytes) {
                Some(end) => {
                    Arc::make_mut(continuation).bytes.truncate(end);
                    return Ok(false);
                }
                None => content.continuation = None,
            }
        } else if content.is_settled && successor.is_some_and(|it| it.position.has_predecessor()) {
            return Ok(false);
        }
        let is_current =
            |it: &&FileCursor| it.end == content.generation.get_end() && it.continued_length == 0;
        let end = match previous.filter(is_current).and_then(|it| it.length) {
            Some(end) => end,
            None => self.find_last_line_end(content, length)?,
        };
        if end == length {
            return Ok(false);
        }
        content.generation = content.generation.limit_length(Some(end));
        let is_whole = |part: &Part| {
            get_part_range(part)
                .1
                .is_some_and(|part_end| part_end <= end)
        };
        let whole_count = file.parts.iter().take_while(|part| is_whole(part)).count();
        let start = (file.parts.get(whole_count)).map(|part| get_part_range(part).0.clone());
        file.parts.truncate(whole_count);
        (file.parts).extend(start.map(|start| Part::Unindexed { start, end: None }));
        Ok(true)
    }

    fn find_last_line_end(&self, content: &Content, mut end: u64) -> Result<u64, ReadError> {
        let mut reader = content.open_reader(&self.snapshot.work);
        let (mut buffer, mut read_bytes) = (Vec::new(), FIRST_READ_BYTES);
        while end > content.generation.start {
            let start = end.saturating_sub(read_bytes).max(content.generation.start);
            if let Some(length) = find_line_end(reader.read_range(start..end, &mut buffer)?) {
                return Ok(start + length as u64);
            }
            (end, read_bytes) = (start, MAX_READ_BYTES.min(8 * read_bytes));
        }
        Ok(end)
    }

    /// Adds a notice with the fragment that `whole_content` has after `cursor`, if its event matches. Returns false while
    /// that is too early.
    pub(super) fn report_fragment(
        &self,
        file: &LogFile,
        whole_content: &Content,
        cursor: &FileCursor,
    ) -> Result<bool, ReadError> {
        let idle_duration = self
            .snapshot
            .time
            .abs_diff(whole_content.generation.modified);
        let Some(length) = cursor
            .length
            .filter(|_| idle_duration >= NOTICE_DELAY as u64)
        else {
            return Ok(false);
        };
        let start = self.find_boundary(file, length, cursor);
        self.visit_events(whole_content, start, |located| {
            let (event, locator) = (located.event, &located.locator);
            let end = event.parts.last().map_or(event.frame.end, |part| part.end);
            if located.buffer_offset + end as u64 > length
                && self.search.window.contains(locator.time)
                && self.search.filter.matches(event, file.get_fields())
            {
                let line = &event.raw[find_line_end(event.raw).unwrap_or(0)..];
                let text = String::from_utf8_lossy(&line[..line.len().min(MAX_NOTICE_TEXT_BYTES)]);
                self.snapshot.findings.lock().add_notice(&format!(
                    "in {}, a line is held back until it has its newline: {text}",
                    file.get_path()
                ));
            }
            false
        })?;
        Ok(true)
    }
}
