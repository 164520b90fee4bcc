//! The tuples that a node contributes to a join: selects them, and keeps small sets.

use super::link_state::ReservedIds;
use super::selection::{Selection, SelectionKey, SemiJoinFilter};
use super::{Leaf, narrow_window};
use insitu_join::{IdFilter, get_existence_steps, measure_groups, remove_redundant_tuples};
use insitu_memory::Purpose;
use insitu_model::coverage::GapReason;
use insitu_model::facts::FactSpec;
use insitu_model::sample::TraceSample;
use insitu_model::store::{StepCounts, StepScan, Tuple, TupleRun};
use insitu_protocol::statement::Statement;
use insitu_query::extract::build_predicate;
use insitu_query::filter::{Filter, Test};
use insitu_query::ids::{KEY_RANK, RankMask};
use insitu_query::pattern::{MAX_STEPS, StepMask};
use insitu_query::time::Window;
use parking_lot::Mutex;
use std::borrow::Cow;
use std::hash::BuildHasher;
use std::ops::ControlFlow;
use std::sync::{Arc, OnceLock};

pub(crate) const ENCODED_TUPLE_BYTES: u64 = 11;
/// A selection up to this size stays in memory, so that a rare step is scanned only once.
const MAX_HELD_TUPLES: u64 = 1 << 17;
/// The same for a selection that took a read of the log, which the join would repeat.
const MAX_COSTLY_TUPLES: u64 = 1 << 19;
/// The same for a selection with the links of many IDs, which the join would look up again.
const MAX_LINKED_TUPLES: u64 = 1_500_000;
/// A selection whose group values take more is not held.
const MAX_HELD_GROUP_BYTES: usize = 8 << 20;
/// The size of a selection's group values is estimated from about this many tuples.
const SAMPLED_GROUP_COUNT: u64 = 1 << 12;
/// The durations of more events are read only after the semi-join, which usually leaves few of them.
const MAX_UNFILTERED_DURATIONS: u64 = 1 << 12;
/// The selections that a node keeps, with a filter and without. The coordinator uses only those of its last two passes,
/// which have up to three without a filter, and the rest allows for calls that a replaced relay delivers late.
const MAX_SELECTIONS: usize = 8;

impl Leaf {
    /// The selection that an earlier call made. One without a filter can be made again.
    pub fn get_selection(
        &self,
        key: SelectionKey,
        range: Window,
    ) -> Result<Arc<Selection>, GapReason> {
        match key.filter_hash {
            Some(_) => self.find_selection(key, range).ok_or(GapReason::Failed),
            None => self.select_tuples(key, range, None),
        }
    }

    /// The latest one with `key`, in any range.
    pub fn find_latest_selection(&self, key: SelectionKey) -> Option<Arc<Selection>> {
        let selections = self.selections.lock();
        (selections.iter().rfind(|selection| selection.key == key)).cloned()
    }

    pub fn drop_selections(&self, is_dropped: impl Fn(&Selection) -> bool) {
        (self.selections.lock()).retain(|selection| !is_dropped(selection));
    }

    /// Drops the tuples that `filtered` was made from if memory is short. Only a later pass with another filter needs
    /// them, and it can select them again.
    pub fn release_filter_source(&self, filtered: &Selection) {
        let key = SelectionKey {
            filter_hash: None,
            ..filtered.key
        };
        let budget = self.resources.get_budget(Purpose::Retained);
        if key.link_set.is_none() && !budget.has_spare_capacity(0) {
            self.drop_selections(|other| other.key == key && other.keyless.get().is_none());
        }
    }

    fn find_selection(&self, key: SelectionKey, range: Window) -> Option<Arc<Selection>> {
        let mut selections = self.selections.lock();
        let index = selections
            .iter()
            .position(|selection| (selection.key, selection.range) == (key, range))?;
        selections[index..].rotate_left(1);
        selections.last().cloned()
    }

