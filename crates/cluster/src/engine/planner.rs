//! Makes a query's plan, and its later decisions from exact tuple counts. No I/O. `journal/design/join-plans.md` has the
//! measurements behind the thresholds.

use super::broad::is_long_window;
use super::plan::{NodeScope, Plan, SemiJoinPlan, Shuffle, Stage};
use crate::leaf::{ENCODED_TUPLE_BYTES, MAX_COORDINATOR_IDS};
use crate::operators::read_offered_links::OFFER_LEVEL;
use crate::operators::select_tuples::NodeTuples;
use crate::resources::tuple_history::NodeWeight;
use insitu_model::causes::{Analysis, MAX_SAMPLE_SIZE};
use insitu_model::links::IdPresence;
use insitu_model::request::{Operation, PlanOverrides, Request, SemiJoin};
use insitu_protocol::statement::{Statement, has_revisions};
use insitu_protocol::{FeatureLevel, NodeIndex};
use insitu_query::Micros;
use insitu_query::filter::{Predicate, Target};
use insitu_query::names::find_label;
use insitu_query::pattern::StepMask;
use insitu_trust::Node;

/// A node with this many tuples sends them with its count, which saves the flagship's source step a round.
const MIN_INLINE_TUPLES: u64 = 2_048;
/// A smaller fleet has the same source step on fewer nodes, which may then send up to this many each.
const MAX_INLINE_SOURCE_TUPLES: u64 = 8_192;
/// Bounds the tuples that all nodes then send to their relays, which drop most of them if a step is broad.
const MAX_OFFERED_TUPLES: u64 = 750_000;
/// Up to this many tuples, the coordinator joins them all.
pub(super) const MAX_COORDINATOR_TUPLES: u64 = 250_000;
/// Owners are added at this rate up to [`USUAL_MAX_OWNERS`], for their CPUs.
const MIN_OWNER_TUPLES: u64 = 64_000;
/// Each owner calls every sender, so beyond this many they are only added to bound their bytes.
const USUAL_MAX_OWNERS: u64 = 48;
const USUAL_OWNER_TUPLES: u64 = 250_000;
/// Each owner costs every sender a call, so only a large fleet with a large join gets up to twice as many.
const MAX_PLANNED_OWNERS: u64 = 64;
const MIN_NODES_PER_FURTHER_OWNER: u64 = 4;
/// As presence sets, this many take under 4 MB.
const FURTHER_OWNER_TUPLES: u64 = 730_000;
const MAX_OWNERS: u64 = 256;
/// What one pass may hold on an owner, and on a sender.
const MAX_OWNER_TUPLES: u64 = 1_500_000;
const MAX_SENDER_TUPLES: u64 = 3_000_000;
/// The coordinator builds the filter, so it must receive the source steps' tuples.
pub(super) const MAX_SOURCE_TUPLES: u64 = 250_000;
/// The same for a node with over [`MAX_SENDER_TUPLES`], such as a week's, which would otherwise read them in several passes.
const MAX_LONG_SOURCE_TUPLES: u64 = 1_000_000;
/// Fewer tuples cross a network in less time than an extra call for the source's takes.
const MIN_TUPLES_FOR_SOURCE_CALL: u64 = 40_000;
/// Owners of IDs are added at this rate. An ID takes about three times the bytes and the CPU time of a tuple.
const MIN_OWNER_IDS: u64 = 20_000;
/// The same if a parent may have parents. Each owner asks for those by itself, which may take a read of all logs.
const MIN_CHAINED_OWNER_IDS: u64 = 64_000;
/// The IDs that one owner links at a time.
const MAX_OWNER_IDS: u64 = 250_000;
/// Linking one trace from the log takes about as long as linking this many IDs from the index.
const MIN_IDS_PER_LINK_SOURCE: u64 = 20;
/// The coordinator holds the links of this many traces, at about 150 bytes each.
const MAX_LINKED_SOURCE_TUPLES: u64 = 500_000;
/// The filters of this many IDs take 1.5 MB for each node with pairs, like the offers of a full-size hour.
const MAX_FILTERED_IDS: u64 = 1_000_000;
/// With this many more bits than number the IDs, about 2% of an offer's blocks fail their checksums.
const SPARE_OFFER_BITS: u32 = 11;
const FILTER_BYTES_PER_ID: f64 = 1.2;
/// A filter must be this much smaller than a node's other tuples, which pays if at most a fifth of them pass.
const MIN_SAVING_FACTOR: f64 = 1.25;
/// The next query may have several times fewer matches than the last.
const NEWEST_MATCHES_PER_WINNER: u64 = 4;
/// The times of fewer winners vary too much.
const MIN_NEWEST_WINNERS: u64 = 16;
const MIN_NEWEST_DIVISOR: u64 = 3;
/// A smaller part would save few bytes.
const MAX_NEWEST_DIVISOR: u64 = 32;

