//! Feature levels, with which agents of different releases answer one query.
//!
//! A level stands for all operators, message variants, packed formats and meanings of a query that a release knows. An
//! agent refuses a query or a task above its own level. The first round runs at the level that the request needs, and
//! tells the coordinator each node's. The other rounds run at the lowest of those.
//!
//! A release raises [`FEATURE_LEVEL`] if an earlier one would answer wrongly by ignoring something new. If users ask
//! for that, [`get_required_level`] gets a case. If the planner chooses it, that checks `Manifest::get_feature_level`.

use crate::statement::Statement;
use insitu_join::outlines::OutlineSpec;
use insitu_model::causes::Analysis;
use insitu_model::request::{Operation, Request};
use insitu_query::filter::{Target, Test};
use insitu_query::label::LABEL_PREFIX;
use insitu_query::syntax::{parse_filter, parse_pattern};

pub type FeatureLevel = u32;

/// This release's level.
pub const FEATURE_LEVEL: FeatureLevel = 4;
/// From this level on, a caller states the query's age to a late callee.
pub const QUERY_AGE_LEVEL: FeatureLevel = 4;
/// From this level on, a node applies the filters on the groups of traces.
const GROUP_FILTER_LEVEL: FeatureLevel = 4;
/// From this level on, a node computes an [`insitu_query::label::Label`].
const LOKI_LABEL_LEVEL: FeatureLevel = 4;
/// From this level on, an owner knows the step of undecided IDs.
pub const CANDIDATE_LEVEL: FeatureLevel = 3;
/// From this level on, a node keeps cursors for a follower.
pub const CURSOR_LEVEL: FeatureLevel = 3;
/// From this level on, a coordinator has late nodes leave out their later lines.
pub const LATE_LINES_LEVEL: FeatureLevel = 3;
/// From this level on, a node sends several partitions of its tuples in one reply, and prefix sets.
pub const BUNDLE_LEVEL: FeatureLevel = 3;
/// From this level on, an agent answers a [`crate::Hello::Lease`].
pub const LEASE_LEVEL: FeatureLevel = 3;
/// From this level on, a node knows the patterns and the commands of docs/guide/calls.md.
pub const CALLS_LEVEL: FeatureLevel = 3;
/// From this level on, a node counts shares and finds the oldest results.
pub const SHARE_AND_REVERSE_LEVEL: FeatureLevel = 3;
/// From this level on, a node knows `~~"regex"`.
pub const VERBATIM_REGEX_LEVEL: FeatureLevel = 3;
/// From this level on, a node knows the labels of its pods, or reports that it does not.
const POD_LABELS_LEVEL: FeatureLevel = 3;
/// That of 0.3.0, the oldest release whose agents and clients take part in a query.
pub const BASE_LEVEL: FeatureLevel = 2;

/// The lowest level at which a node answers `request` rightly.
pub fn get_required_level(request: &Request) -> FeatureLevel {
    let has_share = (request.operation.get_aggregate()).is_some_and(|spec| spec.share.is_some());
    let level = match request.options.follow {
        _ if has_loki_label(request) => LOKI_LABEL_LEVEL,
        Some(_) => CURSOR_LEVEL,
        None if !request.options.group_filters.is_empty() => GROUP_FILTER_LEVEL,
        None if asks_about_calls(request) => CALLS_LEVEL,
        None if has_share || request.options.is_reversed => SHARE_AND_REVERSE_LEVEL,
        None if has_verbatim_regex(request) => VERBATIM_REGEX_LEVEL,
        None if asks_about_pod_labels(request) => POD_LABELS_LEVEL,
        None => BASE_LEVEL,
    };
    request.options.min_feature_level.max(level)
}

fn asks_about_calls(request: &Request) -> bool {
    let Operation::Traces { pattern, .. } = &request.operation else {
        return false;
    };
    parse_pattern(pattern).is_ok_and(|pattern| {
        let sequences = pattern.root.list_sequences();
        sequences.iter().any(|sequence| !sequence.is_plain())
            || OutlineSpec::new(&pattern, request).covers_all_matches()
    })
}

fn has_loki_label(request: &Request) -> bool {
    let (Operation::Search { filter, .. } | Operation::Stats { filter, .. }) = &request.operation
    else {
        return false;
    };
    let tests_label = |text: &String| {
        text.contains(LABEL_PREFIX)
            && parse_filter(text).is_ok_and(|filter| {
                (filter.get_predicates().iter()).any(|it| matches!(it.target, Target::Label(_)))
            })
    };
    let is_label = |name: &String| Target::from_label_name(name).is_some();
    tests_label(filter)
        || request.operation.get_group_names().iter().any(is_label)
        || (request.operation.get_aggregate()).is_some_and(|spec| {
            spec.share.iter().any(tests_label) || spec.value.iter().any(is_label)
        })
}

fn has_verbatim_regex(request: &Request) -> bool {
    let (Operation::Search { filter: text, .. }
    | Operation::Stats { filter: text, .. }
    | Operation::Traces { pattern: text, .. }) = &request.operation
    else {
        return false;
    };
    text.contains("~~")
        && Statement::parse(request).is_ok_and(|statement| {
            let filters = statement.list_filters().into_iter();
            let mut predicates = filters.flat_map(|filter| filter.get_predicates());
            predicates.any(|predicate| matches!(predicate.test, Test::VerbatimRegex(_)))
        })
}

fn asks_about_pod_labels(request: &Request) -> bool {
    // The search for "pod" saves most requests a parse.
    let may_name_label = |text: &str| text.to_ascii_lowercase().contains("pod");
    let tests_label = |text: &str| {
        may_name_label(text) && parse_filter(text).is_ok_and(|it| it.tests_pod_label())
    };
    let is_in_operation = match &request.operation {
        Operation::Search { filter, .. } | Operation::Stats { filter, .. } => tests_label(filter),
        Operation::Traces { pattern, .. } if may_name_label(pattern) => parse_pattern(pattern)
            .is_ok_and(|it| it.steps.iter().any(|step| step.filter.tests_pod_label())),
        _ => false,
    };
    let is_in_baseline = matches!(
        &request.options.analysis,
        Some(Analysis::Compare { baseline: Some(filter), .. }) if tests_label(filter)
    );
    let (fields, spec) = (&request.options.fields, request.operation.get_aggregate());
    let group_names = request.operation.get_group_names();
    let mut names = (group_names.iter().chain(&fields.key).chain(&fields.links)).chain(
        spec.iter()
            .flat_map(|it| it.value.iter().chain(&it.distinct)),
    );
    is_in_operation || is_in_baseline || names.any(|name| Target::from_name(name).is_pod_label())
}

pub fn describe_outdated_agent(level: FeatureLevel, required_level: FeatureLevel) -> String {
    format!("the agent has feature level {level}, and the query needs level {required_level}")
}