    /// Counts the tuples in `range` that pass `filter`, unless an earlier call has.
    pub fn select_tuples(
        &self,
        key: SelectionKey,
        range: Window,
        filter: Option<&SemiJoinFilter>,
    ) -> Result<Arc<Selection>, GapReason> {
        if let Some(selection) = self.find_selection(key, range) {
            return Ok(selection);
        }
        let decode_filter = |filter: &SemiJoinFilter| {
            let ids = IdFilter::decode(&filter.encoded_ids).map_err(|_| GapReason::Version)?;
            Ok::<_, GapReason>((filter.source_steps, ids))
        };
        let mut selection = Selection {
            key,
            range,
            scans: self.list_scans(key, range),
            graph: key
                .link_set
                .map(|id| self.get_link_graph(id, range))
                .transpose()?,
            keyless: OnceLock::new(),
            memory_wait: Default::default(),
            filter: filter.map(decode_filter).transpose()?,
            step_counts: Vec::new(),
            tuple_count: 0,
            group_bytes: 0,
            held_runs: None,
        };
        let (mut steps, mut tuple_count) = self.count_tuples(&selection);
        if key.link_set.is_none() && filter.is_none() {
            self.discover_candidates(range);
            if (self.get_candidate_step()).is_some_and(|step| step >= selection.scans.len()) {
                self.drop_selections(|earlier| earlier.key.filter_hash.is_none());
                selection.scans = self.list_scans(key, range);
                (steps, tuple_count) = self.count_tuples(&selection);
            }
        }
        selection.step_counts = steps.counts;
        selection.tuple_count = tuple_count;
        selection.held_runs = steps.runs.and_then(|runs| {
            let tuple_bytes: usize = runs.iter().map(|run| run.tuples.get_size_bytes()).sum();
            let group_bytes: usize = runs.iter().map(measure_groups).sum();
            let byte_count = (tuple_bytes + group_bytes) as u64;
            Some((
                runs,
                self.resources
                    .get_budget(Purpose::Retained)
                    .try_reserve(byte_count)?,
            ))
        });
        selection.group_bytes = self.estimate_group_bytes(&selection);
        let selection = Arc::new(selection);
        let mut selections = self.selections.lock();
        let is_same_kind = |other: &Arc<Selection>| other.filter.is_some() == filter.is_some();
        if selections
            .iter()
            .filter(|other| is_same_kind(other))
            .count()
            >= MAX_SELECTIONS
            && let Some(oldest) = selections.iter().position(is_same_kind)
        {
            selections.remove(oldest);
        }
        selections.push(selection.clone());
        Ok(selection)
    }

    /// Scales the size of the group values in a hash sample of the tuples.
    fn estimate_group_bytes(&self, selection: &Selection) -> u64 {
        let facts = self.get_facts(selection.key);
        if facts.field.is_none() || selection.tuple_count == 0 {
            return 0;
        }
        let mut divisor = selection.tuple_count.div_ceil(SAMPLED_GROUP_COUNT);
        loop {
            let (tuple_count, byte_count) = self.sample_groups(selection, &facts, divisor);
            // The tuples of one trace and time are sampled together, so a sample can be nearly empty.
            if tuple_count >= SAMPLED_GROUP_COUNT / 16 || divisor == 1 {
                return byte_count.saturating_mul(selection.tuple_count) / tuple_count.max(1);
            }
            divisor = divisor.div_ceil(16);
        }
    }

    /// The number of tuples in a sample of one in `divisor`, and the size of their distinct group values.
    fn sample_groups(&self, selection: &Selection, facts: &FactSpec, divisor: u64) -> (u64, u64) {
        let hasher = foldhash::quality::FixedState::default();
        let is_sampled = |tuple: &Tuple| {
            (hasher.hash_one((tuple.fingerprint, tuple.time))).is_multiple_of(divisor)
        };
        // The sizes are by the hash of a value, since a batch has each value only once.
        let sample = Mutex::new((0, foldhash::HashMap::<u64, u64>::default()));
        let add_run = |run: &TupleRun, is_included: &dyn Fn(&Tuple) -> bool| {
            let (tuple_count, sizes) = &mut *sample.lock();
            if *tuple_count > 16 * SAMPLED_GROUP_COUNT {
                return ControlFlow::Break(());
            }
            for (index, _) in
                (run.tuples.iter().enumerate()).filter(|(_, tuple)| is_included(tuple))
            {
                *tuple_count += 1;
                if let Some(Some(value)) = run.groups.get(index) {
                    sizes.insert(hasher.hash_one(value), value.len() as u64);
                }
            }
            ControlFlow::Continue(())
        };
        if selection.is_held() || self.find_held_source(selection).is_some() {
            let visit = |run: &TupleRun| _ = add_run(run, &is_sampled);
            self.visit_runs(selection, StepMask::MAX, &|_| true, facts, &visit);
        } else {
            // A scan is sampled before the links change its fingerprints, so that only the sample is read from the log.
            let is_needed = |tuple: &Tuple| {
                is_sampled(tuple) && selection.may_keep(&self.statement.fields.ids, tuple)
            };
            let emit = |run: &TupleRun| add_run(run, &is_needed);
            (self.get_snapshot()).read_fact_tuples(&selection.scans, facts, &is_needed, &emit);
        }
        let (tuple_count, sizes) = sample.into_inner();
        (tuple_count, sizes.into_values().sum())
    }

