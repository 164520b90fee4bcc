//! Counts the templates of `patterns`. It takes what it can from the template rollups, and of the rest, a row whose shape
//! decides its template is not read from the log.

use super::build_parsed_event;
use super::template_plan::TemplatePlan;
use super::template_rollups::RollupCounter;
use crate::query::node_snapshot::NodeSnapshot;
use crate::query::select::block_rows::{BlockRows, RowMatch};
use crate::query::select::selection::{Batch, Demand, Projection, Selection, Sink};
use crate::snapshot::log_file::LogFile;
use foldhash::{HashMap, HashSet};
use insitu_index::SegmentUse;
use insitu_index::dictionary::{Dictionary, FieldKey, Kind, PLACEHOLDER, Shape};
use insitu_index::events::LocatedEvent;
use insitu_memory::{AggregateSize, LargeAggregatePermit};
use insitu_model::causes::masking::{
    write_message_template, write_template, write_template_of_masked,
};
use insitu_model::causes::templates::{RoughTemplates, TemplateStats, Templates};
use insitu_model::record::EventId;
use insitu_query::filter::{Filter, Target};
use insitu_query::time::Window;
use insitu_query::{Level, Micros};
use parking_lot::Mutex;
use std::cell::RefCell;
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use thread_local::ThreadLocal;

/// While all threads together hold more templates, each moves its own to the total, which bounds their memory.
const MAX_UNMERGED_TEMPLATES: usize = 50_000;
/// More templates need a [`LargeAggregatePermit`].
const MAX_TEMPLATES_WITHOUT_PERMIT: usize = 4_000;
const MIN_HUGE_TEMPLATE_COUNT: usize = 25_000;
/// A thread with fewer templates keeps them.
const MIN_MERGED_TEMPLATES: usize = 1_000;
/// A count that the rollups leave more log than this is split into slices, like any other scan of an index.
const MAX_UNSLICED_BYTES: u64 = 2_500 << 20;
/// In place of a shape's class: its events must be parsed, or the shape has not occurred yet.
const NEEDS_LOG: u32 = u32::MAX - 1;
const UNRESOLVED: u32 = u32::MAX;

/// The index templates of a shape's message and service, and its level.
type ClassKey = (u32, Option<u32>, Option<Level>);

/// The counted rows of one file in one segment. Shapes with equal [`ClassKey`]s are one class.
#[derive(Default)]
struct RowCounts {
    /// The segment's ID and the file's generation.
    scope: Option<(u64, u64)>,
    /// By shape.
    class_ids: Vec<u32>,
    class_ids_by_key: HashMap<ClassKey, u32>,
    classes: Vec<(String, Box<TemplateStats>)>,
}

#[derive(Default)]
struct ThreadCounts {
    templates: Templates,
    /// The length of `templates` that [`TemplateCounter::unmerged_count`] includes.
    reported_count: usize,
    rows: RowCounts,
    buffer: String,
}

struct TemplateCounter<'a> {
    permit: &'a LargeAggregatePermit,
    /// The oldest time of each stream.
    log_starts: HashMap<u32, Micros>,
    /// See [`TemplatePlan::segment_ids`].
    planned_segment_ids: &'a HashSet<u64>,
    threads: ThreadLocal<RefCell<ThreadCounts>>,
    unmerged_count: AtomicUsize,
    total: Mutex<Templates>,
}

/// Returns whether the query may hold `template_count` templates.
fn reserve_memory(permit: &LargeAggregatePermit, template_count: usize) -> bool {
    if template_count > MIN_HUGE_TEMPLATE_COUNT {
        return permit.try_acquire(AggregateSize::Huge);
    }
    template_count <= MAX_TEMPLATES_WITHOUT_PERMIT || permit.try_acquire(AggregateSize::Large)
}

impl NodeSnapshot {
    pub fn has_template_rollups(&self, filter: &Filter, window: Window, is_rough: bool) -> bool {
        let plan =
            TemplatePlan::create(self, filter, window.exclude_far_future(self.time), is_rough);
        !plan.tables.is_empty() && plan.remaining_bytes <= MAX_UNSLICED_BYTES
    }

