//! Turns the matching rows of blocks into batches, with their projected values.

use super::groups::Groups;
use super::json_member::MemberReader;
use super::projector::Projector;
use super::verify::Verifier;
use super::view::BlockView;
use crate::query::plan::predicates::Predicates;
use crate::query::plan::segment_plan::SegmentPlan;
use crate::query::plan::segment_plan::TaskPosting;
use crate::query::plan::task::BlockTask;
use crate::query::select::block_rows::{BlockRows, RowMatch};
use crate::query::select::selection::Batch;
use crate::snapshot::log_file::LogFile;
use insitu_index::block::Rows;
use insitu_index::codec::Result;
use insitu_index::dictionary::Shape;
use insitu_model::store::Tuple;
use insitu_query::time::Window;

pub struct BatchWriter<'a> {
    plan: &'a SegmentPlan<'a>,
    /// `None` if a match is only its tuple.
    projector: Option<Projector<'a>>,
    /// Only for an aggregate.
    groups: Option<Groups<'a>>,
    /// By projection: it has occurred in a posting, and its values differ between rows.
    pub is_varying: Vec<bool>,
    pub member_reader: Option<MemberReader<'a>>,
    pub batch: Batch,
}

impl<'a> BatchWriter<'a> {
    pub fn new(plan: &'a SegmentPlan<'a>, file: &'a LogFile) -> BatchWriter<'a> {
        let projection = &plan.decider.predicates.selection.projection;
        BatchWriter {
            plan,
            projector: (!projection.is_empty()).then(|| Projector::new(plan, file.get_fields())),
            groups: Groups::new(projection),
            is_varying: vec![false; plan.projections.first_shapes.len()],
            member_reader: MemberReader::new(&plan.decider, plan.projections.first_shapes.len())
                .filter(|_| file.content.format.keeps_json_members()),
            batch: Batch::default(),
        }
    }

    /// Whether the index has the IDs and the projected values of `shape`.
    #[inline]
    pub fn is_projected(&mut self, shape: u32) -> bool {
        let decider = &self.plan.decider;
        let attributes = decider.get_shapes()[shape as usize].attributes;
        decider.predicates.selection.has_indexed_ids(attributes)
            && (self.projector.as_mut())
                .is_none_or(|projector| projector.find_class(shape).is_some())
    }

    /// Whether projected matches in `window` need no column but their shapes and numbers.
    pub fn ignores_times(&self, window: Window) -> bool {
        self.groups
            .as_ref()
            .is_some_and(|groups| groups.ignores_times(window))
    }

    /// Moves the rows of `matches` whose IDs or values must be read from the log to `verifier`.
    pub fn move_unprojected(
        &mut self,
        view: &BlockView<'_>,
        matches: &mut Vec<RowMatch>,
        verifier: &mut Verifier,
    ) {
        let get_shape = |found: &RowMatch| view.get_rows().shapes[found.row as usize];
        let selection = self.plan.decider.predicates.selection;
        if let Some(take_rows) = selection.take_rows {
            let block_rows = BlockRows {
                file: view.task.file,
                segment_id: self.plan.segment.id,
                dictionary: &self.plan.decider.table.dictionary,
                block: view.block,
                rows: view.get_rows(),
            };
            take_rows(&block_rows, matches);
        }
        if !selection.has_only_indexed_ids(view.block.times.ids)
            || (self.projector.as_ref())
                .is_some_and(|projector| !projector.has_classes(matches.iter().map(get_shape)))
        {
            matches
                .extract_if(.., |found| !self.is_projected(get_shape(found)))
                .filter(|&found| is_needed(view, found))
                .for_each(|found| verifier.add_row(found, 0, 0));
        }
    }

    /// Notes which of the shapes in the postings of `task` have varying values, and returns whether any has.
    pub fn find_varying_shapes(&mut self, task: &BlockTask<'_>) -> bool {
        let Some(projector) = &mut self.projector else {
            return true;
        };
        let mut has_varying = false;
        for &TaskPosting { shape, .. } in &self.plan.postings[task.postings.clone()] {
            let is_varying = projector
                .find_class(shape)
                .is_none_or(|class| projector.classes[class].has_columns());
            self.is_varying[self.plan.projections.indexes[shape as usize] as usize] = is_varying;
            has_varying |= is_varying;
        }
        has_varying
    }

    /// Adds the matches of the shapes that [`Self::find_varying_shapes`] has found constant. They get the block's
    /// last time, which is in their bucket and does not lower the oldest time.
    pub fn add_postings(&mut self, task: &BlockTask<'_>) {
        let (Some(projector), Some(groups)) = (&self.projector, &mut self.groups) else {
            return;
        };
        let postings = self.plan.postings[task.postings.clone()].iter();
        let get_index = |shape: u32| self.plan.projections.indexes[shape as usize] as usize;
        for posting in postings.filter(|posting| !self.is_varying[get_index(posting.shape)]) {
            let (class, time) = (projector.get_class(posting.shape), task.window.until - 1);
            groups.add_constant(
                class,
                time,
                posting.row_count.into(),
                projector,
                &mut self.batch,
            );
        }
    }

    pub fn flush_groups(&mut self) {
        if let (Some(projector), Some(groups)) = (&self.projector, &mut self.groups) {
            groups.flush(projector, &mut self.batch);
        }
    }

    /// Adds `matches`, which the index projects, and those that `verifier` has parsed, in file order.
    pub fn add_matches(
        &mut self,
        view: &mut BlockView<'_>,
        matches: &[RowMatch],
        verifier: &mut Verifier,
    ) -> Result<()> {
        if let Some(projector) = &mut self.projector {
            projector.load_numbers(view, matches)?;
        }
        let width = self
            .plan
            .decider
            .predicates
            .selection
            .projection
            .get_width();
        let (mut rest, mut parsed_values) = (matches, verifier.parsed_values.drain(..));
        let parsed_tuples = (verifier.parsed_tuples).chunk_by(|_, next| next.origin.is_same_event);
        for (parsed, tuples) in verifier.parsed_matches.iter().zip(parsed_tuples) {
            let count = rest
                .iter()
                .take_while(|found| found.row < parsed.row)
                .count();
            self.add_projected(view, &rest[..count]);
            rest = &rest[count..];
            self.push_tuples(view, &[*parsed]);
            self.batch.tuples.pop();
            self.batch.tuples.extend(tuples);
            (self.batch.values).extend(parsed_values.by_ref().take(width * tuples.len()));
        }
        self.add_projected(view, rest);
        Ok(())
    }

    fn add_projected(&mut self, view: &BlockView<'_>, matches: &[RowMatch]) {
        let rows = view.get_rows();
        if let (Some(projector), Some(groups)) = (&self.projector, &mut self.groups) {
            return groups.add_rows(rows, matches, projector, &mut self.batch);
        }
        self.push_tuples(view, matches);
        if let Some(projector) = &self.projector {
            for row in matches.iter().map(|found| found.row as usize) {
                let class = projector.get_class(rows.shapes[row]);
                projector.add_values(
                    class,
                    projector.list_numbers(class, row),
                    &mut self.batch.values,
                );
            }
        }
    }

    #[inline]
    fn push_tuples(&mut self, view: &BlockView<'_>, matches: &[RowMatch]) {
        let (rows, shapes, start) = (
            view.get_rows(),
            self.plan.decider.get_shapes(),
            view.block.start.offset,
        );
        let predicates = self.plan.decider.predicates;
        if self.batch.tuples.is_empty() {
            self.batch.start_offset = start;
        }
        self.batch.tuples.extend(
            matches
                .iter()
                .map(|&found| create_tuple(predicates, rows, shapes, found)),
        );
        if predicates.selection.needs_locators {
            self.batch.locators.extend(
                matches
                    .iter()
                    .map(|found| rows.get_locator(found.row as usize, view.block, shapes)),
            );
        }
    }
}

#[inline(always)]
fn create_tuple(
    predicates: &Predicates<'_>,
    rows: &Rows,
    shapes: &[Shape],
    found: RowMatch,
) -> Tuple {
    let row = found.row as usize;
    let attributes = shapes[rows.shapes[row] as usize].attributes;
    Tuple {
        fingerprint: rows.get_fingerprint(row),
        time: rows.times[row],
        steps: found.steps,
        resolution: attributes.resolution,
        origin: predicates.get_origin(attributes),
    }
}

/// False if the index has the tuple of `found`, and the projection rejects it.
fn is_needed(view: &BlockView<'_>, found: RowMatch) -> bool {
    let selection = view.plan.decider.predicates.selection;
    let shapes = view.plan.decider.get_shapes();
    let rows = view.get_rows();
    selection.projection.is_needed.is_none_or(|is_needed| {
        !selection.has_indexed_ids(shapes[rows.shapes[found.row as usize] as usize].attributes)
            || is_needed(&create_tuple(
                view.plan.decider.predicates,
                rows,
                shapes,
                found,
            ))
    })
}
