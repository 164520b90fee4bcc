//! A node's share of a line search: keys first, and then only the lines that the coordinator chose.

use super::Leaf;
use crate::protocol::{CompactKey, KeyPage, NodeKeys, Output, TraceSize};
use insitu_model::coverage::GapReason;
use insitu_model::record::LineKey;
use insitu_model::store::LineSearch;

/// The size of these events predicts how many more fit the byte budget.
const FIRST_READ_EVENTS: usize = 32;

impl Leaf {
    pub(super) fn count_lines(
        &self,
        limit: u32,
        before: Option<&LineKey>,
    ) -> Result<Output, GapReason> {
        let (line_count, newest_keys) = self.find_keys(limit, before, true)?;
        Ok(Output {
            line_counts: self.list_line_count(line_count),
            newest_keys,
            ..Output::default()
        })
    }

    pub(super) fn find_lines(&self, page: &KeyPage) -> Result<Output, GapReason> {
        let (_, keys) = self.find_keys(page.limit, Some(&page.before), false)?;
        Ok(Output {
            node_keys: vec![NodeKeys {
                node: self.node,
                keys,
            }],
            ..Output::default()
        })
    }

    fn find_keys(
        &self,
        limit: u32,
        before: Option<&LineKey>,
        needs_count: bool,
    ) -> Result<(u64, Vec<CompactKey>), GapReason> {
        let filter = self.statement.get_filter().ok_or(GapReason::Failed)?;
        let search = LineSearch {
            filter,
            window: self.request.window,
            limit: limit as usize,
            before,
            needs_count,
        };
        let found = self.get_snapshot().find_lines(&search);
        Ok((
            found.count,
            found
                .keys
                .iter()
                .map(|key| CompactKey::new(self.node, key))
                .collect(),
        ))
    }

    pub(super) fn read_lines(
        &self,
        keys: &[CompactKey],
        context: u32,
        max_bytes_per_key: u64,
    ) -> Output {
        let max_bytes = max_bytes_per_key.saturating_mul(keys.len() as u64);
        let expand = |key: &CompactKey| LineKey {
            time: key.time,
            node: self.name.as_str().into(),
            id: key.id,
        };
        let (mut output, mut byte_count, mut read_count) = (Output::default(), 0, 0);
        let mut chunk_length = FIRST_READ_EVENTS.div_ceil(2 * context as usize + 1);
        while read_count < keys.len() && byte_count <= max_bytes {
            let chunk: Vec<_> = keys[read_count..]
                .iter()
                .take(chunk_length)
                .map(expand)
                .collect();
            let lines = self.get_snapshot().read_lines(&chunk, context);
            read_count += chunk.len();
            byte_count += lines.iter().map(TraceSize::measure_line).sum::<u64>();
            output.lines.extend(lines);
            let bytes_per_key = byte_count / read_count as u64 + 1;
            chunk_length = (max_bytes.saturating_sub(byte_count) / bytes_per_key) as usize + 1;
        }
        output.unread_keys.extend(keys.get(read_count));
        output
    }
}
