//! What a catalog knows after a crash.

use crate::access::{assert_views, create_config, create_logs, open_catalog};
use crate::discovery::run_without_privileges;
use crate::support::*;
use insitu_logfiles::{Catalog, CatalogConfig};
use std::os::unix::fs::PermissionsExt;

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

#[test]
fn unreadable_state_is_refused_and_kept() {
    let logs = create_logs("a.log");
    let state_directory = logs.get_cache_path().with_file_name("state");
    let config = CatalogConfig {
        state_directory: Some(state_directory.clone()),
        cache_directory: None,
        ..create_config(&logs, &SOURCES)
    };
    Catalog::open(config.clone()).unwrap().list();
    logs.rename("a.log", "saved.log");
    let set_mode = |mode| {
        let permissions = std::fs::Permissions::from_mode(mode);
        std::fs::set_permissions(state_directory.join("files.state"), permissions).unwrap();
    };
    set_mode(0o000);
    run_without_privileges(|| assert!(Catalog::open(config.clone()).is_err()));
    set_mode(0o600);
    assert_views(&logs, &Catalog::open(config).unwrap(), ["saved.log", ""]);
}
