//! Predicates that an index can decide, and that hold wherever a parsed label passes its test.
//!
//! The value of a label is that of the field with its key, unless the event has one of the three other forms that
//! [`build_label_filter`] lists. A parse skips all this, since [`Target::NotVerbatim`] is then true.

use super::parsers::decode_utf8;
use super::{Bump, Conversion, Label, Origin, sanitize_name};
use crate::filter::{Filter, Phrase, Predicate, Target, Test};
use crate::lazy_regex::LazyRegex;
use std::sync::Arc;

/// The keys of OTLP that a field's name leaves out, beside those that end in `Value`.
const OTLP_KEYS: [&str; 5] = ["attributes", "resource", "values", "value", "key"];

/// The fields that a parser may extract a label from.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LabelKeys {
    names: Vec<String>,
    /// Selects those whose values may differ from the label's: a message, and a part of another value. Otherwise the others.
    pub is_rewritten: bool,
}

impl LabelKeys {
    /// Whether the field name `logged` has the ASCII letters and digits of a key.
    pub fn has_name(&self, logged: &[u8]) -> bool {
        let list_logged = || logged.iter().copied().filter(u8::is_ascii_alphanumeric);
        (self.names.iter())
            .any(|name| list_logged().eq(name.bytes().filter(u8::is_ascii_alphanumeric)))
    }
}

/// The test of a label, on the value of a field.
#[derive(Clone, Debug)]
pub struct LabelTest(Conversion, Option<LazyRegex>);

impl LabelTest {
    pub fn matches(&self, value: &[u8]) -> bool {
        let arena = Bump::new();
        let text = self.0.convert(decode_utf8(value, &arena));
        text.is_some_and(|text| (self.1.iter()).all(|regex| regex.is_match(text.as_bytes())))
    }
}

/// The filter for `test` on `label`.
pub(crate) fn build_label_filter(label: Arc<Label>, test: Test) -> Filter {
    let prefilter = build_prefilter(&label, &test);
    let exact = build_predicate(Target::Label(label), test);
    match prefilter {
        Some(prefilter) => Filter::And(vec![prefilter, exact]),
        None => exact,
    }
}

fn build_predicate(target: Target, test: Test) -> Filter {
    Filter::Predicate(Predicate { target, test })
}

fn build_prefilter(Label(origin, conversion): &Label, test: &Test) -> Option<Filter> {
    let regex = match test {
        Test::Present => None,
        Test::Regex(regex) => Some(regex.clone()),
        _ => return None,
    };
    let names = list_key_names(origin)?;
    let build_keys = |is_rewritten| {
        let names = names.clone();
        Target::LabelKeys(Arc::new(LabelKeys {
            names,
            is_rewritten,
        }))
    };
    let value_test = Test::Label(LabelTest(*conversion, regex));
    let mut forms = vec![
        // Escapes, color codes or further lines may have changed the value.
        build_predicate(Target::NotVerbatim, Test::Present),
        build_predicate(build_keys(true), Test::Present),
        build_predicate(build_keys(false), value_test),
    ];
    for name in &names {
        let words = name.split('_').filter(|word| !word.is_empty());
        if (words.clone()).any(|word| OTLP_KEYS.contains(&word) || word.ends_with("Value")) {
            return None;
        }
        // The key is in text that has no fields.
        let phrase = Phrase::new(&[words.max_by_key(|word| word.len())?.to_owned()]);
        forms.push(build_predicate(Target::AnyValue, Test::Phrase(phrase)));
    }
    Some(Filter::Or(forms))
}

/// The name that a parser without extractions gives each key of a parsed label.
fn list_key_names(origin: &Origin) -> Option<Vec<String>> {
    let Origin::Parsed { parsers, names } = origin else {
        return None;
    };
    let mut key_names = Vec::new();
    for parser in parsers {
        let paths = parser.extractions.iter().map(|(_, path)| path.join("_"));
        match parser.extractions.is_empty() {
            true => key_names.extend_from_slice(names),
            false => key_names.extend(paths.map(|path| sanitize_name(&path))),
        }
    }
    key_names.sort_unstable();
    key_names.dedup();
    Some(key_names)
}
