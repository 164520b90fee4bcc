//! Opens stores, and collects everything that a snapshot says about a filter in a comparable form.

use insitu_formats::FormatConfig;
use insitu_model::aggregate::{Aggregate, AggregateSpec, GroupBy};
use insitu_model::links::TupleOrigin;
use insitu_model::record::ContentFields;
use insitu_model::record::{Line, LineKey};
use insitu_model::store::{LineSearch, LogStore, Snapshot, StepCounts, StepScan, Work};
use insitu_query::filter::Filter;
use insitu_query::syntax::parse_filter;
use insitu_query::time::{SECOND, Window};
use insitu_storage::{IndexConfig, SourceConfig, SourcePaths, StoreConfig, open_store};
use parking_lot::Mutex;
use std::fs::{self, File};
use std::io::Write;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

pub const SEED: u64 = 7;

pub fn get_seed_count(default: u64) -> u64 {
    std::env::var("INSITU_TEST_SEED_COUNT").map_or(default, |text| text.parse().unwrap())
}

pub fn create_index_config(directory: &Path) -> IndexConfig {
    IndexConfig {
        directory: directory.into(),
        max_bytes: 1 << 30,
        min_free_bytes: 0,
        backfill_bytes_per_second: None,
    }
}

pub fn create_config(logs: &Path, index: Option<IndexConfig>) -> StoreConfig {
    let format = FormatConfig {
        timezone: Some("UTC".into()),
        ..FormatConfig::default()
    };
    let paths = SourcePaths::Directory(logs.into());
    StoreConfig {
        node: "node-1".into(),
        labels: [
            ("region".into(), "eu-west".into()),
            ("tenant".into(), "shared".into()),
        ]
        .into(),
        sources: vec![SourceConfig {
            has_copies: true,
            group: None,
            identity: Default::default(),
            paths,
            service: None,
            path_pattern: None,
            format,
        }],
        fingerprint_seed: SEED,
        index,
        scheduler: insitu_storage::Scheduler::new(3, 0).unwrap(),
    }
}

pub fn open_scanning(logs: &Path) -> Arc<dyn LogStore> {
    open_store(create_config(logs, None)).unwrap()
}

pub fn open_indexed(logs: &Path, index: IndexConfig) -> Arc<dyn LogStore> {
    let store = open_store(create_config(logs, Some(index))).unwrap();
    wait_until_indexed(&*store);
    store
}

#[track_caller]
pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !condition() {
        assert!(
            Instant::now() < deadline,
            "the condition did not hold within 120 s"
        );
        std::thread::sleep(Duration::from_millis(10));
    }
}

#[track_caller]
pub fn wait_until_indexed(store: &dyn LogStore) {
    wait_until(|| store.get_status().index_lag_bytes == 0);
}

/// Writes a file that has been idle for long, compressed if its name ends in `.gz`.
pub fn write_log(path: &Path, content: &[u8]) {
    let mut file = File::create(path).unwrap();
    if path.extension().is_some_and(|extension| extension == "gz") {
        let mut encoder = flate2::write::GzEncoder::new(&file, flate2::Compression::fast());
        encoder.write_all(content).unwrap();
        encoder.finish().unwrap();
    } else {
        file.write_all(content).unwrap();
    }
    file.set_modified(SystemTime::UNIX_EPOCH + Duration::from_secs(1_700_100_000))
        .unwrap();
}

pub fn list_segments(directory: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path());
    let mut paths: Vec<_> = paths
        .filter(|path| {
            path.extension()
                .is_some_and(|extension| extension == "segment")
        })
        .collect();
    paths.sort();
    paths
}

pub fn find_lines(
    snapshot: &dyn Snapshot,
    filter: &str,
    window: Window,
    limit: usize,
) -> (u64, Vec<LineKey>) {
    let filter = parse_filter(filter).unwrap();
    let found = snapshot.find_lines(&LineSearch {
        is_reversed: false,
        filter: &filter,
        window,
        limit,
        before: None,
        needs_count: true,
    });
    (found.count, found.keys)
}

/// The number of matches, and the log bytes that were read to count them.
pub fn count_matches(store: &dyn LogStore, filter: &str) -> (u64, u64) {
    let work = Arc::new(Work::default());
    let (count, _) = find_lines(&*store.open_snapshot(work.clone()), filter, Window::ALL, 0);
    (
        count,
        work.log_bytes_read
            .load(std::sync::atomic::Ordering::Relaxed),
    )
}

