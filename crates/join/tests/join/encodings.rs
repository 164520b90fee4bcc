use crate::{SKEW, create_context};
use insitu_join::{
    BatchWriter, Clocks, IdFilter, JoinRequest, JoinResult, TraceEvent, Winner, find_match,
    get_existence_steps, join_batches, join_passes, read_fingerprints,
};
use insitu_model::aggregate::{Aggregate, AggregateSpec, GroupBy};
use insitu_model::links::TupleOrigin;
use insitu_model::run_tuples::{RunTuples, SharedTuples};
use insitu_model::store::{Tuple, TupleRun, Work};
use insitu_query::Resolution;
use insitu_query::syntax::parse_pattern;
use insitu_query::time::SECOND;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::AtomicUsize;

fn generate_runs(
    random: &mut StdRng,
    trace_count: usize,
    run_count: u64,
    step_count: usize,
) -> Vec<(u32, TupleRun)> {
    let fingerprints: Vec<u64> = (0..trace_count).map(|_| random.random()).collect();
    let generate_run = |index: u64| {
        let (node, stream) = (random.random_range(0..3), random.random_range(0..2));
        let max_length = *[10, 1_000, 2_000].choose(random).unwrap();
        // The times of the last kind leave no room for the other fields in a record.
        let time_step = *[SECOND / 4, SECOND / 4, 333_333, (1 << 55) + 1]
            .choose(random)
            .unwrap();
        let tuples = (0..random.random_range(0..max_length)).map(|_| Tuple {
            fingerprint: *fingerprints.choose(random).unwrap(),
            time: random.random_range(-20..20) * time_step,
            steps: match random.random_bool(0.8) {
                true => 1 << random.random_range(0..step_count),
                false => random.random_range(1..1 << step_count),
            },
            resolution: if random.random_bool(0.1) {
                Resolution::Second
            } else {
                Resolution::Microsecond
            },
            origin: TupleOrigin::default(),
        });
        (
            node,
            TupleRun {
                stream,
                position: index << 20,
                tuples: tuples.collect(),
                groups: Vec::new(),
            },
        )
    };
    let mut runs = Vec::from_iter((0..run_count).map(generate_run));
    for (_, run) in runs.iter_mut().step_by(2) {
        run.tuples = RunTuples::Shared(SharedTuples::new(&run.tuples, step_count).into());
    }
    runs
}

/// The batches of each partition. A node encodes either all partitions at once, or in two ranges.
fn encode_runs(
    runs: &[(u32, TupleRun)],
    partition_count: usize,
    existence_steps: u16,
    random: &mut StdRng,
) -> Vec<Vec<(u32, Vec<u8>)>> {
    let partitions = Mutex::new(vec![Vec::new(); partition_count]);
    for node in 0..3 {
        let mut node_runs: Vec<_> = runs.iter().filter(|run| run.0 == node).collect();
        node_runs.shuffle(random);
        let emit = |partition: usize, batch| partitions.lock()[partition].push((node, batch));
        let middle = random.random_range(0..partition_count);
        for range in [0..middle, middle..partition_count]
            .into_iter()
            .filter(|range| !range.is_empty())
        {
            let writer = BatchWriter::new(partition_count, range, existence_steps, &emit);
            node_runs.iter().for_each(|(_, run)| writer.push_run(run));
            writer.finish();
        }
    }
    partitions.into_inner()
}

