//! `pay3.log` may be a rotation of winston's deleted `pay.log`, or the log of the service `pay3`.

use crate::support::*;
use insitu_model::coverage::GapReason;
use insitu_query::time::Window;

#[test]
fn service_filter_that_matches_only_the_stem_has_a_gap() {
    let [plain, named] =
        ["", " service=shop"].map(|field| format!("ts=2027-01-07T10:00:00Z msg=paid{field}"));
    for (names, line, filter, expected_count) in [
        ("pay3.log pay4.log", &plain, "service:pay", 2),
        ("pay3.log pay4.log", &plain, "not service:pay", 2),
        ("pay3.log pay4.log", &plain, "service:pay3", 0),
        ("pay3.log pay4.log", &plain, "service:pay*", 0),
        ("pay3.log pay4.log", &plain, "paid", 0),
        ("pay3.log pay4.log", &named, "service:pay", 0),
        ("pay.log pay7.log", &plain, "service:pay", 0),
        ("pay-3.log pay-4.log", &plain, "service:pay", 0),
    ] {
        let logs = tempfile::tempdir().unwrap();
        for name in names.split(' ') {
            std::fs::write(logs.path().join(name), format!("{line} file={name}\n")).unwrap();
        }
        let snapshot = open_scanning(logs.path()).open_snapshot(Default::default());
        find_lines(&*snapshot, filter, Window::ALL, 10);
        let mut gaps = snapshot.get_report(Window::ALL).gaps;
        gaps.retain(|gap| gap.reason == GapReason::Ambiguous);
        assert_eq!(gaps.len(), expected_count, "{filter} in {names}");
    }
}
