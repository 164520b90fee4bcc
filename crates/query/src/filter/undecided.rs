//! Finds the events for which a filter has no answer: a number is ambiguous, values lie past the field limit, or the
//! event has several readings.

use super::{Equals, Filter, Predicate, SourceFields, Target, Test};
use crate::label::Origin;
use crate::names::{is_same_name, is_within_name, starts_with_name};
use insitu_formats::limits::{MAX_ARRAY_FIELD_COUNT, MAX_FIELD_COUNT};
use insitu_formats::{Aspects, Event};
use std::cell::LazyCell;

impl Target {
    /// The [`Aspects`] whose reading can change the values of this target in one event.
    pub fn get_aspects(&self) -> u8 {
        match self {
            Target::TraceId | Target::RequestId => Aspects::IDS,
            Target::Time => Aspects::TIME,
            Target::Level => Aspects::LEVEL,
            Target::Service => Aspects::SERVICE,
            _ => 0,
        }
    }

    /// Whether the continuation lines of an event can add to the values of this target.
    pub fn includes_continuation(&self) -> bool {
        matches!(
            self,
            Target::AnyValue
                | Target::Raw
                | Target::Message
                | Target::Named(_)
                | Target::Extracted(_)
                | Target::Label(_)
        )
    }

    /// Whether the field limit may have left out values of this target.
    pub fn may_have_excess_values(&self, event: &Event<'_>) -> bool {
        let name = match self {
            _ if !event.has_excess_fields() => return false,
            Target::Named(name) => name,
            Target::Extracted(field) => return field.logged.may_have_excess_values(event),
            Target::Label(label) if let Origin::Field(name) = &label.0 => name,
            Target::TraceId => {
                return !event.more_trace_ids.is_empty()
                    || !event.has_trace_id && has_trace_name(event.raw);
            }
            _ => return false,
        };
        let is_outside_arrays = LazyCell::new(|| {
            let mut fields = event
                .fields()
                .filter(|field| is_same_name(field.name, name))
                .peekable();
            fields.peek().is_some() && fields.all(|field| field.nesting.depth == 0)
        });
        // A cut array has its last field at the limit or after it.
        let mut late_fields = event.fields[MAX_ARRAY_FIELD_COUNT - 2..].array_windows();
        event.fields.len() >= MAX_FIELD_COUNT
            || late_fields.any(|[previous, field]| {
                if field.nesting.depth == 0 {
                    return field.name == previous.name && starts_with_name(name, field.name);
                }
                // A member's name does not show which of its objects is the array.
                let root = field.name.split(|&byte| byte == b'.').next();
                is_within_name(field.name, name)
                    || root.is_some_and(|root| starts_with_name(name, root)) && !*is_outside_arrays
            })
    }

    /// Matches the events in which a value of this target has a comma.
    pub fn build_comma_filter(&self) -> Filter {
        Filter::Predicate(Predicate {
            target: self.clone(),
            test: Test::Equals(Equals::new(&["", ",", ""].map(String::from))),
        })
    }
}

/// Whether `text` has a quoted name that starts with `trace`, as that of an object with a trace ID does.
fn has_trace_name(text: &[u8]) -> bool {
    (text.array_windows::<6>()).any(|window| window.eq_ignore_ascii_case(b"\"trace"))
}

impl Predicate {
    /// Whether this is a comparison that has so far rejected a value whose commas have several readings.
    pub fn has_skipped_value(&self) -> bool {
        matches!(&self.test, Test::Compare(compare) if compare.has_skipped_value())
    }

    fn decide(&self, event: &Event<'_>, source: &SourceFields) -> Option<bool> {
        if self.matches(event, source) {
            return Some(true);
        }
        if let Test::Compare(compare) = &self.test
            && (self
                .target
                .find_value(event, source, |value| compare.decide(value).is_none()))
            .is_some()
        {
            return None;
        }
        let may_match = self.target.may_have_excess_values(event)
            && (self.test.get_required_words().iter())
                .all(|word| event.fields().any(|field| word.occurs_in(field.value)));
        (!may_match).then_some(false)
    }
}

impl Filter {
    /// Like [`Filter::matches`], but `None` if an ambiguous number or a value past the field limit can change the result.
    pub fn decide(&self, event: &Event<'_>, source: &SourceFields) -> Option<bool> {
        self.evaluate(&mut |predicate| predicate.decide(event, source))
    }

    /// The [`Aspects`] whose reading can change the result for one event.
    pub fn get_aspects(&self) -> u8 {
        let predicates = self.get_predicates().into_iter();
        predicates.fold(0, |aspects, predicate| {
            aspects | predicate.target.get_aspects()
        })
    }

    /// A filter that matches every event that this one does for some result of the predicates that are `is_unknown`.
    pub fn relax(&self, is_unknown: &dyn Fn(&Predicate) -> bool) -> Filter {
        self.assume_result(is_unknown, true)
    }

    /// This filter with `result` in place of each such predicate, or its opposite under a negation.
    fn assume_result(&self, is_unknown: &dyn Fn(&Predicate) -> bool, result: bool) -> Filter {
        let convert = |operands: &[Filter]| {
            Vec::from_iter(
                (operands.iter()).map(|operand| operand.assume_result(is_unknown, result)),
            )
        };
        match self {
            Filter::Predicate(predicate) if !is_unknown(predicate) => self.clone(),
            Filter::Predicate(_) if result => Filter::And(Vec::new()),
            Filter::Predicate(_) => Filter::Not(Box::new(Filter::And(Vec::new()))),
            Filter::Not(operand) => {
                Filter::Not(Box::new(operand.assume_result(is_unknown, !result)))
            }
            Filter::And(operands) => Filter::And(convert(operands)),
            Filter::Or(operands) => Filter::Or(convert(operands)),
        }
    }
}