/// See [`plan_link_transfer`].
pub(super) struct LinkTransfer {
    /// Each owner sends the nodes with pairs a filter of its IDs.
    pub has_filters: bool,
    /// Unless it is 0, those nodes first offer this many bits of their children.
    pub prefix_bits: u8,
}

/// `now` is when the query has started.
pub(super) fn plan_query(
    request: &Request,
    statement: &Statement,
    nodes: &[Node],
    now: Micros,
) -> Plan {
    let analysis = &request.options.analysis;
    let stage = match request.operation.clone() {
        Operation::Search { .. }
            if let &Some(Analysis::Patterns {
                new_since,
                includes_possible,
            }) = analysis =>
        {
            Stage::ListTemplates {
                new_since,
                includes_possible,
            }
        }
        Operation::Search { .. } if let &Some(Analysis::Compare { sample_size, .. }) = analysis => {
            Stage::CompareEvents {
                sample_size: sample_size.min(MAX_SAMPLE_SIZE),
            }
        }
        Operation::Traces { .. } if let &Some(Analysis::Compare { sample_size, .. }) = analysis => {
            Stage::CompareTraces {
                sample_size: sample_size.min(MAX_SAMPLE_SIZE),
            }
        }
        Operation::Traces { .. } if *analysis == Some(Analysis::Graph) => Stage::BuildGraph,
        Operation::Search { context, .. } => Stage::SearchLines { context },
        Operation::Context { key, count } => Stage::ReadContext {
            key,
            context: count,
        },
        Operation::Traces { aggregate, .. } => Stage::MatchTraces { aggregate },
        Operation::Trace { trace_id } => Stage::LookUpTrace { trace_id },
        Operation::Stats { aggregate, .. } => Stage::AggregateLines { aggregate },
        Operation::Status => Stage::ReportStatus,
        Operation::ListQueries => Stage::ListQueries { cancelled_id: None },
        Operation::Cancel { query_id } => Stage::ListQueries {
            cancelled_id: Some(query_id),
        },
    };
    let get_scope = |node: &Node| match &stage {
        _ if !is_selected(statement, node) => NodeScope::Deselected {
            may_have_tuples: may_refute_absence(statement, node),
        },
        Stage::ReadContext { key, .. } if key.node != node.name => NodeScope::Excluded,
        Stage::MatchTraces { .. } | Stage::CompareTraces { .. } | Stage::BuildGraph
            if is_ruled_out(statement, node, false) =>
        {
            NodeScope::TimelinesOnly
        }
        Stage::SearchLines { .. } | Stage::AggregateLines { .. } | Stage::ListTemplates { .. }
            if is_ruled_out(statement, node, true) =>
        {
            match is_ruled_out(statement, node, false) {
                true => NodeScope::Excluded,
                false => NodeScope::ExcludedUnlessMatched,
            }
        }
        _ => NodeScope::Searched,
    };
    Plan {
        scopes: nodes.iter().map(get_scope).collect(),
        has_revisions: has_revisions(request),
        has_long_window: matches!(stage, Stage::MatchTraces { .. })
            && is_long_window(request.window, now),
        stage,
    }
}

/// Whether `--nodes` matches `node`. A bare word or value is tested on its name.
fn is_selected(statement: &Statement, node: &Node) -> bool {
    let mut decide = |Predicate { target, test }: &Predicate| {
        let value = match target {
            Target::Named(name) => find_label(&node.labels, name).map(String::as_str),
            Target::Service => find_label(&node.labels, "service").map(String::as_str),
            Target::Node | Target::AnyValue => Some(node.get_machine_name()),
            _ => None,
        };
        Some(value.is_some_and(|value| test.matches(value.as_bytes())))
    };
    (statement.node_filter.as_ref()).is_none_or(|filter| filter.evaluate(&mut decide) == Some(true))
}

