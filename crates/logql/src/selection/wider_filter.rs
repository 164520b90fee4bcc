//! A filter without the tests of its parsers, which make agents read every candidate line.
//!
//! If the first N lines of a wider filter all pass those tests, they are the first N lines of the selection too. That is
//! usual, since one source rarely has a field in several formats.

use super::Selection;
use super::condition::Condition;
use crate::Result;
use regex::bytes::Regex;

pub struct WiderFilter {
    pub filter: String,
    /// Each regex that is left out, with whether a line must match it.
    omitted_tests: Vec<(String, bool)>,
}

impl Selection {
    /// `None` if there is no test to leave out.
    pub fn widen_filter(&self) -> Result<Option<WiderFilter>> {
        let (mut kept, mut omitted_tests) = (Vec::new(), Vec::new());
        for condition in self.filter.clone().simplify().into_conjuncts() {
            match (condition.clone(), !condition) {
                (Condition::Syntax(regex), _) => omitted_tests.push((regex, true)),
                (_, Condition::Syntax(regex)) => omitted_tests.push((regex, false)),
                (condition, _) => kept.push(condition),
            }
        }
        let filter = Condition::all(kept).format_filter()?;
        Ok((!omitted_tests.is_empty()).then_some(WiderFilter {
            filter,
            omitted_tests,
        }))
    }
}

impl WiderFilter {
    /// Returns the test whether the selection has a line that `filter` has found.
    pub fn compile_test(&self) -> impl Fn(&[u8]) -> bool + use<> {
        let compile = |(regex, must_match): &(String, bool)| (Regex::new(regex).ok(), *must_match);
        let tests = Vec::from_iter(self.omitted_tests.iter().map(compile));
        move |text| {
            (tests.iter()).all(|(regex, must_match)| {
                regex
                    .as_ref()
                    .is_some_and(|regex| regex.is_match(text) == *must_match)
            })
        }
    }
}
