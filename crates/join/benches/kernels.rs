//! Times the join's CPU work on one core: `cargo bench -p insitu-join`.

use insitu_join::{
    BatchWriter, Clocks, IdFilter, JoinRequest, MatchContext, get_existence_steps, join_batches,
};
use insitu_model::aggregate::AggregateSpec;
use insitu_model::store::{Tuple, TupleRun, Work};
use insitu_query::syntax::parse_pattern;
use insitu_query::time::{SECOND, Window};
use insitu_query::{Micros, Resolution};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use std::hint::black_box;
use std::time::Instant;

const RUN_TUPLES: usize = 16 << 10;

/// The fastest of five runs, in nanoseconds per item, and the last result.
fn measure_kernel<T>(item_count: usize, mut run: impl FnMut() -> T) -> (f64, T) {
    let mut run_once = || {
        let start = Instant::now();
        let result = black_box(run());
        (
            start.elapsed().as_secs_f64() * 1e9 / item_count as f64,
            result,
        )
    };
    let fastest = (0..4).map(|_| run_once().0).fold(f64::MAX, f64::min);
    let (last, result) = run_once();
    (fastest.min(last), result)
}

/// One hour in which each trace has `events_per_step` events of each step, each step on its own node, 20 ms apart on average.
fn measure_join(
    pattern_text: &str,
    trace_count: usize,
    events_per_step: Micros,
    random: &mut StdRng,
) {
    let pattern = parse_pattern(pattern_text).unwrap();
    let fingerprints: Vec<u64> = (0..trace_count).map(|_| random.random()).collect();
    let mut runs = Vec::new();
    for step in 0..pattern.steps.len() as u32 {
        let tuples: Vec<Tuple> = (0..)
            .zip(&fingerprints)
            .flat_map(|trace| (0..events_per_step).map(move |_| trace))
            .map(|(index, &fingerprint)| Tuple {
                origin: Default::default(),
                fingerprint,
                time: index * 3_600_000_000 / trace_count as Micros
                    + Micros::from(step) * random.random_range(0..40_000),
                steps: 1 << step,
                resolution: Resolution::Microsecond,
            })
            .collect();
        for (position, chunk) in (0..).step_by(RUN_TUPLES).zip(tuples.chunks(RUN_TUPLES)) {
            runs.push((
                step,
                TupleRun {
                    stream: 0,
                    position,
                    tuples: chunk.to_vec().into(),
                    groups: Vec::new(),
                },
            ));
        }
    }
    let tuple_count = trace_count * pattern.steps.len() * events_per_step as usize;
    let (encode_time, batches) = measure_kernel(tuple_count, || {
        let batches = Mutex::new(Vec::new());
        for node in 0..pattern.steps.len() as u32 {
            let emit = |partition, bytes| batches.lock().push((partition, node, bytes));
            let writer = BatchWriter::new(8, 0..8, get_existence_steps(&pattern.root), &emit);
            runs.iter()
                .filter(|run| run.0 == node)
                .for_each(|(_, run)| writer.push_run(run));
            writer.finish();
        }
        batches.into_inner()
    });
    let byte_count: usize = batches.iter().map(|batch| batch.2.len()).sum();
    let mut partitions = vec![Vec::new(); 8];
    batches
        .iter()
        .for_each(|(partition, node, bytes)| partitions[*partition].push((*node, &bytes[..])));
    let clocks = Clocks {
        skew: 500_000,
        offsets: Vec::new(),
    };
    let context = MatchContext {
        pattern: &pattern,
        window: Window::ALL,
        settled_until: Micros::MAX,
        deleted_times: &[],
        has_gaps: false,
        copies: Default::default(),
        ambiguous_logs: &[],
        clocks: &clocks,
    };
    let histogram = AggregateSpec {
        step: Some(60 * SECOND),
        ..AggregateSpec::default()
    };
    let request = JoinRequest {
        only_certain: false,
        context,
        limit: 100,
        is_reversed: false,
        max_rank: Micros::MAX,
        aggregate: Some(&histogram),
        work: &Work::default(),
    };
    let join = |batches: &Vec<_>| {
        join_batches(&request, batches)
            .unwrap()
            .get_count(true)
            .total
    };
    let (join_time, match_count) =
        measure_kernel(tuple_count, || partitions.iter().map(join).sum::<u64>());
    println!(
        "{pattern_text}, {tuple_count} tuples: {:.1} B, encode {encode_time:.1} ns, join {join_time:.1} ns per tuple; {match_count} matches",
        byte_count as f64 / tuple_count as f64,
    );
}

fn measure_filter(
    name: &str,
    encode: fn(&[u64]) -> Vec<u8>,
    key_count: usize,
    random: &mut StdRng,
) {
    let keys: Vec<u64> = (0..key_count).map(|_| random.random()).collect();
    let probes: Vec<u64> = (0..1_000_000).map(|_| random.random()).collect();
    let (encode_time, bytes) = measure_kernel(key_count, || encode(&keys));
    let (decode_time, filter) = measure_kernel(key_count, || IdFilter::decode(&bytes).unwrap());
    let (probe_time, pass_count) = measure_kernel(probes.len(), || {
        probes.iter().filter(|&&key| filter.contains(key)).count()
    });
    println!(
        "{name}, {key_count} keys: {:.2} B, encode {encode_time:.1} ns, decode {decode_time:.1} ns per key; probe {probe_time:.1} ns, {:.2}% false positives",
        bytes.len() as f64 / key_count as f64,
        pass_count as f64 * 100.0 / probes.len() as f64,
    );
}

fn main() {
    let random = &mut StdRng::seed_from_u64(1);
    measure_join("{a} then {b} within 20ms", 3_600_000, 1, random);
    measure_join("{a} then {b} then {c}", 2_400_000, 1, random);
    measure_join("{a}", 5_000_000, 1, random);
    measure_join("{a} and not {b}", 3_600_000, 1, random);
    measure_join("{a} then {b}", 1_200_000, 3, random);
    for key_count in [2_000, 20_000, 1_000_000] {
        measure_filter("sorted set", IdFilter::encode_sorted_set, key_count, random);
        measure_filter("Bloom", IdFilter::encode_bloom, key_count, random);
    }
}