fn check_join(
    text: &str,
    runs: &[(u32, TupleRun)],
    partition_count: usize,
    limit: usize,
    random: &mut StdRng,
) {
    let (pattern, clocks) = (
        parse_pattern(text).unwrap(),
        Clocks {
            skew: SKEW,
            offsets: Vec::new(),
        },
    );
    let context = create_context(&pattern, &clocks);
    let has_groups = runs.iter().any(|(_, run)| !run.groups.is_empty());
    let by = if has_groups {
        GroupBy::Fields(vec!["tenant".into()])
    } else {
        GroupBy::Nothing
    };
    let spec = AggregateSpec {
        by,
        step: Some(SECOND),
        ..AggregateSpec::default()
    };
    let positive_steps: u16 = (0..)
        .zip(&pattern.steps)
        .map(|(index, step)| u16::from(!step.is_negated) << index)
        .sum();
    let mut traces: BTreeMap<u64, Vec<TraceEvent>> = BTreeMap::new();
    let mut latest_groups: BTreeMap<u64, Option<(TraceEvent, &[u8])>> = BTreeMap::new();
    for &(node, ref run) in runs {
        for (
            position,
            &Tuple {
                fingerprint,
                time,
                steps,
                resolution,
                ..
            },
        ) in (run.position..).zip(&run.tuples)
        {
            let event = TraceEvent {
                time,
                node,
                stream: run.stream,
                position,
                steps,
                resolution,
                is_unpaired: false,
            };
            traces.entry(fingerprint).or_default().push(event);
            let group = run
                .groups
                .get((position - run.position) as usize)
                .and_then(Option::as_deref);
            let latest = latest_groups.entry(fingerprint).or_default();
            *latest = group
                .filter(|_| steps & positive_steps != 0)
                .map(|group| (event, group))
                .max(*latest);
        }
    }
    let mut partitions = encode_runs(
        runs,
        partition_count,
        get_existence_steps(&pattern.root),
        random,
    );

    let request = JoinRequest {
        only_certain: false,
        context,
        limit,
        is_reversed: false,
        max_rank: i64::MAX,
        aggregate: Some(&spec),
        work: &Work::default(),
    };
    let mut actual = JoinResult::default();
    for partition in &mut partitions {
        partition.shuffle(random);
        let batches: Vec<_> = partition
            .iter()
            .map(|(node, batch)| (*node, &batch[..]))
            .collect();
        let next_pass = AtomicUsize::new(0);
        std::thread::scope(|scope| {
            let spawn_join =
                |_| scope.spawn(|| join_passes(&request, &batches, &next_pass).unwrap());
            let threads: Vec<_> = (0..1 + runs[0].1.tuples.len() % 3)
                .map(spawn_join)
                .collect();
            threads
                .into_iter()
                .for_each(|thread| actual.merge(thread.join().unwrap(), limit));
        });
    }

    let matches = traces
        .iter()
        .filter_map(|(&fingerprint, events)| Some((fingerprint, find_match(context, events)?)));
    let mut expected: Vec<_> = matches
        .map(|(fingerprint, found)| Winner {
            sort_key: None,
            match_time: found.match_time,
            fingerprint,
            verdict: found.verdict,
        })
        .collect();
    expected.sort_by(|left, right| right.cmp(left));
    assert_eq!(
        actual.get_count(true).total,
        expected.len() as u64,
        "{text}"
    );
    assert_eq!(
        actual.first_match_time,
        expected.last().map(|winner| winner.match_time),
        "{text}"
    );
    let mut expected_aggregate = Aggregate::default();
    for winner in &expected {
        let group = [latest_groups[&winner.fingerprint].map(|(_, group)| group)];
        expected_aggregate.add(
            &spec,
            winner.match_time,
            &group[..usize::from(has_groups)],
            1,
            None,
        );
    }
    assert_eq!(actual.aggregate, expected_aggregate, "{text}");
    let min_match_time = expected
        .iter()
        .take(limit)
        .next_back()
        .map_or(i64::MAX, |winner| winner.match_time);
    expected.retain(|winner| winner.match_time >= min_match_time);
    assert_eq!(actual.winners, expected, "{text}");
}

#[test]
fn partitioned_joins_equal_evaluating_each_trace() {
    let patterns = [
        "{a} and {b} and not {c}",
        "({a} times 2 within 1s) then {b} or {c}",
        "{a} and ({b} then {c})",
        "({a} then {b} within 1s) then {c} within 3s",
        "{a}",
    ];
    for seed in 0..90 {
        let random = &mut StdRng::seed_from_u64(seed);
        let pattern = patterns[seed as usize % patterns.len()];
        let trace_count = *[50, 3_000].choose(random).unwrap();
        let mut runs = generate_runs(random, trace_count, 12, pattern.matches('{').count());
        for (_, run) in runs.iter_mut().filter(|_| seed % 3 == 0) {
            let choose_group = |_| {
                [None, Some(""), Some("t-1"), Some("t-2")]
                    .choose(random)
                    .unwrap()
                    .map(str::as_bytes)
            };
            run.groups = run
                .tuples
                .iter()
                .map(choose_group)
                .map(|group| group.map(Into::into))
                .collect();
        }
        let limit = *[0, 1, 100, usize::MAX].choose(random).unwrap();
        check_join(
            pattern,
            &runs,
            *[1, 2, 3, 8, 48].choose(random).unwrap(),
            limit,
            random,
        );
    }
}

#[test]
fn a_join_of_several_passes_loses_no_trace() {
    let random = &mut StdRng::seed_from_u64(1);
    let runs = generate_runs(random, 500_000, 2_500, 3);
    check_join("{a} then {b} then {c}", &runs, 1, 100, random);
}

#[test]
fn id_filters_keep_every_key_and_reject_most_others() {
    let random = &mut StdRng::seed_from_u64(2);
    for key_count in [0, 1, 2, 1_000, 50_000] {
        // Keys of one partition share their high bits.
        let keys: Vec<u64> = (0..key_count)
            .map(|_| random.random::<u64>() >> 6)
            .collect();
        let bytes = IdFilter::encode_coarse_set(&keys);
        assert!(bytes.len() <= 16 + key_count * 72 / 100);
        let filter = IdFilter::decode(&bytes).unwrap();
        assert!(keys.iter().all(|&key| filter.contains(key)));
        let others = (0..100_000).map(|_| random.random::<u64>() >> 6);
        assert!(others.filter(|&other| filter.contains(other)).count() < 6_600);
        for bytes in [
            IdFilter::encode_sorted_set(&keys),
            IdFilter::encode_bloom(&keys),
        ] {
            assert!(bytes.len() <= 16 + key_count * 3 / 2);
            let filter = IdFilter::decode(&bytes).unwrap();
            assert!(keys.iter().all(|&key| filter.contains(key)));
            assert!(
                (0..100_000)
                    .filter(|_| filter.contains(random.random::<u64>() >> 6))
                    .count()
                    < 1_500
            );
        }
    }
}