    pub fn collect_templates(
        &self,
        filter: &Filter,
        window: Window,
        is_rough: bool,
    ) -> RoughTemplates {
        self.retry_on_damage(|| {
            let permit = LargeAggregatePermit::default();
            permit.run_with_retry(&self.work, || {
                self.read_templates(filter, window, is_rough, &permit)
            })
        })
    }

    fn read_templates(
        &self,
        filter: &Filter,
        window: Window,
        is_rough: bool,
        permit: &LargeAggregatePermit,
    ) -> RoughTemplates {
        let mut log_starts: HashMap<u32, Micros> = HashMap::default();
        for file in &self.files {
            let since = file.get_known_window(&self.shared.scan_cache).since;
            let start = log_starts.entry(file.stream_index).or_insert(since);
            *start = since.min(*start);
        }
        let plan =
            TemplatePlan::create(self, filter, window.exclude_far_future(self.time), is_rough);
        let rollup_templates = RollupCounter::new(&plan, &log_starts)
            .count_templates(self, |count| reserve_memory(permit, count));
        let counter = TemplateCounter {
            permit,
            log_starts,
            planned_segment_ids: &plan.segment_ids,
            threads: ThreadLocal::new(),
            unmerged_count: AtomicUsize::new(0),
            total: Mutex::new(rollup_templates),
        };
        let selection = Selection {
            visit: Some(&|file, located| counter.add_event(file, located)),
            take_rows: Some(&|block_rows, matches| counter.take_rows(block_rows, matches)),
            needs_locators: true,
            ..Selection::from_filter(filter, window, Projection::default())
        };
        for (&(since, until), parts) in &plan.remaining_parts {
            let selection = Selection {
                steps: vec![(filter, Window { since, until })],
                ..selection.clone()
            };
            self.select_from_segments(parts.iter(), Vec::new, &selection, &counter);
        }
        self.select_matches(&selection, &counter);
        let projection = Projection {
            targets: vec![Target::Level, Target::Service, Target::Message],
            ..Projection::default()
        };
        self.report_undecided_matches(&Selection::from_filter(filter, window, projection));
        let mut total = counter.total.into_inner();
        // It applies the limit to the templates of the rollups.
        total.merge(Templates::default());
        for counts in counter.threads {
            let mut counts = counts.into_inner();
            counts.flush_rows();
            total.merge(counts.templates);
        }
        RoughTemplates {
            templates: total,
            sampled_hashes: plan.sampled_hashes,
            is_provisional: plan.is_provisional,
        }
    }
}

/// Its batches are empty, since the selection's visitors take all matches.
impl Sink for TemplateCounter<'_> {
    fn has_cost_limit(&self) -> bool {
        true
    }

    fn accept(&self, _file: &LogFile, _batch: &mut Batch) -> ControlFlow<()> {
        ControlFlow::Continue(())
    }

    fn skips_segment(&self, used: &SegmentUse) -> bool {
        self.planned_segment_ids.contains(&used.segment.id)
    }

    fn get_demand(&self, _window: Window) -> Demand {
        match self.permit.is_refused() {
            true => Demand::Nothing,
            false => Demand::Matches,
        }
    }
}

