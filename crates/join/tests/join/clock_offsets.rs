//! A measured clock offset holds only for the times at which it was measured.

use crate::{SKEW, create_context, create_event};
use insitu_join::{ClockOffset, Clocks, Verdict, find_match};
use insitu_query::syntax::parse_pattern;
use insitu_query::time::{MILLISECOND, SECOND, Window};

#[test]
fn close_events_are_certain_only_while_both_clocks_were_measured() {
    let create_window = |since, until| Window {
        since: since * SECOND,
        until: until * SECOND,
    };
    let create_offset = |interruptions| ClockOffset {
        low: -MILLISECOND,
        high: MILLISECOND,
        window: create_window(0, 300),
        interruptions,
    };
    let pattern = parse_pattern("{a} then {b}").unwrap();
    for interrupted_node in 0..2 {
        let mut offsets = vec![Some(create_offset(Vec::new())); 2];
        offsets[interrupted_node] = Some(create_offset(vec![create_window(100, 200)]));
        let clocks = Clocks {
            skew: SKEW,
            offsets,
        };
        for (seconds, expected) in [
            (-50, Verdict::Possible),
            (50, Verdict::Certain),
            (150, Verdict::Possible),
            (250, Verdict::Certain),
            (350, Verdict::Possible),
        ] {
            let time = seconds * SECOND;
            let events = [
                create_event(0, 0, time, 1),
                create_event(1, 0, time + 10 * MILLISECOND, 2),
            ];
            let found = find_match(create_context(&pattern, &clocks), &events).unwrap();
            assert_eq!(found.verdict, expected, "at {seconds} s");
        }
    }
}