/// All bytes that this thread reads while it runs `action`, also those that no query's statistics have.
pub fn count_thread_reads(action: impl FnOnce()) -> u64 {
    let read_counter = || {
        let text = std::fs::read_to_string("/proc/thread-self/io").unwrap();
        let value = text.lines().find_map(|line| line.strip_prefix("rchar: "));
        value.unwrap().parse::<u64>().unwrap()
    };
    let previous_count = read_counter();
    action();
    read_counter() - previous_count
}

pub struct Query {
    pub filters: Vec<String>,
    pub windows: Vec<Window>,
    pub field: String,
}

impl Query {
    pub fn new(filter: &str, field: &str) -> Query {
        Query {
            filters: vec![filter.into()],
            windows: vec![Window::ALL],
            field: field.into(),
        }
    }
}

/// Stream, fingerprint, time, steps, resolution, group and origin.
type TupleRow = (u32, u64, i64, u16, i64, Option<Arc<[u8]>>, TupleOrigin);

#[derive(Debug, PartialEq)]
pub struct Answer {
    count: u64,
    lines: Vec<Line>,
    second_page: Vec<LineKey>,
    step_counts: Vec<u64>,
    tuples: [Vec<TupleRow>; 2],
    trace_lines: Vec<(u64, Line)>,
    aggregates: Vec<Aggregate>,
    gaps: Vec<String>,
}

fn read_tuples(
    snapshot: &dyn Snapshot,
    steps: &[StepScan],
    group_by: Option<&str>,
) -> Vec<TupleRow> {
    let runs = Mutex::new(Vec::new());
    snapshot.read_tuples(steps, group_by, &|run| {
        runs.lock().push(run.clone());
        ControlFlow::Continue(())
    });
    let mut runs = runs.into_inner();
    runs.sort_by_key(|run| (run.stream, run.position));
    for pair in runs
        .windows(2)
        .filter(|pair| pair[0].stream == pair[1].stream)
    {
        assert!(
            pair[0].position + pair[0].tuples.len() as u64 <= pair[1].position,
            "two runs overlap"
        );
    }
    let rows = runs.iter().flat_map(|run| {
        assert_eq!(
            run.groups.len(),
            if group_by.is_some() {
                run.tuples.len()
            } else {
                0
            }
        );
        run.tuples.iter().enumerate().map(|(index, tuple)| {
            let group = run.groups.get(index).cloned().flatten();
            (
                run.stream,
                tuple.fingerprint,
                tuple.time,
                tuple.steps,
                tuple.resolution.as_micros(),
                group,
                tuple.origin,
            )
        })
    });
    rows.collect()
}

/// Paths are cut to file names without `.gz`, so that answers from different directories compare equal.
/// Removes what depends on whether the file is compressed.
fn normalize_paths(line: &mut Line) {
    line.is_last_in_file = false;
    let normalize = |path: &str| {
        path.rsplit('/')
            .next()
            .unwrap()
            .trim_end_matches(".gz")
            .to_owned()
    };
    line.content = ContentFields {
        path: &normalize(line.content.get_path()),
        ..line.content.get_fields()
    }
    .into();
    line.parts
        .iter_mut()
        .for_each(|part| part.path = normalize(&part.path));
}

pub fn run_query(store: &dyn LogStore, query: &Query) -> Answer {
    query_snapshot(store.open_snapshot(Arc::default()), query)
}

