//! Indexed, scanned and compressed reads give one answer.

use crate::random::{LogGenerator, QueryGenerator, visit_events};
use crate::support::*;
use insitu_model::store::LogStore;
use insitu_query::filter::SourceFields;
use insitu_query::syntax::parse_filter;
use insitu_query::time::Window;
use insitu_storage::{IndexConfig, open_store};
use rand::prelude::*;
use std::fs;
use std::io::Read;
use std::path::Path;

/// Runs random queries on `files`, which are names and contents, through each way of reading them.
fn check_files(seed: u64, files: &[(String, Vec<u8>)], query_count: usize) {
    let root = tempfile::tempdir().unwrap();
    let logs = root.path().join("logs");
    fs::create_dir(&logs).unwrap();
    files
        .iter()
        .for_each(|(name, content)| write_log(&logs.join(name), content));
    let mut generator = QueryGenerator::new(seed, files.iter().map(|(_, content)| content));
    let queries: Vec<Query> = (0..query_count).map(|_| generator.create_query()).collect();
    let scanning = open_scanning(&logs);
    let answers: Vec<Answer> = queries
        .iter()
        .map(|query| run_query(&*scanning, query))
        .collect();
    let check_index = |name: &str, backfill_bytes_per_second| {
        let store = open_indexed(
            &logs,
            IndexConfig {
                backfill_bytes_per_second,
                ..create_index_config(&root.path().join(name))
            },
        );
        for (query, expected) in queries.iter().zip(&answers) {
            let case = format!(
                "{name}, seed {seed}, {:?} in {:?} by {:?}",
                query.filters, query.windows, query.field
            );
            assert_same_answer(&run_query(&*store, query), expected, &case);
        }
    };
    check_index("plain", None);
    for (name, content) in files {
        fs::remove_file(logs.join(name)).unwrap();
        write_log(&logs.join(format!("{name}.gz")), content);
    }
    // The rate limit makes builds small, so that this index is the result of merges.
    check_index("compressed", Some(2 << 20));
}

fn create_random_files(seed: u64) -> Vec<(String, Vec<u8>)> {
    let mut generator = LogGenerator::new(seed);
    let mut files = Vec::new();
    for stream in ["app", "payment", "web"]
        .iter()
        .take(generator.random.random_range(1..4))
    {
        let style = generator.random.random_range(0..6);
        let length = *[2_000, 200_000, 1_000_000, 3_500_000]
            .choose(&mut generator.random)
            .unwrap();
        let mut content = generator.create_log(style, length);
        content.truncate(content.len() - generator.random.random_range(0..2));
        // A rotation may split a multi-line event.
        let start = generator.random.random_range(0..content.len() / 2);
        let markers: [&[u8]; 3] = [b"\n\tat", b" requ\n", b"\n"];
        let split = markers.iter().find_map(|marker| {
            let position = start + memchr::memmem::find(&content[start..], marker)?;
            Some(position + memchr::memchr(b'\n', marker)? + 1)
        });
        let newer = content.split_off(split.unwrap_or(content.len()));
        // Neither is the live file, which would be the newest only while it is not compressed.
        files.extend([
            (format!("{stream}.log.2"), content),
            (format!("{stream}.log.1"), newer),
        ]);
    }
    files
}

/// Checks the files that `create_files` returns for each seed, on several threads.
fn check_seeds(create_files: fn(u64) -> Vec<(String, Vec<u8>)>) {
    std::thread::scope(|scope| {
        for first_seed in 0..4 {
            scope.spawn(move || {
                for seed in (first_seed..get_seed_count(6)).step_by(4) {
                    check_files(seed, &create_files(seed), 8);
                }
            });
        }
    });
}

#[test]
fn random_logs_give_one_answer() {
    check_seeds(create_random_files);
}

/// Bug 1511. A line with a level and no timestamp may be an event without an ID, or continue the error before it.
#[test]
fn logs_with_undecided_events_give_one_answer() {
    check_seeds(|seed| {
        let mut generator = LogGenerator::new(seed);
        let mut content = Vec::new();
        for line in (generator.create_log(2, 300_000)).split_inclusive(|&byte| byte == b'\n') {
            content.extend(line);
            if line.get(24..33) == Some(b" ERROR [e") && generator.random.random_bool(0.5) {
                content.extend(b"WARN retrying the request\n");
            }
        }
        vec![("app.log.1".into(), content)]
    });
}

