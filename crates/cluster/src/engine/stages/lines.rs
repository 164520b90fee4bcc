//! Line search: finds the keys of the newest matches, and reads only those lines.

use super::line_merger::LineMerger;
use crate::agent::find_node;
use crate::engine::pass::Pass;
use crate::engine::plan::NodeScope;
use crate::operators::count_lines::{CountLines, CountedLines, LineCounts};
use crate::operators::find_lines::{CompactKey, FindLines, KeyPage};
use crate::operators::read_lines::{COPIES_PER_LINE, LineKeys, MAX_PAGE_BYTES, ReadLines};
use crate::protocol::{Cursor, NodeIndex};
use insitu_model::record::{Line, LineKey, Record};
use insitu_trust::Node;
use std::cmp::Reverse;
use std::collections::BTreeMap;

/// Up to this limit, the count round also finds all keys. Every node sends this many, so more are found in pages.
const MAX_FIRST_KEYS: u64 = 1_000;
const EXPORT_FIRST_KEYS: u64 = 100;
/// The keys that an export buffers, shared between the nodes in proportion to their matches.
const BUFFERED_KEYS: u64 = 1 << 17;
const MIN_KEYS_PER_NODE: u64 = 64;
const EVENTS_PER_PAGE: usize = 8_192;
/// A line's memory besides its text, with its path and IDs.
const LINE_OVERHEAD_BYTES: u64 = size_of::<Line>() as u64 + 128;
/// The memory for the context of one page, which its keys share equally.
const CONTEXT_BYTES_PER_PAGE: u64 = 16 << 20;

/// One node's keys that are found but not yet read.
struct KeyBuffer {
    /// In descending order.
    keys: Vec<CompactKey>,
    /// The last key found, or `None` once the node has no more.
    last_key: Option<CompactKey>,
    page_length: u32,
}

pub(super) async fn search_lines(pass: &mut Pass<'_>, context: u32) {
    let cursor = get_line_cursor(pass);
    let limit = match pass.get_remaining_count() {
        count @ ..=MAX_FIRST_KEYS => count,
        _ => EXPORT_FIRST_KEYS,
    };
    let operator = CountLines {
        limit: limit as u32,
        before: cursor.clone(),
    };
    let first = pass.scan(operator).await.output;
    accept_line_counts(pass, &first.counts);
    let resume = pass.session.query.resume.as_ref();
    let recent = resume.and_then(|resume| resume.recent_lines.as_ref());
    let mut merger = LineMerger::new(context, cursor.clone(), recent);
    if let Some(recent) = recent {
        restore_context(pass, &recent.last_matches, &mut merger).await;
    }
    let mut is_running = emit_lines(pass, &first.newest_keys, &mut merger).await;
    // Older lines also replace those that could not be read, as when their node was lost.
    if pass.get_remaining_count() > 0 && first.newest_keys.len() as u64 == limit {
        let mut buffers = create_key_buffers(pass, &first);
        while is_running
            && !buffers.is_empty()
            && pass.get_remaining_count() > 0
            && pass.may_start_page()
        {
            refill_key_buffers(pass, &mut buffers).await;
            let keys = take_ordered_keys(&mut buffers, pass.session.get_nodes());
            is_running = emit_lines(pass, &keys, &mut merger).await;
        }
    }
    emit_merged(pass, merger.take_lines(Vec::new(), None)).await;
    if cursor.is_some() {
        set_resumed_total(pass);
    }
}

/// Reads the context of the returned `matches` again, since an earlier coordinator had deferred a part of it.
async fn restore_context(pass: &mut Pass<'_>, matches: &[LineKey], merger: &mut LineMerger) {
    let compact_key = |key: &LineKey| {
        let node = find_node(&pass.session.inventory, &key.node)?;
        Some(CompactKey::new(node, key, 0))
    };
    let keys = Vec::from_iter(matches.iter().rev().filter_map(compact_key));
    let mut keys = &keys[..];
    while !keys.is_empty() && pass.may_start_page() {
        let page = choose_page(pass, keys, merger.context);
        keys = &keys[emit_page(pass, page, merger).await..];
    }
}

/// These snapshots may count lines ahead of the cursor that were written after the first coordinator's, and may lack
/// lines that it has counted.
fn set_resumed_total(pass: &mut Pass<'_>) {
    let is_exhausted = pass.get_remaining_count() > 0 && pass.summary.truncation.is_none();
    // What is lost after the count stays counted, with the lines that were not returned.
    let counted = match is_exhausted && !pass.manifest.has_fetch_gaps() {
        true => 0,
        false => pass.summary.count.total,
    };
    // The count includes nothing more of a node that has no range.
    let first_total = match pass.manifest.has_lost_earlier_node() {
        true => 0,
        false => pass.get_first_total(),
    };
    pass.set_total(pass.summary.returned_count.max(counted).max(first_total));
}

pub(super) async fn read_context(pass: &mut Pass<'_>, key: &LineKey, context: u32) {
    let node = find_node(&pass.session.inventory, &key.node);
    let keys = Vec::from_iter(node.map(|node| CompactKey::new(node, key, 0)));
    let mut merger = LineMerger::new(context, get_line_cursor(pass), None);
    emit_lines(pass, &keys, &mut merger).await;
    emit_merged(pass, merger.take_lines(Vec::new(), None)).await;
    pass.set_total(pass.summary.returned_count);
}

