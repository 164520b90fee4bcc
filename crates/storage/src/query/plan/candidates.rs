//! Finds the shapes of a segment that may match, by set operations and without visiting any shape. A segment has
//! thousands of shapes, and a rare step leaves a few dozen.

use super::predicates::{PredicateInfo, Predicates, Word, is_target};
use super::pruning::SegmentWords;
use fixedbitset::FixedBitSet;
use insitu_index::dictionary::{Attributes, FieldKey, Kind};
use insitu_index::directory::Entry;
use insitu_index::shape_sets::TemplateGroup;
use insitu_index::shape_table::ShapeTable;
use insitu_index::summary::Summary;
use insitu_index::words::DIGITS;
use insitu_query::filter::{Filter, SourceFields, Target, Test};
use insitu_query::pattern::StepMask;

/// Bit `i` stands for word `i` of a predicate. Later words are not tested.
type WordMask = u32;

pub struct Candidates {
    /// In ascending order. No other shape has a match.
    pub shapes: Vec<u32>,
    /// No other step has a match.
    pub steps: StepMask,
}

impl Candidates {
    /// Whether visiting the templates of all shapes of `table` costs less than visiting those of each candidate. If not, a
    /// plan has only the texts of the candidates.
    pub fn is_broad(&self, table: &ShapeTable) -> bool {
        const MAX_SHAPES_PER_CANDIDATE: usize = 4;
        self.shapes.len() * MAX_SHAPES_PER_CANDIDATE >= table.dictionary.shapes.len()
    }
}

struct CandidateFinder<'a> {
    predicates: &'a Predicates<'a>,
    summary: &'a Summary,
    table: &'a ShapeTable,
    words: &'a SegmentWords,
    sources: &'a [&'a SourceFields],
}

/// `sources` has the fields of the segment's files.
pub fn find_candidates(
    predicates: &Predicates<'_>,
    summary: &Summary,
    table: &ShapeTable,
    words: &SegmentWords,
    sources: &[&SourceFields],
) -> Candidates {
    let finder = CandidateFinder {
        predicates,
        summary,
        table,
        words,
        sources,
    };
    let selection = predicates.selection;
    let with_ids = finder.select_by_attributes(|attributes| selection.may_have_ids(attributes));
    let mut all_shapes = finder.create_set();
    let mut steps = 0;
    for (step, (filter, _)) in selection.steps.iter().enumerate() {
        if words.steps >> step & 1 == 1 {
            let mut shapes = with_ids.clone();
            finder.apply_filter(filter, &mut shapes);
            steps |= StepMask::from(!shapes.is_clear()) << step;
            all_shapes.union_with(&shapes);
        }
    }
    Candidates {
        shapes: all_shapes.ones().map(|shape| shape as u32).collect(),
        steps,
    }
}

