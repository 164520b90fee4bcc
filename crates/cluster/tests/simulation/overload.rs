//! A fleet that is offered more queries than it can answer keeps its throughput.

use crate::fleet::*;
use crate::network::SlowHost;
use crate::revisions::with_revisions;
use futures::future::join_all;
use insitu_model::record::{Record, Status};
use insitu_query::time::SECOND;
use std::time::Duration;
use tokio::time::{Instant, sleep};

const NODE_COUNT: usize = 70;
const COORDINATORS: [usize; 3] = [0, 25, 50];
const LOAD_SECONDS: u32 = 6;
/// What each host takes for a message.
const MESSAGE_DURATION: Duration = Duration::from_micros(1_500);

/// The complete results that arrive while `query_rate` queries a second are offered.
async fn count_complete_results(query_rate: u32) -> usize {
    let fleet = &Fleet::start(1, NODE_COUNT, 50).await;
    for node in 0..NODE_COUNT {
        let host = SlowHost::new(MESSAGE_DURATION);
        fleet.switch.state.lock().slow_hosts.insert(node, host);
    }
    let mut request = with_revisions(build_traces_request(FLAGSHIP));
    request.options.timeout = 10 * SECOND;
    let end = Instant::now() + Duration::from_secs(LOAD_SECONDS.into());
    let queries = (0..query_rate * LOAD_SECONDS).map(async |index| {
        sleep(Duration::from_secs(1) * index / query_rate).await;
        let coordinator = COORDINATORS[index as usize % COORDINATORS.len()];
        let client = fleet.create_client(&format!("user-{}", index % 20), [coordinator]);
        let mut response = client.run(request.clone());
        while let Ok(Ok(Some(record))) = tokio::time::timeout_at(end, response.next_record()).await
        {
            if let Record::Summary(summary) = record
                && summary.is_final
            {
                return summary.status == Status::Complete;
            }
        }
        false
    });
    (join_all(queries).await.into_iter())
        .filter(|&is_complete| is_complete)
        .count()
}

#[test]
#[should_panic(expected = "overload costs throughput")]
fn known_issue_1427_overload_keeps_the_throughput_of_a_lower_rate() {
    let usual_count = simulate(count_complete_results(3));
    assert!(usual_count >= 15, "{usual_count} results without overload");
    let overload_count = simulate(count_complete_results(13));
    assert!(
        overload_count >= usual_count * 9 / 10,
        "overload costs throughput: {overload_count} results instead of {usual_count}"
    );
}
