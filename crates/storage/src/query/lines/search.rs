//! Finds the keys of the newest lines, and stores where those are for the call that reads them.

use crate::query::lines::last_search::{FoundEvent, LastSearch};
use crate::query::node_snapshot::NodeSnapshot;
use crate::query::select::selection::{Projection, Selection};
use crate::query::sinks::NewestSink;
use insitu_memory::{MemoryPool, Purpose};
use insitu_model::record::LineKey;
use insitu_model::store::{FoundLines, LineSearch};
use std::sync::Arc;

/// About 1 MB. The lines of a longer page are dense enough to share the cost of decoding their blocks.
const MAX_STORED_EVENTS: usize = 20_000;
const MAX_UNRESERVED_EVENTS: usize = 1_000;

/// Divides the length of a long frame among those of `events` that the index estimates at all of it. Otherwise each would
/// fill a page, and each page parse the whole frame.
fn share_frame_lengths(events: &mut [FoundEvent]) {
    const MIN_FRAME_BYTES: u64 = 64 << 10;
    let get_frame = |event: &FoundEvent| (event.generation, event.locator.frames.start);
    let mut unknown = Vec::from_iter(events.iter_mut().filter(|event| {
        event.locator.excess_length == 0 && event.locator.estimate_length() >= MIN_FRAME_BYTES
    }));
    unknown.sort_unstable_by_key(|event| get_frame(event));
    for group in unknown.chunk_by_mut(|left, right| get_frame(left) == get_frame(right)) {
        let length = group[0].locator.estimate_length();
        let excess_length = (length - length / group.len() as u64) as u32;
        for event in group {
            event.locator.excess_length = excess_length;
        }
    }
}

impl NodeSnapshot {
    pub fn search_lines(&self, search: &LineSearch<'_>) -> FoundLines {
        let sink = NewestSink::new(search, &self.shared.node);
        let projection = Projection {
            is_reversed: search.is_reversed,
            ..Projection::default()
        };
        let selection = Selection::from_filter(search.filter, search.window, projection);
        self.select_matches(
            &Selection {
                needs_locators: true,
                ..selection
            },
            &sink,
        );
        let (count, mut events) = sink.into_events();
        share_frame_lengths(&mut events);
        let create_key = |(time, id)| LineKey {
            time,
            node: self.shared.node.as_str().into(),
            id,
        };
        let keys = events
            .iter()
            .map(FoundEvent::get_sort_key)
            .map(create_key)
            .collect();
        let sizes = events
            .iter()
            .map(|event| event.locator.estimate_length() as u32)
            .collect();
        events.truncate(MAX_STORED_EVENTS);
        let budget = MemoryPool::get_process_pool().get_budget(Purpose::Retained);
        let reservation = (events.len() > MAX_UNRESERVED_EVENTS)
            .then(|| budget.try_reserve_spare(size_of_val(&*events) as u64))
            .flatten();
        if reservation.is_none() {
            events.truncate(MAX_UNRESERVED_EVENTS);
        }
        events.shrink_to_fit();
        events.sort_unstable_by_key(FoundEvent::get_id);
        *self.last_search.lock() = Some(Arc::new(LastSearch {
            filter: search.filter.clone(),
            events,
            _reservation: reservation,
        }));
        FoundLines { count, keys, sizes }
    }
}
