//! A log query as a filter, with the labels that exist after each stage.
//!
//! Stream labels and `detected_level` always exist. Before a parser, any other name is the event's field, as structured
//! metadata is in Loki. After one, it is what the parser extracts.

pub(crate) mod condition;
mod entries;
pub(crate) mod label_source;

pub use entries::{Entry, EntryTooLarge, LineLabels};

use crate::re2::compile_regex;
use crate::syntax::{Format, LabelFilter, LogQuery, Parser, Stage, TemplatePart, TextPattern};
use crate::{Result, refuse};
use condition::Condition;
use insitu_query::label::{Origin, sanitize_name};
use label_source::{LabelSource, UNKNOWN_LEVEL, ValueTest};
use std::collections::{BTreeMap, BTreeSet};

const LEVEL_LABEL: &str = "detected_level";
const ERROR_LABEL: &str = "__error__";
const JSON_ERROR: &str = "JSONParserErr";
/// Ends the name of a parsed label that a stream label has too.
const PARSED_SUFFIX: &str = "_extracted";
/// Every event has them.
const BUILT_IN_LABELS: [&str; 3] = ["node", "path", "service_name"];
/// The time of a translation grows with the square of this.
const MAX_TEST_COUNT: usize = 64;

/// The labels that identify a stream, each with the name of its field.
#[derive(Clone, Debug)]
pub struct StreamLabels(BTreeMap<String, String>);

impl StreamLabels {
    /// The built-in labels, and one for each of `fields`. Of several fields with one label, the last counts.
    pub fn new<'a>(fields: impl IntoIterator<Item = &'a str>) -> StreamLabels {
        let names = fields.into_iter().chain(BUILT_IN_LABELS);
        let labels = names.map(|name| (sanitize_name(name), name.to_owned()));
        StreamLabels(labels.collect())
    }

    pub fn list_names(&self) -> Vec<String> {
        self.0.keys().cloned().collect()
    }
}

#[derive(Clone, Debug)]
pub struct Selection {
    pub(crate) filter: Condition,
    /// Each value of `__error__` with the events that get it. An event keeps its first.
    errors: Vec<(&'static str, Condition)>,
    /// Those of the server and of the selector, each with the name of its field.
    stream_labels: BTreeMap<String, String>,
    /// The fields that `keep` and `line_format` use before a parser.
    metadata_labels: BTreeSet<String>,
    /// Those that change labels or the line.
    stages: Vec<Stage>,
    test_count: usize,
    tests_parsed_labels: bool,
}

impl Selection {
    pub fn new(query: &LogQuery, stream_labels: &StreamLabels) -> Result<Selection> {
        let mut selection = Selection {
            filter: Condition::TRUE,
            errors: Vec::new(),
            stream_labels: stream_labels.0.clone(),
            metadata_labels: BTreeSet::new(),
            stages: Vec::new(),
            test_count: 0,
            tests_parsed_labels: false,
        };
        for matcher in &query.selector {
            let entry = selection.stream_labels.entry(matcher.label.clone());
            entry.or_insert_with(|| matcher.label.clone());
            selection.add_label_filter(&LabelFilter::Text(matcher.clone()))?;
        }
        selection.stream_labels.remove(LEVEL_LABEL);
        for stage in &query.stages {
            selection.add_stage(stage)?;
        }
        Ok(selection)
    }

    /// The filter in insitu's syntax.
    pub fn build_filter(&self) -> Result<String> {
        self.filter.clone().simplify().format_filter()
    }

    /// Whether agents parse lines for the filter, since no index decides it.
    pub fn tests_parsed_labels(&self) -> bool {
        self.tests_parsed_labels
    }

    pub(crate) fn add_condition(&mut self, condition: Condition) {
        self.filter = std::mem::replace(&mut self.filter, Condition::TRUE) & condition;
    }

    pub(crate) fn add_error(&mut self, name: &'static str, condition: Condition) {
        self.errors.push((name, condition));
    }

    /// Passes the events with a label that could not be converted, which Loki keeps with an error.
    pub(crate) fn test_conversion_errors(&self) -> Condition {
        let errors = self.errors.iter().filter(|(name, _)| *name != JSON_ERROR);
        Condition::any(errors.map(|(_, condition)| condition.clone()))
    }

