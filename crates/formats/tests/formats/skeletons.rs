//! A reader that recognises a line by its skeleton must give the event of a reader that sees the line first.

use crate::invariants::{OwnedEvent, check_invariants, copy_event};
use crate::support::{SPAN, TRACE, list_example_lines, make_format};
use insitu_formats::{EventReader, Format, LineFormat, ReadState, Variability};
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng, rngs::StdRng};
use std::ops::ControlFlow;
use std::sync::Arc;

/// A reader creates a skeleton for a line that it has read this often.
const REPEAT_COUNT: usize = 20;

struct Reading {
    events: Vec<(LineFormat, OwnedEvent)>,
    /// By field, if the last event has a skeleton.
    variabilities: Option<Vec<Variability>>,
}

fn read_line(reader: &mut EventReader, line: &[u8]) -> Reading {
    let mut reading = Reading {
        events: Vec::new(),
        variabilities: None,
    };
    reader.read(line, true, |event| {
        reading.events.push((event.format, copy_event(event, 0)));
        reading.variabilities = event.skeleton.map(|skeleton| {
            (0..event.fields.len())
                .map(|index| skeleton.get_variability(index))
                .collect()
        });
        ControlFlow::Continue(())
    });
    reading
}

/// Reads `variations` after repeats of `model`, and returns how many had a skeleton.
fn check_variations(
    format: &Arc<Format>,
    model: &[u8],
    variations: impl IntoIterator<Item = Vec<u8>>,
) -> usize {
    let mut reader = EventReader::new(format.clone(), 0, ReadState::default());
    reader.prefer_skeletons();
    for _ in 0..REPEAT_COUNT {
        reader.read(model, true, |_| ControlFlow::Continue(()));
    }
    let has_skeleton = |line: &Vec<u8>| {
        let expected = read_line(
            &mut EventReader::new(format.clone(), 0, reader.get_state()),
            line,
        );
        let actual = read_line(&mut reader, line);
        assert!(expected.variabilities.is_none());
        assert_eq!(
            actual.events,
            expected.events,
            "\n{}\nafter\n{}",
            line.escape_ascii(),
            model.escape_ascii()
        );
        actual.variabilities.is_some()
    };
    variations.into_iter().filter(has_skeleton).count()
}

/// An example line shows a rule of a parser. If the rule looks for certain digits, it does not apply to some line
/// that differs in one digit, and the two must not share a skeleton.
#[test]
fn a_change_of_one_digit_gives_the_parsed_event() {
    let (format, mut skeleton_count, mut line_count) = (make_format(), 0, 0);
    for line in list_example_lines().iter().map(String::as_bytes) {
        for index in (0..line.len()).filter(|&index| line[index].is_ascii_digit()) {
            let replace = |digit| [&line[..index], &[digit], &line[index + 1..]].concat();
            let model = replace(if line[index] == b'9' { b'0' } else { b'9' });
            skeleton_count += check_variations(&format, &model, [line.to_vec()]);
            line_count += 1;
        }
    }
    assert!(
        skeleton_count > line_count / 3,
        "only {skeleton_count} of {line_count} lines had a skeleton"
    );
}

/// Changes some digits, and some hex digits of long hex words, mostly to those that rules look for.
fn vary_line(line: &[u8], random: &mut StdRng) -> Vec<u8> {
    let probability = *[0.03, 0.3, 1.0].choose(random).unwrap();
    let digits = *[b"0123456789".as_slice(), b"0123", b"01", b"0"]
        .choose(random)
        .unwrap();
    let hex_digits = *[
        b"0123456789abcdef".as_slice(),
        b"03bde",
        b"0",
        b"abcdef",
        b"",
    ]
    .choose(random)
    .unwrap();
    let is_hex = |byte: &u8| byte.is_ascii_hexdigit() || *byte == b'-';
    let mut varied = line.to_vec();
    for run in varied.chunk_by_mut(|left, right| is_hex(left) && is_hex(right)) {
        let is_id = run.len() >= SPAN.len() && run.iter().any(u8::is_ascii_lowercase);
        for byte in run
            .iter_mut()
            .filter(|byte| byte.is_ascii_digit() || is_id && byte.is_ascii_hexdigit())
        {
            if random.random_bool(probability) {
                *byte = *if is_id { hex_digits } else { digits }
                    .choose(random)
                    .unwrap_or(byte);
            }
        }
    }
    varied
}

