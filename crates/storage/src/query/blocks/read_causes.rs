//! Records why rows of indexed blocks were read from the log, for `--explain`.

use super::view::BlockView;
use crate::query::plan::decide::PredicateMask;
use crate::query::plan::predicates::{PredicateInfo, Predicates};
use foldhash::HashMap;
use insitu_model::store::Work;
use insitu_query::filter::{Target, Test, WordKind};

/// A cause names this many of its predicates or fields, each with this many characters.
const MAX_NAME_COUNT: usize = 3;
const MAX_NAME_LENGTH: usize = 60;
/// Bounds the entries of a [`Work`] between two reports.
const MAX_CAUSE_COUNT: usize = 16;

/// The bytes read, by the predicates that were unknown and by those of them whose probes found the block.
#[derive(Default)]
pub struct ReadCauses(HashMap<(PredicateMask, PredicateMask), u64>);

fn list_indexes(mask: PredicateMask) -> impl Iterator<Item = usize> {
    let end = (PredicateMask::BITS - mask.leading_zeros()) as usize;
    (0..end).filter(move |index| mask >> index & 1 == 1)
}

impl ReadCauses {
    /// `open_predicates` is 0 if the rows were read only for their values or IDs.
    pub fn add_read(
        &mut self,
        view: &BlockView<'_>,
        open_predicates: PredicateMask,
        byte_count: usize,
    ) {
        let infos = &view.plan.decider.predicates.infos;
        let found_probes = view.table.facts.found_probes.as_deref().unwrap_or_default();
        let is_found = |&index: &usize| {
            let end = infos
                .get(index + 1)
                .map_or(usize::MAX, |next| next.first_probe);
            found_probes
                .iter()
                .any(|probe| (infos[index].first_probe..end).contains(probe))
        };
        let found_predicates = list_indexes(open_predicates)
            .filter(is_found)
            .map(|index| 1 << index)
            .sum();
        *self
            .0
            .entry((open_predicates, found_predicates))
            .or_default() += byte_count as u64;
    }

    /// Moves the causes to `work`.
    pub fn report(&mut self, predicates: &Predicates<'_>, work: &Work) {
        for ((open_predicates, found_predicates), byte_count) in self.0.drain() {
            let describe_predicate = |index: usize| {
                let info = &predicates.infos[index];
                let reason = find_reason(info, found_predicates >> index & 1 == 1);
                format!("{}: {reason}", shorten_name(info.predicate))
            };
            let cause = match open_predicates {
                0 => describe_projection(&predicates.selection.projection.targets),
                _ => Vec::from_iter(
                    list_indexes(open_predicates)
                        .take(MAX_NAME_COUNT)
                        .map(describe_predicate),
                )
                .join("; and for "),
            };
            let mut causes = work.log_read_causes.lock();
            if causes.len() < MAX_CAUSE_COUNT || causes.contains_key(&cause) {
                *causes.entry(cause).or_default() += byte_count;
            }
        }
    }
}

fn shorten_name(name: impl ToString) -> String {
    name.to_string().chars().take(MAX_NAME_LENGTH).collect()
}

fn describe_projection(targets: &[Target]) -> String {
    let names = Vec::from_iter(targets.iter().take(MAX_NAME_COUNT).map(shorten_name));
    match names.is_empty() {
        true => "the IDs or fields of the matches: the index does not have them".to_owned(),
        false => format!("the values of {}: not all have a column", names.join(", ")),
    }
}

/// Why the index leaves the predicate unknown in a block. `is_found` says that one of its probes found the block.
fn find_reason(info: &PredicateInfo<'_>, is_found: bool) -> &'static str {
    let has_wildcard =
        (info.list_required_words()).any(|word| word.required.kind != WordKind::Whole);
    match (&info.predicate.target, &info.predicate.test) {
        (Target::Raw | Target::Time | Target::Extracted(_) | Target::Label(_), _) => {
            "the index does not have this text"
        }
        (_, Test::Regex(_)) => {
            "the index rules out only the templates without the regex's literal parts"
        }
        (_, Test::Compare(_) | Test::Subnet(_)) => "some values of the field have no column",
        (_, Test::Present) => "the index has not all field names",
        (_, Test::SameTraceId(_)) => "the index has only a hash of the ID",
        _ if has_wildcard => {
            "a wildcard can match inside variable words, of which the index has only runs of 7 letters"
        }
        _ if is_found => "the word directory names ranges of 76 KB to 1 MB, not events",
        _ if info.predicate.get_spanning().is_some() => {
            "the phrase may span values, or have words that the word directory lacks"
        }
        _ => {
            "the word directory lacks short numbers, parts of UUIDs and the words over its size limit"
        }
    }
}
