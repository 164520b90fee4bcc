//! Evaluates a selection on a shape, in three-valued logic, from whatever is known about a block or a row.

use super::candidates::Candidates;
use super::constants::Constants;
use super::outcome::Outcome;
use super::predicates::Predicates;
use super::spanning::{TemplateFacts, describe_spanning, may_span_values};
use crate::query::scan::prefilter::Prefilter;
use insitu_index::dictionary::{Attributes, FieldKey, Shape};
use insitu_index::shape_table::ShapeTable;
use insitu_query::filter::{Target, Test};
use insitu_query::ids::IdKinds;
use insitu_query::label::Origin;
use insitu_query::pattern::StepMask;
use std::sync::atomic::{AtomicU32, Ordering};
use std::sync::{Arc, OnceLock};

/// With this many borrowed rows for each other row, a regex is a better prefilter than its literals.
const MIN_BORROWED_RATIO: f64 = 20.0;

/// What holds for all rows of a block.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct BlockFacts {
    /// By predicate: whether the file's value passes, which counts if an event has none of its own.
    pub source_results: Vec<bool>,
    /// The probes that found the block, in ascending order. `None` if any may have.
    pub found_probes: Option<Vec<usize>>,
}

/// Bit `i` stands for predicate `i`. Later predicates have no bit.
pub type PredicateMask = u64;

/// Among a row's column hits, this bit stands for its predicate and all later ones.
const SHARED_HIT_BIT: PredicateMask = 1 << (CANDIDATE_SHIFT - 1);
/// The column hits from this bit on are for the predicates that are unknown for one of the row's masked choices.
const CANDIDATE_SHIFT: u32 = PredicateMask::BITS / 2;

pub fn get_hit_bit(predicate: usize) -> PredicateMask {
    1 << predicate.min(SHARED_HIT_BIT.ilog2() as usize)
}

/// The column hit for a masked choice for which `predicate` is unknown.
pub fn get_candidate_bit(predicate: usize) -> PredicateMask {
    get_hit_bit(predicate) << CANDIDATE_SHIFT
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
pub struct RowFacts {
    /// The predicates that one of the row's numbers or choices passes, if its columns were tested.
    pub column_hits: Option<PredicateMask>,
    /// The predicates that the row's fingerprint or a prefilter has ruled out.
    pub misses: PredicateMask,
}

#[derive(Clone, Copy, Debug, Default)]
pub struct Verdict {
    pub matched: StepMask,
    pub unknown: StepMask,
    /// The predicates that could decide an unknown step.
    pub open_predicates: PredicateMask,
    /// An unknown step depends on a column.
    pub needs_numbers: bool,
    /// An unknown step depends on a value that is in no column.
    pub needs_log: bool,
}

impl Verdict {
    #[inline]
    pub fn get_possible(&self) -> StepMask {
        self.matched | self.unknown
    }
}

/// An [`Outcome`] and what its template says of the target, as flags that combine over a shape. It is never 0.
#[derive(Clone, Copy)]
struct OutcomeCode(u32);

impl OutcomeCode {
    const IS_UNRELATED: u32 = 1;
    const IS_FALSE: u32 = 2;
    const IS_TRUE: u32 = 4;
    /// The probe bits are in the upper half.
    const IS_UNKNOWN: u32 = 8;
    /// An event's own value hides the file's.
    const MAY_HAVE_OWN_VALUE: u32 = 16;
    const HAS_OWN_VALUE: u32 = 32;
    /// Either makes an unknown outcome an [`Outcome::ByChoice`].
    const HAS_MATCHING_CHOICE: u32 = 64;
    const HAS_UNKNOWN_CHOICE: u32 = 128;

    fn new(outcome: Outcome, target: &Target, field: &FieldKey) -> OutcomeCode {
        let code = match outcome {
            Outcome::Unrelated => return OutcomeCode(Self::IS_UNRELATED),
            Outcome::False => Self::IS_FALSE,
            Outcome::True => Self::IS_TRUE,
            Outcome::Unknown(probe_bits) => Self::IS_UNKNOWN | u32::from(probe_bits) << u16::BITS,
            Outcome::ByChoice {
                has_matches,
                probe_bits,
            } => {
                let encode_probes = |bits| Self::HAS_UNKNOWN_CHOICE | u32::from(bits) << u16::BITS;
                Self::IS_UNKNOWN
                    | (Self::HAS_MATCHING_CHOICE * u32::from(has_matches))
                    | probe_bits.map_or(0, encode_probes)
            }
        };
        let is_mention =
            matches!(target, Target::Named(_)) && field.targets & FieldKey::MENTION != 0;
        OutcomeCode(
            match (is_mention, field.targets & FieldKey::ANONYMOUS != 0) {
                (true, _) => code,
                (false, true) => code | Self::MAY_HAVE_OWN_VALUE,
                (false, false) => code | Self::MAY_HAVE_OWN_VALUE | Self::HAS_OWN_VALUE,
            },
        )
    }

    #[inline]
    fn get_outcome(self) -> Outcome {
        let probe_bits = (self.0 >> u16::BITS) as u16;
        match self.0 & (Self::MAY_HAVE_OWN_VALUE - 1) {
            Self::IS_UNRELATED => Outcome::Unrelated,
            Self::IS_FALSE => Outcome::False,
            Self::IS_TRUE => Outcome::True,
            _ if self.0 & (Self::HAS_MATCHING_CHOICE | Self::HAS_UNKNOWN_CHOICE) == 0 => {
                Outcome::Unknown(probe_bits)
            }
            _ => Outcome::ByChoice {
                has_matches: self.0 & Self::HAS_MATCHING_CHOICE != 0,
                probe_bits: (self.0 & Self::HAS_UNKNOWN_CHOICE != 0).then_some(probe_bits),
            },
        }
    }
}

pub struct Decider<'a> {
    pub predicates: &'a Predicates<'a>,
    pub table: Arc<ShapeTable>,
    pub constants: Constants<'a>,
    pub candidates: Candidates,
    /// By predicate and template: 0 until the outcome is needed, and then its [`OutcomeCode`].
    outcomes: Vec<AtomicU32>,
    /// By template.
    column_shapes: OnceLock<Vec<OnceLock<Box<[bool]>>>>,
    /// Nearly all rows have their values as substrings, so a regex can search their raw bytes.
    is_borrowed: bool,
    /// Some verbatim rows have escapes.
    has_escapes: bool,
    /// By predicate and template, for the phrases that can span values.
    spanning_facts: Vec<OnceLock<Vec<TemplateFacts>>>,
}

