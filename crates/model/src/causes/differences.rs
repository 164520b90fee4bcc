//! Ranks the field values that set the matches apart from a baseline. `journal/design/causes.md` explains the statistic.

mod field_kinds;

use super::features::{
    Features, FieldValues, MIN_ID_MATCHES, NODE_FIELD, POOLED_VALUE, count_distinct_items,
    merge_spellings,
};
pub(super) use field_kinds::has_meaningful_order;
use field_kinds::{Restatements, is_symptom};
use foldhash::HashMap;
use insitu_query::duration::parse_nanoseconds;
use insitu_query::filter::Filter;
use insitu_query::number::Number;
use insitu_query::syntax::{parse_filter, quote_value};
use serde::{Deserialize, Serialize};

/// The standard deviations of the confidence bound of a value's difference.
const VALUE_DEVIATIONS: f64 = 2.5;
/// A range is the best of many thresholds, so its bound is wider.
const RANGE_DEVIATIONS: f64 = 3.2;
/// The factor of the score of a symptom, and of a field that the baseline mostly lacks.
const SYMPTOM_WEIGHT: f64 = 0.2;
/// A lower score is left out.
const MIN_SCORE: f64 = 0.005;
/// A field with fewer distinct numbers is a category.
const MIN_RANGE_VALUES: usize = 6;

/// One row of `insitu compare`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Difference {
    pub field: String,
    /// As logged, or a range such as `>=500`.
    pub value: String,
    /// Selects the events that have the value.
    pub filter: String,
    /// The fraction of the sampled matches that have the value.
    pub share: f64,
    pub baseline_share: f64,
    /// From 0 to 1. Rows are in descending order of it.
    pub score: f64,
    /// The number of matches that `share` is a fraction of.
    pub sample_size: u64,
    pub baseline_sample_size: u64,
}

/// A number for the matches, and one for the baseline.
type Pair = [usize; 2];

/// Newcombe's lower confidence bound of `counts[0] / totals[0] - counts[1] / totals[1]`, from Wilson's intervals.
fn bound_difference(counts: Pair, totals: Pair, deviations: f64) -> f64 {
    if totals.contains(&0) {
        return 0.0;
    }
    let square = deviations * deviations;
    let [(share, lower), (baseline_share, upper)] = [(0, -1.0), (1, 1.0)].map(|(side, sign)| {
        let count = counts[side] as f64;
        let total = totals[side] as f64;
        let radius = deviations * (count * (total - count) / total + square / 4.0).sqrt();
        let bound = (count + square / 2.0 + sign * radius) / (total + square);
        (count / total, bound)
    });
    share - baseline_share - (share - lower).hypot(upper - baseline_share)
}

/// The filter `name`, `operator`, `value`, with the quotes that it needs to mean what it does with all of them.
fn format_filter(name: &str, operator: &str, value: &str) -> String {
    let quote_unless_plain = |text: &str| {
        let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"._-".contains(&byte);
        match text.starts_with(char::is_alphanumeric) && text.bytes().all(is_plain) {
            true => text.to_owned(),
            false => quote_value(text),
        }
    };
    let names = [quote_unless_plain(name), quote_value(name)];
    // A bound is a number or a duration, which means the same without quotes.
    let exact_value = match operator {
        "=" | "~" => quote_value(value),
        _ => quote_unless_plain(value),
    };
    let quoted = [&names[1], operator, &exact_value].concat();
    let get_meaning = |text: &str| Some(format!("{:?}", parse_filter(text).ok()?));
    let spellings = [quote_unless_plain(value), exact_value]
        .into_iter()
        .flat_map(|value| {
            names
                .each_ref()
                .map(|name| [name, operator, &value].concat())
        });
    let mut spellings = spellings.filter(|text| get_meaning(text) == get_meaning(&quoted));
    spellings.next().unwrap_or_else(|| quoted.clone())
}

/// One field in both samples.
struct FieldComparison<'a> {
    name: &'a str,
    values: [&'a FieldValues; 2],
    totals: Pair,
    /// The items that have the field.
    present_counts: Pair,
}

