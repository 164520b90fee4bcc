//! Mergeable counts of message templates, and the rows of `insitu patterns`.

use super::histogram::{Histogram, Series};
use super::merging::{TemplateEvents, merge_entry, merge_variants};
use crate::record::{EventId, Line, LineKey};
use crate::store::ParsedEvent;
use compact_str::CompactString;
use foldhash::HashMap;
use insitu_query::time::Window;
use insitu_query::{Level, Micros};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;

/// The limit on the templates of one node or subtree, which take about 50 MB.
pub const MAX_TEMPLATES: usize = 100_000;
/// The index keeps the hash of one in this many templates.
pub const HASH_SAMPLING_INTERVAL: u64 = 256;
/// With more sampled hashes, there are over [`MAX_TEMPLATES`]: the margin is six standard deviations.
pub const MAX_EXACT_HASH_COUNT: usize = MAX_TEMPLATES * 13 / 10 / HASH_SAMPLING_INTERVAL as usize;
/// A template lists the first of its services in alphabetical order.
const MAX_SERVICES: usize = 16;
const MAX_SERVICE_BYTES: usize = 128;
/// A template that is absent from a part of a log where its rate predicts fewer events than this may be old.
const MIN_EXPECTED_EVENTS: f64 = 0.1;

/// The events of one template.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TemplateStats {
    pub count: u64,
    pub first_seen: Micros,
    /// The example.
    pub newest: LineKey,
    /// The highest.
    pub level: Option<Level>,
    /// In ascending order.
    pub services: Vec<CompactString>,
    pub histogram: Histogram,
    /// The oldest time of any log that has the template.
    pub log_start: Micros,
}

impl TemplateStats {
    /// For events of `node`, of which it has none yet.
    pub fn new(node: &str) -> Box<TemplateStats> {
        Box::new(TemplateStats {
            count: 0,
            first_seen: Micros::MAX,
            newest: LineKey {
                time: Micros::MIN,
                node: node.into(),
                id: EventId {
                    generation: 0,
                    offset: 0,
                },
            },
            level: None,
            services: Vec::new(),
            histogram: Histogram::default(),
            log_start: Micros::MAX,
        })
    }

    /// Records that some event has `level` and `service`, and is in a log whose oldest time is `log_start`.
    #[inline]
    pub fn add_source(&mut self, level: Option<Level>, service: &[u8], log_start: Micros) {
        self.level = self.level.max(level);
        self.log_start = self.log_start.min(log_start);
        let service = &service[..service.len().min(MAX_SERVICE_BYTES)];
        if !(self.services.iter()).any(|known| known.as_bytes() == service) {
            self.add_service(CompactString::from_utf8_lossy(service));
        }
    }

    #[inline]
    pub fn add_event(&mut self, time: Micros, id: EventId) {
        self.count += 1;
        self.add_bounds(time, time, id);
        self.histogram.add(time);
    }

    /// Records that some event has `first_time`, and that the event `newest_id` has `newest_time`.
    #[inline]
    pub fn add_bounds(&mut self, first_time: Micros, newest_time: Micros, newest_id: EventId) {
        self.first_seen = self.first_seen.min(first_time);
        self.log_start = self.log_start.min(first_time);
        if (newest_time, newest_id) > (self.newest.time, self.newest.id) {
            self.newest.time = newest_time;
            self.newest.id = newest_id;
        }
    }

    fn add_service(&mut self, service: CompactString) {
        if let Err(index) = self.services.binary_search(&service) {
            self.services.reserve_exact(1);
            self.services.insert(index, service);
            self.services.truncate(MAX_SERVICES);
        }
    }

    /// Whether a log with the template starts early enough to show that it was absent from `before`.
    pub fn is_absence_shown(&self, before: Window) -> bool {
        let covered_duration = before.until.saturating_sub(self.log_start) as f64;
        let rate = self.count as f64 / (self.newest.time - before.until).max(1) as f64;
        self.log_start <= before.since || rate * covered_duration >= MIN_EXPECTED_EVENTS
    }
}

impl TemplateEvents for Box<TemplateStats> {
    fn get_count(&self) -> u64 {
        self.count
    }

    fn is_severe(&self) -> bool {
        self.level >= Some(Level::Warn)
    }

    fn merge(&mut self, other: Self) {
        self.count += other.count;
        self.first_seen = self.first_seen.min(other.first_seen);
        if other.newest > self.newest {
            self.newest = other.newest;
        }
        self.level = self.level.max(other.level);
        (other.services.into_iter()).for_each(|service| self.add_service(service));
        self.histogram.merge(&other.histogram);
        self.log_start = self.log_start.min(other.log_start);
    }
}

