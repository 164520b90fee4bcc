//! The groups that an event with arrays counts in.

use super::elements::{Element, unpack_elements};
use std::collections::{BTreeMap, BTreeSet};

/// The most combinations of elements that one event counts in.
const MAX_COMBINATIONS: usize = 1 << 16;

/// The groups of one event.
pub(super) struct Expansion<'a> {
    pub groups: BTreeMap<Vec<Option<&'a [u8]>>, Measures<'a>>,
    /// There were more than [`MAX_COMBINATIONS`], so some groups are left out.
    pub is_truncated: bool,
}

/// What one event gives one group.
#[derive(Default)]
pub(super) struct Measures<'a> {
    /// By the index of the element, so that each is summed once.
    pub summands: BTreeMap<usize, &'a [u8]>,
    pub distinct_values: BTreeSet<&'a [u8]>,
}

/// One element of one column.
#[derive(Clone, Copy)]
struct Entry {
    column: usize,
    index: usize,
}

/// At most one element of each column.
type Combination = Vec<Entry>;

struct Combiner<'a> {
    columns: Vec<Vec<Element<'a>>>,
    is_truncated: bool,
}

impl Combiner<'_> {
    /// The combinations of `entries`, which all lie in the same elements of `depth` nested arrays.
    fn list_combinations(&mut self, entries: Vec<Entry>, depth: usize) -> Vec<Combination> {
        // Each factor is its columns, and the combinations of which one is chosen.
        let mut factors: Vec<(BTreeSet<usize>, Vec<Combination>)> = Vec::new();
        let mut arrays: BTreeMap<[u8; 4], BTreeMap<[u8; 8], Vec<Entry>>> = BTreeMap::new();
        let mut add_factor = |mut columns: BTreeSet<usize>, mut combinations: Vec<Combination>| {
            // A column that is in several arrays has the elements of all.
            while let Some(index) = factors
                .iter()
                .position(|(others, _)| !others.is_disjoint(&columns))
            {
                let (other_columns, mut others) = factors.swap_remove(index);
                columns.extend(other_columns);
                others.append(&mut combinations);
                combinations = others;
            }
            factors.push((columns, combinations));
        };
        for entry in entries {
            match self.columns[entry.column][entry.index].path.get(depth) {
                Some(&step @ [a, b, c, d, ..]) => {
                    arrays
                        .entry([a, b, c, d])
                        .or_default()
                        .entry(step)
                        .or_default()
                        .push(entry);
                }
                None => add_factor([entry.column].into(), vec![vec![entry]]),
            }
        }
        for elements in arrays.into_values() {
            let columns = elements
                .values()
                .flatten()
                .map(|entry| entry.column)
                .collect();
            let mut combinations = Vec::new();
            for entries in elements.into_values() {
                if combinations.len() >= MAX_COMBINATIONS {
                    self.is_truncated = true;
                    break;
                }
                combinations.extend(self.list_combinations(entries, depth + 1));
            }
            add_factor(columns, combinations);
        }
        let mut product = vec![Combination::new()];
        for (_, choices) in factors {
            self.is_truncated |= product.len().saturating_mul(choices.len()) > MAX_COMBINATIONS;
            let combinations = (product.iter()).flat_map(|start| {
                choices
                    .iter()
                    .map(move |choice| [&start[..], choice].concat())
            });
            product = combinations.take(MAX_COMBINATIONS).collect();
        }
        product
    }
}

/// Every combination of the elements of `key`, `summand` and `distinct` that takes at most one element from each array.
/// So the members of one object stay paired, and independent arrays multiply.
pub(super) fn expand_elements<'a>(
    key: &[Option<&'a [u8]>],
    summand: Option<&'a [u8]>,
    distinct: Option<&'a [u8]>,
) -> Expansion<'a> {
    let values = key.iter().chain([&summand, &distinct]);
    let columns = Vec::from_iter(values.map(|value| value.map_or(Vec::new(), unpack_elements)));
    let entries = (columns.iter().enumerate())
        .flat_map(|(column, elements)| {
            (0..elements.len()).map(move |index| Entry { column, index })
        })
        .collect();
    let mut combiner = Combiner {
        columns,
        is_truncated: false,
    };
    let mut groups: BTreeMap<_, Measures<'a>> = BTreeMap::new();
    for combination in combiner.list_combinations(entries, 0) {
        let find_element = |column: usize| {
            let entry = combination.iter().find(|entry| entry.column == column)?;
            Some((entry.index, combiner.columns[column][entry.index].value))
        };
        let group = (0..key.len()).map(|column| Some(find_element(column)?.1));
        let measures = groups.entry(group.collect()).or_default();
        measures.summands.extend(find_element(key.len()));
        (measures.distinct_values).extend(find_element(key.len() + 1).map(|(_, value)| value));
    }
    Expansion {
        groups,
        is_truncated: combiner.is_truncated,
    }
}
