//! Fields that a query takes from each event's message with the named groups of a regex.

use crate::filter::{Filter, Predicate, Target, Test};
use crate::lazy_regex::LazyRegex;
use crate::syntax::{MAX_REGEX_COUNT, compile_regex};
use std::sync::Arc;

/// One named group of a regex.
#[derive(Debug)]
pub struct ExtractedField {
    /// The group's name.
    pub name: String,
    /// The logged field of the same name, whose values follow the extracted ones.
    pub logged: Target,
    regex: LazyRegex,
    /// The same for the groups of one regex, and different for those of others.
    pub regex_id: u32,
}

impl PartialEq for ExtractedField {
    fn eq(&self, other: &ExtractedField) -> bool {
        self.name == other.name && self.regex.as_str() == other.regex.as_str()
    }
}

impl Eq for ExtractedField {}

impl ExtractedField {
    /// The group's text in each match of the regex in `message`.
    pub fn list_values<'a>(&self, message: &'a [u8]) -> impl Iterator<Item = &'a [u8]> {
        self.list_matches(message).map(|(_, value)| value)
    }

    /// Like [`Self::list_values`], each with the index of its match.
    pub fn list_matches<'a>(&self, message: &'a [u8]) -> impl Iterator<Item = (u32, &'a [u8])> {
        let matches = (0..).zip(self.regex.iterate_captures(message));
        matches.filter_map(|(index, captures)| Some((index, captures.name(&self.name)?.as_bytes())))
    }
}

/// The extracted fields of one query.
#[derive(Clone, Debug, Default)]
pub struct Extracts(Vec<Arc<ExtractedField>>);

impl Extracts {
    /// Compiles `regexes`. The error names the regex and its fault.
    pub fn parse(regexes: &[String]) -> Result<Extracts, String> {
        if regexes.len() > MAX_REGEX_COUNT {
            return Err(format!("a query has at most {MAX_REGEX_COUNT} --extract"));
        }
        let mut extracts = Extracts::default();
        for text in regexes {
            let fail = |cause: &str| format!("--extract {text:?}: {cause}");
            let regex = compile_regex(text).map_err(|cause| fail(&cause))?;
            let previous_count = extracts.0.len();
            for name in regex.get_group_names() {
                let logged = extracts.find_target(name);
                match logged {
                    Target::Named(_) => {}
                    Target::Extracted(_) => {
                        return Err(fail(&format!("an earlier regex has the group `{name}`")));
                    }
                    _ => {
                        return Err(fail(&format!(
                            "`{name}` is a canonical field, so the group needs another name"
                        )));
                    }
                }
                extracts.0.push(Arc::new(ExtractedField {
                    name: name.to_owned(),
                    logged,
                    regex: regex.clone(),
                    regex_id: previous_count as u32,
                }));
            }
            if extracts.0.len() == previous_count {
                return Err(fail(
                    r"the regex has no named group, such as (?<order_id>ORD-\d+)",
                ));
            }
        }
        Ok(extracts)
    }

    /// The target of each extracted field, with its name.
    pub fn list_targets(&self) -> impl Iterator<Item = (&str, Target)> {
        (self.0.iter()).map(|field| (field.name.as_str(), Target::Extracted(field.clone())))
    }

    /// The regex of each field.
    pub fn list_regexes(&self) -> impl Iterator<Item = &LazyRegex> {
        self.0.iter().map(|field| &field.regex)
    }

    /// Like [`Target::from_name`], but also finds the extracted fields.
    pub fn find_target(&self, name: &str) -> Target {
        self.bind_target(Target::from_name(name))
    }

    fn bind_target(&self, target: Target) -> Target {
        let field = self.0.iter().find(|field| field.logged == target);
        field.cloned().map_or(target, Target::Extracted)
    }

    /// Makes the predicates of `filter` see the extracted fields.
    pub fn bind_filter(&self, filter: &mut Filter) {
        match filter {
            Filter::And(operands) | Filter::Or(operands) => {
                (operands.iter_mut()).for_each(|operand| self.bind_filter(operand))
            }
            Filter::Not(operand) => self.bind_filter(operand),
            Filter::Predicate(Predicate { target, test }) => {
                *filter = build_predicate(self.bind_target(target.clone()), test.clone())
            }
        }
    }
}

/// The filter for `test` on `target`. For an extracted field it has redundant predicates that an index can decide,
/// so that only messages that may match the regex are read.
pub fn build_predicate(target: Target, test: Test) -> Filter {
    let build = |target, test| Filter::Predicate(Predicate { target, test });
    let Target::Extracted(field) = &target else {
        return build(target, test);
    };
    let logged = build(field.logged.clone(), test.clone());
    let has_match = build(Target::Message, Test::Regex(field.regex.clone()));
    Filter::Or(vec![
        logged,
        Filter::And(vec![has_match, build(target, test)]),
    ])
}