pub fn query_snapshot(snapshot: Arc<dyn Snapshot>, query: &Query) -> Answer {
    let steps = query.filters.iter().zip(&query.windows);
    let steps: Vec<_> = steps
        .map(|(filter, &window)| StepScan {
            filter: parse_filter(filter).unwrap(),
            window,
        })
        .collect();
    let StepScan { filter, window } = &steps[0];
    let (count, keys) = find_lines(&*snapshot, &query.filters[0], *window, 6);
    // The search has left the locators of these lines, and the index gives those of lines with context.
    let mut lines = snapshot.read_lines(&keys, 0);
    let lines_in_context = snapshot.read_lines(&keys, 2);
    assert!(
        lines
            .iter()
            .eq(lines_in_context.iter().filter(|line| !line.is_context)),
        "{:?}",
        query.filters
    );
    lines.extend(lines_in_context);
    let search = LineSearch {
        is_reversed: false,
        filter,
        window: *window,
        limit: 5,
        before: keys.last(),
        needs_count: false,
    };
    let step_counts = snapshot.count_steps(&steps, 0).counts;
    let tuples = [None, Some(query.field.as_str())]
        .map(|group_by| read_tuples(&*snapshot, &steps, group_by));
    for (step, &count) in step_counts.iter().enumerate() {
        assert_eq!(
            tuples[0]
                .iter()
                .filter(|tuple| tuple.3 >> step & 1 == 1 && !tuple.6.is_same_event)
                .count() as u64,
            count,
            "{:?}",
            query.filters
        );
    }
    let total: u64 = step_counts.iter().sum();
    for max_tuple_count in [total / 2, total] {
        let StepCounts { counts, runs } = snapshot.count_steps(&steps, max_tuple_count);
        assert_eq!(counts, step_counts);
        let tuple_count = runs.map(|runs| runs.iter().map(|run| run.tuples.len()).sum());
        assert_eq!(
            tuple_count,
            (total <= max_tuple_count).then_some(tuples[0].len())
        );
    }
    let fingerprints: Vec<u64> = tuples[0]
        .iter()
        .step_by(tuples[0].len() / 4 + 1)
        .map(|tuple| tuple.1)
        .collect();
    let trace_lines = Mutex::new(Vec::new());
    snapshot.read_traces(&fingerprints, *window, &steps, &|lines| {
        trace_lines.lock().extend(lines);
        ControlFlow::Continue(())
    });
    let mut trace_lines = trace_lines.into_inner();
    trace_lines.sort_by_key(|(_, line)| (line.stream, line.position));
    lines
        .iter_mut()
        .chain(trace_lines.iter_mut().map(|(_, line)| line))
        .for_each(normalize_paths);
    let specs = [
        AggregateSpec {
            by: GroupBy::Fields(vec!["level".into(), query.field.clone()]),
            ..AggregateSpec::default()
        },
        AggregateSpec {
            step: Some(60 * SECOND),
            value: Some("item_count".into()),
            ..AggregateSpec::default()
        },
        AggregateSpec {
            by: GroupBy::FieldName,
            ..AggregateSpec::default()
        },
        AggregateSpec {
            by: GroupBy::Fields(vec![query.field.clone()]),
            value: Some("item_count".into()),
            ..AggregateSpec::default()
        },
    ];
    assert_top_values_equal_groups(&*snapshot, (filter, *window), &query.field);
    let aggregates = specs
        .iter()
        .map(|spec| snapshot.aggregate(filter, *window, spec));
    Answer {
        count,
        lines,
        second_page: snapshot.find_lines(&search).keys,
        step_counts,
        tuples,
        trace_lines,
        aggregates: aggregates
            .filter(|aggregate| !aggregate.is_capped())
            .collect(),
        gaps: snapshot
            .get_report(*window)
            .gaps
            .iter()
            .map(|gap| format!("{:?} {:?}", gap.reason, gap.window))
            .collect(),
    }
}

/// The top values of one field are counted in another way than other groups.
fn assert_top_values_equal_groups(
    snapshot: &dyn Snapshot,
    (filter, window): (&Filter, Window),
    field: &str,
) {
    let [groups, top_values] = [None, Some(3)].map(|top| {
        let spec = AggregateSpec {
            by: GroupBy::Fields(vec![field.to_owned()]),
            top,
            ..AggregateSpec::default()
        };
        snapshot.aggregate(filter, window, &spec)
    });
    assert!(groups.is_capped() || groups == top_values, "{field}");
}

#[track_caller]
pub fn assert_same_answer(actual: &Answer, expected: &Answer, case: &str) {
    assert_eq!(actual.count, expected.count, "count: {case}");
    assert_eq!(
        actual.step_counts, expected.step_counts,
        "step counts: {case}"
    );
    assert_eq!(actual.gaps, expected.gaps, "gaps: {case}");
    assert_eq!(
        actual.second_page, expected.second_page,
        "second page: {case}"
    );
    assert!(actual.lines == expected.lines, "lines: {case}");
    assert!(actual.tuples == expected.tuples, "tuples: {case}");
    assert!(
        actual.trace_lines == expected.trace_lines,
        "trace lines: {case}"
    );
    assert!(
        actual.aggregates == expected.aggregates,
        "aggregates: {case}"
    );
}
