//! Finds the projected values of rows in the index.

use super::view::BlockView;
use crate::query::plan::decide::{Decider, get_presence};
use crate::query::plan::equal_projections::Projections;
use crate::query::plan::predicates::{is_aggregated, is_target};
use crate::query::plan::segment_plan::SegmentPlan;
use crate::query::select::block_rows::RowMatch;
use crate::query::select::selection::{Value, join_field_names};
use foldhash::HashMap;
use insitu_index::choices::Choices;
use insitu_index::codec::Result;
use insitu_index::decimal::{Decimal, DecimalText};
use insitu_index::dictionary::{FieldKey, Kind, Shape, Template};
use insitu_model::aggregate::{GroupBy, is_packed, pack_elements};
use insitu_query::filter::{SourceFields, Target};
use std::sync::Arc;

/// In place of a shape's class: some value must be read from the log, or the shape has not occurred yet.
const NEEDS_LOG: u32 = u32::MAX - 1;
const UNRESOLVED: u32 = u32::MAX;

/// Where a projected value comes from.
#[derive(Clone, PartialEq, Eq, Hash)]
enum Projected {
    Constant(Value),
    /// The column of this template.
    Column(u32),
}

/// The shapes whose values come from the same constants and columns.
pub struct Class {
    values: Vec<Projected>,
    /// For each value from a column, the index of that in [`Projector::templates`] plus 1.
    pub columns: Vec<usize>,
    /// The same for the numbers that an aggregate sums, if its groups take them as samples. Their value is then absent.
    pub sample_column: Option<usize>,
    /// Its only column is that of the summed numbers, so equal ones can be counted, and only the others are samples.
    pub has_only_summands: bool,
}

impl Class {
    /// Whether its rows differ in their values.
    pub fn has_columns(&self) -> bool {
        !self.columns.is_empty() || self.sample_column.is_some()
    }
}

/// Serves the blocks of one file in one segment.
pub struct Projector<'a> {
    decider: &'a Decider<'a>,
    source: &'a SourceFields,
    projections: &'a Projections,
    /// By projection.
    class_ids: Vec<u32>,
    pub classes: Vec<Class>,
    class_ids_by_values: HashMap<Vec<Projected>, u32>,
    /// Those whose columns a class needs.
    templates: Vec<u32>,
    /// Of the current block: `row_count` zeros, and as many numbers for each of `templates`. A row without a value
    /// has an arbitrary one.
    numbers: Vec<Decimal>,
    row_count: usize,
}

impl<'a> Projector<'a> {
    pub fn new(plan: &'a SegmentPlan<'a>, source: &'a SourceFields) -> Projector<'a> {
        Projector {
            decider: &plan.decider,
            source,
            projections: &plan.projections,
            class_ids: vec![UNRESOLVED; plan.projections.first_shapes.len()],
            classes: Vec::new(),
            class_ids_by_values: HashMap::default(),
            templates: Vec::new(),
            numbers: Vec::new(),
            row_count: 0,
        }
    }

    /// `None` if a value of `shape` must be read from the log.
    #[inline]
    pub fn find_class(&mut self, shape: u32) -> Option<usize> {
        let id = self.get_class(shape) as u32;
        if id < NEEDS_LOG {
            Some(id as usize)
        } else {
            self.resolve_class(shape)
        }
    }

    /// Whether [`Self::find_class`] has found a class for each of `shapes`.
    pub fn has_classes(&self, shapes: impl Iterator<Item = u32>) -> bool {
        shapes
            .map(|shape| self.get_class(shape) as u32)
            .max()
            .is_none_or(|id| id < NEEDS_LOG)
    }

    /// For a shape that [`Self::find_class`] has found a class for.
    #[inline]
    pub fn get_class(&self, shape: u32) -> usize {
        self.class_ids[self.projections.indexes[shape as usize] as usize] as usize
    }

    #[cold]
    fn resolve_class(&mut self, shape: u32) -> Option<usize> {
        let index = self.projections.indexes[shape as usize] as usize;
        if std::mem::replace(&mut self.class_ids[index], NEEDS_LOG) == NEEDS_LOG {
            return None;
        }
        let values = self.project_shape(&self.decider.get_shapes()[shape as usize])?;
        let known_id = self.class_ids_by_values.get(&values).copied();
        self.class_ids[index] = known_id.unwrap_or_else(|| {
            let id = self.classes.len() as u32;
            let class = self.create_class(values.clone());
            self.classes.push(class);
            self.class_ids_by_values.insert(values, id);
            id
        });
        Some(self.class_ids[index] as usize)
    }

    fn create_class(&mut self, mut values: Vec<Projected>) -> Class {
        let spec = self.decider.predicates.selection.projection.aggregate;
        let templates = &self.decider.table.dictionary.templates;
        let is_array =
            |value: &Projected| matches!(value, Projected::Constant(Some(text)) if is_packed(text));
        let summed_template = match values.first() {
            Some(&Projected::Column(template))
                if spec
                    .is_some_and(|spec| spec.value.is_some() && spec.by != GroupBy::FieldName)
                    && templates[template as usize].kind == Kind::Number
                    && !values.iter().any(is_array) =>
            {
                Some(template)
            }
            _ => None,
        };
        let is_constant = |value: &Projected| matches!(value, Projected::Constant(_));
        let has_only_summands = summed_template.is_some() && values[1..].iter().all(is_constant);
        let sample_column = summed_template
            .filter(|_| !has_only_summands)
            .map(|template| {
                values[0] = Projected::Constant(None);
                self.add_column(template)
            });
        let get_column = |value: &Projected| match value {
            Projected::Column(template) => Some(self.add_column(*template)),
            Projected::Constant(_) => None,
        };
        Class {
            columns: values.iter().filter_map(get_column).collect(),
            sample_column,
            has_only_summands,
            values,
        }
    }

    fn add_column(&mut self, template: u32) -> usize {
        let index = self.templates.iter().position(|&known| known == template);
        1 + index.unwrap_or_else(|| {
            self.templates.push(template);
            self.templates.len() - 1
        })
    }

    /// `None` unless `column` is one of choices.
    #[inline]
    pub fn get_choices(&self, column: usize) -> Option<&'a Choices> {
        (self.decider.constants).get_choices(self.templates[column.checked_sub(1)?])
    }

