//! The parse of inputs without ground truth, so that a change shows in the diff of its commit.

use crate::golden::{assert_no_failures, compare_file, get_path};
use crate::parsed::{ParsedEvent, Values, parse_file};
use insitu_formats::Micros;
use std::collections::BTreeMap;
use std::io::Read;
use std::path::{Path, PathBuf};
use xxhash_rust::xxh3::xxh3_64;

/// 2026-11-01.
const MODIFIED: Micros = 1_793_491_200_000_000;

fn list_files(directory: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    let entries = walkdir::WalkDir::new(directory).sort_by_file_name();
    let paths = entries.into_iter().map(|entry| entry.unwrap().into_path());
    paths.filter(|path| path.is_file())
}

/// The non-empty values as ` name=value`.
fn describe_values(values: &Values) -> Vec<String> {
    let time = jiff::Timestamp::from_microsecond(values.time);
    let columns = [
        (
            "time",
            time.map_or_else(|_| values.time.to_string(), |time| time.to_string()),
        ),
        ("level", values.level.unwrap_or_default().into()),
        ("service", values.service.clone().unwrap_or_default()),
        ("trace", values.trace_ids.join(",")),
        ("request", values.request_id.clone().unwrap_or_default()),
    ];
    let describe = |(name, value): (&str, String)| match value.is_empty() {
        true => value,
        false => format!(" {name}={value}"),
    };
    columns.map(describe).into()
}

fn describe_event(event: &ParsedEvent) -> String {
    let columns = describe_values(&event.values);
    let mut text = format!("{:?}{}", event.range, columns.concat());
    for (name, id) in ["span", "parent"].iter().zip(&event.span_ids) {
        text.extend(id.as_ref().map(|id| format!(" {name}={id}")));
    }
    text.extend((!event.has_own_time).then_some(" undated"));
    for (values, setting) in &event.alternatives {
        let reading = match values.is_continuation {
            true => " continuation".into(),
            false => describe_values(values).concat(),
        };
        text += &format!(" OR ({}){reading}", setting.unwrap_or("no setting"));
    }
    text + "\n"
}

fn get_name(path: &Path) -> &str {
    path.file_name().unwrap().to_str().unwrap()
}

/// A snapshot has the inputs whose names start with the same word.
#[test]
fn inputs_match_their_snapshots() {
    let mut snapshots = BTreeMap::<_, String>::new();
    for path in list_files(&get_path("inputs")) {
        let (name, content) = (get_name(&path), std::fs::read(&path).unwrap());
        let group = name.split(['-', '.']).next().unwrap();
        let snapshot = snapshots
            .entry(format!("snapshots/inputs-{group}.txt"))
            .or_default();
        *snapshot += &format!("# {name}\n");
        snapshot.extend(parse_file(&content, MODIFIED).iter().map(describe_event));
        snapshot.push('\n');
    }
    let differences = snapshots
        .iter()
        .filter_map(|(name, text)| compare_file(name, text));
    assert_no_failures(&Vec::from_iter(differences));
}

/// Each log line of the `formats` tests' case files is a file of its own.
#[test]
fn case_lines_match_their_snapshots() {
    let compare_cases = |path: PathBuf| {
        let (cases, mut snapshot) = (std::fs::read_to_string(&path).unwrap(), String::new());
        let is_log_line = |line: &&str| !line.is_empty() && !line.starts_with(['#', '=']);
        for line in cases.lines().filter(is_log_line) {
            let content = (line.replace('→', "\t").replace('␛', "\x1b"))
                .replace("TRACE_ID", "4bf92f3577b34da6a3ce929d0e0e4736")
                .replace("SPAN_ID", "00f067aa0ba902b7");
            snapshot += &format!(
                "# {}\n",
                line.chars().take(100).collect::<String>().trim_end()
            );
            snapshot.extend(
                parse_file(content.as_bytes(), MODIFIED)
                    .iter()
                    .map(describe_event),
            );
        }
        compare_file(&format!("snapshots/cases-{}", get_name(&path)), &snapshot)
    };
    let differences = list_files(&get_path("../formats/cases")).filter_map(compare_cases);
    assert_no_failures(&Vec::from_iter(differences));
}

/// The samples stay out of the repository, so their snapshot has a digest of each aspect of each file.
#[test]
fn samples_match_their_digests_and_have_no_flag() {
    let directory = get_path("../../../../../shared/samples");
    if !directory.is_dir() {
        return eprintln!("skipped for samples: {} is absent", directory.display());
    }
    let (mut snapshot, mut failures) = (String::new(), Vec::new());
    let is_log = |path: &PathBuf| !["LICENSE", "README.md", "spans.csv"].contains(&get_name(path));
    for path in list_files(&directory).filter(is_log) {
        let mut content = std::fs::read(&path).unwrap();
        if get_name(&path).ends_with(".gz") {
            let compressed = std::mem::take(&mut content);
            let mut decoder = flate2::read::MultiGzDecoder::new(&compressed[..]);
            decoder.read_to_end(&mut content).unwrap();
        }
        let name = path.strip_prefix(&directory).unwrap().display();
        let events = parse_file(&content, MODIFIED);
        let hash_aspect = |describe: fn(&ParsedEvent) -> String| {
            xxh3_64(events.iter().map(describe).collect::<String>().as_bytes()) as u32
        };
        snapshot += &format!(
            "{name} events={} boundary={:08x} time={:08x} level={:08x} service={:08x} id={:08x}\n",
            events.len(),
            hash_aspect(|event| format!("{:?}", event.range)),
            hash_aspect(|event| format!("{:?}", (event.values.time, event.has_own_time))),
            hash_aspect(|event| format!("{:?}", event.values.level)),
            hash_aspect(|event| format!("{:?}", event.values.service)),
            hash_aspect(
                |ParsedEvent {
                     values, span_ids, ..
                 }| format!(
                    "{:?}",
                    (&values.trace_ids, &values.request_id, span_ids)
                )
            ),
        );
        let flagged = events.iter().find(|event| !event.alternatives.is_empty());
        failures
            .extend(flagged.map(|event| format!("{name} has a flag: {}", describe_event(event))));
    }
    failures.extend(compare_file("snapshots/samples.txt", &snapshot));
    assert_no_failures(&failures);
}
