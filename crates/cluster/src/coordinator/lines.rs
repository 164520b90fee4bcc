//! Line search: finds the keys of the newest matches, and reads only those lines.

use super::Coordinator;
use crate::agent::find_node;
use crate::protocol::{CompactKey, Cursor, KeyPage, NodeIndex, Output, Task};
use insitu_model::coverage::Round;
use insitu_model::record::{Line, LineKey, Record};
use insitu_query::filter::{Filter, Predicate, Target};
use insitu_trust::Node;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

/// Up to this limit, the count call also finds all keys. Every node sends this many, so more are
/// found in pages.
const MAX_FIRST_KEYS: u64 = 1_000;
const EXPORT_FIRST_KEYS: u64 = 100;
/// The keys that an export buffers, shared between the nodes in proportion to their matches.
const BUFFERED_KEYS: u64 = 1 << 17;
const MIN_KEYS_PER_NODE: u64 = 64;
const EVENTS_PER_READ: usize = 8_192;
const BYTES_PER_READ: u64 = 16 << 20;

/// One node's keys that are found but not yet read.
struct KeyBuffer {
    /// In descending order.
    keys: Vec<CompactKey>,
    /// The last key found, or `None` once the node has no more.
    last_key: Option<CompactKey>,
    page_length: u32,
}

/// Puts lines in order and drops repeats, since the context of two matches may overlap.
#[derive(Default)]
struct LineMerger {
    context: u32,
    /// Context lines that are older than every match so far.
    deferred: Vec<Line>,
    last_key: Option<LineKey>,
    /// By node and stream, the lowest position that has been returned.
    min_positions: BTreeMap<(String, u32), u64>,
    /// What is at or above this key was returned by an earlier coordinator.
    cursor: Option<LineKey>,
}