impl CandidateFinder<'_> {
    fn create_set(&self) -> FixedBitSet {
        FixedBitSet::with_capacity(self.table.dictionary.shapes.len())
    }

    /// Removes from `shapes` those that cannot match `filter`.
    fn apply_filter(&self, filter: &Filter, shapes: &mut FixedBitSet) {
        match filter {
            _ if shapes.is_clear() => {}
            Filter::Not(_) => {}
            Filter::And(operands) => {
                (operands.iter()).for_each(|operand| self.apply_filter(operand, shapes))
            }
            Filter::Or(operands) => {
                let mut union = self.create_set();
                for operand in operands {
                    let mut operand_shapes = shapes.clone();
                    self.apply_filter(operand, &mut operand_shapes);
                    union.union_with(&operand_shapes);
                }
                *shapes = union;
            }
            Filter::Predicate(predicate) => {
                let info = &self.predicates.infos[self.predicates.get_index(predicate)];
                if let Some(passing) = self.select_by_predicate(info) {
                    shapes.intersect_with(&passing);
                }
            }
        }
    }

    /// The shapes that may pass the predicate, or `None` for all.
    fn select_by_predicate(&self, info: &PredicateInfo<'_>) -> Option<FixedBitSet> {
        let target = &info.predicate.target;
        let test = &info.predicate.test;
        let source_passes = |source: &&SourceFields| {
            (target.get_source_value(source)).is_some_and(|value| test.matches(value))
        };
        match target {
            Target::UndecidedIds => Some(
                self.select_by_attributes(|attributes| attributes.has(Attributes::IS_UNDECIDED)),
            ),
            _ if matches!(test, Test::Present) => None,
            Target::Level => Some(self.select_by_attributes(|attributes| {
                (attributes.level).is_some_and(|level| test.matches(level.as_str().as_bytes()))
            })),
            _ if self.sources.iter().any(source_passes) => None,
            Target::AnyValue | Target::Message | Target::Service | Target::Named(_) => {
                let words = Vec::from_iter(info.list_required_words());
                let mut shapes =
                    self.select_by_words(info, &words, |field| is_target(target, field));
                shapes.union_with(&self.select_by_spanning(info));
                Some(shapes)
            }
            _ => None,
        }
    }

    /// The shapes in which the predicate's phrase may span values.
    fn select_by_spanning(&self, info: &PredicateInfo<'_>) -> FixedBitSet {
        let Some(spanning) = info.predicate.get_spanning() else {
            return self.create_set();
        };
        let mut shapes = self.select_by_attributes(|attributes| {
            spanning.spans_closed_values || !attributes.has(Attributes::HAS_CLOSED_VALUES)
        });
        for word in info.list_value_words(self.summary) {
            if !shapes.is_clear() {
                shapes.intersect_with(&self.select_by_words(info, &[word], |_| true));
            }
        }
        shapes
    }

    fn select_by_attributes(&self, is_selected: impl Fn(Attributes) -> bool) -> FixedBitSet {
        let mut shapes = self.create_set();
        let groups = self.table.sets.attribute_groups.iter();
        for group in groups.filter(|group| is_selected(group.attributes)) {
            shapes.union_with(&group.shapes);
        }
        shapes
    }

    /// The shapes with a template that may have all `words`, and whose field passes `is_selected`.
    fn select_by_words(
        &self,
        info: &PredicateInfo<'_>,
        words: &[&Word],
        is_selected: impl Fn(&FieldKey) -> bool,
    ) -> FixedBitSet {
        let sets = &self.table.sets;
        let words = &words[..words.len().min(WordMask::BITS as usize)];
        let find_entries = |word: &&Word| self.words.constants.find_entries(word.constant_key);
        let entries = Vec::from_iter(words.iter().map(find_entries));
        let mut shapes = self.create_set();
        // By group: the words that a template must have as constants. With 0, the whole group is decided.
        let mut masks = vec![0; sets.template_groups.len()];
        for (group, mask) in sets.template_groups.iter().zip(&mut masks) {
            if is_selected(&self.table.dictionary.templates[group.template as usize].field) {
                match self.find_constant_words(info, group, words, &entries) {
                    Some(0) => shapes.union_with(&group.shapes),
                    constant_words => *mask = constant_words.unwrap_or(0),
                }
            }
        }
        for (index, word_entries) in entries.iter().enumerate() {
            for template in word_entries.iter().flat_map(|all| *all) {
                let template = template.get_block();
                let group = sets.group_indexes.get(template as usize);
                let mask = group.map_or(0, |&group| masks[group as usize]);
                let has_word = |other: usize| {
                    let entries = entries[other].unwrap_or_default();
                    mask >> other & 1 == 0
                        || (entries.binary_search_by_key(&template, |entry| entry.get_block()))
                            .is_ok()
                };
                if mask.trailing_zeros() as usize == index && (index + 1..words.len()).all(has_word)
                {
                    sets.add_template_shapes(template as usize, &mut shapes);
                }
            }
        }
        shapes
    }

    /// Those of `words` that no variable of `group` can be, and that have `entries` in the directory of constants. `None`
    /// if no template of the group has all words.
    fn find_constant_words(
        &self,
        info: &PredicateInfo<'_>,
        group: &TemplateGroup,
        words: &[&Word],
        entries: &[Option<&[Entry]>],
    ) -> Option<WordMask> {
        let kind = self.table.dictionary.templates[group.template as usize].kind;
        let mut mask = 0;
        for (index, word) in words.iter().enumerate() {
            if self.words.may_be_variable(info, word, &group.variables) {
                continue;
            }
            if word.alphabet & DIGITS != 0 && !matches!(kind, Kind::Exact | Kind::Choice) {
                return None;
            }
            mask |= WordMask::from(entries[index].is_some()) << index;
        }
        Some(mask)
    }
}