impl FieldComparison<'_> {
    /// A value must also differ among the items that have the field. Otherwise only the field's presence differs.
    fn compute_score(&self, counts: Pair, deviations: f64) -> f64 {
        let overall = bound_difference(counts, self.totals, deviations);
        // Once it is significant, few items with the field are no reason to rank a large difference low.
        let conditional = match bound_difference(counts, self.present_counts, deviations) {
            ..=0.0 => 0.0,
            _ => bound_difference(counts, self.present_counts, 0.0),
        };
        let [presence, baseline_presence] =
            [0, 1].map(|side| self.present_counts[side] as f64 / self.totals[side] as f64);
        let is_rare_in_baseline = baseline_presence < presence / 4.0;
        let floor = overall * SYMPTOM_WEIGHT * f64::from(is_rare_in_baseline);
        overall.min(conditional.max(floor))
    }

    /// `=` ignores letter case, trailing zeros and the other elements of a list. If it would select another value of the
    /// samples, the filter is a regex.
    fn format_exact_filter(&self, operator: &str, value: &str) -> String {
        let text = format_filter(self.name, operator, value);
        let mut others =
            (self.values.iter().flat_map(|values| values.keys())).filter(|it| *it != value);
        let selects_others = operator == "="
            && parse_filter(&text).is_ok_and(|filter| {
                others.any(|other| {
                    filter.evaluate(&mut |it| Some(it.test.matches(other.as_bytes()))) == Some(true)
                })
            });
        match selects_others {
            true => format_filter(self.name, "~", &format!("^{}$", regex::escape(value))),
            false => text,
        }
    }

    fn build_row(&self, operator: &str, value: &str, counts: Pair, score: f64) -> Difference {
        let weight = if is_symptom(self.name) {
            SYMPTOM_WEIGHT
        } else {
            1.0
        };
        Difference {
            field: self.name.to_owned(),
            value: [operator.trim_start_matches('='), value].concat(),
            filter: self.format_exact_filter(operator, value),
            share: counts[0] as f64 / self.totals[0] as f64,
            baseline_share: counts[1] as f64 / self.totals[1] as f64,
            score: score * weight,
            sample_size: self.totals[0] as u64,
            baseline_sample_size: self.totals[1] as u64,
        }
    }

    fn list_value_rows(&self, restatements: &Restatements<'_>) -> Vec<Difference> {
        let is_id = self.values[1].contains_key(POOLED_VALUE)
            || 2 * self.values[1].len() > self.present_counts[1].max(MIN_ID_MATCHES);
        let min_count = if is_id { MIN_ID_MATCHES } else { 2 };
        let frequent = (self.values[0].iter())
            .filter(|(value, items)| items.len() >= min_count && *value != POOLED_VALUE);
        let rows = frequent.filter_map(|(value, items)| {
            let counts = [items.len(), self.values[1].get(value).map_or(0, Vec::len)];
            let score = self.compute_score(counts, VALUE_DEVIATIONS);
            (score > 0.0 && !restatements.has_value(self.name, value))
                .then(|| self.build_row("=", value, counts, score))
        });
        rows.collect()
    }

    /// The best range of `numbers` whose product with `sign` is at least a threshold.
    fn find_range_row(
        &self,
        numbers: &[Numbers<'_>; 2],
        operator: &str,
        sign: f64,
    ) -> Option<Difference> {
        let extremes = numbers
            .each_ref()
            .map(|numbers| list_extremes(numbers, sign));
        let thresholds = extremes[0].chunk_by(|left, right| left.0 == right.0);
        let scored = thresholds.map(|equal| {
            let (threshold, text) = equal[0];
            let counts = [0, 1].map(|side| {
                let numbers = &extremes[side];
                numbers.len() - numbers.partition_point(|(number, _)| *number < threshold)
            });
            (self.compute_score(counts, RANGE_DEVIATIONS), text, counts)
        });
        let (score, text, counts) = scored.max_by(|left, right| left.0.total_cmp(&right.0))?;
        Some(self.build_row(operator, text, counts, score))
    }

    /// The rows of the values, or one range if that has a higher score than each of them.
    fn list_rows(&self, restatements: &Restatements<'_>) -> Vec<Difference> {
        let rows = self.list_value_rows(restatements);
        let value_count = self.values[0].len().max(self.values[1].len());
        if value_count < MIN_RANGE_VALUES || !has_meaningful_order(self.name) {
            return rows;
        }
        // A filter with a number does not select a duration, so a range has the kind that more values have.
        let durations = parse_values(self.values[0], parse_nanoseconds);
        let parse_number = |text: &str| Number::parse(text.as_bytes()).map(Number::to_f64);
        let numbers = match parse_values(self.values[0], parse_number) {
            numbers if numbers.len() < durations.len() => {
                [durations, parse_values(self.values[1], parse_nanoseconds)]
            }
            numbers if numbers.is_empty() => return rows,
            numbers => [numbers, parse_values(self.values[1], parse_number)],
        };
        let ranges = [(">=", 1.0), ("<=", -1.0)].into_iter();
        let ranges =
            ranges.filter_map(|(operator, sign)| self.find_range_row(&numbers, operator, sign));
        let best = ranges.max_by(|left, right| left.score.total_cmp(&right.score));
        match best.filter(|range| rows.iter().all(|row| row.score < range.score)) {
            Some(range) => vec![range],
            None => rows,
        }
    }
}