#[test]
fn output_of_several_processes_in_syslog_gives_one_answer() {
    check_seeds(|seed| {
        vec![(
            "syslog.1".into(),
            crate::random::create_syslog(seed, 150_000),
        )]
    });
}

/// Bug 1524.
#[test]
fn comparisons_with_each_form_of_list_give_one_answer() {
    let root = tempfile::tempdir().unwrap();
    let logs = root.path().join("logs");
    fs::create_dir(&logs).unwrap();
    let starts = ["", "-", "tcp:", "[::1]:", "unix:/a", "port ", "x"];
    let mut random = StdRng::seed_from_u64(0);
    let lines = (0..5_000).map(|_| {
        let start = starts.choose(&mut random).unwrap();
        let separator = [", ", " : ", ","].choose(&mut random).unwrap();
        let [first, second] = [(); 2].map(|()| random.random_range(1..70_000));
        let unit = ["", "ms"].choose(&mut random).unwrap();
        let value = format!("{start}{first}{separator}{second}{unit}");
        format!("{{\"ts\":\"2023-11-15T01:00:00Z\",\"msg\":\"open\",\"ports\":\"{value}\"}}\n")
    });
    write_log(&logs.join("app.log"), String::from_iter(lines).as_bytes());
    let scanning = open_scanning(&logs);
    let indexed = open_indexed(&logs, create_index_config(&root.path().join("index")));
    for filter in ["ports>60000", "ports<=500", "ports>60s", "not ports>60000"] {
        let [actual, expected] =
            [&indexed, &scanning].map(|store| count_matches(&**store, filter).0);
        assert!(
            actual == expected && expected > 0,
            "{filter}: {actual}, {expected}"
        );
    }
}

#[test]
fn segments_that_have_dropped_a_deleted_log_give_one_answer() {
    let check_seed = |seed| {
        let root = tempfile::tempdir().unwrap();
        let (logs, index) = (root.path().join("logs"), root.path().join("index"));
        fs::create_dir(&logs).unwrap();
        let files = [(
            "app.log.gz",
            LogGenerator::new(seed).create_log(seed as u32 % 6, 100_000),
        )];
        write_log(&logs.join(files[0].0), &files[0].1);
        let deleted_path = logs.join("deleted.log.gz");
        write_log(
            &deleted_path,
            &LogGenerator::new(!seed).create_log(seed as u32 % 6, 50_000),
        );
        let store = open_indexed(&logs, create_index_config(&index));
        let segments = list_segments(&index);
        fs::remove_file(deleted_path).unwrap();
        wait_until(|| segments.iter().any(|path| !path.exists()));
        let mut generator = QueryGenerator::new(seed, files.iter().map(|(_, content)| content));
        let scanning = open_scanning(&logs);
        for query in (0..8).map(|_| generator.create_query()) {
            let case = format!("seed {seed}, {:?} by {:?}", query.filters, query.field);
            assert_same_answer(
                &run_query(&*store, &query),
                &run_query(&*scanning, &query),
                &case,
            );
        }
    };
    (0..get_seed_count(2)).for_each(check_seed);
}

#[test]
fn outlines_and_their_upgrades_give_one_answer() {
    let check_seed = |seed| {
        let root = tempfile::tempdir().unwrap();
        let logs = root.path().join("logs");
        fs::create_dir(&logs).unwrap();
        let files = create_random_files(seed);
        for (name, content) in &files {
            let extension = if seed % 2 == 0 { "" } else { ".gz" };
            write_log(&logs.join(format!("{name}{extension}")), content);
        }
        // A query waits only for much content, and the oldest file is indexed last.
        let padding = format!("2020-01-01T00:00:00Z padding\n{}\n", " ".repeat(40 << 10));
        fs::write(logs.join("padding.log"), padding.repeat(1 << 10)).unwrap();
        let padding_file = fs::File::open(logs.join("padding.log")).unwrap();
        padding_file.set_modified(std::time::UNIX_EPOCH).unwrap();
        let mut generator = QueryGenerator::new(seed, files.iter().map(|(_, content)| content));
        let queries = Vec::from_iter((0..8).map(|_| generator.create_query()));
        let scanning = open_scanning(&logs);
        let answers = Vec::from_iter(queries.iter().map(|query| run_query(&*scanning, query)));
        let check_answers = |store: &dyn LogStore| {
            for (query, expected) in queries.iter().zip(&answers) {
                let case = format!("seed {seed}, {:?} by {:?}", query.filters, query.field);
                assert_same_answer(&run_query(store, query), expected, &case);
            }
        };
        let mut config = create_index_config(&root.path().join("index"));
        config.backfill_bytes_per_second = Some(1);
        let store = open_store(create_config(&logs, Some(config.clone()))).unwrap();
        let snapshot = store.open_snapshot(Default::default());
        snapshot.wait_for_index(Window::ALL, &[], i64::MIN).unwrap();
        check_answers(&*store);
        assert!(count_matches(&*store, "absentword").1 > 32 << 20);
        drop((snapshot, store));
        config.backfill_bytes_per_second = None;
        let store = open_indexed(&logs, config);
        check_answers(&*store);
        assert!(count_matches(&*store, "absentword").1 < 4 << 20);
    };
    std::thread::scope(|scope| {
        for first_seed in 0..4 {
            scope.spawn(move || {
                (first_seed..get_seed_count(4))
                    .step_by(4)
                    .for_each(check_seed)
            });
        }
    });
}