    fn project_shape(&self, shape: &Shape) -> Option<Vec<Projected>> {
        let (projection, source) = (&self.decider.predicates.selection.projection, self.source);
        if let Some(spec) = projection.facts {
            let has_facts = spec.may_have_facts(shape.attributes.level);
            return (!has_facts).then(|| vec![Projected::Constant(None)]);
        }
        let templates = || {
            shape
                .templates
                .iter()
                .map(|&id| (id, &self.decider.table.dictionary.templates[id as usize]))
        };
        let is_anonymous =
            templates().any(|(_, template)| template.field.targets & FieldKey::ANONYMOUS != 0);
        let is_in_array = |target: &&Target| {
            templates().any(|(_, template)| {
                (template.field.targets & FieldKey::IN_ARRAY != 0 || template.field.occurrence > 0)
                    && is_target(target, &template.field)
            })
        };
        // Only the log has the brackets that may put one of several summands beside another target's only value.
        let is_first_summed = projection
            .aggregate
            .is_some_and(|spec| spec.value.is_some());
        let has_several_summands = || {
            templates().any(|(_, template)| {
                template.field.occurrence > 0 && is_target(&projection.targets[0], &template.field)
            })
        };
        if projection.pairs_elements()
            && (projection.targets.iter().filter(is_in_array).count() > 1
                || (is_first_summed && has_several_summands()))
        {
            return None;
        }
        let project = |target: &Target| {
            let constant = |value: Option<&[u8]>| Some(Projected::Constant(value.map(Arc::from)));
            match (target, get_presence(target, shape.attributes)) {
                (Target::Level, _) => {
                    return constant(
                        shape
                            .attributes
                            .level
                            .map(|level| level.as_str().as_bytes()),
                    );
                }
                (_, Some(is_present)) => return constant(None).filter(|_| !is_present),
                (Target::Named(_) | Target::RequestId, _) if is_anonymous => return None,
                (Target::Extracted(_) | Target::Label(_), _) => return None,
                _ => {}
            }
            let mut matching =
                templates().filter(|(_, template)| is_aggregated(target, &template.field, source));
            let Some((id, first)) = matching.next() else {
                return constant(target.get_source_value(source));
            };
            // Which of several spellings counts depends on their values.
            if matches!(target, Target::Named(_))
                && (matching.clone()).any(|(_, template)| template.field.name != first.field.name)
            {
                return None;
            }
            // The elements of an array, as `Target::list_elements` finds them.
            let others = matching.map(|(_, template)| template).filter(|template| {
                matches!(target, Target::Named(_))
                    && template.field.name == first.field.name
                    && (template.field.targets ^ first.field.targets)
                        & (FieldKey::ANY_VALUE | FieldKey::MENTION)
                        == 0
            });
            let elements: Vec<&Template> = [first].into_iter().chain(others).collect();
            // Only the log shows whether an exception repeats a pair.
            if elements.len() > 1 && first.field.targets & FieldKey::MENTION != 0 {
                return None;
            }
            // Nor does anything else show whether equal summands are an array or a repeated key.
            let is_repeated = |(index, template): (usize, &&Template)| {
                elements[..index]
                    .iter()
                    .any(|earlier| earlier.text == template.text)
            };
            if is_first_summed
                && *target == projection.targets[0]
                && elements.iter().enumerate().any(is_repeated)
            {
                return None;
            }
            if elements.iter().all(|template| template.kind == Kind::Exact) {
                return Some(Projected::Constant(pack_elements(
                    elements.iter().map(|template| &*template.text),
                )));
            }
            (elements.len() == 1
                && first.kind.has_column_values()
                && shape.number_templates.contains(&id))
            .then_some(Projected::Column(id))
        };
        let mut values = projection
            .targets
            .iter()
            .map(project)
            .collect::<Option<Vec<_>>>()?;
        if projection.has_field_names() {
            let has_value = |target: &Target| {
                get_presence(target, shape.attributes).unwrap_or_else(|| {
                    target.get_source_value(source).is_some()
                        || templates().any(|(_, template)| is_target(target, &template.field))
                })
            };
            let names = templates().map(|(_, template)| &*template.field.name);
            values.push(Projected::Constant(
                (!is_anonymous && projection.extracts.list_targets().next().is_none())
                    .then(|| join_field_names(names, source, has_value))?,
            ));
        }
        Some(values)
    }

