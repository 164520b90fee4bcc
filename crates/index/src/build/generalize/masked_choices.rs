//! Moves the templates of a field from its rows' shapes to a column. The shapes would otherwise be the combinations
//! of all fields' templates, and a limit on those would turn the constant words of most fields into variables.

use super::{Detail, FieldPlan, MAX_FIELD_TEMPLATES, summarize_templates};
use crate::build::collect::Collector;
use crate::decimal::Decimal;
use crate::dictionary::{Kind, PREFIX_END};
use foldhash::HashMap;

const MAX_CHOICE_COUNT: usize = 1 << 10;
/// Fewer templates cost less in the shapes.
const MIN_CHOICE_COUNT: usize = 4;
/// Past [`MAX_FIELD_TEMPLATES`], a choice needs this many rows on average.
const ROWS_PER_CHOICE: usize = 8;
/// Rarer templates are replaced by plain words only if the choices do not fit otherwise. Each puts the field's common
/// words in the word directory, after which a search for them reads its block.
const MIN_TEMPLATE_ROWS: u32 = 2;
/// More words become variables while over one row in this many has a template of its own.
const SINGLE_ROW_DIVISOR: usize = 32;

impl FieldPlan {
    /// Gives the field one template of [`Kind::MaskedChoice`], and subtracts the size of its column from
    /// `free_column_bytes`. Returns false and keeps the detail if the field is not suitable, if the column does not
    /// fit, or if the choices exceed `max_template_bytes`.
    pub fn try_masked_choices(
        &mut self,
        collector: &Collector,
        max_template_bytes: u64,
        free_column_bytes: &mut u64,
    ) -> bool {
        let row_count = self.row_count;
        let get_column_bytes = |count: usize| {
            (u64::from(row_count) * u64::from(count.next_power_of_two().ilog2())).div_ceil(8)
        };
        let max_count =
            MAX_CHOICE_COUNT.min(MAX_FIELD_TEMPLATES + row_count as usize / ROWS_PER_CHOICE);
        if !self.is_ordinary
            || self.column_bytes > 0
            || self.detail >= Detail::Words
            || get_column_bytes(self.value_ids.len().min(max_count)) > *free_column_bytes
            || std::mem::replace(&mut self.has_tried_masked_choices, true)
        {
            return false;
        }
        let previous_detail = self.detail;
        let mut detail = self
            .get_first_detail(collector, max_count)
            .max(Detail::Masked);
        while detail < Detail::Words {
            self.map_values(collector, detail, 0, false);
            if self.template_count < MIN_CHOICE_COUNT {
                break;
            }
            let fits = |plan: &FieldPlan| {
                plan.template_count <= max_count && plan.template_bytes as u64 <= max_template_bytes
            };
            let is_accepted = detail == Detail::Masked && fits(self)
                || detail.reduce(row_count) == Detail::Words
                || self.count_single_rows(collector) <= row_count as usize / SINGLE_ROW_DIVISOR;
            if is_accepted && !fits(self) {
                self.map_values(collector, detail, MIN_TEMPLATE_ROWS, false);
            }
            detail = detail.reduce(row_count);
            if is_accepted && fits(self) {
                *free_column_bytes =
                    free_column_bytes.saturating_sub(get_column_bytes(self.template_count));
                self.convert_to_choices();
                return true;
            }
        }
        self.apply(collector, previous_detail);
        false
    }

    /// The number of rows that share their template with no other.
    fn count_single_rows(&self, collector: &Collector) -> usize {
        let values = Vec::from_iter(
            self.value_ids
                .iter()
                .map(|&id| &collector.values[id as usize]),
        );
        let summaries = summarize_templates(&values, &self.mappings);
        summaries
            .iter()
            .filter(|(row_count, _)| *row_count == 1)
            .count()
    }

    /// Numbers the choices in the order of their first values. The field has no numeric column, so no mapping is of
    /// [`Kind::Number`].
    fn convert_to_choices(&mut self) {
        let mut indexes: HashMap<&[u8], u64> = HashMap::default();
        for mapping in &mut self.mappings {
            if matches!(mapping.kind, Kind::Prefix | Kind::Text) {
                mapping.text.push(PREFIX_END);
            }
            let next_index = indexes.len() as u64;
            let index = *indexes.entry(&mapping.text).or_insert(next_index);
            mapping.number = Some(Decimal::from_integer(index));
            mapping.kind = Kind::MaskedChoice;
        }
        self.template_count = 1;
    }
}
