//! Turns the matching rows of blocks into batches, with their projected values.

use super::blocks::{BlockView, RowMatch};
use super::decide::Projected;
use super::plan::SegmentPlan;
use super::select::{Batch, Projection};
use super::verify::Verifier;
use crate::index::block::Column;
use crate::index::codec::Result;
use crate::index::decimal::{Decimal, DecimalText};
use crate::layout::LogFile;
use foldhash::HashMap;
use insitu_formats::{Micros, Resolution};
use insitu_query::store::Tuple;
use std::sync::Arc;

const MAX_GROUP_COUNT: usize = 1 << 14;

/// The values of the rows of one shape.
struct ShapeProjection {
    values: Vec<Projected>,
    number_count: usize,
    /// The index among the row's numbers of the first projected number.
    first_number: usize,
}

/// Rows that an aggregate cannot tell apart.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct GroupKey {
    shape: u32,
    bucket: Micros,
    number: Decimal,
}

pub struct Output<'a> {
    plan: &'a SegmentPlan<'a>,
    file: &'a LogFile,
    projection: &'a Projection<'a>,
    /// By shape: not yet known, or `Some(None)` if a value must be read from the log.
    projections: Vec<Option<Option<ShapeProjection>>>,
    /// Each with its row count and oldest time.
    groups: HashMap<GroupKey, (u64, Micros)>,
    pub batch: Batch,
}