/// One node's or one subtree's templates. Past [`MAX_TEMPLATES`], the rarest are evicted.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Templates {
    /// Boxed, since a merge has up to four tables at once, and most of their slots are empty.
    pub entries: HashMap<String, Box<TemplateStats>>,
    /// The number of events, also of evicted templates.
    pub total: u64,
    /// The most by which eviction can have lowered the count of one template, before its variants are merged.
    pub count_error: u64,
}

impl Templates {
    /// Adds `parsed`, which has `template` and is in a log whose oldest time is `log_start`.
    pub fn add_event(&mut self, template: &str, parsed: &ParsedEvent<'_>, log_start: Micros) {
        self.total += 1;
        let stats = match self.entries.get_mut(template) {
            Some(stats) => stats,
            None => (self.entries.entry(template.to_owned()))
                .or_insert(TemplateStats::new(&parsed.source.node)),
        };
        let service = (parsed.event.service).unwrap_or(parsed.source.service.as_bytes());
        stats.add_source(parsed.event.level, service, log_start);
        stats.add_event(parsed.time, parsed.id);
    }

    /// Adds the events of `stats`, which have `template`.
    pub fn add_template(&mut self, template: String, stats: Box<TemplateStats>) {
        self.total += stats.count;
        merge_entry(&mut self.entries, template, stats);
    }

    pub fn merge(&mut self, mut other: Templates) {
        if (other.count_error > 0, other.entries.len()) > (self.count_error > 0, self.entries.len())
        {
            std::mem::swap(self, &mut other);
        }
        let has_evicted = self.count_error > 0;
        self.total += other.total;
        self.count_error += other.count_error;
        let mut added = HashMap::default();
        for (template, stats) in other.entries {
            match self.entries.get_mut(&template) {
                Some(known) => known.merge(stats),
                None => drop(added.insert(template, stats)),
            }
        }
        // Merging variants loses no event, so it precedes an eviction. After one, all entries have been merged.
        let is_full = self.entries.len() + added.len() > MAX_TEMPLATES;
        if has_evicted {
            added = merge_variants(added);
        }
        (added.into_iter())
            .for_each(|(template, stats)| merge_entry(&mut self.entries, template, stats));
        if is_full && !has_evicted {
            self.entries = merge_variants(std::mem::take(&mut self.entries));
            // Another node may still send a variant whose events from this one are now in a merged template.
            self.count_error = 1;
        }
        if is_full {
            self.evict_rarest(MAX_TEMPLATES / 4 * 3);
        }
    }

    /// Leaves at most `max_length` templates.
    pub fn evict_rarest(&mut self, max_length: usize) {
        let mut counts = Vec::from_iter(self.entries.values().map(|stats| stats.count));
        if let Some(index) = counts.len().checked_sub(max_length + 1) {
            let max_evicted_count = *counts.select_nth_unstable(index).1;
            (self.entries).retain(|_, stats| stats.count > max_evicted_count);
            self.entries.shrink_to_fit();
            self.count_error += max_evicted_count;
        }
    }

    /// An estimate of the memory that the templates hold, in bytes.
    pub fn measure_size(&self) -> usize {
        let measure_entry = |template: &String, stats: &TemplateStats| {
            template.capacity()
                + size_of::<TemplateStats>()
                + stats.services.capacity() * size_of::<CompactString>()
                + stats.histogram.buckets.capacity() * size_of::<(i64, u64)>()
        };
        self.entries.capacity() * size_of::<(String, Box<TemplateStats>)>()
            + self
                .entries
                .iter()
                .map(|(template, stats)| measure_entry(template, stats))
                .sum::<usize>()
    }

    /// The final templates, the most frequent first.
    pub fn into_ranked(self) -> Vec<(String, Box<TemplateStats>)> {
        let mut ranked = Vec::from_iter(merge_variants(self.entries));
        ranked.sort_unstable_by(|left, right| {
            (right.1.count, &left.0).cmp(&(left.1.count, &right.0))
        });
        ranked
    }
}

/// Templates that may lack rare ones which the logs have, and what decides whether a scan of all nodes would lose them too.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct RoughTemplates {
    pub templates: Templates,
    /// The hashes of one in [`HASH_SAMPLING_INTERVAL`] templates, as far as the index has them.
    pub sampled_hashes: BTreeSet<u32>,
    /// [`crate::store::Snapshot::count_templates`] would read the logs for more.
    pub is_provisional: bool,
}

/// One row of `insitu patterns`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TemplateRow {
    pub template: String,
    pub count: u64,
    pub first_seen: Micros,
    pub last_seen: Micros,
    pub level: Option<Level>,
    pub services: Vec<CompactString>,
    /// The rows of one result have the same buckets.
    pub series: Series,
    /// The newest event, unless its node was lost before it was read.
    pub example: Option<Line>,
    /// The template is listed as new, but content outside the coverage may have it earlier.
    pub is_possibly_old: bool,
}
