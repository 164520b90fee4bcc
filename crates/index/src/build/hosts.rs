//! Finds the blocks in which an event may continue an earlier one, its *host*, that a query would not find nearby.

use insitu_formats::{Event, Level, Reading};

/// The blocks of the latest possible hosts in one extent.
#[derive(Default)]
pub struct HostTracker {
    previous_block: Option<u32>,
    error_block: Option<u32>,
}

impl HostTracker {
    /// Call it for each event, in order. Returns whether `event` may continue one that is neither in `block` nor in the one before.
    #[inline]
    pub fn add_event(&mut self, block: u32, event: &Event<'_>) -> bool {
        let mut marks = event.alternatives.iter();
        let Some(mark) = marks.find(|mark| mark.reading == Reading::Continuation) else {
            self.previous_block = Some(block);
            if event.level >= Some(Level::Error) {
                self.error_block = Some(block);
            }
            return false;
        };
        // No setting decides a stack frame, whose host may be the last error.
        let host_block = mark
            .setting
            .map_or(self.error_block, |_| self.previous_block);
        host_block.is_none_or(|host_block| host_block + 1 < block)
    }
}