/// Takes the counts of a first round as the result's, and excludes the nodes whose labels they confirm.
pub(super) fn accept_line_counts(pass: &mut Pass<'_>, counts: &LineCounts) {
    for (node, &scope) in (0..).zip(&pass.context.plan.scopes) {
        if scope == NodeScope::ExcludedUnlessMatched
            && pass.manifest.is_node_complete(node)
            && !counts.0.contains_key(&node)
        {
            pass.manifest.exclude(node);
        }
    }
    pass.manifest.freeze_count();
    pass.set_total(counts.0.values().sum());
}

fn get_line_cursor(pass: &Pass<'_>) -> Option<LineKey> {
    match pass.get_cursor()? {
        Cursor::Line(key) => Some(key.clone()),
        Cursor::Trace { .. } => None,
    }
}

fn create_key_buffers(pass: &Pass<'_>, first: &CountedLines) -> BTreeMap<NodeIndex, KeyBuffer> {
    let total = pass.summary.count.total.max(1);
    let buffered_count =
        (BUFFERED_KEYS / pass.get_page_divisor() as u64).min(pass.get_remaining_count());
    let create_buffer = |(&node, &line_count): (&NodeIndex, &u64)| {
        let share = (line_count as f64 / total as f64 * buffered_count as f64) as u64;
        let buffer = KeyBuffer {
            keys: Vec::new(),
            last_key: first.newest_keys.last().copied(),
            page_length: (share + MIN_KEYS_PER_NODE) as u32,
        };
        (node, buffer)
    };
    first.counts.0.iter().map(create_buffer).collect()
}

async fn refill_key_buffers(pass: &mut Pass<'_>, buffers: &mut BTreeMap<NodeIndex, KeyBuffer>) {
    let mut pages = Vec::new();
    for (&node, buffer) in buffers.iter_mut() {
        if buffer.keys.len() <= buffer.page_length as usize / 2
            && let Some(last_key) = buffer.last_key.take()
        {
            let page = KeyPage {
                before: last_key.expand(pass.session.get_nodes()),
                limit: buffer.page_length,
            };
            pages.push((node, page));
        }
    }
    for (node, keys) in pass.gather(FindLines, pages).await.output {
        if let Some(buffer) = buffers.get_mut(&node) {
            buffer.last_key = keys
                .last()
                .copied()
                .filter(|_| keys.len() >= buffer.page_length as usize);
            buffer.keys.extend(keys);
        }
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

/// Reads and emits the lines of `keys`, which are in descending order, up to the limit. Returns whether it did so in
/// time.
async fn emit_lines(pass: &mut Pass<'_>, mut keys: &[CompactKey], merger: &mut LineMerger) -> bool {
    while !keys.is_empty() && pass.get_remaining_count() > 0 {
        let page = choose_page(pass, keys, merger.context);
        let text_bytes = u64::from(page[0].text_bytes);
        let mut reservation = None;
        if text_bytes > MAX_PAGE_BYTES {
            match pass.reserve_memory(text_bytes * COPIES_PER_LINE).await {
                Ok(reserved) => reservation = Some(reserved),
                Err(reason) => {
                    pass.truncate_for(reason);
                    return false;
                }
            }
        }
        keys = &keys[emit_page(pass, page, merger).await..];
        if reservation.is_some() {
            pass.context.flush().await;
        }
        if !keys.is_empty() && pass.get_remaining_count() > 0 && !pass.may_start_page() {
            return false;
        }
    }
    true
}

/// The leading `keys` that one round reads, which is at least one.
fn choose_page<'k>(pass: &Pass<'_>, keys: &'k [CompactKey], context: u32) -> &'k [CompactKey] {
    let divisor = pass.get_page_divisor();
    let max_length = EVENTS_PER_PAGE.div_ceil((2 * context as usize + 1) * divisor);
    let mut byte_count = 0;
    let is_within_budget = |key: &&CompactKey| {
        byte_count += u64::from(key.text_bytes) + LINE_OVERHEAD_BYTES;
        byte_count <= MAX_PAGE_BYTES / divisor as u64
    };
    let candidates = keys
        .iter()
        .take(max_length.min(pass.get_remaining_count() as usize));
    &keys[..candidates.take_while(is_within_budget).count().max(1)]
}

/// Returns the number of leading keys of `page` that are done.
async fn emit_page(pass: &mut Pass<'_>, mut page: &[CompactKey], merger: &mut LineMerger) -> usize {
    let context = merger.context;
    // Without context, the page's size is known, and the allowance only covers long paths.
    let allowance_per_key = CONTEXT_BYTES_PER_PAGE / (page.len() * pass.get_page_divisor()) as u64;
    let mut arguments: BTreeMap<NodeIndex, LineKeys> = BTreeMap::new();
    for key in page {
        let argument = arguments.entry(key.node).or_default();
        argument.keys.push(*key);
        argument.max_bytes += u64::from(key.text_bytes) + allowance_per_key;
    }
    let output = pass.gather(ReadLines { context }, arguments).await.output;
    if let Some(first_unread) = page
        .iter()
        .skip(1)
        .position(|key| output.unread_keys.contains(key))
    {
        page = &page[..=first_unread];
    }
    let min_key = page.last().map(|key| key.expand(pass.session.get_nodes()));
    emit_merged(pass, merger.take_lines(output.lines, min_key)).await;
    page.len()
}

async fn emit_merged(pass: &mut Pass<'_>, lines: Vec<Line>) {
    pass.emit(Vec::from_iter(lines.into_iter().map(Record::Line)))
        .await;
}
