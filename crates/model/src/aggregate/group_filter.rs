//! Selects the traces that `traces --by FIELD` counts in one group, or all others.
//!
//! No pattern can: a group is the value of one event, and a step tests every event of the trace.

use super::elements::unpack_elements;
use super::rows::{BYTES_MARK, escape_invalid_bytes};
use crate::facts::FIRST_ERROR_PREFIX;
use insitu_query::pattern::StepMask;

/// `FIELD=VALUE`, or `FIELD` for the group without a value. A leading `!` excludes the group. `VALUE` is as in
/// [`super::Row::group`], and is a JSON string if it starts with a double quote. With `N:` before `FIELD`, only
/// the pattern's first N steps decide the group, so that a step that is added to narrow the result moves no trace.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GroupFilter {
    /// Without [`FIRST_ERROR_PREFIX`].
    pub field: String,
    pub is_of_first_error: bool,
    /// The steps that may decide the group.
    pub steps: StepMask,
    value: Option<String>,
    is_excluded: bool,
}

impl GroupFilter {
    pub fn parse(text: &str) -> Result<GroupFilter, String> {
        let describe_error = || format!("invalid group {text:?}: expected [!][N:]FIELD[=VALUE]");
        let term = text.strip_prefix('!').unwrap_or(text);
        let (name, value) = match term.split_once('=') {
            Some((name, value)) if value.starts_with('"') => {
                let value = serde_json::from_str(value).map_err(|_| describe_error())?;
                (name.trim(), Some(value))
            }
            Some((name, value)) => (name.trim(), Some(value.to_owned())),
            None => (term.trim(), None),
        };
        let (step_count, name) = (name.split_once(':'))
            .and_then(|(count, name)| Some((count.parse().ok()?, name)))
            .unwrap_or((StepMask::BITS, name));
        let error_field = name.strip_prefix(FIRST_ERROR_PREFIX);
        match error_field.unwrap_or(name) {
            "" => Err(describe_error()),
            field => Ok(GroupFilter {
                field: field.to_owned(),
                is_of_first_error: error_field.is_some(),
                steps: !StepMask::MAX.unbounded_shl(step_count),
                value,
                is_excluded: term.len() < text.len(),
            }),
        }
    }

    /// Whether a trace passes whose group is `value`, from [`super::pack_elements`].
    pub fn accepts(&self, value: Option<&[u8]>) -> bool {
        let is_in_group = match (&self.value, value) {
            (Some(expected), Some(value)) => unpack_elements(value).iter().any(|element| {
                let name = escape_invalid_bytes(element.value);
                let is_escaped = name.len() != element.value.len();
                name == *expected || is_escaped && expected.strip_suffix(BYTES_MARK) == Some(&name)
            }),
            (expected, value) => expected.is_none() && value.is_none(),
        };
        is_in_group != self.is_excluded
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::aggregate::pack_elements;

    #[test]
    fn filter_accepts_exactly_its_group() {
        let array = pack_elements([&b"a"[..], b"b"].into_iter());
        let values = [
            None,
            Some(&b""[..]),
            Some(b"a"),
            Some(b"A"),
            Some(b"a=\n"),
            Some(b"\xfc"),
            array.as_deref(),
        ];
        for (text, expected_indexes) in [
            ("user", &[0][..]),
            ("user=", &[1]),
            ("1:user=a", &[2, 6]),
            (r#"user="a=\n""#, &[4]),
            (r"user=\xfc (not UTF-8)", &[5]),
        ] {
            let [filter, exclusion] =
                [text, &format!("!{text}")].map(|text| GroupFilter::parse(text).unwrap());
            for (index, &value) in values.iter().enumerate() {
                assert_eq!(filter.accepts(value), expected_indexes.contains(&index));
                assert_ne!(filter.accepts(value), exclusion.accepts(value));
            }
        }
        for text in ["", "!", "=a", "first_error.=a", "user=\"a"] {
            assert!(GroupFilter::parse(text).is_err(), "{text}");
        }
    }
}
