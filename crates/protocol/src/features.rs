//! Feature levels, with which agents of different releases answer one query.
//!
//! A level stands for all operators, message variants, packed formats and meanings of a query that a release knows. An
//! agent refuses a query or a task above its own level. The first round runs at the level that the request needs, and
//! tells the coordinator each node's. The other rounds run at the lowest of those.
//!
//! A release raises [`FEATURE_LEVEL`] if an earlier one would answer wrongly by ignoring something new. If users ask
//! for that, [`get_required_level`] gets a case. If the planner chooses it, that checks `Manifest::get_feature_level`.

use insitu_model::coverage::{Gap, GapReason};
use insitu_model::request::{Operation, Request};
use insitu_query::syntax::has_prefix_before_punctuation;
use insitu_query::time::Window;

pub type FeatureLevel = u32;

/// This release's level.
pub const FEATURE_LEVEL: FeatureLevel = 3;
/// From this level on, a node checks a resumed query for lost files, and reads context lines by their keys.
pub const RESUMPTION_LEVEL: FeatureLevel = 2;
/// From this level on, `-/health` is a negation, brackets are no part of an ID, and a long group value ends in its hash.
pub const VALUE_LEVEL: FeatureLevel = 2;
/// From this level on, an owner knows the step of undecided IDs.
pub const CANDIDATE_LEVEL: FeatureLevel = 3;
/// From this level on, a node keeps cursors for a follower.
pub const CURSOR_LEVEL: FeatureLevel = 3;
/// That of the first release with tagged messages.
pub const BASE_LEVEL: FeatureLevel = 1;

/// The lowest level at which a node answers `request` rightly.
pub fn get_required_level(request: &Request) -> FeatureLevel {
    let level = match &request.operation {
        _ if request.options.follow.is_some() => CURSOR_LEVEL,
        Operation::Search { filter: text, .. }
        | Operation::Stats { filter: text, .. }
        | Operation::Traces { pattern: text, .. }
            if has_prefix_before_punctuation(text) =>
        {
            VALUE_LEVEL
        }
        _ => BASE_LEVEL,
    };
    request.options.min_feature_level.max(level)
}

/// What a node reports if its IDs or groups differ from those below [`VALUE_LEVEL`]. The coordinator drops it if no node
/// is below that level, so an earlier release keeps it.
pub fn build_mixed_fleet_gap(window: Window) -> Gap {
    Gap {
        window,
        reason: GapReason::Version,
        path: None,
        round: None,
        detail: Some("agents before 0.3.0 do not match its IDs in brackets or quotes, or its values of over 1,024 bytes; upgrade all agents".into()),
    }
}

pub fn describe_outdated_agent(level: FeatureLevel, required_level: FeatureLevel) -> String {
    format!("the agent has feature level {level}, and the query needs level {required_level}")
}
