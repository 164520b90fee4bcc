//! Reads and emits a search's lines in pages of bounded size.
//!
//! A page with context is one message. So a client that resumes has exactly the lines down to its cursor that are
//! context of a returned match, which the next coordinator can work out.

use super::line_merger::{DeferredLine, LINE_OVERHEAD_BYTES, LineMerger};
use super::lines::get_line_cursor;
use crate::engine::pass::Pass;
use crate::operators::find_lines::CompactKey;
use crate::operators::read_lines::{COPIES_PER_LINE, LineKeys, Lines, MAX_PAGE_BYTES, ReadLines};
use insitu_memory::{Purpose, Reservation};
use insitu_model::coverage::{GapReason, Round};
use insitu_model::record::{Line, LineKey, Record};
use insitu_model::request::Operation;
use insitu_protocol::NodeIndex;
use insitu_protocol::runtime::run_with;
use std::collections::BTreeMap;
use tokio::time::sleep_until;

const EVENTS_PER_PAGE: usize = 8_192;
/// The memory for the context of one page, which its keys share equally.
const CONTEXT_BYTES_PER_PAGE: u64 = 16 << 20;
/// Of further deferred lines only the keys are kept.
const MAX_DEFERRED_BYTES: u64 = 32 << 20;
/// More keys of deferred lines need a reservation.
const UNRESERVED_KEY_BYTES: u64 = 1 << 20;

pub(super) struct LinePager<'a> {
    merger: LineMerger<'a>,
    key_reservation: Reservation,
    /// While set, the matches have been returned, and so have their lines at or above this key.
    replay_cursor: Option<LineKey>,
}

