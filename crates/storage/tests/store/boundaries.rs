//! A boundary that is found from a sample must be one that a parse from the file's start passes.

use crate::random::{LogGenerator, START_TIME, create_syslog};
use insitu_formats::{EventReader, Format, FormatConfig, ReadState};
use rand::prelude::*;
use std::collections::HashMap;
use std::ops::ControlFlow;
use std::sync::Arc;

const SAMPLE_BYTES: usize = 16 << 10;

/// Checks the boundaries in overlapping samples of `content`, and returns how many there are.
fn check_boundaries(content: &[u8], timezone: &str) -> usize {
    let config = FormatConfig {
        timezone: Some(timezone.into()),
        ..FormatConfig::default()
    };
    check_format_boundaries(
        content,
        &Arc::new(Format::new(&config).unwrap()),
        SAMPLE_BYTES,
    )
}

fn check_format_boundaries(content: &[u8], format: &Arc<Format>, sample_bytes: usize) -> usize {
    let create_reader = || EventReader::new(format.clone(), START_TIME, ReadState::default());
    let (mut reader, mut offset, mut states) = (create_reader(), 0, HashMap::new());
    while offset < content.len() {
        offset += reader.read(&content[offset..], true, |_| ControlFlow::Break(()));
        states.insert(offset, reader.get_state());
    }
    let mut boundary_count = 0;
    for (start, sample) in content.windows(sample_bytes).enumerate().step_by(1_009) {
        if let Some((length, state)) = create_reader().find_boundary(sample) {
            assert_eq!(
                states.get(&(start + length)),
                Some(&state),
                "the sample at offset {start}"
            );
            boundary_count += 1;
        }
    }
    boundary_count
}

#[test]
fn boundaries_in_untidy_logs_are_exact() {
    let counts = (0..6)
        .map(|style| check_boundaries(&LogGenerator::new(5).create_log(style, 300_000), "UTC"));
    assert!(counts.sum::<usize>() > 500);
}

#[test]
fn boundaries_among_the_stack_traces_of_several_processes_in_syslog_are_exact() {
    let counts = (0..4).map(|seed| {
        let content = create_syslog(seed, 250_000);
        let format = Format::new(&FormatConfig::default()).unwrap();
        let format = format.for_file(&content);
        check_format_boundaries(&content, &format, SAMPLE_BYTES)
            + check_format_boundaries(&content, &format, 128 << 10)
    });
    assert!(counts.sum::<usize>() > 500);
}

#[test]
fn times_that_depend_on_earlier_lines_give_no_boundary() {
    let create_hour = |date: &str| {
        let format_line = |second| {
            format!(
                "{date} 02:{:02}:{:02} INFO tick\n",
                second / 60,
                second % 60
            )
        };
        (0..3_600).map(format_line).collect::<String>()
    };
    assert!(check_boundaries(create_hour("2023-10-28").as_bytes(), "Europe/Berlin") > 0);
    assert_eq!(
        check_boundaries(
            create_hour("2023-10-29").repeat(2).as_bytes(),
            "Europe/Berlin"
        ),
        0
    );
    assert_eq!(
        check_boundaries(create_hour("03/04/2023").as_bytes(), "UTC"),
        0
    );
}

#[test]
fn a_stack_trace_longer_than_a_sample_has_no_boundary() {
    let trace = "\tat com.example.Loop.run(Loop.java:7) 2023-11-14 10:00:00\n".repeat(2_000);
    let content = format!("2023-11-14 10:00:00 ERROR failed\n{trace}");
    assert_eq!(check_boundaries(content.as_bytes(), "UTC"), 0);
}

#[test]
fn a_long_traceback_whose_lines_repeat_the_header_has_no_boundary() {
    let header = "2023-11-14 10:00:00.123 7 ERROR nova.api";
    let frames =
        format!("{header}   File \"a.py\", line 1, in run\n{header}     run()\n").repeat(1_000);
    let content =
        format!("{header} Traceback (most recent call last):\n{frames}{header} KeyError: 1\n");
    assert_eq!(check_boundaries(content.as_bytes(), "UTC"), 0);
}

#[test]
fn boundaries_among_interleaved_stack_traces_are_exact() {
    let random = &mut StdRng::seed_from_u64(3);
    let mut remaining_counts = [0; 8];
    let log = String::from_iter((0..6000).map(|index| {
        let thread = random.random_range(0..remaining_counts.len());
        let text = match remaining_counts[thread] {
            0 if random.random_bool(0.01) => {
                remaining_counts[thread] = 5;
                "a.LockException: held"
            }
            0 => "healthy",
            _ => {
                remaining_counts[thread] -= 1;
                "\tat a.B.c(B.java:7)"
            }
        };
        let (second, millisecond) = (index / 1000, index % 1000);
        format!("2024-03-05 10:00:0{second},{millisecond:03} ERROR (task-{thread}) {text}\n")
    }));
    assert!(check_boundaries(log.as_bytes(), "UTC") > 0);
}