/// Whether `node` can have an event of a negated step, by its name.
pub(super) fn may_refute_absence(statement: &Statement, node: &Node) -> bool {
    let mut decide = |Predicate { target, test }: &Predicate| {
        matches!(target, Target::Node).then(|| test.matches(node.get_machine_name().as_bytes()))
    };
    statement.get_pattern().is_some_and(|pattern| {
        let mut negated_steps = pattern
            .steps
            .iter()
            .filter(|step| step.is_negated)
            .peekable();
        // A pattern without such a step can still ask for a short duration, which any event refutes.
        negated_steps.peek().is_none()
            || negated_steps.any(|step| step.filter.evaluate(&mut decide) != Some(false))
    })
}

/// Whether no filter of `statement` can match on `node`, by its name and, with `uses_labels`, by its labels.
fn is_ruled_out(statement: &Statement, node: &Node, uses_labels: bool) -> bool {
    let mut decide = |Predicate { target, test }: &Predicate| match target {
        Target::Node => Some(test.matches(node.get_machine_name().as_bytes())),
        Target::Named(name) if uses_labels => node
            .labels
            .get(name)
            .map(|value| test.matches(value.as_bytes())),
        _ => None,
    };
    statement
        .list_filters()
        .iter()
        .all(|filter| filter.evaluate(&mut decide) == Some(false))
}

/// The tuples that one of `node_count` nodes may send with its count, and those that one of `relay_count` relays may
/// forward.
pub(super) fn plan_inline_tuples(
    overrides: &PlanOverrides,
    node_count: usize,
    relay_count: u32,
) -> (u64, u64) {
    if overrides.owner_count.is_some_and(|count| count > 1)
        || get_forced_filter(overrides).is_some()
    {
        return (0, 0);
    }
    let get_share = |tuple_count: u64| tuple_count / node_count.max(1) as u64;
    let node_limit = get_share(MAX_OFFERED_TUPLES)
        .clamp(MIN_INLINE_TUPLES, MAX_INLINE_SOURCE_TUPLES)
        .max(get_share(MAX_COORDINATOR_TUPLES));
    (
        node_limit,
        node_limit.max(MAX_COORDINATOR_TUPLES / u64::from(relay_count)),
    )
}

/// Whether a query whose nodes have tuples of `weights` would save a round if all could send them with their counts.
pub(super) fn is_worth_recording(weights: impl Iterator<Item = u64> + Clone) -> bool {
    weights.clone().max() > Some(MIN_INLINE_TUPLES)
        && weights.sum::<u64>() <= MAX_COORDINATOR_TUPLES
}

/// The entries of `selections` in the tuple history. `source` is from [`insitu_join::choose_source_steps`].
pub(super) fn weigh_nodes(
    selections: &[&NodeTuples],
    (source_steps, source_count): (StepMask, u64),
) -> Vec<NodeWeight> {
    let total = selections.iter().map(|tuples| tuples.tuple_count).sum();
    let source = Source {
        tuple_count: source_count,
        is_inline: false,
    };
    let weigh_node = |tuples: &&NodeTuples| NodeWeight {
        node: tuples.node,
        weight: tuples.get_weight(),
        is_filtered: tuples.count_step_tuples(source_steps) == 0
            && is_filter_worthwhile(
                &PlanOverrides::default(),
                total,
                &source,
                tuples.tuple_count,
            ),
    };
    selections.iter().map(weigh_node).collect()
}

/// By what a node divides its tuples so that the newest part has `limit` winners, if the window has about `match_count`.
/// Zero if that part is too large to be worth a semi-join.
pub(super) fn plan_newest_divisor(match_count: u64, limit: u64) -> u64 {
    let divisor = match_count / NEWEST_MATCHES_PER_WINNER / limit.max(MIN_NEWEST_WINNERS);
    match divisor {
        ..MIN_NEWEST_DIVISOR => 0,
        _ => divisor.min(MAX_NEWEST_DIVISOR),
    }
}