    fn count_test(&mut self) -> Result<()> {
        self.test_count += 1;
        match self.test_count > MAX_TEST_COUNT {
            true => refuse(format!("over {MAX_TEST_COUNT} matchers and stages")),
            false => Ok(()),
        }
    }

    fn add_stage(&mut self, stage: &Stage) -> Result<()> {
        self.count_test()?;
        let is_formatted = (self.stages.iter()).any(|stage| matches!(stage, Stage::LineFormat(_)));
        match stage {
            Stage::LineFilter { .. } | Stage::Parser(_) if is_formatted => {
                return refuse("a line filter or a parser after `line_format`");
            }
            Stage::LineFilter {
                is_negated,
                patterns,
            } => {
                self.add_condition(test_line(patterns)?.negate_if(*is_negated));
                return Ok(());
            }
            Stage::LabelFilter(filter) => {
                self.tests_parsed_labels |= self.list_parsers().count() > 0;
                return self.add_label_filter(filter);
            }
            Stage::Parser(parser) => self.add_parser(parser)?,
            Stage::LineFormat(parts) => {
                for part in parts {
                    if let TemplatePart::Label(label) = part {
                        self.add_metadata_label(label);
                    }
                }
            }
            Stage::Keep(labels) => labels
                .iter()
                .for_each(|label| self.add_metadata_label(label)),
            Stage::Drop(labels) if labels.iter().any(|label| label == ERROR_LABEL) => {
                self.errors.clear()
            }
            Stage::Drop(_) => {}
        }
        self.stages.push(stage.clone());
        Ok(())
    }

    fn add_metadata_label(&mut self, label: &str) {
        if self.list_parsers().next().is_none() {
            self.metadata_labels.insert(label.to_owned());
        }
    }

    fn add_parser(&mut self, parser: &Parser) -> Result<()> {
        let removes_labels = |stage: &Stage| match stage {
            Stage::Drop(labels) => labels.iter().any(|label| !label.starts_with("__error")),
            stage => matches!(stage, Stage::Keep(_)),
        };
        if self.stages.iter().any(removes_labels) {
            return refuse("a parser after `drop` or `keep`");
        }
        if parser.format == Format::Json {
            self.add_error(
                JSON_ERROR,
                LabelSource::Computed(Origin::JsonError).test_presence(),
            );
        }
        Ok(())
    }

    pub(crate) fn add_label_filter(&mut self, filter: &LabelFilter) -> Result<()> {
        let condition = self.test_labels(filter, &Condition::TRUE)?;
        self.add_condition(condition);
        Ok(())
    }

    /// Loki evaluates `filter`, and so can fail to convert its labels, only for the events that pass `is_evaluated`.
    fn test_labels(&mut self, filter: &LabelFilter, is_evaluated: &Condition) -> Result<Condition> {
        match filter {
            LabelFilter::Text(matcher) if matcher.label == ERROR_LABEL => {
                self.count_test()?;
                let test = ValueTest::new(&matcher.pattern)?;
                let add_error = |later: Condition, (name, has_error): &(&str, Condition)| match test
                    .matches(name)
                {
                    true => has_error.clone() | later,
                    false => !has_error.clone() & later,
                };
                let passes = (self.errors.iter().rev()).fold(test.matches("").into(), add_error);
                Ok(passes.negate_if(matcher.is_negated))
            }
            LabelFilter::Text(matcher) => {
                self.count_test()?;
                self.find_source(&matcher.label)?.test_matcher(matcher)
            }
            LabelFilter::Comparison {
                label,
                operator,
                quantity,
                bound,
            } => {
                self.count_test()?;
                let source = self.find_source(label)?;
                let has_error = source.test_conversion_error(*quantity) & is_evaluated.clone();
                // An error that depends on earlier ones could double the filter's size with each stage.
                has_error.format_filter()?;
                self.add_error("LabelFilterErr", has_error);
                source.test_comparison(*operator, *quantity, *bound)
            }
            LabelFilter::And(operands) => (operands.iter())
                .try_fold(Condition::TRUE, |all, operand| {
                    Ok(all & self.test_labels(operand, is_evaluated)?)
                }),
            LabelFilter::Or(operands) => {
                (operands.iter()).try_fold(Condition::FALSE, |any, operand| {
                    let is_evaluated = is_evaluated.clone() & !any.clone();
                    Ok(any | self.test_labels(operand, &is_evaluated)?)
                })
            }
        }
    }

