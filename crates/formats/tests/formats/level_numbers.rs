//! A numeric level beside the name of another level.

use crate::support::{MODIFIED, make_format, parse_time};
use insitu_formats::{EventReader, Level, ReadState, Reading};
use std::ops::ControlFlow;

/// The readings of the level of the last event of `lines`, the likeliest first.
fn list_last_levels(lines: &[&str]) -> Vec<Level> {
    let (log, mut levels) = (lines.join("\n"), Vec::new());
    let format = make_format().for_file(log.as_bytes());
    EventReader::new(format, parse_time(MODIFIED), ReadState::default()).read(
        log.as_bytes(),
        true,
        |event| {
            let others = event
                .alternatives
                .iter()
                .filter_map(|other| match other.reading {
                    Reading::Level(level) => level,
                    _ => None,
                });
            levels = event.level.into_iter().chain(others).collect();
            ControlFlow::Continue(())
        },
    );
    levels
}

#[test]
fn the_usual_number_outranks_the_severity_of_a_payload() {
    let usual = r#"{"level":30,"pid":7,"hostname":"a","msg":"paid"}"#;
    for line in [
        r#"{"level":30,"pid":7,"hostname":"a","severity":"warning","msg":"alert received"}"#,
        r#"{"severity":"warning","level":30,"pid":7,"hostname":"a","msg":"alert received"}"#,
    ] {
        assert_eq!(list_last_levels(&[usual, line]), [Level::Info]);
        assert_eq!(list_last_levels(&[line, line]), [Level::Warn, Level::Info]);
    }
}

#[test]
fn a_name_that_spells_the_number_is_decided() {
    for (line, expected) in [
        (
            r#"{"severity":"ERROR","level":50,"pid":7,"hostname":"a"}"#,
            Level::Error,
        ),
        (
            r#"{"severity":"DEBUG","level":10,"pid":7,"hostname":"a"}"#,
            Level::Debug,
        ),
        (r#"{"level":40,"severity":"ERROR"}"#, Level::Error),
        (r#"{"level":250,"level_name":"NOTICE"}"#, Level::Info),
        (r#"{"level":6,"severity":"ERROR"}"#, Level::Error),
    ] {
        assert_eq!(list_last_levels(&[line, line]), [expected], "{line}");
    }
}
