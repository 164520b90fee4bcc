//! The write times and IDs of files outlast the index, a lack of space for it, and a restart at any second.

use crate::indexer::Node;
use crate::support::*;
use insitu_model::record::LineKey;
use insitu_model::store::{LineSearch, LogStore};
use insitu_query::filter::Filter;
use insitu_query::time::{DAY, HOUR, Window};
use insitu_storage::{AgentDirectories, Store};
use std::fs::{self, File};
use std::io::Write;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

fn list_keys(store: &Store) -> Vec<LineKey> {
    let search = LineSearch {
        is_reversed: false,
        filter: &Filter::And(Vec::new()),
        window: Window::ALL,
        limit: 10,
        before: None,
        needs_count: false,
    };
    store.open_snapshot(Arc::default()).find_lines(&search).keys
}

#[test]
fn undated_lines_keep_their_times_and_ids_across_a_restart() {
    for trigger in ["none", "deleted index", "low space", "no index", "rollback"] {
        let mut node = Node::new(0);
        if trigger == "low space" {
            node.index.min_free_bytes = u64::MAX;
        }
        let open_store = || {
            let index = Some(node.index.clone()).filter(|_| trigger != "no index");
            let directories = AgentDirectories {
                file_state: Some(node.logs.with_file_name("state")),
                ..AgentDirectories::default()
            };
            Store::open(create_config(&node.logs, index), directories).unwrap()
        };
        let mut file = File::options()
            .append(true)
            .open(node.logs.join("app.log"))
            .unwrap();
        // All in one minute.
        let mut append_line = |second: u64| {
            writeln!(file, "level=info msg=step{second}").unwrap();
            file.set_modified(UNIX_EPOCH + Duration::from_secs(1_700_000_040 + second))
                .unwrap();
        };
        append_line(0);
        list_keys(&open_store());
        append_line(20);
        let keys = list_keys(&open_store());
        assert!(keys[0].time > keys[1].time, "{trigger}");
        match trigger {
            "deleted index" => fs::remove_dir_all(&node.index.directory).unwrap(),
            "rollback" => {
                let directory = node.index.directory.join("files");
                fs::create_dir_all(&directory).unwrap();
                fs::write(directory.join("files.state"), "another format").unwrap();
            }
            _ => {}
        }
        append_line(40);
        assert_eq!(list_keys(&open_store())[1..], keys, "{trigger}");
    }
}

#[test]
fn state_that_is_saved_at_the_exit_has_the_last_write_times() {
    let node = Node::new(0);
    let open_store = || {
        let directories = AgentDirectories {
            file_state: Some(node.logs.with_file_name("state")),
            ..AgentDirectories::default()
        };
        Store::open(create_config(&node.logs, None), directories).unwrap()
    };
    let mut file = File::create(node.logs.join("app.log")).unwrap();
    let mut append_line = |second: u64| {
        writeln!(file, "level=info msg=step{second}").unwrap();
        let time = UNIX_EPOCH + Duration::from_secs(1_700_000_040 + second);
        file.set_modified(time).unwrap();
    };
    // An agent exits without dropping it.
    let store = open_store();
    append_line(0);
    list_keys(&store);
    append_line(20);
    let keys = list_keys(&store);
    store.save_state();
    append_line(40);
    assert_eq!(list_keys(&open_store())[1..], keys);
}

#[test]
fn each_file_of_a_stream_has_the_options_of_its_source() {
    let node = Node::new(0);
    let mut config = create_config(&node.logs, None);
    let sources = [
        ("archive/*", "+01:00"),
        ("app.log", "UTC"),
        ("**/*", "+02:00"),
    ];
    config.sources = Vec::from(sources.map(|(glob, timezone)| {
        let mut source = config.sources[0].clone();
        source.paths =
            insitu_storage::SourcePaths::Globs(vec![format!("{}/{glob}", node.logs.display())]);
        source.format.timezone = Some(timezone.to_owned());
        source
    }));
    let store = Store::open(config, AgentDirectories::default()).unwrap();
    let list_hours = || Vec::from_iter(list_keys(&store).iter().map(|key| key.time % DAY / HOUR));
    for (name, hour) in [
        ("app.log", 20),
        ("archive/app.log.2", 15),
        ("old/app.log.3", 10),
    ] {
        let path = node.logs.join(name);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, format!("2024-03-05 {hour}:00:00 INFO paid\n")).unwrap();
    }
    assert_eq!(list_hours(), [20, 14, 10]);
    fs::rename(
        node.logs.join("app.log"),
        node.logs.join("archive/app.log.1"),
    )
    .unwrap();
    assert_eq!(list_hours(), [19, 14, 10]);
}