#[test]
fn damaged_encodings_are_rejected_or_decoded_without_a_panic() {
    let random = &mut StdRng::seed_from_u64(3);
    let mut runs = generate_runs(random, 20, 10, 2)
        .into_iter()
        .map(|(_, run)| run);
    let mut run = runs.find(|run| run.tuples.len() > 200).unwrap();
    run.tuples.to_mut().truncate(200);
    run.tuples
        .to_mut()
        .iter_mut()
        .for_each(|tuple| tuple.time %= SECOND);
    run.groups = run
        .tuples
        .iter()
        .map(|tuple| (tuple.steps == 1).then(|| b"value"[..].into()))
        .collect();
    let batch = encode_runs(&[(0, run)], 1, 0, random).remove(0).remove(0).1;
    let keys = read_fingerprints(&[(0, &batch)], 1).unwrap();
    assert_eq!(BTreeSet::from_iter(&keys).len(), 20);
    let (pattern, clocks) = (
        parse_pattern("{a} times 2 within 1s then {b}").unwrap(),
        Clocks::default(),
    );
    let context = create_context(&pattern, &clocks);
    let request = JoinRequest {
        only_certain: false,
        context,
        limit: 1,
        is_reversed: false,
        max_rank: 0,
        aggregate: None,
        work: &Work::default(),
    };
    let mut rejected_count = 0;
    for original in [
        batch,
        IdFilter::encode_sorted_set(&keys),
        IdFilter::encode_bloom(&keys),
    ] {
        for _ in 0..2_000 {
            let length = *[original.len(), random.random_range(1..=original.len())]
                .choose(random)
                .unwrap();
            let mut bytes = original[..length].to_vec();
            let max_index = *[length.min(40), length].choose(random).unwrap();
            let index = random.random_range(0..max_index);
            bytes[index] = random.random();
            rejected_count += usize::from(join_batches(&request, &[(0, &bytes)]).is_err());
            rejected_count += usize::from(
                IdFilter::decode(&bytes)
                    .map(|filter| filter.contains(random.random()))
                    .is_err(),
            );
        }
    }
    assert!(rejected_count > 6_000);
}

/// The assumption of docs/promises.md. XXH3 multiplies the masked halves of a 16-byte block, so swapping the factors keeps the hash.
#[test]
#[should_panic(expected = "two keys are one trace")]
fn known_issue_814_keys_with_one_fingerprint_are_two_traces() {
    use insitu_query::ids::{IdFields, KEY_RANK};
    const SECRET_DIFFERENCE: u64 = 0xbe4b_a423_396c_feb8 ^ 0x1cad_21f7_2c81_017c;
    let fields = IdFields::new(Some("order_id"), &[], true, &Default::default()).unwrap();
    let parse_key = |first: u64, second: u64| {
        let key = [first, second, 3, 4].map(u64::to_le_bytes);
        fields.parse_id(0, KEY_RANK, key.as_flattened())
    };
    let other = parse_key(2 ^ SECRET_DIFFERENCE, 1 ^ SECRET_DIFFERENCE);
    assert_ne!(parse_key(1, 2), other, "two keys are one trace");
}

#[test]
fn shared_run_has_the_batches_of_its_copy_for_each_position_and_pattern() {
    let runs = generate_runs(&mut StdRng::seed_from_u64(1), 100, 20, 2);
    let is_long_and_shared =
        |run: &&TupleRun| matches!(run.tuples, RunTuples::Shared(_)) && run.tuples.len() > 500;
    let mut runs = runs.iter().map(|(_, run)| run);
    let mut shared = runs.find(is_long_and_shared).unwrap().clone();
    for (stream, position, existence_steps) in
        [(0, 0, 0), (0, 0, 0), (1, 0, 0), (1, 9, 0), (1, 9, 3)]
    {
        (shared.stream, shared.position) = (stream, position);
        let mut copy = shared.clone();
        copy.tuples.to_mut();
        let [actual, expected] = [&shared, &copy].map(|run| {
            let batches = Mutex::new(Vec::new());
            let emit = |_, batch| batches.lock().push(batch);
            let writer = BatchWriter::new(1, 0..1, existence_steps, &emit);
            writer.push_run(run);
            writer.finish();
            batches.into_inner()
        });
        assert!(!actual.is_empty() && actual == expected);
    }
}
