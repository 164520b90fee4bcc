//! Joins the selected tuples, on the coordinator or on owners.

use super::selections::{Selections, select_again};
use super::span_matches::{OverBudget, join_with_spans};
use crate::engine::owners::ManifestChanged;
use crate::engine::pass::{PROGRESS_PERIOD, Pass};
use crate::engine::plan::{Decision, Shuffle};
use crate::engine::planner::plan_shuffle;
use crate::engine::presence::{PresenceCase, choose_prefix_bits, choose_presence_steps};
use crate::leaf::{ENCODED_TUPLE_BYTES, Presence, Senders};
use crate::operators::join_partition::{
    Join, JoinPartition, MAX_TIED_WINNERS, get_join_memory, join_batches,
};
use crate::operators::read_partition::{ReadPartition, SelectedTuples};
use crate::operators::read_tuples::ReadTuples;
use crate::operators::select_tuples::NodeTuples;
use crate::round_timing::RoundTimer;
use insitu_join::Clocks;
use insitu_join::presence::has_exact_times;
use insitu_join::{JoinResult, Winner};
use insitu_memory::{Purpose, Reservation};
use insitu_model::coverage::{GapReason, Round};
use insitu_model::graph::Edges;
use insitu_protocol::runtime::{run_until, run_with};
use insitu_protocol::timelines::Matcher;
use insitu_protocol::{Frame, FrameKind, NodeIndex};
use insitu_query::Micros;
use insitu_query::pattern::{Pattern, StepMask};
use insitu_query::time::Window;
use tokio::time::sleep;

/// The winners that all owners together return from one join. An export joins again for each such page.
const WINNERS_PER_JOIN: u64 = 200_000;

/// The result of one join. Only the winners down to `min_rank` are all known.
#[derive(Default)]
pub(super) struct JoinPage {
    pub result: JoinResult,
    pub min_rank: Option<Micros>,
    pub has_failed_partition: bool,
    /// An outline has another reading that may change the count.
    pub is_inexact: bool,
    /// For `insitu graph`.
    pub edges: Edges,
    /// See [`insitu_join::outlines::OutlineResults::unknown_parent_count`].
    pub unknown_parent_count: u64,
    /// For the winners, if they are more than those of one join.
    pub _reservation: Option<Reservation>,
}

/// The winners of one join, without those of earlier pages.
#[derive(Clone, Copy)]
struct PageBounds {
    /// For each partition.
    limit: u64,
    max_rank: Micros,
}

impl JoinPage {
    fn add_partition(&mut self, result: JoinResult, limit: u64) {
        if result.winners.len() as u64 >= limit {
            let last_rank = result.winners.last().map(Winner::get_rank);
            self.min_rank = self.min_rank.max(last_rank);
        }
        self.result.merge(result, usize::MAX);
        self.result
            .winners
            .retain(|winner| Some(winner.get_rank()) >= self.min_rank);
    }
}

/// The first page of the matches of `selections`, which are selected again if their links have changed meanwhile.
pub(super) async fn join_selections(
    pass: &mut Pass<'_>,
    pattern: &Pattern,
    mut selections: Selections,
) -> (Selections, JoinPage) {
    loop {
        let page = match pass.session.leaf.statement.outlines.covers_all_matches() {
            true => join_with_spans(pass, &mut selections).await,
            false => Ok(join_tuples(pass, &mut selections, Micros::MAX).await),
        };
        let page = match page {
            Ok(page) => page,
            Err(over_budget) => {
                let OverBudget { since, max_count } = over_budget;
                pass.manifest.move_since(since);
                pass.truncate(format!(
                    "the query needs the spans of over {max_count} traces, so only the end of the window is searched"
                ));
                selections = select_again(pass, pattern, since).await;
                continue;
            }
        };
        // A node that has left the manifest takes its pairs with it.
        if page.has_failed_partition
            || (selections.links.sources.iter()).all(|&node| pass.manifest.is_counted(node))
        {
            return (selections, page);
        }
        selections = select_again(pass, pattern, selections.key.since).await;
    }
}

/// The number of matches of `selections`, or `None` if a partition has failed.
pub(super) async fn count_matches(pass: &mut Pass<'_>, selections: &mut Selections) -> Option<u64> {
    if !pass.session.leaf.statement.outlines.tests_spans {
        return count_candidates(pass, selections).await;
    }
    let page = join_with_spans(pass, selections).await.ok()?;
    (pass.summary.truncation.is_none()).then(|| page.result.match_counts.iter().sum())
}

/// Like [`count_matches`], but takes each test of spans as possible.
pub(super) async fn count_candidates(
    pass: &mut Pass<'_>,
    selections: &mut Selections,
) -> Option<u64> {
    let page = join_page(pass, selections, Micros::MIN, Some(0)).await;
    (!page.has_failed_partition).then(|| page.result.match_counts.iter().sum())
}