/// The tuples that each of the other regions than the coordinator's may send with its counts. If a region's fit, it takes
/// no part in the semi-join's two rounds.
pub(super) fn plan_region_tuples(max_inline_tuples: u64, region_count: usize) -> u64 {
    match max_inline_tuples {
        0 => 0,
        _ => MAX_COORDINATOR_TUPLES
            .checked_div(region_count as u64 - 1)
            .unwrap_or(0),
    }
}

/// Sends the IDs of the `source_count` tuples of `source_steps` to the nodes where that saves more bytes than it costs.
pub(super) fn plan_semi_join(
    overrides: &PlanOverrides,
    selections: &[&NodeTuples],
    source_steps: StepMask,
    source_count: u64,
) -> Option<SemiJoinPlan> {
    let total = selections.iter().map(|tuples| tuples.tuple_count).sum();
    let list_nodes = |is_included: &dyn Fn(&NodeTuples) -> bool| -> Vec<NodeIndex> {
        let remote = selections.iter().filter(|tuples| !tuples.is_inline);
        remote
            .filter(|tuples| is_included(tuples))
            .map(|tuples| tuples.node)
            .collect()
    };
    let sources = list_nodes(&|tuples| tuples.count_step_tuples(source_steps) > 0);
    let source = Source {
        tuple_count: source_count,
        is_inline: sources.is_empty(),
    };
    let targets = list_nodes(&|tuples| {
        let other_count = tuples
            .count_step_tuples(!source_steps)
            .min(tuples.tuple_count);
        is_filter_worthwhile(overrides, total, &source, other_count)
    });
    let is_target = |tuples: &&&NodeTuples| targets.contains(&tuples.node);
    let filtered = selections.iter().filter(is_target);
    let filtered_count: u64 = filtered.map(|tuples| tuples.tuple_count).sum();
    // A coarse set saves each target half a byte per ID, and lets one in 16 more tuples pass.
    let is_coarse =
        filtered_count * ENCODED_TUPLE_BYTES / 16 < source_count / 2 * targets.len() as u64;
    (!targets.is_empty()).then(|| SemiJoinPlan {
        is_coarse,
        kind: choose_filter_kind(overrides, &source, total, targets.len()),
        source_steps,
        sources,
        targets,
    })
}

fn get_forced_filter(overrides: &PlanOverrides) -> Option<SemiJoin> {
    overrides.semi_join.filter(|&kind| kind != SemiJoin::Off)
}

/// The tuples of the steps that a semi-join would start from.
struct Source {
    tuple_count: u64,
    /// The coordinator has them all, so the filter costs no extra call.
    is_inline: bool,
}

/// Whether a node with `other_tuple_count` tuples outside the source steps should get the filter.
fn is_filter_worthwhile(
    overrides: &PlanOverrides,
    total_tuple_count: u64,
    source: &Source,
    other_tuple_count: u64,
) -> bool {
    let filter_bytes = source.tuple_count as f64 * FILTER_BYTES_PER_ID;
    let max_source_count = match other_tuple_count > MAX_SENDER_TUPLES {
        true => MAX_LONG_SOURCE_TUPLES,
        false => MAX_SOURCE_TUPLES,
    };
    match overrides.semi_join {
        Some(kind) => kind != SemiJoin::Off && other_tuple_count > 0,
        None => {
            (source.is_inline || total_tuple_count > MIN_TUPLES_FOR_SOURCE_CALL)
                && source.tuple_count <= max_source_count.min(total_tuple_count / 4)
                && (other_tuple_count * ENCODED_TUPLE_BYTES) as f64
                    >= MIN_SAVING_FACTOR * filter_bytes
        }
    }
}

