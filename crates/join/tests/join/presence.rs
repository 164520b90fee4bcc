//! A join on presence sets against one on all tuples.

use crate::{SKEW, create_context};
use insitu_join::presence::{
    PresenceSpec, PresenceWriter, expand_sets, has_exact_times, unite_sets,
};
use insitu_join::{
    BatchWriter, Clocks, JoinRequest, JoinResult, MatchContext, get_existence_steps,
    get_positive_steps, join_batches,
};
use insitu_model::aggregate::AggregateSpec;
use insitu_model::links::TupleOrigin;
use insitu_model::store::{Tuple, TupleRun, Work};
use insitu_query::syntax::parse_pattern;
use insitu_query::time::{MINUTE, SECOND, Window};
use insitu_query::{Micros, Resolution};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

const NODE_COUNT: u32 = 4;
const PARTITION_COUNT: usize = 3;
const PATTERNS: [&str; 6] = [
    "{a}",
    "{a} or {b}",
    "{a} and {b}",
    "{a} and not {b}",
    "({a} then {b}) and {c}",
    "({a} times 2) and not ({b} and not {c})",
];

/// Each node's runs. A trace has events for up to `trace_length`, at multiples of `time_step`.
fn generate_runs(random: &mut StdRng, step_count: usize) -> Vec<Vec<TupleRun>> {
    let trace_length = *[SECOND, 20 * SECOND, 10 * MINUTE].choose(random).unwrap();
    let time_step = *[1, SECOND].choose(random).unwrap();
    let mut tuples = vec![Vec::new(); NODE_COUNT as usize];
    for _ in 0..3_000 {
        let fingerprint = random.random();
        let start = random.random_range(-MINUTE..9 * MINUTE);
        let rank = *[0, 0, 0, 1, 2].choose(random).unwrap();
        for _ in 0..random.random_range(1..7) {
            tuples[random.random_range(0..NODE_COUNT as usize)].push(Tuple {
                fingerprint,
                time: (start + random.random_range(0..trace_length)) / time_step * time_step,
                steps: random.random_range(1..1 << step_count),
                resolution: Resolution::Microsecond,
                origin: TupleOrigin {
                    rank,
                    is_same_event: false,
                },
            });
        }
    }
    let split_runs = |mut tuples: Vec<Tuple>| {
        tuples.sort_by_key(|tuple| tuple.time);
        let runs = (0..).step_by(300).zip(tuples.chunks(300));
        Vec::from_iter(runs.map(|(position, tuples)| TupleRun {
            position,
            tuples: tuples.to_vec().into(),
            ..TupleRun::default()
        }))
    };
    tuples.into_iter().map(split_runs).collect()
}

/// The result of all partitions, in two passes. Two relays unite the sets. Also returns the bytes into the owners.
fn join_runs(request: &JoinRequest<'_>, runs: &[Vec<TupleRun>], steps: u16) -> (JoinResult, usize) {
    let context = request.context;
    let spec = PresenceSpec {
        steps,
        positive_steps: get_positive_steps(context.pattern),
        since: context.window.since,
        settled_until: context.settled_until,
        aggregate: request.aggregate,
    };
    let batches = Mutex::new(vec![Vec::new(); PARTITION_COUNT]);
    let sets = Mutex::new(vec![[Vec::new(), Vec::new()]; PARTITION_COUNT]);
    for (node, runs) in (0..NODE_COUNT).zip(runs) {
        for partitions in [0..2, 2..PARTITION_COUNT] {
            let add_batch = |index: usize, batch| batches.lock()[index].push((node, batch));
            let batch_writer = BatchWriter::new(PARTITION_COUNT, partitions, 0, &add_batch);
            let writer = PresenceWriter::new(spec, batch_writer, 0);
            runs.iter().rev().for_each(|run| writer.push_run(run));
            writer.finish(|index, set| sets.lock()[index][node as usize % 2].push(set));
        }
    }
    let mut result = JoinResult::default();
    let mut byte_count = 0;
    for (index, (mut batches, sets)) in
        (batches.into_inner().into_iter().zip(sets.into_inner())).enumerate()
    {
        let unite = |sets: &Vec<Vec<u8>>| unite_sets(sets.iter().map(Vec::as_slice)).unwrap();
        let sets = Vec::from_iter(sets.iter().flat_map(unite));
        byte_count += (sets.iter().chain(batches.iter().map(|batch| &batch.1)))
            .map(Vec::len)
            .sum::<usize>();
        let expanded = expand_sets(sets.iter().map(Vec::as_slice), index, PARTITION_COUNT).unwrap();
        batches.extend(expanded.batches.into_iter().map(|batch| (0, batch)));
        let batches = Vec::from_iter(batches.iter().map(|(node, batch)| (*node, &batch[..])));
        let partition_result = JoinResult {
            inexact_times: expanded.inexact_times,
            ..join_batches(request, &batches).unwrap()
        };
        result.merge(partition_result, request.limit);
    }
    (result, byte_count)
}

#[test]
fn counts_are_always_exact_and_times_whenever_that_is_claimed() {
    let mut exact_counts = [0; 2];
    for seed in 0..120 {
        let random = &mut StdRng::seed_from_u64(seed);
        let pattern = parse_pattern(PATTERNS[seed as usize % PATTERNS.len()]).unwrap();
        let runs = generate_runs(random, pattern.steps.len());
        let clocks = Clocks {
            skew: SKEW,
            offsets: Vec::new(),
        };
        let aggregate = AggregateSpec {
            step: Some(4 * MINUTE),
            ..AggregateSpec::default()
        };
        let request = JoinRequest {
            context: MatchContext {
                window: Window {
                    since: *[0, Micros::MIN].choose(random).unwrap(),
                    until: Micros::MAX,
                },
                settled_until: random.random_range(-MINUTE..20 * MINUTE) / SECOND * SECOND,
                ..create_context(&pattern, &clocks)
            },
            limit: *[0, 5, 100, 600].choose(random).unwrap(),
            is_reversed: false,
            max_rank: Micros::MAX,
            aggregate: random.random_bool(0.5).then_some(&aggregate),
            only_certain: random.random_bool(0.2),
            work: &Work::default(),
        };
        let (expected, all_bytes) = join_runs(&request, &runs, 0);
        let (mut result, bytes) = join_runs(&request, &runs, get_existence_steps(&pattern.root));
        assert_eq!(result.match_counts, expected.match_counts, "seed {seed}");
        assert!(
            pattern.steps.len() > 1 || bytes * 5 < all_bytes * 4,
            "{bytes} of {all_bytes}"
        );
        let is_exact = has_exact_times(&result, request.limit);
        exact_counts[usize::from(is_exact)] += 1;
        result.inexact_times = None;
        assert!(!is_exact || result == expected, "seed {seed}");
    }
    assert!(
        exact_counts.iter().all(|&count| count >= 10),
        "{exact_counts:?}"
    );
}

#[test]
fn malformed_sets_are_rejected() {
    for bytes in [
        &[][..],
        &[1, 0, 0, 0, 2],
        &[1, 0, 0, 0, 2, 255, 255, 255, 127, 0, 9],
    ] {
        assert!(unite_sets([bytes].into_iter()).is_err());
    }
}