    /// Loads the numbers that `matches` need, whose shapes have classes.
    pub fn load_numbers(&mut self, view: &mut BlockView<'_>, matches: &[RowMatch]) -> Result<()> {
        let rows = view.get_rows();
        self.row_count = rows.shapes.len();
        self.numbers.resize(
            (1 + self.templates.len()) * self.row_count,
            Decimal::default(),
        );
        self.numbers[..self.row_count].fill(Decimal::default());
        let has_column = |found: &RowMatch| {
            self.classes[self.get_class(rows.shapes[found.row as usize])].has_columns()
        };
        if self.templates.is_empty() || !matches.iter().any(has_column) {
            return Ok(());
        }
        let is_stored = !view.task.stored.is_empty();
        if !is_stored {
            view.load_numbers(|template| self.templates.contains(&template))?;
        }
        let rows = view.get_rows();
        for (&template, numbers) in self
            .templates
            .iter()
            .zip(self.numbers.chunks_mut(self.row_count).skip(1))
        {
            if is_stored {
                for (row, number) in numbers.iter_mut().enumerate() {
                    let shape = &self.decider.get_shapes()[rows.shapes[row] as usize];
                    let position = shape.number_templates.iter().position(|&id| id == template);
                    *number =
                        position.map_or(*number, |position| rows.get_numbers(row, shape)[position]);
                }
            } else {
                let has_value = self.decider.get_column_shapes(template);
                spread_column(
                    view.get_number_column(template),
                    has_value,
                    &rows.shapes,
                    numbers,
                );
            }
        }
        Ok(())
    }

    /// `column` is one of [`Class::columns`], or 0 for the number 0.
    #[inline]
    pub fn get_number(&self, column: usize, row: usize) -> Decimal {
        self.numbers[column * self.row_count + row]
    }

    /// The numbers of `row`, one for each of the columns of `class`.
    #[inline]
    pub fn list_numbers(&self, class: usize, row: usize) -> impl Iterator<Item = Decimal> {
        self.classes[class]
            .columns
            .iter()
            .map(move |&column| self.get_number(column, row))
    }

    /// Appends the values of a row of `class` with `numbers`.
    pub fn add_values(
        &self,
        class: usize,
        mut numbers: impl Iterator<Item = Decimal>,
        values: &mut Vec<Value>,
    ) {
        let constants = &self.decider.constants;
        values.extend(self.classes[class].values.iter().map(|projected| {
            match projected {
                Projected::Constant(value) => value.clone(),
                Projected::Column(template) => Some(
                    constants
                        .get_text(*template, numbers.next()?, &mut DecimalText::default())
                        .into(),
                ),
            }
        }));
    }
}

/// Gives `values` to the rows whose shapes have one, without a branch that depends on a row.
fn spread_column(values: &[Decimal], has_value: &[bool], shapes: &[u32], numbers: &mut [Decimal]) {
    if values.len() == numbers.len() {
        return numbers.copy_from_slice(values);
    }
    let (Some(last_index), mut index) = (values.len().checked_sub(1), 0) else {
        return;
    };
    for (number, &shape) in numbers.iter_mut().zip(shapes) {
        *number = values[index.min(last_index)];
        index += usize::from(has_value[shape as usize]);
    }
}