impl<'a> LinePager<'a> {
    pub fn new(pass: &Pass<'a>, context: u32) -> LinePager<'a> {
        let retained = pass.session.resources.get_budget(Purpose::Retained);
        let (max_stored_bytes, reservation) = match pass.request.operation {
            Operation::Search { .. } => (
                MAX_DEFERRED_BYTES / pass.get_page_divisor() as u64,
                Some(retained.create_empty_reservation()),
            ),
            // The request names its only key, so its nodes read no others.
            _ => (u64::MAX, None),
        };
        let budget = pass.session.resources.get_budget(Purpose::Join);
        LinePager {
            merger: LineMerger::new(
                context,
                &pass.session.inventory,
                max_stored_bytes,
                reservation,
            ),
            key_reservation: budget.create_empty_reservation(),
            replay_cursor: None,
        }
    }

    /// Like [`LinePager::emit_lines`] for `keys` that the user has, so it only defers their context behind the cursor.
    pub async fn replay_lines(&mut self, pass: &mut Pass<'_>, keys: &[CompactKey]) -> bool {
        self.replay_cursor = get_line_cursor(pass);
        let is_finished = self.emit_lines(pass, keys).await;
        self.replay_cursor = None;
        is_finished
    }

    /// Reads and emits the lines of `keys` up to the limit, and returns whether it did so in time. The keys descend,
    /// except in a reversed search without context.
    pub async fn emit_lines(&mut self, pass: &mut Pass<'_>, mut keys: &[CompactKey]) -> bool {
        while !keys.is_empty() && self.get_remaining_count(pass) > 0 {
            let page = self.choose_page(pass, keys);
            let text_bytes = u64::from(page[0].text_bytes);
            let mut reservation = None;
            // A holder of the keys' memory must not wait for more of that purpose.
            if text_bytes > MAX_PAGE_BYTES && self.key_reservation.get_amount() == 0 {
                match pass.reserve_memory(text_bytes * COPIES_PER_LINE).await {
                    Ok(reserved) => reservation = Some(reserved),
                    Err(reason) => {
                        pass.truncate_for(reason);
                        return false;
                    }
                }
            }
            keys = &keys[self.emit_page(pass, page, &keys[page.len()..]).await..];
            if text_bytes > MAX_PAGE_BYTES {
                pass.context.flush().await;
            }
            drop(reservation);
            if let Err(reason) = self.reserve_keys(pass).await {
                pass.truncate_for(reason);
                return false;
            }
            if !keys.is_empty() && self.get_remaining_count(pass) > 0 && !pass.may_start_page() {
                return false;
            }
        }
        true
    }

    /// Reserves the keys of the deferred lines. The first time, it waits for as much as all matches would need at the rate
    /// so far, since queries that grew side by side would all run out.
    async fn reserve_keys(&mut self, pass: &mut Pass<'_>) -> Result<(), GapReason> {
        let key_bytes = self
            .merger
            .measure_keys()
            .saturating_sub(UNRESERVED_KEY_BYTES);
        if key_bytes > 0 && self.key_reservation.get_amount() == 0 {
            let match_count =
                (pass.summary.count.total).min(pass.request.options.limit.unwrap_or(u64::MAX));
            let bytes_per_match = self.merger.measure_keys() / pass.summary.returned_count.max(1);
            let max_bytes = self.key_reservation.get_budget().get_capacity() / 2;
            let reserve =
                pass.reserve_memory(bytes_per_match.saturating_mul(match_count).min(max_bytes));
            let context = pass.context;
            // The client interrupts an export without progress.
            let report_progress = async {
                loop {
                    let own_node = std::iter::once(context.session.own_node);
                    sleep_until(context.report_progress(Round::Fetch, 1, own_node)).await;
                }
            };
            self.key_reservation = run_with(reserve, report_progress).await?;
        }
        let amount = key_bytes.max(self.key_reservation.get_amount());
        (self
            .key_reservation
            .try_resize_borrowing(amount)
            .then_some(()))
        .ok_or(GapReason::Budget)
    }

    /// Emits the context that is older than the last match.
    pub async fn emit_deferred_lines(&mut self, pass: &mut Pass<'_>) {
        while self.merger.has_deferred_line(None) {
            let deferred = self.merger.take_deferred_lines(None, get_page_bytes(pass));
            if deferred.iter().any(|it| it.line.is_none()) && !pass.may_start_page() {
                return;
            }
            let lines = load_deferred_lines(pass, deferred).await;
            pass.emit_page(lines.into_iter().map(Record::Line).collect())
                .await;
        }
    }

    fn get_remaining_count(&self, pass: &Pass<'_>) -> u64 {
        match self.replay_cursor {
            Some(_) => u64::MAX,
            None => pass.get_remaining_count(),
        }
    }

    /// The leading `keys` that one round reads, which is at least one.
    fn choose_page<'k>(&self, pass: &Pass<'_>, keys: &'k [CompactKey]) -> &'k [CompactKey] {
        let events_per_key = 2 * self.merger.context as usize + 1;
        let max_length = EVENTS_PER_PAGE.div_ceil(events_per_key * pass.get_page_divisor());
        let (max_bytes, mut byte_count) = (get_page_bytes(pass), 0);
        let is_within_budget = |key: &&CompactKey| {
            byte_count += u64::from(key.text_bytes) + LINE_OVERHEAD_BYTES;
            byte_count <= max_bytes
        };
        let candidates =
            (keys.iter()).take(max_length.min(self.get_remaining_count(pass) as usize));
        &keys[..candidates.take_while(is_within_budget).count().max(1)]
    }

    /// Lets the nodes read the first page of `keys` while the client receives the `unsent_count` lines before it.
    fn prefetch_page(&self, pass: &mut Pass<'_>, keys: &[CompactKey], unsent_count: usize) {
        if self.merger.context > 0 || keys.is_empty() || pass.calls.keeps_blocks {
            return;
        }
        let page = self.choose_page(pass, keys);
        // The limit would otherwise shorten the page.
        if self.get_remaining_count(pass) >= (unsent_count + page.len()) as u64
            && u64::from(page[0].text_bytes) <= MAX_PAGE_BYTES
        {
            let operator = ReadLines {
                context: 0,
                is_context: false,
            };
            pass.start_early(&operator, Vec::from_iter(group_keys(pass, page)));
        }
    }

    /// Returns the number of leading keys of `page` that are done. That is 0 if deferred lines have filled the page.
    /// `later_keys` follow `page`.
    async fn emit_page(
        &mut self,
        pass: &mut Pass<'_>,
        mut page: &[CompactKey],
        later_keys: &[CompactKey],
    ) -> usize {
        if pass.request.options.is_reversed && self.merger.context == 0 {
            let keys = Vec::from_iter(page.iter().rev().copied());
            let mut lines = read_all_lines(pass, keys, false).await;
            lines.sort_by(|left, right| left.key.cmp(&right.key));
            pass.emit(lines.into_iter().map(Record::Line)).await;
            return page.len();
        }
        let nodes = pass.session.get_nodes();
        let deferred = (self.merger).take_deferred_lines(page.last(), get_page_bytes(pass));
        let mut min_key = page[page.len() - 1];
        if let Some(last) = deferred
            .last()
            .filter(|_| self.merger.has_deferred_line(page.last()))
        {
            page =
                &page[..page.partition_point(|key| key.get_sort_key(nodes) >= last.get_sort_key())];
            min_key = last.key;
        }
        let mut lines = load_deferred_lines(pass, deferred).await;
        if !page.is_empty() {
            let (read_lines, key_count) = read_page(pass, page, self.merger.context).await;
            if key_count < page.len() {
                page = &page[..key_count];
                min_key = page[key_count - 1];
            } else {
                self.prefetch_page(pass, later_keys, key_count);
            }
            lines.extend(self.merger.select_new_lines(read_lines, page));
        }
        if self.merger.has_dropped_line {
            pass.truncate("a match lies among lines that were returned over 100,000 matches earlier, and lacks context lines");
        }
        if let Some(cursor) = &self.replay_cursor {
            lines.retain(|line| line.key < *cursor);
        } else if let Some(cursor) = get_line_cursor(pass).filter(|_| self.merger.context > 0) {
            // The user may have these lines as the context of a match that is gone.
            let windows = pass.manifest.list_lost_windows();
            let is_in_gap = |key: &LineKey| {
                (windows.iter())
                    .any(|(node, window)| key.node == *node && window.contains(key.time))
            };
            lines.retain(|line| line.key < cursor || !is_in_gap(&line.key));
        }
        let lines = self.merger.order_lines(lines, &min_key.expand(nodes));
        let records = Vec::from_iter(lines.into_iter().map(Record::Line));
        match self.merger.context {
            0 => pass.emit(records).await,
            _ => pass.emit_page(records).await,
        }
        page.len()
    }
}

fn get_page_bytes(pass: &Pass<'_>) -> u64 {
    MAX_PAGE_BYTES / pass.get_page_divisor() as u64
}

/// The lines of some leading keys of `page`, and the number of those keys, which is at least 1.
async fn read_page(
    pass: &mut Pass<'_>,
    mut page: &[CompactKey],
    context: u32,
) -> (Vec<Line>, usize) {
    let operator = ReadLines {
        context,
        is_context: false,
    };
    loop {
        let output = gather_lines(pass, operator.clone(), page).await;
        let is_read = |key: &&CompactKey| !output.unread_keys.contains(key);
        match page.iter().take_while(is_read).count() {
            0 if page.len() > 1 => page = &page[..page.len().div_ceil(4)],
            0 => {
                pass.truncate(
                    "the context of a match exceeds 16 MiB, and has fewer lines than requested",
                );
                return (output.lines, 1);
            }
            key_count => return (output.lines, key_count),
        }
    }
}

async fn gather_lines(pass: &mut Pass<'_>, operator: ReadLines, keys: &[CompactKey]) -> Lines {
    let reply = pass.gather(operator, group_keys(pass, keys)).await;
    pass.calls.end_early_calls();
    reply.output
}

fn group_keys(pass: &Pass<'_>, keys: &[CompactKey]) -> BTreeMap<NodeIndex, LineKeys> {
    // Without context, the page's size is known, and the allowance only covers long paths.
    let allowance_per_key = match keys.len() {
        1 => CONTEXT_BYTES_PER_PAGE,
        length => CONTEXT_BYTES_PER_PAGE / (length * pass.get_page_divisor()) as u64,
    };
    let mut arguments: BTreeMap<NodeIndex, LineKeys> = BTreeMap::new();
    for key in keys {
        let argument = arguments.entry(key.node).or_default();
        argument.keys.push(*key);
        argument.max_bytes += u64::from(key.text_bytes) + allowance_per_key;
    }
    arguments
}

/// The lines of `keys`, which are in descending order, without their context. It takes as many rounds as they need.
pub(super) async fn read_all_lines(
    pass: &mut Pass<'_>,
    mut keys: Vec<CompactKey>,
    is_context: bool,
) -> Vec<Line> {
    let (nodes, mut lines) = (pass.session.get_nodes(), Vec::new());
    while !keys.is_empty() {
        let operator = ReadLines {
            context: 0,
            is_context,
        };
        let output = gather_lines(pass, operator, &keys).await;
        lines.extend(output.lines);
        let (previous_count, unread_keys) = (keys.len(), &output.unread_keys);
        keys.retain(|key| {
            (unread_keys.iter()).any(|first| {
                first.node == key.node && key.get_sort_key(nodes) <= first.get_sort_key(nodes)
            })
        });
        if keys.len() == previous_count {
            pass.truncate_for(GapReason::Failed);
            break;
        }
    }
    lines
}

/// The lines of `deferred`, newest first.
async fn load_deferred_lines(pass: &mut Pass<'_>, deferred: Vec<DeferredLine<'_>>) -> Vec<Line> {
    let evicted = deferred.iter().filter(|it| it.line.is_none());
    let keys = Vec::from_iter(evicted.map(|it| it.key));
    let mut lines = read_all_lines(pass, keys, true).await;
    lines.extend(deferred.into_iter().filter_map(|it| Some(*it.line?)));
    lines.sort_by(|left, right| right.key.cmp(&left.key));
    lines
}