impl<'a> Decider<'a> {
    /// Past this, outcomes are computed each time, so that a query with many predicates has bounded memory.
    const MAX_OUTCOME_COUNT: usize = 1 << 18;

    pub fn new(
        predicates: &'a Predicates<'a>,
        constants: Constants<'a>,
        candidates: Candidates,
    ) -> Decider<'a> {
        let table = constants.table.clone();
        let count = (predicates.infos.len() * table.dictionary.templates.len())
            .min(Self::MAX_OUTCOME_COUNT);
        let groups = &table.sets.attribute_groups;
        let rows = groups.iter().map(|group| {
            (
                group.attributes.has(Attributes::IS_BORROWED),
                group.row_count as f64,
            )
        });
        let is_borrowed = rows
            .map(|(is_borrowed, count)| {
                if is_borrowed {
                    count
                } else {
                    -MIN_BORROWED_RATIO * count
                }
            })
            .sum::<f64>()
            >= 0.0;
        let outcomes = (0..count).map(|_| AtomicU32::new(0)).collect();
        let has_escapes = groups.iter().any(|group| {
            group.attributes.has(Attributes::IS_VERBATIM)
                && !group.attributes.has(Attributes::IS_BORROWED)
        });
        Decider {
            has_escapes,
            constants,
            spanning_facts: vec![OnceLock::new(); count / table.dictionary.templates.len().max(1)],
            predicates,
            table,
            outcomes,
            candidates,
            column_shapes: OnceLock::new(),
            is_borrowed,
        }
    }

    #[inline]
    pub fn get_shapes(&self) -> &[Shape] {
        &self.table.dictionary.shapes
    }

    /// The predicate's prefilter, and the flag of the shapes in which it finds every row that passes.
    pub fn get_prefilter(&self, predicate: usize) -> Option<(&'a Prefilter, u16)> {
        let info = &self.predicates.infos[predicate];
        let get_literal = || {
            let ignores_case = matches!(info.predicate.test, Test::Phrase(_) | Test::Equals(_));
            let prefilter = info.get_literal_prefilter(ignores_case && self.has_non_ascii_i())?;
            Some((prefilter, Attributes::IS_VERBATIM))
        };
        let get_regex = |flag| Some((info.get_regex_prefilter(false)?, flag));
        match info.predicate.target {
            Target::Raw => Some((
                info.get_regex_prefilter(self.has_escapes)?,
                Attributes::IS_VERBATIM,
            )),
            Target::Label(ref label) if label.0 == Origin::Line => Some((
                info.get_regex_prefilter(self.has_escapes)?,
                Attributes::IS_VERBATIM,
            )),
            // Inside an envelope, a value has two layers of escapes.
            Target::Label(_) => get_literal(),
            // The canonical spelling of an ID need not be the logged one.
            Target::TraceId | Target::RequestId | Target::SpanId | Target::ParentSpanId => {
                get_literal()
            }
            _ if self.is_borrowed => get_regex(Attributes::IS_BORROWED).or_else(get_literal),
            _ => get_literal().or_else(|| get_regex(Attributes::IS_BORROWED)),
        }
    }

    /// Whether some value of the segment has a letter that is not ASCII and folds to `i`.
    fn has_non_ascii_i(&self) -> bool {
        self.constants.segment.header.summary.has_non_ascii_i
    }

    /// Those of `predicates` that have a prefilter.
    pub fn find_searchable(&self, predicates: PredicateMask) -> PredicateMask {
        let indexes = (0..PredicateMask::BITS - predicates.leading_zeros())
            .filter(|index| predicates >> index & 1 == 1);
        indexes
            .filter(|&index| self.get_prefilter(index as usize).is_some())
            .fold(0, |mask, index| mask | 1 << index)
    }

    #[inline]
    pub fn get_outcome(&self, predicate: usize, template: usize) -> Outcome {
        self.get_code(predicate, self.get_codes(predicate), template)
            .get_outcome()
    }

    /// The cells of `predicate` in `outcomes`, by template. Later predicates may have none.
    #[inline]
    fn get_codes(&self, predicate: usize) -> &[AtomicU32] {
        let start = predicate * self.table.dictionary.templates.len();
        self.outcomes.get(start..).unwrap_or_default()
    }

    #[inline(always)]
    fn get_code(&self, predicate: usize, codes: &[AtomicU32], template: usize) -> OutcomeCode {
        let cell = codes.get(template);
        match cell.map_or(0, |cell| cell.load(Ordering::Relaxed)) {
            0 => {
                let code = self.compute_code(predicate, template);
                cell.inspect(|cell| cell.store(code.0, Ordering::Relaxed));
                code
            }
            code => OutcomeCode(code),
        }
    }

    #[inline(never)]
    fn compute_code(&self, predicate: usize, template: usize) -> OutcomeCode {
        let info = &self.predicates.infos[predicate];
        let field = &self.table.dictionary.templates[template].field;
        OutcomeCode::new(
            info.decide_template(&self.constants, template),
            &info.predicate.target,
            field,
        )
    }

    /// False if `target` sees only the file's value in all of the segment's events.
    #[inline]
    fn may_have_templates(&self, target: &Target) -> bool {
        let services = &self.constants.segment.header.summary.services;
        match target {
            Target::Node | Target::Path => false,
            Target::Service => services.as_ref().is_none_or(|names| !names.is_empty()),
            _ => true,
        }
    }

    /// Appends all that [`Self::decide_shape`] uses of `template`. Shapes with the same attributes and the same set
    /// of descriptions have the same verdicts.
    /// `is_closed` says that the shape has [`Attributes::HAS_CLOSED_VALUES`].
    pub fn describe_template(&self, template: usize, is_closed: bool, description: &mut Vec<u64>) {
        let kind = self.table.dictionary.templates[template].kind;
        for (index, info) in self.predicates.infos.iter().enumerate() {
            let target = &info.predicate.target;
            if info.step_bit & self.candidates.steps == 0
                || !self.may_have_templates(target)
                || get_presence(target, Attributes::default()).is_some()
            {
                continue;
            }
            let code = self.get_code(index, self.get_codes(index), template).0;
            let is_column = code & OutcomeCode::IS_UNKNOWN != 0 && kind.has_column_values();
            description.push(u64::from(code) << 1 | u64::from(is_column));
            if let Some(spanning) = info.predicate.get_spanning()
                && (!is_closed || spanning.spans_closed_values)
            {
                description.extend(describe_spanning(spanning, &self.constants, template));
            }
        }
    }

    /// By shape: whether its rows have a value in the column of `template`.
    pub fn get_column_shapes(&self, template: u32) -> &[bool] {
        let create_cells = || vec![OnceLock::new(); self.table.dictionary.templates.len()];
        self.column_shapes.get_or_init(create_cells)[template as usize].get_or_init(|| {
            self.get_shapes()
                .iter()
                .map(|shape| shape.number_templates.contains(&template))
                .collect()
        })
    }

    pub fn decide_shape(&self, shape: &Shape, block: &BlockFacts, row: RowFacts) -> Verdict {
        let selection = self.predicates.selection;
        let mut verdict = Verdict::default();
        if !selection.may_have_ids(shape.attributes) {
            return verdict;
        }
        for (step, (filter, _)) in selection.steps.iter().enumerate() {
            if self.candidates.steps >> step & 1 == 0 {
                continue;
            }
            let mut open = verdict;
            let result = filter.evaluate(&mut |predicate| {
                let index = self.predicates.get_index(predicate);
                let result = self.decide_predicate(index, shape, block, row, &mut open);
                if result.is_none() {
                    open.open_predicates |= PredicateMask::unbounded_shl(1, index as u32);
                }
                result
            });
            match result {
                Some(is_match) => verdict.matched |= StepMask::from(is_match) << step,
                None => {
                    verdict = Verdict {
                        unknown: verdict.unknown | 1 << step,
                        ..open
                    }
                }
            }
        }
        verdict
    }

    /// What this reads of a template must be part of [`Self::describe_template`].
    fn decide_predicate(
        &self,
        index: usize,
        shape: &Shape,
        block: &BlockFacts,
        row: RowFacts,
        open: &mut Verdict,
    ) -> Option<bool> {
        let info = &self.predicates.infos[index];
        let (target, test, attributes) = (
            &info.predicate.target,
            &info.predicate.test,
            shape.attributes,
        );
        if !self.may_have_templates(target) {
            return Some(block.source_results[index]);
        }
        let is_miss = row.misses.unbounded_shr(index as u32) & 1 == 1
            && (info.fingerprint.is_some() && is_in_trace_column(target, attributes)
                || self
                    .get_prefilter(index)
                    .is_some_and(|(_, flag)| attributes.has(flag)));
        let is_found = |probe_bits: u16| {
            let mut probes = (0..u16::BITS as usize).filter(|bit| probe_bits >> bit & 1 == 1);
            block.found_probes.as_ref().is_none_or(|found| {
                probes.all(|bit| found.binary_search(&(info.first_probe + bit)).is_ok())
            })
        };
        if let Some(is_present) = get_presence(target, attributes) {
            return match (target, test) {
                _ if !is_present || is_miss => Some(false),
                (_, Test::Present) => Some(true),
                (Target::Level, _) => attributes
                    .level
                    .map(|level| test.matches(level.as_str().as_bytes())),
                (_, Test::SameTraceId(_)) if !is_found(1) => Some(false),
                _ if is_in_word_directory(target, attributes)
                    && !is_found(info.word_probe_bits) =>
                {
                    Some(false)
                }
                _ => {
                    open.needs_log = true;
                    None
                }
            };
        }
        if matches!(target, Target::Extracted(_) | Target::Label(_)) {
            open.needs_log |= !is_miss;
            return is_miss.then_some(false);
        }
        let codes = self.get_codes(index);
        let mut result = Some(false);
        let mut flags = 0;
        for &id in &shape.templates {
            let code = self.get_code(index, codes, id as usize);
            flags |= code.0;
            if code.0 & (OutcomeCode::IS_TRUE | OutcomeCode::IS_UNKNOWN) == 0 {
                continue;
            }
            let value_result = match code.get_outcome() {
                Outcome::True => Some(true),
                Outcome::Unknown(probe_bits) if !is_miss && is_found(probe_bits) => {
                    if self.table.dictionary.templates[id as usize]
                        .kind
                        .has_column_values()
                    {
                        decide_column(index, false, row, open)
                    } else {
                        open.needs_log = true;
                        None
                    }
                }
                Outcome::ByChoice {
                    has_matches,
                    probe_bits,
                } if !is_miss => {
                    let has_candidates = probe_bits.is_some_and(is_found);
                    if has_matches || has_candidates {
                        decide_column(index, has_candidates, row, open)
                    } else {
                        Some(false)
                    }
                }
                _ => Some(false),
            };
            match value_result {
                Some(true) => return Some(true),
                Some(false) => {}
                None => result = None,
            }
        }
        if let Some(spanning) = info.predicate.get_spanning().filter(|_| !is_miss) {
            let dictionary = &self.table.dictionary;
            let create_facts = || vec![TemplateFacts::default(); dictionary.templates.len()];
            let cache = self
                .spanning_facts
                .get(index)
                .map_or(&[][..], |facts| facts.get_or_init(create_facts));
            if may_span_values(spanning, &self.constants, shape, cache, is_found) {
                open.needs_log = true;
                result = None;
            }
        }
        match block.source_results[index] && flags & OutcomeCode::HAS_OWN_VALUE == 0 {
            true => (flags & OutcomeCode::MAY_HAVE_OWN_VALUE == 0).then_some(true),
            false => result,
        }
    }
}

