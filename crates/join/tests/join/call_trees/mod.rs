//! Timelines of generated requests against their truth: what is certain is true, and what is true is possible.

mod generator;

use generator::{Request, SpanIds};
use insitu_model::record::Line;
use insitu_model::timeline::stitch_timeline;
use insitu_query::time::MILLISECOND;

const REQUEST_COUNT: u64 = 20_000;

#[test]
fn true_first_error_is_a_candidate() {
    let mut decided_count = 0;
    for seed in 0..REQUEST_COUNT {
        let request = Request::generate(seed);
        let clocks = request.get_clocks();
        let get_clock = |node: &str, time| clocks.get_node_clock(node.parse().ok(), time);
        let (lines, _) = stitch_timeline(request.list_lines(), &get_clock);
        let is_candidate =
            |line: &&Line| line.placement.is_first_error || line.placement.may_be_first_error;
        let candidates = lines.iter().filter(is_candidate);
        let candidates = Vec::from_iter(candidates.map(|line| line.stream as usize));
        let spans = &request.spans;
        let failed = Vec::from_iter((0..spans.len()).filter(|span| spans[*span].fails));
        let origin = *failed.iter().min_by_key(|it| spans[**it].end).unwrap();
        let is_tied = |span: &usize| spans[*span].end == spans[origin].end;
        assert!(
            candidates.iter().any(is_tied),
            "seed {seed}: {candidates:?} lack {origin} in {request:?}"
        );
        let min_distance = if request.is_measured {
            MILLISECOND
        } else {
            2 * crate::SKEW
        };
        let is_separated = |span: &usize| {
            request.list_ancestors(origin).any(|it| it == *span)
                || spans[*span].end > spans[origin].end + min_distance
        };
        if request.ids == SpanIds::WithParents
            && request.is_precise()
            && failed.iter().all(is_separated)
            && !spans.iter().any(|span| span.recovers)
        {
            assert_eq!(candidates, [origin], "seed {seed}: {request:?}");
        }
        decided_count += u64::from(candidates.len() == 1);
    }
    assert!(decided_count > REQUEST_COUNT / 2, "{decided_count}");
}
