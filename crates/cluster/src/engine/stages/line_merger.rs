//! Orders the lines of a search across its pages.

use super::read_ranges::ReadRanges;
use crate::operators::find_lines::CompactKey;
use crate::resources::find_node;
use foldhash::HashSet;
use insitu_memory::Reservation;
use insitu_model::record::{EventId, Line, LineKey};
use insitu_model::store::get_log_id;
use insitu_protocol::NodeIndex;
use insitu_query::Micros;
use insitu_trust::Inventory;
use std::cmp::Ordering;
use std::collections::BinaryHeap;

/// A line's memory besides its text, with its path and IDs.
pub(super) const LINE_OVERHEAD_BYTES: u64 = size_of::<Line>() as u64 + 128;

/// The stored lines are reserved in whole multiples of this, so a few need no reservation.
const RESERVATION_STEP_BYTES: u64 = 1 << 20;

/// Puts lines in order and drops repeats, since the context of two matches may overlap.
pub(super) struct LineMerger<'a> {
    pub context: u32,
    inventory: &'a Inventory,
    /// The context lines that are older than every match so far.
    deferred: BinaryHeap<DeferredLine<'a>>,
    /// Of those deferred lines that have their content.
    stored_bytes: u64,
    max_stored_bytes: u64,
    /// For `stored_bytes`. `None` if a line cannot be read again, and so must be stored.
    reservation: Option<Reservation>,
    /// Each line in them is returned or deferred.
    read_ranges: ReadRanges,
    /// A context line was left out because it may have been returned.
    pub has_dropped_line: bool,
}

pub(super) struct DeferredLine<'a> {
    pub key: CompactKey,
    /// A reference to a `String` is half as large as one to a `str`.
    node_name: &'a String,
    /// `None` if it must be read again.
    pub line: Option<Box<Line>>,
}

impl DeferredLine<'_> {
    pub fn get_sort_key(&self) -> (Micros, &str, EventId) {
        (self.key.time, self.node_name, self.key.id)
    }

    fn get_size_bytes(&self) -> u64 {
        u64::from(self.key.text_bytes) + LINE_OVERHEAD_BYTES
    }
}

impl Ord for DeferredLine<'_> {
    fn cmp(&self, other: &Self) -> Ordering {
        self.get_sort_key().cmp(&other.get_sort_key())
    }
}

impl PartialOrd for DeferredLine<'_> {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for DeferredLine<'_> {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for DeferredLine<'_> {}

impl<'a> LineMerger<'a> {
    /// Past `max_stored_bytes`, or what `reservation` can grow to, it keeps only the keys of deferred lines.
    pub fn new(
        context: u32,
        inventory: &'a Inventory,
        max_stored_bytes: u64,
        reservation: Option<Reservation>,
    ) -> LineMerger<'a> {
        LineMerger {
            context,
            inventory,
            deferred: BinaryHeap::new(),
            stored_bytes: 0,
            max_stored_bytes,
            reservation,
            read_ranges: ReadRanges::default(),
            has_dropped_line: false,
        }
    }

    /// The memory of the deferred lines, apart from their content.
    pub fn measure_keys(&self) -> u64 {
        (self.deferred.len() * size_of::<DeferredLine<'_>>()) as u64
    }

    /// Whether a deferred line is at or above `min_key`. `None` is below every key.
    pub fn has_deferred_line(&self, min_key: Option<&CompactKey>) -> bool {
        let min_key = min_key.map(|key| key.get_sort_key(&self.inventory.nodes));
        (self.deferred.peek()).is_some_and(|newest| Some(newest.get_sort_key()) >= min_key)
    }

    /// Removes the deferred lines down to `min_key`, newest first, until they have `max_bytes`.
    pub fn take_deferred_lines(
        &mut self,
        min_key: Option<&CompactKey>,
        max_bytes: u64,
    ) -> Vec<DeferredLine<'a>> {
        let (mut lines, mut byte_count) = (Vec::new(), 0);
        while byte_count < max_bytes
            && self.has_deferred_line(min_key)
            && let Some(deferred) = self.deferred.pop()
        {
            byte_count += deferred.get_size_bytes();
            self.stored_bytes -= u64::from(deferred.line.is_some()) * deferred.get_size_bytes();
            lines.push(deferred);
        }
        self.resize_reservation(self.stored_bytes);
        lines
    }

