//! The groups of lines that a client has from one coordinator. It decodes them as they arrive.

use super::TimelinePage;
use super::lines::{TraceLine, visit_lines};
use crate::protocol::{Frame, NodeIndex, WireError};
use compact_str::CompactString;
use foldhash::HashMap;
use insitu_model::record::Line;
use std::collections::{BTreeMap, BTreeSet};

#[derive(Default)]
pub(crate) struct ReceivedLines {
    /// By the number of their group.
    frames: BTreeMap<u32, Vec<Frame>>,
    /// The groups that have arrived since the last page, which the next one usually has.
    new_groups: BTreeSet<u32>,
    new_lines: PageLines,
}

#[derive(Default)]
pub(crate) struct PageLines {
    /// By fingerprint.
    pub(super) by_trace: HashMap<u64, Vec<Line>>,
    /// Of the nodes that have lines.
    pub(super) node_indexes: HashMap<CompactString, NodeIndex>,
}

impl ReceivedLines {
    pub fn add_frame(&mut self, group: u32, frame: Frame) -> Result<(), WireError> {
        self.new_lines.add_frame(&frame)?;
        self.new_groups.insert(group);
        self.frames.entry(group).or_default().push(frame);
        Ok(())
    }

    /// The lines of `page`. Drops the groups that it does not list as kept.
    pub fn take_lines(&mut self, page: &TimelinePage) -> Result<PageLines, WireError> {
        let mut lines = std::mem::take(&mut self.new_lines);
        let mut decoded_groups = std::mem::take(&mut self.new_groups);
        let groups = BTreeSet::from_iter(page.line_groups.iter().copied());
        if !decoded_groups.is_subset(&groups) {
            lines = PageLines::default();
            decoded_groups.clear();
        }
        for group in groups.difference(&decoded_groups) {
            let frames = self.frames.get(group).ok_or(WireError::Malformed)?;
            frames.iter().try_for_each(|frame| lines.add_frame(frame))?;
        }
        let kept_groups = BTreeSet::from_iter(&page.kept_groups);
        self.frames.retain(|group, _| kept_groups.contains(group));
        Ok(lines)
    }
}

impl PageLines {
    fn add_frame(&mut self, frame: &Frame) -> Result<(), WireError> {
        let mut last_node = None;
        visit_lines(
            frame,
            |TraceLine {
                 fingerprint,
                 node,
                 line,
             }| {
                if last_node.replace(node) != Some(node) {
                    self.node_indexes.insert(line.key.node.clone(), node);
                }
                let lines = self.by_trace.entry(u64::from_le_bytes(fingerprint));
                lines.or_default().push(line);
            },
        )
    }
}