impl Coordinator<'_> {
    pub(super) async fn search_lines(&mut self, context: u32) {
        self.findings.plan_description =
            "nodes count matches and send their newest keys; only those lines are read".into();
        let cursor = if let Some(Cursor::Line(key)) = self.get_cursor() {
            Some(key.clone())
        } else {
            None
        };
        let remaining_count = self.get_remaining_count();
        let limit = if remaining_count <= MAX_FIRST_KEYS {
            remaining_count
        } else {
            EXPORT_FIRST_KEYS
        };
        let output = self
            .gather_line_counts(Task::CountLines {
                limit: limit as u32,
                before: cursor.clone(),
            })
            .await;
        let mut merger = LineMerger {
            context,
            cursor,
            ..LineMerger::default()
        };
        let mut is_running = self.emit_lines(&output.newest_keys, &mut merger).await;
        // Older lines also replace those that could not be read, as when their node was lost.
        if self.get_remaining_count() > 0 && output.newest_keys.len() as u64 == limit {
            let mut buffers = self.create_key_buffers(&output);
            while is_running
                && !buffers.is_empty()
                && self.get_remaining_count() > 0
                && self.check_deadline()
            {
                self.refill_key_buffers(&mut buffers).await;
                let keys = take_ordered_keys(&mut buffers, self.session.get_nodes());
                is_running = self.emit_lines(&keys, &mut merger).await;
            }
        }
        self.emit(merger.take_lines(Vec::new(), None)).await;
        if merger.cursor.is_some()
            && self.get_remaining_count() > 0
            && self.findings.truncation.is_none()
        {
            // This snapshot may count lines that were written after the first coordinator's.
            self.set_total(self.findings.returned_count);
        }
    }

    pub(super) async fn read_context(&mut self, key: &LineKey, context: u32) {
        let node = find_node(&self.session.inventory, &key.node);
        for other in
            (0..self.session.start.parameters.node_count).filter(|&other| Some(other) != node)
        {
            self.coverage.exclude(other);
        }
        let cursor = if let Some(Cursor::Line(key)) = self.get_cursor() {
            Some(key.clone())
        } else {
            None
        };
        let mut merger = LineMerger {
            context,
            cursor,
            ..LineMerger::default()
        };
        self.emit_lines(
            &Vec::from_iter(node.map(|node| CompactKey::new(node, key))),
            &mut merger,
        )
        .await;
        self.emit(merger.take_lines(Vec::new(), None)).await;
        self.set_total(self.findings.returned_count);
    }

    /// Runs the first call of a line search on the nodes that the filter does not rule out.
    ///
    /// A line's own field overrides a label, so a node that only its labels rule out is still asked. It is
    /// reported as excluded once it has confirmed that it has no match.
    pub(super) async fn gather_line_counts(&mut self, task: Task) -> Output {
        let session = self.session;
        let list_ruled_out = |uses_labels| {
            let (filter, nodes) = (
                session.leaf.statement.get_filter(),
                (0..).zip(session.get_nodes()),
            );
            nodes.filter(move |(_, node)| {
                filter.is_some_and(|filter| is_ruled_out(filter, node, uses_labels))
            })
        };
        list_ruled_out(false).for_each(|(node, _)| self.coverage.exclude(node));
        let output = self.gather_from_all(Round::Count, task).await;
        let matching_nodes: BTreeSet<NodeIndex> =
            output.line_counts.iter().map(|entry| entry.0).collect();
        for (node, _) in list_ruled_out(true) {
            if self.coverage.is_node_complete(node) && !matching_nodes.contains(&node) {
                self.coverage.exclude(node);
            }
        }
        self.set_total(output.line_counts.iter().map(|entry| entry.1).sum());
        output
    }

    fn create_key_buffers(&self, first: &Output) -> BTreeMap<NodeIndex, KeyBuffer> {
        let total = self.findings.count.total.max(1);
        let buffered_count =
            (BUFFERED_KEYS / self.get_page_divisor() as u64).min(self.get_remaining_count());
        let create_buffer = |&(node, line_count): &(NodeIndex, u64)| {
            let share = (line_count as f64 / total as f64 * buffered_count as f64) as u64;
            let page_length = (share + MIN_KEYS_PER_NODE) as u32;
            (
                node,
                KeyBuffer {
                    keys: Vec::new(),
                    last_key: first.newest_keys.last().copied(),
                    page_length,
                },
            )
        };
        first.line_counts.iter().map(create_buffer).collect()
    }

    async fn refill_key_buffers(&mut self, buffers: &mut BTreeMap<NodeIndex, KeyBuffer>) {
        let mut pages = Vec::new();
        for (&node, buffer) in buffers
            .iter_mut()
            .filter(|(_, buffer)| buffer.keys.len() <= buffer.page_length as usize / 2)
        {
            if let Some(last_key) = buffer.last_key.take() {
                let before = last_key.expand(self.session.get_nodes());
                pages.push(KeyPage {
                    node,
                    before,
                    limit: buffer.page_length,
                });
            }
        }
        let targets = pages.iter().map(|page| page.node).collect();
        for page in self
            .gather(Round::Fetch, Task::FindLines(pages), targets)
            .await
            .node_keys
        {
            if let Some(buffer) = buffers.get_mut(&page.node) {
                buffer.last_key = page
                    .keys
                    .last()
                    .copied()
                    .filter(|_| page.keys.len() >= buffer.page_length as usize);
                buffer.keys.extend(page.keys);
            }
        }
    }

    /// Reads and emits the lines of `keys`, which are in descending order, up to the limit. Returns whether it
    /// did so in time.
    async fn emit_lines(&mut self, mut keys: &[CompactKey], merger: &mut LineMerger) -> bool {
        let (nodes, context) = (self.session.get_nodes(), merger.context);
        while !keys.is_empty() && self.get_remaining_count() > 0 {
            let divisor = self.get_page_divisor();
            let max_length = EVENTS_PER_READ.div_ceil((2 * context as usize + 1) * divisor);
            let mut page = &keys[..keys
                .len()
                .min(max_length)
                .min(self.get_remaining_count() as usize)];
            let targets = page
                .iter()
                .map(|key| key.node)
                .collect::<BTreeSet<_>>()
                .into_iter()
                .collect();
            let max_bytes_per_key = BYTES_PER_READ / (page.len() * divisor) as u64;
            let task = Task::ReadLines {
                keys: page.to_vec(),
                context,
                max_bytes_per_key,
            };
            let output = self.gather(Round::Fetch, task, targets).await;
            if let Some(first_unread) = page
                .iter()
                .skip(1)
                .position(|key| output.unread_keys.contains(key))
            {
                page = &page[..=first_unread];
            }
            self.emit(merger.take_lines(output.lines, page.last().map(|key| key.expand(nodes))))
                .await;
            keys = &keys[page.len()..];
            if !keys.is_empty() && self.get_remaining_count() > 0 && !self.check_deadline() {
                return false;
            }
        }
        true
    }
}

