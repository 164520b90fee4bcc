//! The further requests of an evaluation that vary the window of its count.

use super::observation::{
    Counts, Observation, build_request, count_matches, derive_request, run_request,
};
use insitu_client::Client;
use insitu_client::saved_queries::SavedQuery;
use insitu_model::aggregate::AggregateSpec;
use insitu_model::record::{Record, Summary};
use insitu_model::request::{Operation, Request};
use insitu_query::Micros;
use insitu_query::time::{DAY, SECOND, Window, get_current_time};

/// A smaller difference between the clocks of the server and the coordinator is ignored.
const MAX_CLOCK_LEAD: Micros = 5 * SECOND;
/// Of a count that a delay or a new deletion has made useless.
const MAX_ATTEMPT_COUNT: usize = 3;

/// Whether a negated event precedes a match of `request` by more than `observation.reach`. Once the node with the
/// negated events is terminated, nothing shows that, so every evaluation tests it.
pub(super) async fn has_early_negation(
    client: &Client,
    request: &Request,
    observation: &Observation,
) -> bool {
    let count_total = async |margin: Micros, until: Micros| {
        let mut request = request.clone();
        (request.options.margin, request.window.until) = (margin, until);
        let summary = run_request(client, &request, drop).await.ok()?;
        Some(summary.count.total)
    };
    let (margin, reach) = (request.options.margin, observation.reach);
    if reach >= margin || count_total(reach, request.window.until).await <= Some(observation.total)
    {
        return false;
    }
    // The short margin also lacks the events after the window. There are none after `now`.
    for _ in 0..MAX_ATTEMPT_COUNT {
        let now = get_current_time();
        let first_total = count_total(margin, now).await;
        // A slower count may also have seen events that follow the short margin.
        if first_total.is_some() && get_current_time() - now <= reach.max(SECOND) {
            let short_total = count_total(reach, now).await;
            // A request that finishes between two counts lowers the second, and a late line or a failure raises it.
            return short_total > first_total && short_total > count_total(margin, now).await;
        }
    }
    false
}

/// The counts of a pattern's groups without the running requests, which may still change their group. Unless
/// `includes_deleted_time`, also without the matches that may have lost an event in a deleted log.
pub(super) async fn count_settled_matches(
    client: &Client,
    request: &Request,
    observation: &mut Observation,
    now: Micros,
    includes_deleted_time: bool,
) -> Result<Counts, String> {
    let Window { since, until } = request.window;
    let until = until.min(now);
    // A group is known by the time that its matches leave the window.
    let delay = (until.saturating_sub(now.saturating_sub(request.options.settle)))
        .clamp(0, until.saturating_sub(since).max(0));
    let mut request = request.clone();
    request.window = Window {
        since: since.saturating_sub(delay),
        until: until - delay,
    };
    for _ in 0..MAX_ATTEMPT_COUNT {
        if let Some(end) = observation.deletion_end.filter(|_| !includes_deleted_time) {
            request.window.since =
                (request.window.since).max(end.saturating_add(observation.reach));
        }
        if request.window.since >= request.window.until {
            break;
        }
        let known_end = observation.deletion_end;
        let (counts, summary) = count_matches(client, &request).await?;
        observation.add_caveats(&summary);
        if includes_deleted_time || observation.deletion_end == known_end {
            return Ok(counts);
        }
    }
    Ok(Counts::new())
}

/// The latest time up to which a node has searched.
fn find_searched_end(summary: &Summary) -> Option<Micros> {
    let ranges = summary.coverage.nodes.iter().flat_map(|node| &node.ranges);
    ranges.map(|range| range.until).max()
}

/// If the coordinator's clock is behind the server's `now`, either may be right. Returns the difference, and the counts
/// by the coordinator's clock. `summary` is that of `request`.
pub(super) async fn count_by_coordinator_clock(
    client: &Client,
    query: &SavedQuery,
    request: &Request,
    summary: &Summary,
    now: Micros,
) -> Result<Option<(Micros, Counts)>, String> {
    let is_early = |time: &Micros| *time < now - MAX_CLOCK_LEAD;
    // The ranges of a window with an end do not show that all of it is in the coordinator's future.
    let may_be_behind = match request.window.until {
        Micros::MAX => find_searched_end(summary).as_ref().is_some_and(is_early),
        until => {
            let end = find_searched_end(summary);
            summary.count.total == 0 || end.is_some_and(|end| end < until && is_early(&end))
        }
    };
    if !may_be_behind {
        return Ok(None);
    }
    let operation = Operation::Stats {
        filter: "path:/dev/null".to_owned(),
        aggregate: AggregateSpec::default(),
    };
    let window = Window {
        since: now - 365 * DAY,
        until: Micros::MAX,
    };
    let probe = run_request(client, &derive_request(request, operation, window), drop).await;
    let Some(time) = probe
        .ok()
        .as_ref()
        .and_then(find_searched_end)
        .filter(is_early)
    else {
        return Ok(None);
    };
    let (counts, _) = count_matches(client, &build_request(client, query, time)?.0).await?;
    Ok(Some((now - time, counts)))
}

/// The time of the newest line of the filter of `request` from `since` on.
pub(super) async fn find_newest_line(
    client: &Client,
    request: &Request,
    since: Micros,
) -> Option<Micros> {
    let Operation::Stats { filter, .. } = &request.operation else {
        return None;
    };
    let operation = Operation::Search {
        filter: filter.clone(),
        context: 0,
    };
    let mut request = derive_request(
        request,
        operation,
        Window {
            since,
            ..request.window
        },
    );
    request.options.limit = Some(1);
    let mut newest_time = None;
    let add_line = |record| {
        if let Record::Line(line) = record {
            newest_time = newest_time.max(Some(line.key.time));
        }
    };
    run_request(client, &request, add_line).await.ok()?;
    newest_time
}
