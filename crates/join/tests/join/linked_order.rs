//! Linked events keep their file order in each of their traces, however many those are.

use crate::{SKEW, create_context};
use insitu_join::links::{Link, LinkGraph};
use insitu_join::{BatchWriter, Clocks, JoinRequest, join_batches};
use insitu_model::links::TupleOrigin;
use insitu_model::store::{Tuple, TupleRun, Work};
use insitu_query::Resolution;
use insitu_query::ids::{Id, IdFields, KEY_RANK};
use insitu_query::syntax::parse_pattern;
use insitu_query::time::Window;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use std::ops::ControlFlow;

const CHILD: Id = Id {
    rank: 2,
    fingerprint: 1,
};

/// One event of [`CHILD`] for each of `steps`, in runs of random lengths without free positions between them.
fn generate_runs(random: &mut StdRng, steps: &[u16]) -> Vec<TupleRun> {
    let build_tuple = |&steps: &u16| Tuple {
        fingerprint: CHILD.fingerprint,
        time: 0,
        steps,
        resolution: Resolution::Microsecond,
        origin: TupleOrigin {
            rank: CHILD.rank,
            is_same_event: false,
        },
    };
    let (mut runs, mut start) = (Vec::new(), 0);
    while start < steps.len() {
        let end = random.random_range(start + 1..=steps.len());
        runs.push(TupleRun {
            stream: 0,
            position: start as u64,
            tuples: steps[start..end].iter().map(build_tuple).collect(),
            groups: Vec::new(),
        });
        start = end;
    }
    runs.shuffle(random);
    runs
}

fn count_matches(pattern: &str, partitions: &[Vec<Vec<u8>>]) -> u64 {
    let clocks = Clocks {
        skew: SKEW,
        offsets: Vec::new(),
    };
    let pattern = parse_pattern(pattern).unwrap();
    let request = JoinRequest {
        only_certain: false,
        context: create_context(&pattern, &clocks),
        limit: 0,
        is_reversed: false,
        max_rank: i64::MAX,
        aggregate: None,
        work: &Work::default(),
    };
    let count_partition = |batches: &Vec<Vec<u8>>| {
        let batches = Vec::from_iter(batches.iter().map(|batch| (0, &batch[..])));
        let result = join_batches(&request, &batches).unwrap();
        result.get_count(true).total
    };
    partitions.iter().map(count_partition).sum()
}

#[test]
fn events_of_a_large_batch_keep_their_order() {
    for seed in 0..24 {
        let random = &mut StdRng::seed_from_u64(seed);
        let trace_count = *[3, 256, 257, 1_000, 20_000].choose(random).unwrap();
        let build_link = |_| Link {
            child: CHILD,
            parent: Id {
                rank: KEY_RANK,
                fingerprint: random.random(),
            },
            times: Window::ALL,
        };
        let mut graph = LinkGraph::default();
        graph.add_links((0..trace_count).map(build_link));
        let (first_count, last_count) = (random.random_range(2..6), random.random_range(1..4));
        let partition_count = *[1, 7].choose(random).unwrap();
        let in_order = format!("{{first}} times {first_count} then {{last}}");
        for (pattern, [first_step, last_step], expected_count) in [
            (&in_order[..], [1, 2], trace_count),
            ("{last} then {first}", [2, 1], 0),
        ] {
            let steps = [vec![first_step; first_count], vec![last_step; last_count]].concat();
            let partitions = Mutex::new(vec![Vec::new(); partition_count]);
            let emit = |partition: usize, batch| partitions.lock()[partition].push(batch);
            let writer = BatchWriter::new(partition_count, 0..partition_count, 0, &emit);
            for run in generate_runs(random, &steps) {
                _ = graph.resolve_run(&IdFields::default(), &run, |resolved| {
                    writer.push_run(resolved);
                    ControlFlow::Continue(())
                });
            }
            writer.finish();
            let count = count_matches(pattern, &partitions.into_inner());
            assert_eq!(count, expected_count, "seed {seed}: {pattern}");
        }
    }
}
