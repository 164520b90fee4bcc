use insitu_model::aggregate::{
    Aggregate, AggregateSpec, GroupBy, PERCENTILE_ERROR, Row, pack_nested_elements,
};
use insitu_model::coverage::{Coverage, Gap, GapReason, NodeCoverage, NodeStatus};
use insitu_query::time::{DAY, HOUR, Window};
use rand::prelude::*;

fn build_coverage(gaps: &[(i64, i64, GapReason)]) -> Coverage {
    let gaps = gaps.iter().map(|&(since, until, reason)| Gap {
        window: Window { since, until },
        reason,
        path: None,
        round: None,
        detail: None,
    });
    let node = NodeCoverage {
        services: Vec::new(),
        assumed: Vec::new(),
        deleted: Vec::new(),
        last_seen: None,
        node: "a".into(),
        status: NodeStatus::Partial,
        reason: None,
        ranges: Vec::new(),
        gaps: gaps.collect(),
    };
    Coverage {
        window: Window {
            since: 0,
            until: 50,
        },
        timeline_window: None,
        expired_window: None,
        nodes: vec![node],
    }
}

fn group_by_key() -> AggregateSpec {
    AggregateSpec {
        by: GroupBy::Fields(vec!["key".into()]),
        ..AggregateSpec::default()
    }
}

#[test]
fn rows_do_not_depend_on_how_events_are_split_and_percentiles_keep_their_error() {
    let mut random = StdRng::seed_from_u64(4);
    let mut values: Vec<f64> = (0..10_000)
        .map(|_| random.random_range(-6.0..14.0_f64).exp() - 1.0)
        .collect();
    let spec = AggregateSpec::default();
    let results = [1, 7].map(|part_count| {
        values.shuffle(&mut random);
        let mut total = Aggregate::default();
        for chunk in values.chunks(values.len() / part_count) {
            let mut part = Aggregate::default();
            chunk
                .iter()
                .for_each(|value| part.add(&spec, 0, &[], 1, Some(*value)));
            total.merge(postcard::from_bytes(&postcard::to_vec(&part).unwrap()).unwrap());
        }
        total.into_rows(&spec, &build_coverage(&[]))
    });
    assert_eq!(results[0], results[1]);
    values.sort_by(f64::total_cmp);
    let summary = results[0][0].value.as_ref().unwrap();
    for (estimate, rank) in [
        (summary.p50, 5_000),
        (summary.p90, 9_000),
        (summary.p95, 9_500),
        (summary.p99, 9_900),
    ] {
        assert!(
            (estimate / values[rank - 1] - 1.0).abs() <= PERCENTILE_ERROR,
            "rank {rank}"
        );
    }
    assert_eq!(
        (summary.count, summary.min, summary.max),
        (10_000, values[0], values[9_999])
    );
    assert!((summary.sum - values.iter().sum::<f64>()).abs() < 1e-3);
}

#[test]
fn the_largest_groups_come_first_and_absent_differs_from_empty() {
    let spec = AggregateSpec {
        top: Some(3),
        ..group_by_key()
    };
    let mut aggregate = Aggregate::default();
    for (key, count) in [(Some("b"), 2), (Some("a"), 2), (None, 1), (Some(""), 5)] {
        aggregate.add(&spec, 0, &[key.map(str::as_bytes)], count, None);
    }
    assert_eq!(aggregate.get_total(), 10);
    let rows = aggregate.into_rows(&spec, &build_coverage(&[]));
    assert_eq!(
        rows.iter()
            .map(|row| (row.group[0].as_deref(), row.count))
            .collect::<Vec<_>>(),
        [(Some(""), 5), (Some("a"), 2), (Some("b"), 2)]
    );
}

