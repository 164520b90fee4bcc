//! Adds a gap for each undecided event whose readings give different answers to a call.
//!
//! Blocks and shapes record the marks of their events, so content without any costs nothing.

mod lookups;
mod marked_ranges;
mod matching_blocks;
mod saved;
mod selections;

pub use saved::UndecidedEvent;
pub use selections::is_candidate_step;

use crate::query::node_snapshot::NodeSnapshot;
use crate::query::report::findings::Findings;
use crate::snapshot::log_file::LogFile;
use foldhash::HashMap;
use insitu_formats::{Alternative, Aspects, Event, Level, Reading};
use insitu_index::events::LocatedEvent;
use insitu_logfiles::ReadError;
use insitu_query::filter::SourceFields;
use insitu_query::time::Window;
use marked_ranges::{MarkedRange, join_archive_ranges};
use std::ops::ControlFlow;

/// What one call asks of each event.
trait Question: Sync {
    /// What it needs to know of an event that a later line may continue.
    type Host: Clone;

    /// Whether the answer depends on which of the two readings of one event is right.
    fn has_different_answers(&self, readings: [&Event<'_>; 2], source: &SourceFields) -> bool;

    fn describe_host(&self, event: &Event<'_>, source: &SourceFields) -> Self::Host;

    /// Whether the answer depends on whether `event` is a part of `host`, which is `None` if it was not read.
    fn depends_on_boundary(
        &self,
        host: Option<&Self::Host>,
        event: &Event<'_>,
        source: &SourceFields,
    ) -> bool;

    /// Whether the call finds the events of timelines.
    fn is_lookup(&self) -> bool;
}

impl Findings {
    fn add_reading_gap(
        &mut self,
        question: &impl Question,
        path: String,
        alternative: &Alternative<'_>,
        window: Window,
    ) {
        let detail = alternative.describe();
        match alternative.reading {
            Reading::Level(_) | Reading::Service(_) if !question.is_lookup() => {
                self.add_value_gap(path, window, detail, true);
            }
            _ => self.add_gap(Some(path), window, &ReadError::Ambiguous(detail)),
        }
    }
}

impl NodeSnapshot {
    fn add_reading_gap(
        &self,
        question: &impl Question,
        file: &LogFile,
        alternative: &Alternative<'_>,
        window: Window,
    ) {
        let path = file.get_path().into_owned();
        (self.findings.lock()).add_reading_gap(question, path, alternative, window);
    }

    /// Compares `event` with its other readings of `aspects`, which lack [`Aspects::BOUNDARY`].
    fn compare_readings(
        &self,
        question: &impl Question,
        aspects: u8,
        file: &LogFile,
        event: &Event<'_>,
    ) {
        for alternative in event.alternatives {
            let other = event.apply_reading(alternative.reading);
            if alternative.reading.get_aspect() & aspects != 0
                && question.has_different_answers([event, &other], file.get_fields())
            {
                let window = Window::at(event.time).unite(Window::at(other.time));
                self.add_reading_gap(question, file, alternative, window);
            }
        }
    }

    /// Compares the readings of `aspects` for all events of `ranges`. Only a scan finds the marks that depend on earlier events.
    ///
    /// A file's gap spans all its findings. So its first and its last range are scanned first, and the others only if that leaves them outside.
    fn scan_readings(&self, question: &impl Question, aspects: u8, ranges: Vec<MarkedRange<'_>>) {
        let get_generation = |range: &MarkedRange<'_>| range.task.file.content.generation.id;
        // By generation: the offsets of those two, or `None` if all its ranges must be joined.
        let mut bounds: HashMap<u64, Option<(u64, u64)>> = HashMap::default();
        for range in &ranges {
            let offset = range.start_offset;
            let known = bounds
                .entry(get_generation(range))
                .or_insert(Some((offset, offset)));
            let needs_join =
                range.may_lack_host && range.task.file.content.generation.is_compressed;
            *known = (known.filter(|_| !needs_join))
                .map(|(first, last)| (first.min(offset), last.max(offset)));
        }
        let (outer, mut inner): (Vec<_>, Vec<_>) = ranges.into_iter().partition(|range| {
            bounds[&get_generation(range)]
                .is_none_or(|(first, last)| [first, last].contains(&range.start_offset))
        });
        self.scan_ranges(question, aspects, &join_archive_ranges(outer));
        inner.retain(|MarkedRange { task, .. }| {
            let other_times = task.times.and_then(|times| times.other_times);
            let window = other_times
                .into_iter()
                .fold(task.get_window(), Window::unite);
            !(self.findings.lock()).has_ambiguous_gap(&task.file.get_path(), window)
        });
        self.scan_ranges(question, aspects, &join_archive_ranges(inner));
    }

    fn scan_ranges(&self, question: &impl Question, aspects: u8, ranges: &[MarkedRange<'_>]) {
        let cost = ranges.iter().map(|range| range.task.estimate_cost()).sum();
        let _ = self.shared.pool.run(
            ranges,
            cost,
            |MarkedRange {
                 task, start_offset, ..
             }| {
                let (file, source) = (task.file, task.file.get_fields());
                let needs_hosts = (task.times)
                    .is_some_and(|times| times.undecided.has_any(aspects & Aspects::BOUNDARY));
                // Each with its time.
                let (mut previous, mut last_error) = (None, None);
                self.scan(task, |located| {
                    let Some(LocatedEvent { event, locator, .. }) = located else {
                        return ControlFlow::Continue(());
                    };
                    self.compare_readings(question, aspects & !Aspects::BOUNDARY, file, event);
                    match (event.alternatives.iter())
                        .find(|mark| mark.reading == Reading::Continuation)
                    {
                        _ if !needs_hosts => {}
                        None => {
                            previous = Some((event.time, question.describe_host(event, source)));
                            if event.level >= Some(Level::Error) {
                                last_error.clone_from(&previous);
                            }
                        }
                        Some(_) if locator.offset < *start_offset => {}
                        Some(mark) => {
                            // No setting decides a stack frame, which other threads' events may separate from its error.
                            let thread_host = mark.setting.is_none().then_some(&last_error);
                            for host in [&previous].into_iter().chain(thread_host) {
                                if question.depends_on_boundary(
                                    host.as_ref().map(|host| &host.1),
                                    event,
                                    source,
                                ) {
                                    let times = (host.as_ref())
                                        .map_or(task.get_window(), |host| Window::at(host.0));
                                    self.add_reading_gap(
                                        question,
                                        file,
                                        mark,
                                        times.unite(Window::at(event.time)),
                                    );
                                }
                            }
                        }
                    }
                    ControlFlow::Continue(())
                })
            },
        );
    }
}