    /// Returns those of `lines` that are new and belong to the matches of `page`.
    pub fn select_new_lines(&mut self, mut lines: Vec<Line>, page: &[CompactKey]) -> Vec<Line> {
        if self.context == 0 {
            return lines;
        }
        lines.sort_by(|left, right| {
            (get_position(left), left.is_context).cmp(&(get_position(right), right.is_context))
        });
        lines.dedup_by(|next, first| next.key == first.key);
        let matches = HashSet::from_iter(page.iter().map(|key| (key.node, key.id)));
        let mut is_selected = Vec::with_capacity(lines.len());
        let is_same_log = |left: &Line, right: &Line| {
            left.key.node == right.key.node && get_log_id(left.stream) == get_log_id(right.stream)
        };
        for stream in lines.chunk_by(is_same_log) {
            let start = is_selected.len();
            is_selected.resize(start + stream.len(), false);
            if let Some(node) = find_node(self.inventory, &stream[0].key.node) {
                self.select_stream_lines(node, stream, &matches, &mut is_selected[start..]);
            }
        }
        let mut is_selected = is_selected.into_iter();
        lines.retain(|_| is_selected.next() == Some(true));
        lines
    }

    /// `stream` has whole neighbourhoods of matches, in file order.
    fn select_stream_lines(
        &mut self,
        node: NodeIndex,
        stream: &[Line],
        matches: &HashSet<(NodeIndex, EventId)>,
        is_selected: &mut [bool],
    ) {
        let context = self.context as usize;
        let is_match = |&index: &usize| {
            !stream[index].is_context && matches.contains(&(node, stream[index].key.id))
        };
        for index in (0..stream.len()).filter(is_match) {
            let range = index.saturating_sub(context)..stream.len().min(index + context + 1);
            for neighbour in range.clone() {
                let is_read = self
                    .read_ranges
                    .contains_line(node, stream[neighbour].key.id);
                self.has_dropped_line |= is_read.is_none() && neighbour != index;
                is_selected[neighbour] |= neighbour == index || is_read == Some(false);
            }
            let is_same_file =
                |left: &Line, right: &Line| left.key.id.generation == right.key.id.generation;
            for file in stream[range].chunk_by(is_same_file) {
                let last_offset = file[file.len() - 1].key.id.offset;
                (self.read_ranges).insert_range(node, file[0].key.id, last_offset);
            }
        }
    }

    /// Returns `lines` down to `min_key` in order, and defers the others. Older matches will be read again.
    pub fn order_lines(&mut self, mut lines: Vec<Line>, min_key: &LineKey) -> Vec<Line> {
        lines.sort_by(|left, right| {
            (right.key.cmp(&left.key)).then(left.is_context.cmp(&right.is_context))
        });
        lines.dedup_by(|next, first| next.key == first.key);
        let older = lines.split_off(lines.partition_point(|line| line.key >= *min_key));
        if self.context > 0 {
            older.into_iter().for_each(|line| self.defer_line(line));
        }
        lines
    }

    /// Returns whether `stored_bytes` are reserved.
    fn resize_reservation(&mut self, stored_bytes: u64) -> bool {
        let amount = stored_bytes - stored_bytes % RESERVATION_STEP_BYTES;
        (self.reservation.as_mut())
            .is_none_or(|it| it.get_amount() == amount || it.try_resize(amount))
    }

    fn defer_line(&mut self, mut line: Line) {
        let Some(node) = find_node(self.inventory, &line.key.node) else {
            return;
        };
        let text_bytes = u32::try_from(line.content.get_size_bytes()).unwrap_or(u32::MAX);
        let mut deferred = DeferredLine {
            key: CompactKey::new(node, &line.key, text_bytes),
            node_name: &self.inventory.nodes[node as usize].name,
            line: None,
        };
        let stored_bytes = self.stored_bytes + deferred.get_size_bytes();
        if stored_bytes <= self.max_stored_bytes && self.resize_reservation(stored_bytes) {
            self.stored_bytes = stored_bytes;
            line.is_context = true;
            deferred.line = Some(Box::new(line));
        }
        self.deferred.push(deferred);
    }
}

/// Context also crosses rotations whose times overlap, which are several streams of one log.
fn get_position(line: &Line) -> (&str, u32, u64) {
    (&line.key.node, get_log_id(line.stream), line.position)
}