fn generate_line(examples: &[String], random: &mut StdRng) -> Vec<u8> {
    const UUID: &str = "4bf92f35-77b3-4da6-a3ce-929d0e0e4736";
    let fragments = [
        TRACE,
        SPAN,
        UUID,
        " ",
        " ",
        " - ",
        "=",
        ": ",
        ":",
        ",",
        "-",
        ".",
        "[",
        "]",
        "\"",
        "\t",
        "\n",
        "\\",
        "#",
        "<",
        ">",
        "0",
        "12",
        "123",
        "b3",
        "x-b3-traceid",
        " trace_id=",
        " span_id=",
        " request_id=",
        "req-",
        " trace_id=000000000000000000f067aa0ba902b7",
        "0000000000000000",
        " start_time=1709632800 ",
        r#","start_time":1709632800"#,
        r#","request_id":"4bf92f35-77b3-4da6-a3ce-929d0e0e4736""#,
        r#","trace_id":"0000000000000000""#,
        "00-",
        "Root=1-",
        "DEBUG2",
        " INFO ",
        " level=",
        " time=",
        "2024-03-05",
        "10:00:00",
        "1709632800",
        "10.11.12.13",
        "\\u0031",
    ];
    let mut line = examples.choose(random).unwrap().clone().into_bytes();
    for _ in 0..random.random_range(0..3) {
        let boundaries: Vec<usize> = (0..=line.len())
            .filter(|&index| {
                index == 0
                    || line
                        .get(index)
                        .is_none_or(|byte| !byte.is_ascii_alphanumeric())
            })
            .collect();
        let index = *boundaries.choose(random).unwrap();
        let inserted: String = (0..random.random_range(1..5))
            .map(|_| *fragments.choose(random).unwrap())
            .collect();
        line.splice(index..index, inserted.bytes());
    }
    let member = fragments
        .choose(random)
        .unwrap()
        .strip_prefix(',')
        .filter(|member| member.starts_with('"'));
    if let (Some(member), Some(b'{')) = (member, line.first()) {
        line.splice(1..1, format!("{member},").into_bytes());
    }
    match random.random_range(0..8) {
        0 => [b"2024-03-05T10:00:00.123Z stdout F ", line.as_slice()].concat(),
        _ => line,
    }
}

#[test]
fn random_variations_give_the_parsed_events() {
    let seed_count =
        std::env::var("INSITU_TEST_SEED_COUNT").map_or(4000, |text| text.parse().unwrap());
    let (format, examples, mut skeleton_count) = (make_format(), list_example_lines(), 0);
    for seed in 0..seed_count {
        let mut random = StdRng::seed_from_u64(seed);
        let line = generate_line(&examples, &mut random);
        let model = if random.random() {
            vary_line(&line, &mut random)
        } else {
            line.clone()
        };
        let variations: Vec<Vec<u8>> = (0..10).map(|_| vary_line(&line, &mut random)).collect();
        skeleton_count += check_variations(&format, &model, variations.into_iter().chain([line]));
    }
    assert!(
        skeleton_count as u64 > seed_count,
        "only {skeleton_count} lines had a skeleton"
    );
}

/// The reference evaluator shares the reader, so the end-to-end tests on these logs cannot notice a wrong skeleton.
#[test]
fn real_logs_and_their_variations_give_the_parsed_events() {
    const MODEL_COUNT_PER_FILE: usize = 100;
    let (format, mut random, mut skeleton_count) = (make_format(), StdRng::seed_from_u64(1), 0);
    let directory =
        std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../shared/samples");
    if !directory.is_dir() {
        return eprintln!("skipped: {} is absent", directory.display());
    }
    let entries = walkdir::WalkDir::new(directory)
        .sort_by_file_name()
        .into_iter()
        .map(Result::unwrap);
    for entry in entries.filter(|entry| entry.file_type().is_file()) {
        let Ok(text) = std::fs::read_to_string(entry.path()) else {
            continue;
        };
        check_invariants(&format, 0, text.as_bytes(), text.len());
        for line in Vec::from_iter(text.lines().map(str::as_bytes))
            .sample(&mut random, MODEL_COUNT_PER_FILE)
        {
            let variations = Vec::from_iter((0..10).map(|_| vary_line(line, &mut random)));
            skeleton_count += check_variations(&format, line, variations);
        }
    }
    assert!(
        skeleton_count > 1_000,
        "only {skeleton_count} lines had a skeleton"
    );
}

#[test]
fn variability_follows_the_form_of_a_value() {
    let line = format!(
        r#"{{"level":30,"msg":"done","n":12,"trace_id":"{TRACE}","order":"4bf92f35-77b3-4da6-a3ce-929d0e0e4736"}}"#
    );
    let mut reader = EventReader::new(make_format(), 0, ReadState::default());
    reader.prefer_skeletons();
    let actual = (0..REPEAT_COUNT).fold(None, |_, _| {
        read_line(&mut reader, line.as_bytes()).variabilities
    });
    let expected = [
        Variability::Constant,
        Variability::Constant,
        Variability::Digits,
        Variability::Digits,
        Variability::Any,
    ];
    assert_eq!(actual, Some(expected.to_vec()));
}
