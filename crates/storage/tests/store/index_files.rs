//! The names of the files in an index directory.

use crate::indexer::{Node, create_content};
use crate::support::*;
use std::fs;

#[test]
fn files_of_other_programs_are_kept() {
    let node = Node::new(0);
    write_log(&node.logs.join("app.log"), &create_content(0..2_000));
    let paths = [
        "202701081200.partial",
        "1799409600000.segment",
        "20270108.tmp",
        "feed.tmp",
        "feed.partial",
        "1.segment",
    ]
    .map(|name| node.index.directory.join(name));
    fs::create_dir_all(&node.index.directory).unwrap();
    for path in &paths {
        fs::write(path, "a log line\n").unwrap();
    }
    open_indexed(&node.logs, node.index.clone());
    assert!(paths.iter().all(|path| path.exists()));
}

/// A shared trace directory names its segments by number, so a restored file must not take the place of another.
#[test]
fn a_rebuilt_index_reuses_no_segment_number() {
    let node = Node::new(0);
    write_log(&node.logs.join("app.log"), &create_content(0..2_000));
    let [first, second] = ["first", "second"].map(|name| {
        let directory = node.index.directory.join(name);
        let _store = open_indexed(&node.logs, create_index_config(&directory));
        let paths = list_segments(&directory);
        Vec::from_iter(
            paths
                .iter()
                .map(|path| path.file_name().unwrap().to_owned()),
        )
    });
    assert!(!first.is_empty() && first.iter().all(|name| !second.contains(name)));
}