#[test]
fn repetitive_logs_give_one_answer() {
    check_seeds(|seed| {
        vec![(
            "app.log.1".into(),
            LogGenerator::new(seed).create_repetitive_log(seed as u32 % 6, 1_200_000),
        )]
    });
}

#[test]
fn a_scan_equals_a_direct_parse() {
    for seed in 0..get_seed_count(6) {
        let content = LogGenerator::new(seed).create_log(seed as u32 % 6, 700_000);
        let logs = tempfile::tempdir().unwrap();
        write_log(&logs.path().join("app.log"), &content);
        let store = open_scanning(logs.path());
        let labels = create_config(logs.path(), None).labels;
        let source = SourceFields {
            has_unknown_pod_labels: false,
            node: "node-1".into(),
            service: "app".into(),
            labels,
            path: String::new(),
        };
        let mut queries = QueryGenerator::new(seed, [&content]);
        for _ in 0..10 {
            let query = queries.create_query();
            let (filter, window) = (parse_filter(&query.filters[0]).unwrap(), query.windows[0]);
            let mut expected = Vec::new();
            visit_events(&content, |event| {
                if window.contains(event.time) && filter.matches(event, &source) {
                    expected.push((event.time, event.parts[0].start, event.raw.to_vec()));
                }
            });
            expected.sort_by(|left, right| right.cmp(left));
            let snapshot = store.open_snapshot(Default::default());
            let (count, keys) = find_lines(&*snapshot, &query.filters[0], window, 50);
            assert_eq!(
                count,
                expected.len() as u64,
                "seed {seed}, {}",
                query.filters[0]
            );
            let texts = snapshot
                .read_lines(&keys, 0)
                .into_iter()
                .map(|line| line.content.get_text().to_vec());
            assert!(
                texts.eq(expected.into_iter().take(50).map(|(_, _, raw)| raw)),
                "seed {seed}, {}",
                query.filters[0]
            );
        }
    }
}

/// The log files below `directory`, decompressed, each as a stream of its own.
fn read_samples(directory: &Path, files: &mut Vec<(String, Vec<u8>)>) {
    let mut paths: Vec<_> = fs::read_dir(directory)
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .collect();
    paths.sort();
    for path in paths {
        let name = path.file_name().unwrap().to_str().unwrap();
        if path.is_dir() {
            read_samples(&path, files);
        } else if name != "LICENSE" && !name.ends_with(".csv") {
            let mut content = fs::read(&path).unwrap();
            if name.ends_with(".gz") {
                flate2::read::MultiGzDecoder::new(&std::mem::take(&mut content)[..])
                    .read_to_end(&mut content)
                    .unwrap();
            }
            files.push((format!("sample{}x.log", files.len()), content));
        }
    }
}

#[test]
fn samples_give_one_answer() {
    let Ok(entries) =
        fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../shared/samples"))
    else {
        return eprintln!("skipped: ../shared/samples is absent");
    };
    std::thread::scope(|scope| {
        for directory in entries
            .map(|entry| entry.unwrap().path())
            .filter(|path| path.is_dir())
        {
            scope.spawn(move || {
                let mut files = Vec::new();
                read_samples(&directory, &mut files);
                check_files(0, &files, get_seed_count(2) as usize);
            });
        }
    });
}
