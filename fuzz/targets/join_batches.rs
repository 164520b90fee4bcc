//! Any bytes decode as a semi-join filter and join as a batch of tuples, or are rejected.
#![no_main]

use insitu_join::{Clocks, IdFilter, JoinRequest, MatchContext, join_batches, read_fingerprints};
use insitu_model::store::Work;
use insitu_query::pattern::Pattern;
use insitu_query::syntax::parse_pattern;
use insitu_query::time::Window;
use std::sync::LazyLock;

static PATTERN: LazyLock<Pattern> = LazyLock::new(|| {
    parse_pattern("(({a} times 2 within 2s) then {b} within 1m) and not {c}").unwrap()
});

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    if let Ok(filter) = IdFilter::decode(bytes) {
        for fingerprint in [0, 1, 1 << 63, u64::MAX] {
            filter.contains(fingerprint);
        }
    }
    let context = MatchContext {
        pattern: &PATTERN,
        window: Window {
            since: i64::MIN,
            until: i64::MAX,
        },
        settled_until: 0,
        has_gaps: false,
        clocks: &Clocks {
            skew: 500_000,
            offsets: Vec::new(),
        },
    };
    let request = JoinRequest {
        only_certain: false,
        context,
        limit: 2,
        max_match_time: i64::MAX,
        aggregate: None,
        work: &Work::default(),
    };
    let batches = [(0, bytes), (1, bytes)];
    let _ = (
        join_batches(&request, &batches),
        read_fingerprints(&batches, 1),
    );
});
