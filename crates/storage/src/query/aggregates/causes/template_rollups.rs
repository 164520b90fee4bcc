//! Counts the templates of the cells that a [`TemplatePlan`] has chosen, on all threads.

use super::template_plan::{PlannedTable, TemplatePlan};
use crate::pool::Cost;
use crate::query::node_snapshot::NodeSnapshot;
use foldhash::HashMap;
use insitu_index::codec::Result;
use insitu_index::template_rollup::{Entry, TemplatePage};
use insitu_model::causes::merging::{TemplateEvents, merge_variants};
use insitu_model::causes::templates::{MAX_TEMPLATES, TemplateStats, Templates};
use insitu_model::record::EventId;
use insitu_query::Micros;
use insitu_query::time::SECOND;
use parking_lot::Mutex;
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use xxhash_rust::xxh3::xxh3_64;

/// Each has the templates of one range of hashes, and its own lock.
const SHARD_COUNT: usize = 64;
/// A lossy count leaves room for the templates that are read from the logs.
const MAX_LOSSY_SHARD_LENGTH: usize = MAX_TEMPLATES / 2 / SHARD_COUNT;
/// No shard reaches this while the total is within [`MAX_TEMPLATES`].
const MAX_EXACT_SHARD_LENGTH: usize = MAX_TEMPLATES / 2 * 3 / SHARD_COUNT;
const COST_PER_TEMPLATE: Cost = 1_000;

pub struct RollupCounter<'a> {
    plan: &'a TemplatePlan<'a>,
    /// The oldest time of each stream.
    log_starts: &'a HashMap<u32, Micros>,
    shards: [Mutex<Templates>; SHARD_COUNT],
    /// The number of templates that have been added to a shard.
    added_count: AtomicUsize,
}

impl<'a> RollupCounter<'a> {
    pub fn new(
        plan: &'a TemplatePlan<'a>,
        log_starts: &'a HashMap<u32, Micros>,
    ) -> RollupCounter<'a> {
        RollupCounter {
            plan,
            log_starts,
            shards: std::array::from_fn(|_| Mutex::default()),
            added_count: AtomicUsize::new(0),
        }
    }

    /// Stops once `reserve_memory` fails for the number of templates so far. A segment that cannot be read is marked as
    /// damaged, and the result lacks a part of it.
    pub fn count_templates(
        self,
        snapshot: &NodeSnapshot,
        reserve_memory: impl Fn(usize) -> bool + Sync,
    ) -> Templates {
        let mut total = Templates::default();
        let mut pages = Vec::new();
        for table in &self.plan.tables {
            for (cell, file) in table.directory.cells.iter().zip(&table.cell_files) {
                if let Some(file) = file {
                    file.has_matches.store(true, Relaxed);
                    total.total = total.total.saturating_add(cell.event_count);
                }
            }
            total.count_error = total
                .count_error
                .saturating_add(table.directory.count_error);
            pages.extend(table.directory.pages.iter().map(|page| (table, page)));
        }
        let costs = pages
            .iter()
            .map(|(_, page)| Cost::from(page.template_count));
        let cost = costs.sum::<Cost>() * COST_PER_TEMPLATE;
        let _ = snapshot.shared.pool.run(&pages, cost, |(table, page)| {
            if let Err(error) = self.add_page(snapshot, table, page) {
                table.used.segment.mark_damaged(&error);
                return ControlFlow::Break(());
            }
            match reserve_memory(self.added_count.load(Relaxed)) {
                true => snapshot.report_progress(),
                false => ControlFlow::Break(()),
            }
        });
        let shards = self.shards.map(Mutex::into_inner);
        let shard_errors = shards.iter().map(|shard| shard.count_error);
        let min_error = u64::from(self.plan.is_lossy && !self.plan.tables.is_empty());
        total.count_error = total
            .count_error
            .saturating_add(shard_errors.fold(min_error, u64::max));
        total
            .entries
            .reserve(shards.iter().map(|shard| shard.entries.len()).sum());
        total
            .entries
            .extend(shards.into_iter().flat_map(|shard| shard.entries));
        total
    }

    fn add_page(
        &self,
        snapshot: &NodeSnapshot,
        table: &PlannedTable<'_>,
        page: &TemplatePage,
    ) -> Result<()> {
        let needs_details = table.cell_files.iter().any(Option::is_none);
        // Eviction would lose the rare variants of a frequent template.
        let needs_merge = self.plan.is_lossy && !table.directory.is_lossy;
        let mut unmerged = HashMap::default();
        let visit = |text: &str, entries: &[Entry]| match self.sum_entries(table, entries) {
            Some(stats) if needs_merge => drop(unmerged.insert(text.to_owned(), stats)),
            Some(stats) => self.add_template(text, stats),
            None => {}
        };
        let source = (&table.used.segment.reader, &table.directory.cells[..]);
        page.read_templates(source, needs_details, &snapshot.work, visit)?;
        for (text, stats) in merge_variants(unmerged) {
            self.add_template(&text, stats);
        }
        Ok(())
    }

    /// `None` if the query counts none of `entries`.
    fn sum_entries(
        &self,
        table: &PlannedTable<'_>,
        entries: &[Entry],
    ) -> Option<Box<TemplateStats>> {
        let (mut total, mut previous_source) = (None, None);
        for entry in entries {
            let Some(file) = table.cell_files[entry.cell as usize] else {
                continue;
            };
            let (cell, fields) = (
                &table.directory.cells[entry.cell as usize],
                file.get_fields(),
            );
            let stats = total.get_or_insert_with(|| {
                let mut stats = TemplateStats::new(&fields.node);
                stats.histogram.exponent = self.plan.exponent;
                stats
            });
            let source = Some((
                file.stream_index,
                cell.level,
                &cell.service,
                &fields.service,
            ));
            if source != std::mem::replace(&mut previous_source, source) {
                let service = cell.service.as_deref().unwrap_or(fields.service.as_bytes());
                stats.add_source(cell.level, service, self.log_starts[&file.stream_index]);
            }
            let (newest_time, offset) = entry.newest;
            let generation = file.content.generation.id;
            stats.add_bounds(
                entry.first_time,
                newest_time,
                EventId { generation, offset },
            );
            stats.count += u64::from(entry.count);
            (stats.histogram).add_count(cell.min_time.div_euclid(SECOND), entry.count.into());
        }
        total
    }

    fn add_template(&self, text: &str, stats: Box<TemplateStats>) {
        let mut shard =
            self.shards[(xxh3_64(text.as_bytes()) >> u32::BITS) as usize % SHARD_COUNT].lock();
        if let Some(known) = shard.entries.get_mut(text) {
            return known.merge(stats);
        }
        shard.entries.insert(text.to_owned(), stats);
        self.added_count.fetch_add(1, Relaxed);
        let max_length = match self.plan.is_lossy {
            true => MAX_LOSSY_SHARD_LENGTH,
            false => MAX_EXACT_SHARD_LENGTH,
        };
        if shard.entries.len() > max_length {
            shard.evict_rarest(max_length / 4 * 3);
        }
    }
}
