//! Any bytes parse as a log, and the reader's invariants hold on them.
#![no_main]

#[path = "../../crates/formats/tests/formats/invariants.rs"]
mod invariants;

use insitu_formats::{Format, FormatConfig, normalize_trace_id};
use std::sync::{Arc, LazyLock};

const MODIFIED: i64 = 1_710_892_800_000_000;

static FORMATS: LazyLock<[Arc<Format>; 2]> = LazyLock::new(|| {
    [
        None,
        Some(r"^(?<time>\S+) (?<level>\w+)(?<id>\d)? (?<message>.*)".into()),
    ]
    .map(|pattern| {
        let config = FormatConfig {
            pattern,
            timezone: Some("Europe/Amsterdam".into()),
            ..Default::default()
        };
        Arc::new(Format::new(&config).unwrap())
    })
});

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let format = &FORMATS[usize::from(bytes.len().is_multiple_of(8))].for_file(bytes);
    invariants::check_invariants(format, MODIFIED, bytes, bytes.len() % 61);
    let (previous_frame, head) = bytes.split_at(bytes.len() / 2);
    for previous_frame in [Some(previous_frame), None] {
        assert!(format.measure_continuation(previous_frame, head) <= head.len());
    }
    normalize_trace_id(bytes);
});