/// A Bloom filter is faster to build and to probe. A sorted set is smaller and has fewer false positives.
/// The figures are the differences in `journal/design/id-filter.md`.
fn choose_filter_kind(
    overrides: &PlanOverrides,
    source: &Source,
    total_tuple_count: u64,
    target_count: usize,
) -> SemiJoin {
    const NANOS_PER_BYTE: f64 = 10.0;
    const SAVED_NANOS_PER_ID: f64 = 20.0;
    const SAVED_NANOS_PER_PROBE: f64 = 9.0;
    const EXTRA_BYTES_PER_ID: f64 = 0.3;
    const EXTRA_BYTES_PER_PROBE: f64 = 0.006 * ENCODED_TUPLE_BYTES as f64;
    let (ids, probes, targets) = (
        source.tuple_count as f64,
        total_tuple_count as f64,
        target_count as f64,
    );
    let saved_nanos = ids * SAVED_NANOS_PER_ID + probes / targets * SAVED_NANOS_PER_PROBE;
    let extra_bytes = ids * targets * EXTRA_BYTES_PER_ID + probes * EXTRA_BYTES_PER_PROBE;
    let is_bloom_faster = saved_nanos > extra_bytes * NANOS_PER_BYTE;
    get_forced_filter(overrides).unwrap_or(if is_bloom_faster {
        SemiJoin::Bloom
    } else {
        SemiJoin::SortedSet
    })
}

/// `None` makes the coordinator the only owner.
pub(super) fn plan_shuffle(
    overrides: &PlanOverrides,
    tuple_counts: &[u64],
    node_count: usize,
) -> Option<Shuffle> {
    let total: u64 = tuple_counts.iter().sum();
    let owner_count = match overrides.owner_count {
        Some(0 | 1) => return None,
        Some(count) => u64::from(count),
        None if total <= MAX_COORDINATOR_TUPLES => return None,
        None => {
            let count = total
                .div_ceil(MIN_OWNER_TUPLES)
                .min(USUAL_MAX_OWNERS)
                .max(total.div_ceil(USUAL_OWNER_TUPLES));
            let further_count = (total / FURTHER_OWNER_TUPLES)
                .min(node_count as u64 / MIN_NODES_PER_FURTHER_OWNER)
                .min(2 * MAX_PLANNED_OWNERS);
            (count.min(node_count.max(1) as u64)).min(MAX_PLANNED_OWNERS.max(further_count))
        }
    };
    let owner_count = owner_count.min(MAX_OWNERS);
    let sender_passes = tuple_counts.iter().max()?.div_ceil(MAX_SENDER_TUPLES);
    let pass_count = total
        .div_ceil(owner_count * MAX_OWNER_TUPLES)
        .max(sender_passes)
        .max(1);
    Some(Shuffle {
        owner_count: owner_count as u32,
        pass_count: pass_count as u32,
    })
}

/// Whether to link only the traces of `source_count` tuples, and not all `id_count` IDs. That sends those traces to
/// `node_count` nodes, which read their events from the log. `is_over_limit` says that a node has too many IDs.
pub(super) fn should_link_from_source(
    overrides: &PlanOverrides,
    source_count: u64,
    id_count: u64,
    node_count: usize,
    is_over_limit: bool,
) -> bool {
    let ids_per_source = (node_count as u64 / 2).max(MIN_IDS_PER_LINK_SOURCE);
    let is_cheaper = id_count > MAX_COORDINATOR_IDS && source_count <= id_count / ids_per_source;
    match overrides.semi_join {
        Some(SemiJoin::Off) => false,
        _ if is_over_limit && is_source_rare(source_count, id_count) => true,
        Some(SemiJoin::SortedSet) => source_count <= MAX_SOURCE_TUPLES,
        _ => source_count <= MAX_SOURCE_TUPLES && (is_cheaper || is_over_limit),
    }
}

/// Whether to link only the traces of `source_count` tuples if `id_count` IDs do not fit the memory that is free.
pub(super) fn is_source_rare(source_count: u64, id_count: u64) -> bool {
    source_count <= MAX_LINKED_SOURCE_TUPLES.min(id_count / 4)
}

