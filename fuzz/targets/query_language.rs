//! Any text parses as a filter, pattern, time or duration, or gives an error that can be shown.
//!
//! The first line is the query. The rest is a log, on which a filter is evaluated.
#![no_main]

use insitu_formats::{EventReader, Format, FormatConfig, ReadState};
use insitu_query::filter::SourceFields;
use insitu_query::syntax::{parse_filter, parse_pattern, quote_value};
use insitu_query::time::{parse_duration, parse_time};
use std::ops::ControlFlow;
use std::sync::{Arc, LazyLock};

static FORMAT: LazyLock<Arc<Format>> =
    LazyLock::new(|| Arc::new(Format::new(&FormatConfig::default()).unwrap()));

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    let (query, log) = bytes.split_at(
        bytes
            .iter()
            .position(|&byte| byte == b'\n')
            .unwrap_or(bytes.len()),
    );
    let Ok(query) = str::from_utf8(query) else {
        return;
    };
    let now = jiff::Timestamp::constant(1_710_892_800, 0)
        .in_tz("Europe/Amsterdam")
        .unwrap();
    let _ = (parse_duration(query), parse_time(query, &now));
    let _ = parse_pattern(query).map_err(|error| error.render(query));
    if (1..1000).contains(&query.len()) {
        assert!(
            parse_filter(&format!("name:{}", quote_value(query))).is_ok(),
            "a quoted value parses"
        );
    }
    let Ok(filter) = parse_filter(query).map_err(|error| error.render(query)) else {
        return;
    };
    let source = SourceFields::default();
    filter.get_required_literals(&source);
    EventReader::new(FORMAT.clone(), 0, ReadState::default()).read(log, true, |event| {
        filter.matches(event, &source);
        ControlFlow::Continue(())
    });
});
