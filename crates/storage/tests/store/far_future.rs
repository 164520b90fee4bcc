//! A window without an end leaves out lines that are dated over a day ahead, and says so.

use crate::support::*;
use insitu_query::time::{HOUR, Window, get_current_time, to_timestamp};

#[test]
fn matches_in_the_far_future_have_a_notice() {
    let logs = tempfile::tempdir().unwrap();
    let directory = tempfile::tempdir().unwrap();
    let now = get_current_time();
    let lines = [(-1, "door open"), (50, "door shut"), (-1, "lamp lit")].map(|(hours, message)| {
        let time = to_timestamp(now + hours * HOUR);
        format!("{{\"time\":\"{time}\",\"msg\":\"{message}\"}}\n")
    });
    std::fs::write(logs.path().join("app.log"), lines.concat()).unwrap();
    let recent = Window {
        since: now - 2 * HOUR,
        ..Window::ALL
    };
    let scanning = open_scanning(logs.path());
    let indexed = open_indexed(logs.path(), create_index_config(directory.path()));
    for store in [&scanning, &scanning, &indexed] {
        for (filter, window, expected) in [
            ("door", recent, (1, true)),
            ("shut", recent, (0, true)),
            ("lamp", recent, (1, false)),
            ("door", Window::ALL, (2, false)),
        ] {
            let snapshot = store.open_snapshot(Default::default());
            let (count, _) = find_lines(&*snapshot, filter, window, 10);
            let notices = snapshot.get_report(window).notices;
            let has_notice = notices.iter().any(|text| text.contains("a day ahead"));
            assert_eq!((count, has_notice), expected, "{filter}");
        }
    }
}
