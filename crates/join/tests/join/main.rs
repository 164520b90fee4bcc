//! The evaluator against an exhaustive search, and the encodings against their inputs.

mod call_trees;
mod clock_offsets;
mod encodings;
mod exhaustive;
mod large_traces;
mod linked_order;
mod presence;
mod trace_facts;

use insitu_join::{Clocks, Match, MatchContext, TraceEvent, find_match};
use insitu_query::pattern::{Pattern, StepMask};
use insitu_query::syntax::parse_pattern;
use insitu_query::time::{MILLISECOND, Window};
use insitu_query::{Micros, Resolution};

const SKEW: Micros = 500 * MILLISECOND;

fn create_event(node: u32, position: u64, time: Micros, steps: StepMask) -> TraceEvent {
    TraceEvent {
        time,
        node,
        stream: 0,
        position,
        steps,
        resolution: Resolution::Microsecond,
        is_unpaired: false,
    }
}

fn create_context<'a>(pattern: &'a Pattern, clocks: &'a Clocks) -> MatchContext<'a> {
    MatchContext {
        pattern,
        window: Window::ALL,
        settled_until: Micros::MAX,
        deleted_times: &[],
        has_gaps: false,
        copies: Default::default(),
        ambiguous_logs: &[],
        clocks,
    }
}

fn evaluate(pattern: &str, events: &[TraceEvent]) -> Option<Match> {
    let clocks = Clocks {
        skew: SKEW,
        offsets: Vec::new(),
    };
    find_match(
        create_context(&parse_pattern(pattern).unwrap(), &clocks),
        events,
    )
}