    fn list_parsers(&self) -> impl Iterator<Item = &Parser> {
        self.stages.iter().filter_map(|stage| match stage {
            Stage::Parser(parser) => Some(parser),
            _ => None,
        })
    }

    fn is_removed(&self, label: &str) -> bool {
        self.stages.iter().any(|stage| match stage {
            Stage::Drop(labels) => labels.iter().any(|dropped| dropped == label),
            Stage::Keep(labels) => labels.iter().all(|kept| kept != label),
            _ => false,
        })
    }

    /// Whether `label` exists regardless of any parser.
    fn is_reserved(&self, label: &str) -> bool {
        label == LEVEL_LABEL || self.stream_labels.contains_key(label)
    }

    /// What `label` stands for after the stages so far.
    pub(crate) fn find_source(&self, label: &str) -> Result<LabelSource> {
        Ok(match label {
            _ if label.starts_with("__") => {
                return refuse(format!("this use of the label `{label}`"));
            }
            _ if self.is_removed(label) => LabelSource::Absent,
            "service_name" => LabelSource::from_field("service"),
            LEVEL_LABEL => LabelSource::Field {
                name: "level".to_owned(),
                default: UNKNOWN_LEVEL,
            },
            _ if self.is_reserved(label) || self.list_parsers().next().is_none() => {
                LabelSource::from_field(self.get_field_name(label))
            }
            _ => self.find_parsed_source(label)?,
        })
    }

    /// The field of a label that no parser extracts.
    fn get_field_name<'a>(&'a self, label: &'a str) -> &'a str {
        self.stream_labels.get(label).map_or(label, String::as_str)
    }

    fn find_parsed_source(&self, label: &str) -> Result<LabelSource> {
        let renamed = (label.strip_suffix(PARSED_SUFFIX)).filter(|name| self.is_reserved(name));
        let names = Vec::from_iter([label].into_iter().chain(renamed).map(str::to_owned));
        let mut parsers = Vec::new();
        for mut parser in self.list_parsers().cloned() {
            let extracts_all = parser.extractions.is_empty();
            if extracts_all && label.starts_with('_') {
                return refuse(format!(
                    "the parsed label `{label}`: name its key, as in `| json level=\"[\\\"@l\\\"]\"`"
                ));
            }
            parser.extractions.retain(|(name, _)| names.contains(name));
            if (extracts_all || !parser.extractions.is_empty()) && !parsers.contains(&parser) {
                parsers.push(parser);
            }
        }
        Ok(match parsers.is_empty() {
            true => LabelSource::Absent,
            false => LabelSource::Computed(Origin::Parsed { parsers, names }),
        })
    }

    /// The names of all labels that tell series apart. `None` if a parser extracts unknown ones.
    pub(crate) fn list_series_labels(&self) -> Option<Vec<String>> {
        let mut labels = BTreeSet::from_iter(self.stream_labels.keys().cloned());
        labels.insert(LEVEL_LABEL.to_owned());
        if let Some(Stage::Keep(kept)) =
            (self.stages.iter()).find(|stage| matches!(stage, Stage::Keep(_)))
        {
            return Some(kept.clone());
        }
        for parser in self.list_parsers() {
            parser.extractions.first()?;
            labels
                .extend((parser.extractions.iter()).map(|(name, _)| self.name_parsed_label(name)));
        }
        Some(labels.into_iter().collect())
    }

    /// The label for the key `name` of a line.
    pub fn name_parsed_label(&self, name: &str) -> String {
        match self.is_reserved(name) {
            true => format!("{name}{PARSED_SUFFIX}"),
            false => name.to_owned(),
        }
    }
}

/// Passes the lines that contain one of `patterns`.
fn test_line(patterns: &[TextPattern]) -> Result<Condition> {
    let mut regexes = Vec::new();
    for pattern in patterns {
        regexes.push(match pattern {
            TextPattern::Literal(text) if text.is_empty() => return Ok(Condition::TRUE),
            // Dashboards give these for a variable that is not set.
            TextPattern::Regex(text) if matches!(text.as_str(), "" | ".*" | "(?i)" | "(?i).*") => {
                return Ok(Condition::TRUE);
            }
            TextPattern::Literal(text) => regex::escape(text),
            TextPattern::Regex(text) => compile_regex(text, false)?.as_str().to_owned(),
        });
    }
    Ok(LabelSource::Computed(Origin::Line).test_regex(&regexes.join("|")))
}