impl TemplateCounter<'_> {
    fn add_event(&self, file: &LogFile, located: &LocatedEvent<'_, '_>) {
        if self.permit.is_refused() {
            return;
        }
        let counts = &mut *self.threads.get_or_default().borrow_mut();
        if !file.has_matches.load(Relaxed) {
            file.has_matches.store(true, Relaxed);
        }
        let parsed = build_parsed_event(file, located);
        write_template(parsed.event, &mut counts.buffer);
        let log_start = self.log_starts[&file.stream_index];
        (counts.templates).add_event(&counts.buffer, &parsed, log_start);
        self.limit_memory(counts);
    }

    /// Counts and removes the rows of `matches` whose shapes decide their template.
    fn take_rows(&self, block_rows: &BlockRows<'_>, matches: &mut Vec<RowMatch>) {
        let counts = &mut *self.threads.get_or_default().borrow_mut();
        let file = block_rows.file;
        if !matches.is_empty() {
            file.has_matches.store(true, Relaxed);
        }
        let generation = file.content.generation.id;
        let scope = Some((block_rows.segment_id, generation));
        if counts.rows.scope != scope {
            counts.flush_rows();
            self.limit_memory(counts);
            counts.rows.scope = scope;
            counts.rows.class_ids = vec![UNRESOLVED; block_rows.dictionary.shapes.len()];
        }
        let log_start = self.log_starts[&file.stream_index];
        let rows = block_rows.rows;
        matches.retain(|found| {
            let row = found.row as usize;
            let shape = rows.shapes[row] as usize;
            if counts.rows.class_ids[shape] == UNRESOLVED {
                let class_id = counts.rows.resolve_class(block_rows, shape, log_start);
                counts.rows.class_ids[shape] = class_id.unwrap_or(NEEDS_LOG);
            }
            let class_id = counts.rows.class_ids[shape];
            if class_id != NEEDS_LOG {
                let offset = block_rows.block.start.offset + u64::from(rows.starts[row]);
                let (_, stats) = &mut counts.rows.classes[class_id as usize];
                stats.add_event(rows.times[row], EventId { generation, offset });
            }
            class_id == NEEDS_LOG
        });
    }

    #[inline]
    fn limit_memory(&self, counts: &mut ThreadCounts) {
        let template_count = counts.templates.entries.len();
        if template_count < counts.reported_count + MIN_MERGED_TEMPLATES {
            return;
        }
        let added_count = template_count - counts.reported_count;
        counts.reported_count = template_count;
        let unmerged_count = self.unmerged_count.fetch_add(added_count, Relaxed);
        reserve_memory(self.permit, unmerged_count);
        if unmerged_count > MAX_UNMERGED_TEMPLATES {
            (self.total.lock()).merge(std::mem::take(&mut counts.templates));
            (self.unmerged_count).fetch_sub(std::mem::take(&mut counts.reported_count), Relaxed);
        }
    }
}

impl ThreadCounts {
    fn flush_rows(&mut self) {
        for (template, stats) in std::mem::take(&mut self.rows).classes {
            self.templates.add_template(template, stats);
        }
    }
}

impl RowCounts {
    /// `None` if the events of the shape must be parsed.
    #[cold]
    fn resolve_class(
        &mut self,
        block_rows: &BlockRows<'_>,
        shape: usize,
        log_start: Micros,
    ) -> Option<u32> {
        let dictionary = block_rows.dictionary;
        let key = find_class_key(dictionary, &block_rows.dictionary.shapes[shape])?;
        let class_id = *self.class_ids_by_key.entry(key).or_insert_with(|| {
            let (message, service, level) = key;
            let Some(template) = find_template(dictionary, message) else {
                return NEEDS_LOG;
            };
            let source = block_rows.file.get_fields();
            let service = service.map_or(source.service.as_bytes(), |id| {
                &dictionary.templates[id as usize].text
            });
            let mut stats = TemplateStats::new(&source.node);
            stats.add_source(level, service, log_start);
            self.classes.push((template, stats));
            self.classes.len() as u32 - 1
        });
        (class_id != NEEDS_LOG).then_some(class_id)
    }
}

/// `None` unless `shape` has one message, and at most one service, which is exact.
fn find_class_key(dictionary: &Dictionary, shape: &Shape) -> Option<ClassKey> {
    let get_template = |id: u32| &dictionary.templates[id as usize];
    let list_ids = |targets: u8| {
        let ids = shape.templates.iter().copied();
        Vec::from_iter(ids.filter(|&id| get_template(id).field.targets & targets != 0))
    };
    let service = match list_ids(FieldKey::SERVICE)[..] {
        [] => None,
        [id] if get_template(id).kind == Kind::Exact => Some(id),
        _ => return None,
    };
    match list_ids(FieldKey::MESSAGE)[..] {
        [message] => Some((message, service, shape.attributes.level)),
        _ => None,
    }
}

/// The template that all values of the index template `message` have, if the index shows that there is one.
fn find_template(dictionary: &Dictionary, message: u32) -> Option<String> {
    let indexed = &dictionary.templates[message as usize];
    let mut template = String::new();
    let is_decided = match indexed.kind {
        Kind::Exact => write_message_template(&indexed.text, &mut template),
        Kind::Masked => {
            const { assert!(PLACEHOLDER == b'0') };
            dictionary.variables[message as usize].are_ascii_with_digits()
                && write_template_of_masked(&indexed.text, &mut template)
        }
        _ => false,
    };
    is_decided.then_some(template)
}
