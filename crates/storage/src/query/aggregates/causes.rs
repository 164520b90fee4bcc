//! Reads events for `patterns` and `compare`: all matches of a filter, or a sample of them.

mod template_plan;
mod template_rollups;
mod templates;

use crate::content::located::LocatedReader;
use crate::pool::Cost;
use crate::query::node_snapshot::NodeSnapshot;
use crate::query::select::selection::{Batch, Projection, Selection, Sink};
use crate::snapshot::log_file::LogFile;
use foldhash::HashMap;
use insitu_index::events::{LocatedEvent, Locator};
use insitu_model::record::EventId;
use insitu_model::store::ParsedEvent;
use insitu_query::filter::Filter;
use insitu_query::time::Window;
use parking_lot::Mutex;
use std::ops::ControlFlow;

const READ_COST_PER_EVENT: Cost = 3_000;

pub fn build_parsed_event<'a>(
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
    /// Reads only the sampled events, where the index decides `filter`.
    pub fn read_sample(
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