    /// What the tuples of `key` carry. A sample is only counted, so it needs no groups.
    pub(super) fn get_facts(&self, key: SelectionKey) -> Cow<'_, FactSpec> {
        let facts = &self.statement.facts;
        match key.sample.is_some() && !facts.needs_durations {
            true => Cow::Owned(FactSpec::default()),
            false => Cow::Borrowed(facts),
        }
    }

    /// The pattern's steps, and then the auxiliary step and that of undecided IDs if there are such.
    fn list_scans(&self, key: SelectionKey, range: Window) -> Vec<StepScan> {
        let mut scans = self.get_step_scans(key.since, range);
        let fields = &self.statement.fields;
        let filter = (self.get_facts(key)).build_filter(fields, key.has_other_values);
        scans.extend(
            filter
                .filter(|_| scans.len() < MAX_STEPS)
                .map(|filter| StepScan {
                    filter,
                    window: narrow_window(self.get_timeline_window(), range),
                }),
        );
        self.add_candidate_scan(&mut scans, range);
        scans
    }

    /// Also returns an upper bound on the number of selected tuples. Their facts may take a read of the log, so
    /// those are read only for a selection that is small enough to hold.
    fn count_tuples(&self, selection: &Selection) -> (StepCounts, u64) {
        let facts = &*self.get_facts(selection.key);
        if self.find_held_source(selection).is_some() {
            return self.scan_tuples(selection, facts);
        }
        let (mut steps, tuple_count) = match !selection.keeps_all() || selection.graph.is_some() {
            true => self.scan_tuples(selection, &FactSpec::default()),
            false => {
                let snapshot = self.get_snapshot();
                let steps = match facts.is_empty() {
                    true => snapshot.count_costly_steps(
                        &selection.scans,
                        MAX_HELD_TUPLES,
                        MAX_COSTLY_TUPLES,
                    ),
                    false => snapshot.count_steps(&selection.scans, 0),
                };
                let tuple_count = match &steps.runs {
                    Some(runs) => runs.iter().map(|run| run.tuples.len() as u64).sum(),
                    None => steps.counts.iter().sum(),
                };
                (steps, tuple_count)
            }
        };
        if !facts.is_empty() && tuple_count > 0 {
            let max_count = match facts.needs_durations && selection.filter.is_none() {
                true => MAX_UNFILTERED_DURATIONS,
                false => MAX_HELD_TUPLES,
            };
            if tuple_count <= max_count {
                return self.scan_tuples(selection, facts);
            }
            steps.runs = None;
        }
        (steps, tuple_count)
    }

    /// Like [`Self::count_tuples`], but visits every tuple.
    fn scan_tuples(&self, selection: &Selection, facts: &FactSpec) -> (StepCounts, u64) {
        let steps = StepCounts {
            counts: vec![0; selection.scans.len()],
            runs: Some(Vec::new()),
        };
        let is_linked = selection.graph.is_some() && self.get_facts(selection.key).is_empty();
        // A proxy logs several lines for each ID, of which the join may need only the last.
        let pattern = self.statement.get_pattern().filter(|_| is_linked);
        let existence_steps = pattern.map_or(0, |pattern| get_existence_steps(&pattern.root));
        let budget = self.resources.get_budget(Purpose::Retained);
        let reservation =
            (existence_steps != 0 && selection.has_large_graph() && selection.keeps_all())
                .then(|| budget.try_reserve(MAX_LINKED_TUPLES * size_of::<Tuple>() as u64));
        let max_count = match reservation {
            Some(Some(_)) => MAX_LINKED_TUPLES,
            _ => MAX_HELD_TUPLES,
        };
        let totals = Mutex::new((steps, 0, 0));
        self.visit_runs(selection, StepMask::MAX, &|_| true, facts, &|run| {
            let needed = remove_redundant_tuples(Cow::Borrowed(run), existence_steps);
            let (StepCounts { counts, runs }, tuple_count, group_bytes) = &mut *totals.lock();
            run.add_step_counts(counts);
            *tuple_count += needed.tuples.len() as u64;
            *group_bytes += measure_groups(run);
            runs.take_if(|_| *tuple_count > max_count || *group_bytes > MAX_HELD_GROUP_BYTES);
            if let Some(runs) = runs {
                runs.push(needed.into_owned());
            }
        });
        let (steps, tuple_count, _) = totals.into_inner();
        (steps, tuple_count)
    }

    /// A held selection that `selection` is made from, by its filter or also by its links and its sample.
    fn find_held_source(&self, selection: &Selection) -> Option<Arc<Selection>> {
        let find_source = |link_set, sample| {
            let key = SelectionKey {
                link_set,
                sample,
                filter_hash: None,
                ..selection.key
            };
            self.find_selection(key, selection.range)
                .filter(|source| source.is_held())
        };
        let SelectionKey {
            link_set, sample, ..
        } = selection.key;
        (find_source(link_set, sample).or_else(|| find_source(link_set, None)))
            .or_else(|| find_source(None, None))
    }

    /// The only way by which runs pass from the snapshot to a filter or an encoder. Held runs have all their facts,
    /// and others those of `facts`. A tuple without one of `steps` may be left out, and so may one of a trace that
    /// `is_trace_needed` rejects.
    pub(super) fn visit_runs(
        &self,
        selection: &Selection,
        steps: StepMask,
        is_trace_needed: &(dyn Fn(u64) -> bool + Sync),
        facts: &FactSpec,
        visit: &(dyn Fn(&TupleRun) + Sync),
    ) {
        if let Some((runs, _)) = &selection.held_runs {
            return runs.iter().for_each(visit);
        }
        let source = self.find_held_source(selection);
        let is_resolved = source.as_ref().is_some_and(|source| source.graph.is_some());
        let fields = &self.statement.fields.ids;
        let visit_selected =
            |run: &TupleRun| match selection.graph.as_ref().filter(|_| !is_resolved) {
                Some(graph) => {
                    _ = graph.links.resolve_run(fields, run, |resolved| {
                        visit(&selection.apply_filter(resolved));
                        (self.check_cancellation())
                            .map_or(ControlFlow::Break(()), ControlFlow::Continue)
                    });
                }
                None => visit(&selection.apply_filter(run)),
            };
        if let Some(source) = source {
            return self.visit_runs(&source, steps, is_trace_needed, facts, &visit_selected);
        }
        let is_needed = |tuple: &Tuple| {
            tuple.steps & steps != 0
                && (selection.graph.is_some() || is_trace_needed(tuple.fingerprint))
                && selection.may_keep(fields, tuple)
        };
        let emit = |run: &TupleRun| {
            visit_selected(run);
            ControlFlow::Continue(())
        };
        let snapshot = self.get_snapshot();
        let is_stored = selection.key.sample >= Some(TraceSample::STORED);
        match is_stored && selection.graph.is_none() && facts.is_empty() {
            true => snapshot.read_sample_tuples(&selection.scans, &emit),
            false => snapshot.read_fact_tuples(&selection.scans, facts, &is_needed, &emit),
        }
    }

    /// The ranks of the selected tuples that lack the key. For a selection that is not held, it may list too many.
    pub fn find_keyless_ranks(&self, selection: &Selection) -> RankMask {
        let ranks = match &selection.held_runs {
            Some((runs, _)) => (runs.iter()).fold(0, |ranks, run| ranks | run.tuples.find_ranks()),
            None => self.get_id_presence(selection.range).primary_ranks,
        };
        ranks & !(1 << KEY_RANK)
    }

    /// Contains the content that the steps search, in any range.
    pub fn find_log_extent(&self) -> Window {
        let window = self.get_searched_window();
        let extents = self.get_snapshot().list_extents(window).into_iter();
        (extents.map(|extent| extent.window).reduce(Window::unite)).unwrap_or(window)
    }

    /// The first call reads the tuples.
    pub fn find_keyless_tuples<'a>(&self, selection: &'a Selection) -> &'a ReservedIds {
        selection.keyless.get_or_init(|| {
            self.collect_ids(selection.tuple_count, |collector| {
                self.visit_runs(
                    selection,
                    StepMask::MAX,
                    &|_| true,
                    &FactSpec::default(),
                    &|run| collector.lock().add_run(run),
                )
            })
        })
    }

    /// The pattern's steps that have a tuple without a value for the field of `--by`.
    pub fn find_ungrouped_steps(&self, selection: &Selection) -> StepMask {
        let Statement { fields, facts, .. } = &self.statement;
        let Some(name) = facts.field.as_ref().filter(|_| !facts.needs_errors) else {
            return 0;
        };
        if let Some((runs, _)) = &selection.held_runs {
            let tuples = runs
                .iter()
                .flat_map(|run| run.tuples.iter().zip(&run.groups));
            let ungrouped =
                tuples.filter(|(_, group)| facts.decode_facts(group.as_deref()).value.is_none());
            return ungrouped.fold(0, |steps, (tuple, _)| steps | tuple.steps);
        }
        let has_value = build_predicate(fields.extracts.find_target(name), Test::Present);
        let mut scans = self.get_step_scans(selection.key.since, selection.range);
        for scan in &mut scans {
            scan.filter = Filter::And(vec![
                scan.filter.clone(),
                Filter::Not(Box::new(has_value.clone())),
            ]);
        }
        let counts = self.get_snapshot().count_steps(&scans, 0).counts;
        (counts.into_iter().enumerate()).fold(0, |steps, (step, count)| {
            steps | StepMask::from(count > 0) << step
        })
    }
}