/// The matches up to `max_rank`, and the count of all.
pub(super) async fn join_tuples(
    pass: &mut Pass<'_>,
    selections: &mut Selections,
    max_rank: Micros,
) -> JoinPage {
    // A comparison and an export need the times of all matches, and a later page those of older ones.
    let options = &pass.request.options;
    let winner_count = (options.limit)
        .filter(|_| !needs_all_winners(pass) && !options.is_reversed && max_rank == Micros::MAX);
    let page = join_page(pass, selections, max_rank, winner_count).await;
    match has_exact_times(&page.result, winner_count.unwrap_or(0) as usize) {
        true => page,
        false => join_page(pass, selections, max_rank, None).await,
    }
}

/// A comparison samples from all matches, and its limit counts rows. Outlines decide which candidates are listed.
fn needs_all_winners(pass: &Pass<'_>) -> bool {
    pass.request.options.analysis.is_some()
        || pass.session.leaf.statement.outlines.covers_all_matches()
}

/// `winner_count` is [`PresenceCase::winner_count`].
async fn join_page(
    pass: &mut Pass<'_>,
    selections: &mut Selections,
    max_rank: Micros,
    winner_count: Option<u64>,
) -> JoinPage {
    let (results, bounds) = loop {
        selections.retain_counted(&pass.manifest);
        if selections.by_node.is_empty() {
            return JoinPage::default();
        }
        let weights = Vec::from_iter(selections.by_node.values().map(NodeTuples::get_weight));
        let node_count = pass.manifest.list_live_nodes().len();
        let shuffle = plan_shuffle(&pass.request.options.plan, &weights, node_count);
        pass.summary.decisions.retain(|decision| {
            !matches!(decision, Decision::Join(_) | Decision::PresenceSets { .. })
        });
        pass.summary.decisions.push(Decision::Join(shuffle));
        let partition_count = shuffle.map_or(1, |shuffle| shuffle.owner_count * shuffle.pass_count);
        let max_limit =
            WINNERS_PER_JOIN.div_ceil(u64::from(partition_count) * pass.get_page_divisor() as u64);
        let bounds = PageBounds {
            limit: match needs_all_winners(pass) {
                true => max_limit,
                // A resumed query also lists the matches that precede its cursor.
                false => pass
                    .request
                    .options
                    .limit
                    .unwrap_or(u64::MAX)
                    .min(max_limit),
            },
            max_rank,
        };
        let Some(shuffle) = shuffle else {
            break (
                vec![join_on_coordinator(pass, selections, bounds).await],
                bounds,
            );
        };
        let pattern = pass.session.leaf.statement.get_pattern();
        let undecided_nodes = pattern.map_or(Vec::new(), |pattern| {
            selections.list_undecided_nodes(pattern)
        });
        // An owner of an earlier release would be certain of every candidate trace.
        if pass.manifest.get_feature_level() < insitu_protocol::CANDIDATE_LEVEL
            && !undecided_nodes.is_empty()
        {
            for node in undecided_nodes {
                pass.manifest.remove_node(node, GapReason::Version);
                selections.by_node.remove(&node);
            }
            pass.summary.notices.push(
                "a join of this size with undecided IDs needs feature level 3; upgrade all agents"
                    .into(),
            );
            continue;
        }
        // A later page must have the matches that the first has counted.
        let may_skip_lost_nodes = max_rank == Micros::MAX && pass.tolerate_repeated_losses();
        let mut presence =
            match undecided_nodes.is_empty() && pass.manifest.list_ambiguous_logs().is_empty() {
                true => plan_presence(pass, selections, shuffle, winner_count),
                false => None,
            };
        // The suffixes of a lost sender's prefixes would be missing.
        if let Some(presence) = presence.as_mut().filter(|_| may_skip_lost_nodes) {
            presence.prefix_bits = 0;
        }
        (pass.summary.decisions).extend(
            presence.map(|Presence { prefix_bits, .. }| Decision::PresenceSets { prefix_bits }),
        );
        if let Ok(results) = join_on_owners(
            pass,
            selections,
            bounds,
            shuffle,
            presence,
            may_skip_lost_nodes,
        )
        .await
        {
            break (results, bounds);
        }
    };
    let mut page = JoinPage::default();
    for result in results {
        match result {
            Ok(result) => {
                // The tuples of a presence set all get one time. A page that needs theirs is joined again.
                let is_inexact = (result.inexact_times.zip(result.winners.last()))
                    .is_some_and(|(times, last)| times.contains(last.match_time));
                if result.winners.len() >= bounds.limit as usize + MAX_TIED_WINNERS && !is_inexact {
                    pass.truncate("too many traces have the same match time to list them all");
                }
                page.add_partition(result, bounds.limit);
            }
            Err(reason) => {
                // The other partitions are a hash sample, which is the answer for no node and no range.
                // A later page only ends the result, whose count and earlier pages stand.
                let is_later_page = !matches!(max_rank, Micros::MIN | Micros::MAX);
                for &node in selections.by_node.keys().filter(|_| !is_later_page) {
                    pass.manifest.remove_node(node, reason);
                }
                selections.retain_counted(&pass.manifest);
                pass.truncate_for(reason);
                return JoinPage {
                    has_failed_partition: true,
                    ..JoinPage::default()
                };
            }
        }
    }
    page
}

