//! Reads events for `patterns` and `compare`: all matches of a filter, or a sample of them.

use super::NodeSnapshot;
use super::select::{Batch, Projection, Selection, Sink};
use crate::content::{LocatedEvent, Locator};
use crate::layout::LogFile;
use crate::located::LocatedReader;
use crate::pool::Cost;
use foldhash::HashMap;
use insitu_model::causes::masking::write_template;
use insitu_model::causes::templates::Templates;
use insitu_model::record::EventId;
use insitu_model::store::ParsedEvent;
use insitu_query::Micros;
use insitu_query::filter::Filter;
use insitu_query::time::Window;
use parking_lot::Mutex;
use std::ops::ControlFlow;

/// Threads read different parts of the logs, so they rarely wait for the same shard.
const SHARD_COUNT: u64 = 61;
const SHARD_OFFSET_BITS: u32 = 18;
/// A shard with more templates is merged into the total, which bounds the memory of all.
const MAX_SHARD_TEMPLATES: usize = 2_000;
const READ_COST_PER_EVENT: Cost = 3_000;

pub(super) fn build_parsed_event<'a>(
    file: &'a LogFile,
    located: &LocatedEvent<'a, 'a>,
) -> ParsedEvent<'a> {
    ParsedEvent {
        event: located.event,
        source: file.get_fields(),
        time: located.locator.time,
        id: EventId {
            generation: file.content.generation.id,
            offset: located.locator.offset,
        },
    }
}

/// Keeps the locators of the matches that a predicate selects.
struct SampleSink<'a> {
    is_sampled: &'a (dyn Fn(EventId) -> bool + Sync),
    /// By generation.
    locators: Mutex<HashMap<u64, Vec<Locator>>>,
}

impl Sink for SampleSink<'_> {
    fn accept(&self, file: &LogFile, batch: &mut Batch) -> ControlFlow<()> {
        let generation = file.content.generation.id;
        (batch.locators)
            .retain(|&Locator { offset, .. }| (self.is_sampled)(EventId { generation, offset }));
        let mut locators = self.locators.lock();
        (locators.entry(generation).or_default()).append(&mut batch.locators);
        ControlFlow::Continue(())
    }
}

impl NodeSnapshot {
    /// The scan that replaces a damaged block repeats its events, so a run that finds damage is discarded.
    pub(super) fn collect_templates(&self, filter: &Filter, window: Window) -> Templates {
        let count_damaged = || {
            (self.segments.iter())
                .filter(|used| used.segment.is_damaged())
                .count()
        };
        loop {
            let damaged_count = count_damaged();
            let templates = self.read_templates(filter, window);
            if count_damaged() == damaged_count {
                return templates;
            }
        }
    }

    fn read_templates(&self, filter: &Filter, window: Window) -> Templates {
        let mut log_starts: HashMap<_, Micros> = HashMap::default();
        for file in &self.files {
            let since = file.get_known_window(&self.shared.scan_cache).since;
            let start = log_starts.entry(file.stream_index).or_insert(since);
            *start = since.min(*start);
        }
        let total = Mutex::new(Templates::default());
        let shards =
            Vec::from_iter((0..SHARD_COUNT).map(|_| Mutex::<(Templates, String)>::default()));
        self.visit_matches(filter, 0, window, &|file, located| {
            let parsed = build_parsed_event(file, located);
            let index =
                (parsed.id.generation ^ (parsed.id.offset >> SHARD_OFFSET_BITS)) % SHARD_COUNT;
            let (templates, template) = &mut *shards[index as usize].lock();
            write_template(parsed.event, template);
            templates.add_event(
                template,
                &parsed,
                log_starts[&file.stream_index].min(parsed.time),
            );
            if templates.entries.len() > MAX_SHARD_TEMPLATES {
                total.lock().merge(std::mem::take(templates));
            }
        });
        let mut total = total.into_inner();
        (shards.into_iter()).for_each(|shard| total.merge(shard.into_inner().0));
        total
    }

    /// Reads only the sampled events, where the index decides `filter`.
    pub(super) fn read_sample(
        &self,
        (filter, window): (&Filter, Window),
        is_sampled: &(dyn Fn(EventId) -> bool + Sync),
        visit: &(dyn Fn(&ParsedEvent<'_>) + Sync),
    ) {
        let sink = SampleSink {
            is_sampled,
            locators: Mutex::default(),
        };
        let selection = Selection {
            needs_locators: true,
            ..Selection::from_filter(filter, window, Projection::default())
        };
        self.select_matches(&selection, &sink);
        let mut locators = sink.locators.into_inner();
        let tasks = Vec::from_iter(self.files.iter().filter_map(|file| {
            let mut locators = locators.remove(&file.content.generation.id)?;
            locators.sort_unstable_by_key(|locator| locator.offset);
            Some((file, locators))
        }));
        let event_count: usize = tasks.iter().map(|(_, locators)| locators.len()).sum();
        let cost = event_count as Cost * READ_COST_PER_EVENT;
        let _ = self.shared.pool.run(&tasks, cost, |(file, locators)| {
            let mut reader = LocatedReader::new(&file.content, &self.work);
            self.read_events(file, &mut reader, locators, |located| {
                visit(&build_parsed_event(file, &located));
            });
            self.report_progress()
        });
    }
}