/// Removes the keys that no node can still have a newer one than, in descending order.
fn take_ordered_keys(
    buffers: &mut BTreeMap<NodeIndex, KeyBuffer>,
    nodes: &[Node],
) -> Vec<CompactKey> {
    let min_key = buffers
        .values()
        .filter_map(|buffer| Some(buffer.last_key?.get_sort_key(nodes)))
        .max();
    let mut keys = Vec::new();
    for buffer in buffers.values_mut() {
        let ready_count = buffer
            .keys
            .partition_point(|key| Some(key.get_sort_key(nodes)) >= min_key);
        keys.extend(buffer.keys.drain(..ready_count));
    }
    buffers.retain(|_, buffer| buffer.last_key.is_some() || !buffer.keys.is_empty());
    keys.sort_by_key(|key| Reverse(key.get_sort_key(nodes)));
    keys
}

fn is_ruled_out(filter: &Filter, node: &Node, uses_labels: bool) -> bool {
    let mut decide = |Predicate { target, test }: &Predicate| match target {
        Target::Node => Some(test.matches(node.name.as_bytes())),
        Target::Named(name) if uses_labels => node
            .labels
            .get(name)
            .map(|value| test.matches(value.as_bytes())),
        _ => None,
    };
    filter.evaluate(&mut decide) == Some(false)
}

impl LineMerger {
    /// Adds `lines`, and returns those down to `min_key`. Older matches will be read again.
    fn take_lines(&mut self, mut lines: Vec<Line>, min_key: Option<LineKey>) -> Vec<Record> {
        lines.append(&mut self.deferred);
        lines.sort_by(|left, right| {
            right
                .key
                .cmp(&left.key)
                .then(left.is_context.cmp(&right.is_context))
        });
        lines.dedup_by(|next, first| next.key == first.key);
        self.deferred =
            lines.split_off(lines.partition_point(|line| Some(&line.key) >= min_key.as_ref()));
        self.deferred.retain(|line| line.is_context);
        lines.retain(|line| {
            self.cursor.as_ref().is_none_or(|cursor| line.key < *cursor) && !self.is_repeat(line)
        });
        for line in lines.iter().filter(|_| self.context > 0) {
            let min_position = self
                .min_positions
                .entry((line.key.node.to_string(), line.stream))
                .or_insert(u64::MAX);
            *min_position = line.position.min(*min_position);
        }
        self.last_key = min_key;
        lines.into_iter().map(Record::Line).collect()
    }

    fn is_repeat(&self, line: &Line) -> bool {
        let get_min_position = || {
            self.min_positions
                .get(&(line.key.node.to_string(), line.stream))
        };
        self.last_key
            .as_ref()
            .is_some_and(|last_key| line.key >= *last_key)
            && get_min_position().is_some_and(|&min_position| line.position >= min_position)
    }
}