/// Whether a column of the row passes `predicate`. If that is unknown, notes in `open` what would decide it.
/// `has_candidates` says that a variable of a masked choice may pass in the row's block.
#[inline]
fn decide_column(
    predicate: usize,
    has_candidates: bool,
    row: RowFacts,
    open: &mut Verdict,
) -> Option<bool> {
    let Some(hits) = row.column_hits else {
        open.needs_numbers = true;
        return None;
    };
    let hit = hits & get_hit_bit(predicate);
    if hit == SHARED_HIT_BIT
        || hit == 0 && has_candidates && hits & get_candidate_bit(predicate) != 0
    {
        open.needs_log = true;
        return None;
    }
    Some(hit != 0)
}

/// Whether the only value of `target`, which is an ID, is the one in the row's trace column.
fn is_in_trace_column(target: &Target, attributes: Attributes) -> bool {
    match target {
        Target::RequestId => attributes.get_id_kinds().has_any(IdKinds::LONE_REQUEST),
        _ => !attributes.get_id_kinds().has_any(IdKinds::SEVERAL_TRACES),
    }
}

/// Whether the value of `target`, which has no template, is one word that the word directory has.
fn is_in_word_directory(target: &Target, attributes: Attributes) -> bool {
    match target {
        Target::SpanId => attributes.has(Attributes::HAS_INDEXED_SPAN_ID),
        Target::ParentSpanId => attributes.has(Attributes::HAS_INDEXED_PARENT_SPAN_ID),
        _ => false,
    }
}