/// `None` if no step travels as presence sets.
fn plan_presence(
    pass: &Pass<'_>,
    selections: &Selections,
    shuffle: Shuffle,
    winner_count: Option<u64>,
) -> Option<Presence> {
    // Sets take twice the CPU of batches, which pays only where tuples cross the network twice or leave their region.
    let topology = pass.session.get_topology();
    let is_direct = pass.request.options.plan.direct_shuffle;
    if !topology.has_relays(pass.session.own_node, is_direct) && topology.get_region_count() == 1 {
        return None;
    }
    let statement = &pass.session.leaf.statement;
    let pattern = statement
        .get_pattern()
        .filter(|_| statement.facts.is_empty())?;
    let until = (pass.request.window.until).min(pass.session.start.parameters.started);
    let length = until.saturating_sub(
        selections
            .key
            .since
            .max(pass.manifest.get_oldest_log_time()),
    );
    let step = pass
        .request
        .operation
        .get_aggregate()
        .and_then(|spec| spec.step);
    let estimate = pass.context.early_revisions.lock().estimate;
    // Whether an absence or an unpaired request is certain then depends on each tuple's node and time, which a set lacks.
    let needs_times = !pass.manifest.list_deleted_times().is_empty()
        || (pattern.steps.iter().any(|step| step.is_negated)
            && (build_matcher(pass, selections.key.since, None).clocks).has_lagging_clock());
    let case = PresenceCase {
        shuffle,
        tuple_count: selections.count_tuples(),
        sender_count: selections.by_node.len() as u64,
        bucket_count: step.map_or(1, |step| (length / step.max(1)).unsigned_abs()),
        winner_count: winner_count.filter(|_| !needs_times),
        estimated_match_count: (estimate.filter(|_| !pass.manifest.is_narrowed()))
            .map(|estimate| estimate.low),
    };
    // A gateway unites the sets of a whole region, which saves more.
    let prefix_bits = match pass.request.options.plan.prefix_bits {
        _ if pass.manifest.get_feature_level() < insitu_protocol::BUNDLE_LEVEL => 0,
        Some(bits) => bits,
        None if topology.get_region_count() > 1 => 0,
        None => choose_prefix_bits(pattern, &case),
    };
    let steps = choose_presence_steps(pattern, &case);
    (steps != 0).then(|| Presence {
        steps,
        settled_until: get_settled_until(pass),
        prefix_bits,
    })
}

fn get_settled_until(pass: &Pass<'_>) -> Micros {
    let first_start = pass.session.start.parameters.get_first_start();
    first_start.saturating_sub(pass.request.options.settle)
}

fn build_join(pass: &Pass<'_>, selections: &Selections, bounds: PageBounds) -> Join {
    let nodes = Vec::from_iter(selections.by_node.keys().copied());
    Join {
        matcher: build_matcher(pass, selections.key.since, Some(&nodes)),
        limit: bounds.limit,
        max_match_time: bounds.max_rank,
    }
}

/// The `limit` winners among the inline and the newest tuples of `selections`. `None` if the join would have to wait for memory.
pub(super) async fn join_newest_tuples(
    pass: &mut Pass<'_>,
    selections: &Selections,
    limit: u64,
) -> Option<Vec<Winner>> {
    let mut batches = selections.batches.clone();
    for tuples in selections.by_node.values() {
        let newest = tuples.newest.iter().flat_map(|newest| &newest.batches);
        batches.extend(newest.map(|it| Frame::new(tuples.node, FrameKind::Binary, it.clone())));
    }
    let byte_count = batches.iter().map(|batch| batch.bytes.len() as u64).sum();
    let budget = pass.session.resources.get_budget(Purpose::Join);
    let _reservation = budget.try_reserve(get_join_memory(byte_count))?;
    let bounds = PageBounds {
        limit,
        max_rank: Micros::MAX,
    };
    let mut join = build_join(pass, selections, bounds);
    (join.matcher.copy_free_nodes, join.matcher.logs_with_copies) = selections.list_copy_evidence();
    Some(
        join_batches(pass.session, join, batches)
            .await
            .ok()?
            .winners,
    )
}