#[test]
fn an_outage_marks_its_buckets_even_if_they_are_empty() {
    let spec = AggregateSpec {
        step: Some(10),
        ..AggregateSpec::default()
    };
    let mut aggregate = Aggregate::default();
    [3, 9, 21]
        .into_iter()
        .for_each(|time| aggregate.add(&spec, time, &[], 1, None));
    let coverage = build_coverage(&[
        (0, 15, GapReason::BeforeOldestLog),
        (25, i64::MAX, GapReason::Stalled),
    ]);
    let describe_row = |row: &Row| (row.time.unwrap(), row.count, row.is_partial);
    let rows: Vec<_> = aggregate
        .into_rows(&spec, &coverage)
        .iter()
        .map(describe_row)
        .collect();
    assert_eq!(
        rows,
        [
            (0, 2, false),
            (10, 0, false),
            (20, 1, true),
            (30, 0, true),
            (40, 0, true)
        ]
    );
}

#[test]
fn a_capped_aggregate_keeps_a_frequent_group_within_its_stated_error() {
    let spec = group_by_key();
    let mut aggregate = Aggregate::default();
    for index in 0..500_000 {
        let key = if index > 300_000 && index % 1_000 == 0 {
            "frequent".to_owned()
        } else {
            index.to_string()
        };
        aggregate.add(&spec, 0, &[Some(key.as_bytes())], 1, None);
    }
    assert!(aggregate.is_capped());
    assert_eq!(aggregate.get_total(), 500_000);
    let count_error = aggregate.get_count_error();
    let rows = aggregate.into_rows(&spec, &build_coverage(&[]));
    assert!(rows.len() < 130_000 && count_error < 20);
    assert_eq!(rows[0].group[0].as_deref(), Some("frequent"));
    assert!((199 - count_error..=199).contains(&rows[0].count));
}

#[test]
fn percentiles_of_small_integers_are_exact() {
    for value in -40..=40 {
        let (spec, mut aggregate) = (AggregateSpec::default(), Aggregate::default());
        [-1_000, value, 1_000]
            .into_iter()
            .for_each(|value| aggregate.add(&spec, 0, &[], 1, Some(value.into())));
        assert_eq!(
            aggregate.into_rows(&spec, &build_coverage(&[]))[0]
                .value
                .as_ref()
                .unwrap()
                .p50,
            f64::from(value)
        );
    }
}

#[test]
fn every_element_of_an_array_counts_and_members_of_one_object_stay_paired() {
    let pack = |name: &str, elements: &[&str]| {
        let array = u32::from(name.starts_with("parts."));
        let elements = (0..)
            .zip(elements)
            .map(|(index, element)| (vec![array, index], element.as_bytes()));
        pack_nested_elements(elements, false)
    };
    let list_sums = |by: &str, key: &[&str], values: &[&str]| {
        let spec = AggregateSpec {
            by: GroupBy::Fields(vec![by.into()]),
            value: Some("parts.weight".into()),
            ..AggregateSpec::default()
        };
        let mut aggregate = Aggregate::default();
        aggregate.add_logged(
            &spec,
            0,
            &[pack(by, key).as_deref()],
            2,
            pack("parts.weight", values).as_deref(),
        );
        assert_eq!(aggregate.get_total(), 2);
        let rows = aggregate.into_rows(&spec, &build_coverage(&[])).into_iter();
        let describe_row = |row: Row| {
            format!(
                "{} {} {}",
                row.group[0].clone().unwrap(),
                row.count,
                row.value.unwrap().sum
            )
        };
        rows.map(describe_row).collect::<Vec<_>>()
    };
    assert_eq!(
        list_sums("parts.kind", &["bolt", "nut", "bolt"], &["1", "10", "100"]),
        ["bolt 2 202", "nut 2 20"]
    );
    assert_eq!(
        list_sums("labels", &["a", "b", "a"], &["1", "10", "100"]),
        ["a 2 222", "b 2 222"]
    );
    assert_eq!(list_sums("labels", &["a"], &["0.5, -, 3 : 4"]), ["a 2 15"]);
}