/// Whether an event has a value for `target`, if that target has no template.
#[inline]
pub fn get_presence(target: &Target, attributes: Attributes) -> Option<bool> {
    Some(match target {
        Target::Raw => true,
        Target::NotVerbatim => !attributes.has(Attributes::IS_VERBATIM),
        Target::Level => attributes.level.is_some(),
        Target::Time => attributes.has(Attributes::HAS_TIME_FIELD),
        Target::TraceId => attributes.has(Attributes::HAS_TRACE_ID),
        Target::RequestId => {
            let kinds = IdKinds::LONE_REQUEST | IdKinds::PAIRED_REQUEST;
            return attributes.get_id_kinds().has_any(kinds).then_some(true);
        }
        Target::UndecidedIds => {
            attributes.has(Attributes::IS_UNDECIDED)
                && attributes.get_id_kinds().has_any(IdKinds::SEVERAL_TRACES)
        }
        Target::SpanId => attributes.has(Attributes::HAS_SPAN_ID),
        Target::ParentSpanId => attributes.has(Attributes::HAS_PARENT_SPAN_ID),
        Target::AnyValue
        | Target::Message
        | Target::Service
        | Target::Node
        | Target::Path
        | Target::Extracted(_)
        | Target::Label(_)
        | Target::LabelKeys(_)
        | Target::Named(_) => return None,
    })
}