async fn join_on_coordinator(
    pass: &mut Pass<'_>,
    selections: &mut Selections,
    bounds: PageBounds,
) -> Result<JoinResult, GapReason> {
    let memory = get_join_memory(selections.sum_weights() * ENCODED_TUPLE_BYTES);
    let _reservation = pass.reserve_memory(memory).await?;
    let remote = selections
        .by_node
        .values()
        .filter(|tuples| !tuples.is_inline);
    let senders = selections.list_keys(&Vec::from_iter(remote.map(|tuples| tuples.node)));
    let mut batches = pass
        .gather(
            ReadTuples {
                steps: StepMask::MAX,
            },
            senders,
        )
        .await
        .frames;
    selections.retain_counted(&pass.manifest);
    batches.extend(selections.batches.iter().cloned());
    let timer = RoundTimer::start(pass.session, Round::Join);
    let join = pass.join_once(build_join(pass, selections, bounds), batches);
    // The client interrupts an export without progress. A join waits for nothing, and its work for each trace has a limit.
    let report_progress = async {
        loop {
            sleep(PROGRESS_PERIOD).await;
            (pass.context).report_progress(
                Round::Join,
                selections.by_node.len(),
                std::iter::once(pass.session.own_node)
                    .filter(|&node| (node as usize) < pass.session.get_nodes().len()),
            );
        }
    };
    let join = run_with(join, report_progress);
    let result = run_until(join, pass.context.wait_until_overdue()).await;
    pass.calls
        .usage
        .add_elapsed(Round::Join, timer.finish(pass.session));
    result.unwrap_or(Err(GapReason::Deadline))
}

/// Returns the result of each partition. The first has the aggregate of all.
async fn join_on_owners(
    pass: &mut Pass<'_>,
    selections: &Selections,
    bounds: PageBounds,
    shuffle: Shuffle,
    presence: Option<Presence>,
    may_skip_lost_nodes: bool,
) -> Result<Vec<Result<JoinResult, GapReason>>, ManifestChanged> {
    let mut senders = pass.build_senders(selections.by_node.values().map(|tuples| {
        let selected = SelectedTuples {
            key: tuples.key,
            tuple_count: tuples.tuple_count,
        };
        (tuples.node, selected)
    }));
    senders.may_skip_lost_nodes = may_skip_lost_nodes;
    let join = build_join(pass, selections, bounds);
    let count = shuffle.pass_count * shuffle.owner_count;
    let expected_bytes = selections.sum_weights() * ENCODED_TUPLE_BYTES / u64::from(count);
    let placement = pass.place_idle_owners(shuffle.owner_count, Some(expected_bytes), &senders);
    let build_operator = |index, senders: &Senders| JoinPartition {
        partition: ReadPartition {
            index,
            count,
            count_per_pass: shuffle.owner_count,
            bundle_size: placement.bundle_size,
            further_count: 0,
            needs_whole_sets: false,
            presence,
        },
        senders: senders.clone(),
        expected_bytes,
        join: join.clone(),
    };
    let mut results: Vec<Result<JoinResult, GapReason>> = Vec::new();
    for first_index in (0..count).step_by(shuffle.owner_count as usize) {
        if first_index > 0 && !pass.may_start_page() {
            results.push(Err(GapReason::Deadline));
            break;
        }
        let operators: Vec<JoinPartition> = (first_index..first_index + shuffle.owner_count)
            .map(|index| build_operator(index, &senders))
            .collect();
        for mut result in pass
            .gather_from_owners(operators, &senders, &placement)
            .await?
        {
            // Each aggregate may take megabytes, so only one is kept.
            if let (Some(Ok(first)), Ok(result)) = (results.first_mut(), &mut result) {
                first.aggregate.merge(std::mem::take(&mut result.aggregate));
            }
            results.push(result);
        }
        (senders.targets).retain(|target| pass.manifest.is_live(target.node));
        if results.iter().any(Result::is_err) {
            break;
        }
    }
    Ok(results)
}

/// The matcher of the manifest as it is now, with the clocks of `nodes`, or else of all.
pub(super) fn build_matcher(
    pass: &Pass<'_>,
    since: Micros,
    nodes: Option<&[NodeIndex]>,
) -> Matcher {
    let options = &pass.request.options;
    Matcher {
        window: Window {
            since,
            until: pass.request.window.until,
        },
        settled_until: get_settled_until(pass),
        has_gaps: pass.manifest.has_tuple_gaps(),
        deleted_times: pass.manifest.list_deleted_times(),
        copy_free_nodes: pass.copy_free_nodes.clone(),
        logs_with_copies: pass.logs_with_copies.clone(),
        ambiguous_logs: pass.manifest.list_ambiguous_logs(),
        clocks: Clocks {
            skew: options
                .clock_skew
                .unwrap_or(pass.session.resources.config.clock_skew),
            offsets: pass.manifest.list_clock_offsets(nodes),
        },
    }
}