#[test]
fn buckets_follow_the_local_clock_and_state_what_the_window_covers() {
    let parse = |text: &str| text.parse::<jiff::Timestamp>().unwrap().as_microsecond();
    for (zone, step, time, since, until) in [
        (
            "America/New_York",
            DAY,
            "2026-11-01T23:30-05",
            "2026-11-01T00:00-04",
            "2026-11-02T00:00-05",
        ),
        (
            "America/New_York",
            DAY,
            "2026-03-08T00:00-05",
            "2026-03-08T00:00-05",
            "2026-03-09T00:00-04",
        ),
        // This day has no midnight.
        (
            "America/Santiago",
            DAY,
            "2026-09-06T01:00-03",
            "2026-09-06T00:00-04",
            "2026-09-07T00:00-03",
        ),
        (
            "Europe/Berlin",
            12 * HOUR,
            "2026-10-23T00:30+02:00",
            "2026-10-23T00:00+02:00",
            "2026-10-23T12:00+02:00",
        ),
        (
            "Europe/Berlin",
            2 * HOUR,
            "2026-10-25T02:30+01:00",
            "2026-10-25T02:00+02:00",
            "2026-10-25T04:00+01:00",
        ),
        (
            "Europe/Berlin",
            2 * HOUR,
            "2026-03-29T03:30+02:00",
            "2026-03-29T03:00+02:00",
            "2026-03-29T04:00+02:00",
        ),
        (
            "UTC",
            7 * 24 * HOUR,
            "2026-10-08T10:00Z",
            "2026-10-05T00:00Z",
            "2026-10-12T00:00Z",
        ),
        (
            "Europe/Berlin",
            7 * 24 * HOUR,
            "2026-10-25T23:30+01:00",
            "2026-10-19T00:00+02:00",
            "2026-10-26T00:00+01:00",
        ),
        (
            "Asia/Jerusalem",
            7 * 24 * HOUR,
            "2026-03-23T00:30+02:00",
            "2026-03-23T00:00+02:00",
            "2026-03-30T00:00+03:00",
        ),
        (
            "Asia/Kolkata",
            HOUR,
            "2026-05-01T10:10+05:30",
            "2026-05-01T10:00+05:30",
            "2026-05-01T11:00+05:30",
        ),
    ] {
        let mut spec = AggregateSpec {
            step: Some(step),
            ..AggregateSpec::default()
        };
        spec.align_buckets(
            &jiff::tz::TimeZone::get(zone).unwrap(),
            Window::ALL,
            parse("2027-01-01T00:00Z"),
        );
        let bucket = Window {
            since: parse(since),
            until: parse(until),
        };
        assert_eq!(
            spec.get_bucket_window(parse(time)),
            Some(bucket),
            "{zone} {time}"
        );
        for (until, is_clipped) in [(bucket.until, false), (bucket.until - 1, true)] {
            let window = Window { until, ..bucket };
            let mut aggregate = Aggregate::default();
            aggregate.add(&spec, parse(time), &[], 1, None);
            let rows = aggregate.into_rows(
                &spec,
                &Coverage {
                    window,
                    ..build_coverage(&[])
                },
            );
            assert_eq!(rows[0].covered, is_clipped.then_some(window));
        }
    }
}

#[test]
fn a_notice_says_when_empty_partial_rows_are_left_out() {
    let spec = AggregateSpec {
        by: GroupBy::Fields(vec!["service".into()]),
        step: Some(1),
        ..AggregateSpec::default()
    };
    let coverage = build_coverage(&[(0, 50, GapReason::Unreachable)]);
    for (group_count, is_cut) in [(400, false), (401, true)] {
        let mut aggregate = Aggregate::default();
        for index in 0..group_count {
            aggregate.add(&spec, 49, &[Some(index.to_string().as_bytes())], 1, None);
        }
        let (rows, notice) = aggregate.list_rows(&spec, &coverage);
        assert_eq!(rows.len() < 50 * group_count, is_cut);
        assert_eq!(notice.is_some(), is_cut);
    }
}
