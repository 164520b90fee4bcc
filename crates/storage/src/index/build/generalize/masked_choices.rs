//! Moves the templates of a field from its rows' shapes to a column. The shapes would otherwise be the combinations
//! of all fields' templates, and a limit on those would turn the constant words of most fields into variables.

use super::{Detail, FieldPlan, MAX_FIELD_TEMPLATES};
use crate::index::build::collect::Collector;
use crate::index::decimal::Decimal;
use crate::index::dictionary::{Kind, PREFIX_END};
use foldhash::HashMap;

const MAX_CHOICE_COUNT: usize = 1 << 10;
/// Fewer templates cost less in the shapes.
const MIN_CHOICE_COUNT: usize = 4;
/// Past [`MAX_FIELD_TEMPLATES`], a choice needs this many rows on average.
const ROWS_PER_CHOICE: usize = 8;
/// Rarer templates are replaced by plain words once rare words are variables.
const MIN_TEMPLATE_ROWS: u32 = 2;
/// More words become variables while over one row in this many has no template.
const TEXT_ROW_DIVISOR: u32 = 32;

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
            let min_count = if detail == Detail::Masked {
                0
            } else {
                MIN_TEMPLATE_ROWS
            };
            self.map_values(collector, detail, min_count, false);
            detail = detail.reduce();
            if self.template_count < MIN_CHOICE_COUNT {
                break;
            }
            if self.template_count <= max_count
                && self.template_bytes as u64 <= max_template_bytes
                && (detail == Detail::Words
                    || self.count_text_rows(collector) <= row_count / TEXT_ROW_DIVISOR)
            {
                *free_column_bytes =
                    free_column_bytes.saturating_sub(get_column_bytes(self.template_count));
                self.convert_to_choices();
                return true;
            }
        }
        self.apply(collector, previous_detail);
        false
    }

    fn count_text_rows(&self, collector: &Collector) -> u32 {
        (self.mappings.iter().zip(&self.value_ids))
            .filter(|(mapping, _)| mapping.kind == Kind::Text)
            .map(|(_, &id)| collector.values[id as usize].count)
            .sum()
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