impl<'a> Output<'a> {
    pub fn new(plan: &'a SegmentPlan<'a>, file: &'a LogFile) -> Output<'a> {
        let projection = &plan.decider.predicates.selection.projection;
        Output {
            plan,
            file,
            projection,
            projections: Vec::new(),
            groups: HashMap::default(),
            batch: Batch::default(),
        }
    }

    #[inline]
    fn get_projection(&mut self, shape: u32) -> Option<&ShapeProjection> {
        if self.projections.len() <= shape as usize {
            self.projections.resize_with(shape as usize + 1, || None);
        }
        let project = || {
            let decider = &self.plan.decider;
            let values =
                decider.project_shape(&decider.get_shapes()[shape as usize], self.file.get_fields())?;
            let numbers = values
                .iter()
                .filter_map(|value| if let Projected::Number(index) = value { Some(*index) } else { None });
            let (number_count, first_number) = (numbers.clone().count(), numbers.clone().next().unwrap_or(0));
            Some(ShapeProjection { values, number_count, first_number })
        };
        self.projections[shape as usize].get_or_insert_with(project).as_ref()
    }

    /// Whether the index has the projected values of `shape`.
    #[inline]
    pub fn is_projected(&mut self, shape: u32) -> bool {
        self.projection.get_width() == 0 || self.get_projection(shape).is_some()
    }

    /// Moves the rows of `matches` whose values must be read from the log to `verifier`.
    pub fn move_unprojected(
        &mut self,
        view: &BlockView<'_>,
        matches: &mut Vec<RowMatch>,
        verifier: &mut Verifier,
    ) {
        if self.projection.get_width() > 0 {
            matches.retain(|&found| {
                let is_projected = self.is_projected(view.get_rows().shapes[found.row as usize]);
                if !is_projected {
                    verifier.add_row(found, 0, 0);
                }
                is_projected
            });
        }
    }

    /// Adds the block's matches from its postings alone, or returns false if some shape has varying values.
    /// They get the block's last time, which is in their bucket and does not lower the oldest time.
    pub fn add_postings(&mut self, view: &BlockView<'_>) -> bool {
        let postings = &self.plan.postings[view.task.postings.clone()];
        let is_constant = postings
            .iter()
            .all(|posting| self.get_projection(posting.shape).is_some_and(|shape| shape.number_count == 0));
        for posting in postings.iter().filter(|_| is_constant) {
            self.add_to_group(
                posting.shape,
                view.task.window.until - 1,
                Decimal::NONE,
                posting.row_count.into(),
            );
        }
        is_constant
    }

    #[inline]
    fn add_to_group(&mut self, shape: u32, time: Micros, number: Decimal, count: u64) {
        let bucket = self.projection.aggregate.and_then(|spec| spec.get_bucket(time)).unwrap_or(0);
        let group = self.groups.entry(GroupKey { shape, bucket, number }).or_insert((0, time));
        *group = (group.0 + count, group.1.min(time));
        if self.groups.len() >= MAX_GROUP_COUNT {
            self.flush_groups();
        }
    }

    pub fn flush_groups(&mut self) {
        for (key, (count, time)) in std::mem::take(&mut self.groups) {
            self.batch.weights.resize(self.batch.tuples.len(), 1);
            self.batch.weights.push(count);
            self.batch.tuples.push(Tuple {
                fingerprint: 0,
                time,
                steps: 1,
                resolution: Resolution::default(),
            });
            self.push_values(key.shape, |_| key.number);
        }
    }

    /// Adds `matches`, which the index projects, and those that `verifier` has parsed, in file order.
    pub fn add_matches(
        &mut self,
        view: &mut BlockView<'_>,
        matches: &[RowMatch],
        verifier: &mut Verifier,
    ) -> Result<()> {
        let width = self.projection.get_width();
        let has_number = |found: &RowMatch| {
            self.get_projection(view.get_rows().shapes[found.row as usize])
                .is_some_and(|shape| shape.number_count > 0)
        };
        if width > 0 && matches.iter().any(has_number) {
            view.load_columns(&[Column::Numbers])?;
        }
        let (mut rest, mut parsed_values) = (matches, verifier.parsed_values.drain(..));
        for parsed in &verifier.parsed_matches {
            let count = rest.iter().take_while(|found| found.row < parsed.row).count();
            self.add_projected(view, &rest[..count]);
            rest = &rest[count..];
            self.push_tuples(view, &[*parsed]);
            self.batch.values.extend(parsed_values.by_ref().take(width));
        }
        self.add_projected(view, rest);
        Ok(())
    }

    fn add_projected(&mut self, view: &BlockView<'_>, matches: &[RowMatch]) {
        if self.projection.is_empty() {
            return self.push_tuples(view, matches);
        }
        let (rows, shapes) = (view.get_rows(), self.plan.decider.get_shapes());
        for found in matches {
            let (row, shape) = (found.row as usize, rows.shapes[found.row as usize]);
            let get_number = |index: usize| rows.get_numbers(row, &shapes[shape as usize])[index];
            let is_aggregate = self.projection.aggregate.is_some();
            match self
                .get_projection(shape)
                .filter(|_| is_aggregate)
                .map(|shape| (shape.number_count, shape.first_number))
            {
                Some((0, _)) => self.add_to_group(shape, rows.times[row], Decimal::NONE, 1),
                Some((1, index)) => self.add_to_group(shape, rows.times[row], get_number(index), 1),
                _ => {
                    self.push_tuples(view, &[*found]);
                    self.push_values(shape, get_number);
                }
            }
        }
    }

    #[inline]
    fn push_tuples(&mut self, view: &BlockView<'_>, matches: &[RowMatch]) {
        let (rows, shapes, start) =
            (view.get_rows(), self.plan.decider.get_shapes(), view.block.start.offset);
        if self.batch.tuples.is_empty() {
            self.batch.start_offset = start;
        }
        self.batch.tuples.extend(matches.iter().map(|&RowMatch { row, steps }| Tuple {
            fingerprint: rows.get_fingerprint(row as usize),
            time: rows.times[row as usize],
            steps,
            resolution: shapes[rows.shapes[row as usize] as usize].attributes.resolution,
        }));
        if self.plan.decider.predicates.selection.needs_offsets {
            self.batch
                .offsets
                .extend(matches.iter().map(|found| start + u64::from(rows.starts[found.row as usize])));
        }
    }

    fn push_values(&mut self, shape: u32, get_number: impl Fn(usize) -> Decimal) {
        let dictionary = &self.plan.decider.table.dictionary;
        let projected = self.projections[shape as usize].iter().flatten().flat_map(|shape| &shape.values);
        self.batch.values.extend(projected.map(|projected| match projected {
            Projected::Constant(value) => value.clone(),
            Projected::Number(index) => {
                let template = dictionary.shapes[shape as usize].number_templates[*index];
                Some(Arc::from(dictionary.get_text(
                    template,
                    get_number(*index),
                    &mut DecimalText::default(),
                )))
            }
        }));
    }
}