/// `None` makes the coordinator link all `id_count` IDs.
pub(super) fn plan_link_shuffle(
    overrides: &PlanOverrides,
    id_count: u64,
    node_count: usize,
    presence: IdPresence,
) -> Option<Shuffle> {
    let min_id_count = match presence.get_linked_ranks().count_ones() {
        ..=1 => MIN_OWNER_IDS,
        _ => MIN_CHAINED_OWNER_IDS,
    };
    let owner_count = match overrides.owner_count {
        Some(count @ 2..) => u64::from(count).min(MAX_OWNERS),
        _ if id_count <= MAX_COORDINATOR_IDS => return None,
        _ => (id_count
            .div_ceil(min_id_count)
            .min(node_count.max(1) as u64))
        .min(MAX_PLANNED_OWNERS),
    };
    Some(Shuffle {
        owner_count: owner_count as u32,
        pass_count: id_count.div_ceil(owner_count * MAX_OWNER_IDS).max(1) as u32,
    })
}

/// How the owners of `id_count` IDs get their links. Without filters and offers, they pull all links.
pub(super) fn plan_link_transfer(
    overrides: &PlanOverrides,
    id_count: u64,
    feature_level: FeatureLevel,
    needs_filters: bool,
) -> LinkTransfer {
    let has_filters = match overrides.semi_join {
        Some(kind) => kind != SemiJoin::Off,
        None => needs_filters || id_count <= MAX_FILTERED_IDS,
    };
    let prefix_bits = match overrides.prefix_bits {
        _ if feature_level < OFFER_LEVEL => 0,
        Some(bits) => bits,
        None if has_filters => 0,
        None => (id_count.max(1).ilog2() + SPARE_OFFER_BITS) as u8,
    };
    LinkTransfer {
        has_filters,
        prefix_bits,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn plan(tuple_counts: &[u64], node_count: usize) -> Option<(u32, u32)> {
        let shuffle = plan_shuffle(&PlanOverrides::default(), tuple_counts, node_count)?;
        Some((shuffle.owner_count, shuffle.pass_count))
    }

    #[test]
    fn ids_whose_parents_may_have_parents_get_fewer_owners() {
        let count_owners = |primary_ranks| {
            let presence = IdPresence {
                primary_ranks,
                child_ranks: 0b110,
            };
            let shuffle = plan_link_shuffle(&PlanOverrides::default(), 1_280_000, 64, presence);
            shuffle.unwrap().owner_count
        };
        assert_eq!([0b101, 0b111].map(count_owners), [64, 20]);
    }

    #[test]
    fn owners_and_passes_follow_the_counts() {
        assert_eq!(plan(&[4_000; 30], 1_000), None);
        assert_eq!(plan(&[900_000; 8], 8), Some((8, 1)));
        assert_eq!(plan(&[10_000; 1_000], 1_000), Some((48, 1)));
        assert_eq!(plan(&[100_000; 1_000], 1_000), Some((128, 1)));
        assert_eq!(plan(&[1_000_000; 100], 100), Some((64, 2)));
        assert_eq!(plan(&[20_000_000], 1_000), Some((64, 7)));
        assert_eq!(plan(&[6_000_000], 1), Some((1, 4)));
    }

    #[test]
    fn bloom_filter_goes_to_few_nodes_and_sorted_set_to_many() {
        let choose = |tuple_count, total, target_count| {
            choose_filter_kind(
                &PlanOverrides::default(),
                &Source {
                    tuple_count,
                    is_inline: false,
                },
                total,
                target_count,
            )
        };
        assert_eq!(choose(20_000, 130_000, 2), SemiJoin::Bloom);
        assert_eq!(choose(20_000, 130_000, 30), SemiJoin::SortedSet);
        assert_eq!(choose(2_000, 5_000_000, 100), SemiJoin::SortedSet);
    }

    #[test]
    fn filter_goes_only_where_it_saves_bytes() {
        let is_worthwhile = |total, tuple_count, other| {
            is_filter_worthwhile(
                &PlanOverrides::default(),
                total,
                &Source {
                    tuple_count,
                    is_inline: false,
                },
                other,
            )
        };
        assert!(is_worthwhile(5_000_000, 2_000, 5_000));
        assert!(!is_worthwhile(5_000_000, 2_000, 100));
        assert!(!is_worthwhile(30_000, 2_000, 5_000));
        assert!(!is_worthwhile(10_000_000, 5_000_000, 5_000));
        assert!(is_worthwhile(5_300_000, 800_000, 4_500_000));
        assert!(!is_worthwhile(5_300_000, 800_000, 2_000_000));
    }
}