/// Each number with its text and its items.
type Numbers<'a> = Vec<(f64, &'a str, &'a [u32])>;

fn parse_values(values: &FieldValues, parse: impl Fn(&str) -> Option<f64>) -> Numbers<'_> {
    let numbers = (values.iter())
        .filter_map(|(text, items)| Some((parse(text)?, text.as_str(), items.as_slice())));
    numbers.filter(|(number, ..)| number.is_finite()).collect()
}

/// For each item, the largest product of `sign` and one of its numbers, with that number's text. In ascending order.
fn list_extremes<'a>(numbers: &Numbers<'a>, sign: f64) -> Vec<(f64, &'a str)> {
    let mut extremes: HashMap<u32, (f64, &str)> = HashMap::default();
    for &(number, text, items) in numbers {
        let candidate = (sign * number, text);
        for &item in items {
            let extreme = extremes.entry(item).or_insert(candidate);
            if candidate > *extreme {
                *extreme = candidate;
            }
        }
    }
    let mut extremes = Vec::from_iter(extremes.into_values());
    extremes.sort_unstable_by(|left, right| left.0.total_cmp(&right.0).then(left.1.cmp(right.1)));
    extremes
}

/// A field such as `host` that repeats a row of `node` adds nothing to it.
fn lower_node_aliases(rows: &mut [Difference]) {
    let nodes = rows.iter().filter(|row| row.field == NODE_FIELD);
    let scores = HashMap::from_iter(nodes.map(|row| (row.value.clone(), row.score)));
    for row in rows.iter_mut().filter(|row| row.field != NODE_FIELD) {
        if scores.get(&row.value) == Some(&row.score) {
            row.score *= SYMPTOM_WEIGHT;
        }
    }
}

/// The values that are significantly more frequent in `matches` than in `baseline`, best first. Those that restate
/// `filters`, which are parsed from `query`, are left out.
pub fn rank_differences(
    mut matches: Features,
    mut baseline: Features,
    (query, filters): (&str, &[&Filter]),
) -> Vec<Difference> {
    merge_spellings([&mut matches, &mut baseline]);
    matches.remove_repeated_items();
    baseline.remove_repeated_items();
    let totals = [matches.count_items(), baseline.count_items()];
    if totals.contains(&0) {
        return Vec::new();
    }
    let restatements = Restatements::new(query, filters);
    let no_values = FieldValues::default();
    let mut rows = Vec::new();
    for (name, values) in &matches.fields {
        let baseline_values = baseline.fields.get(name);
        if restatements.has_field(name) || (baseline.is_capped && baseline_values.is_none()) {
            continue;
        }
        let values = [values, baseline_values.unwrap_or(&no_values)];
        let comparison = FieldComparison {
            name,
            values,
            totals,
            present_counts: values.map(count_distinct_items),
        };
        rows.extend(comparison.list_rows(&restatements));
    }
    lower_node_aliases(&mut rows);
    rows.retain(|row| row.score >= MIN_SCORE);
    rows.sort_unstable_by(|left, right| {
        (right.score.total_cmp(&left.score)).then_with(|| left.filter.cmp(&right.filter))
    });
    rows
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Newcombe 1998, "Interval estimation for the difference between independent proportions", table II, method 10.
    #[test]
    fn bounds_equal_the_published_ones() {
        for (counts, totals, expected) in [
            ([56, 48], [70, 80], 0.0524),
            ([9, 3], [10, 10], 0.1705),
            ([10, 0], [10, 20], 0.6791),
        ] {
            assert!((bound_difference(counts, totals, 1.96) - expected).abs() < 1e-4);
        }
    }
}
