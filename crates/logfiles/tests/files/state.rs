//! What a catalog knows after a crash.

use crate::access::{assert_views, create_logs, open_catalog};
use crate::support::*;

const SOURCES: [&str; 2] = ["a.log partner", "*.log"];

#[test]
fn listed_group_survives_a_crash() {
    let logs = create_logs("a.log");
    let catalog = open_catalog(&logs, &SOURCES);
    catalog.list();
    std::mem::forget(catalog);
    logs.rename("a.log", "saved.log");
    assert_views(&logs, &open_catalog(&logs, &SOURCES), ["saved.log", ""]);
}

#[test]
fn group_survives_a_crash_after_the_log_has_grown_past_its_banner() {
    let logs = LogDirectory::new();
    logs.write("a.log", "starting\n");
    let catalog = open_catalog(&logs, &SOURCES);
    catalog.list();
    catalog.save_state();
    logs.append("a.log", generate_lines(0..5));
    catalog.list();
    std::mem::forget(catalog);
    logs.wait_for_settled_stamps();
    logs.compress("a.log", "saved.log.gz");
    assert_views(&logs, &open_catalog(&logs, &SOURCES), ["saved.log.gz", ""]);
}
