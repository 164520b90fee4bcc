//! Lowers the limit of the whole process, so it has a test binary of its own.

use insitu_logfiles::{Catalog, ReadError, SourcePaths};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use std::fs;

#[test]
fn listing_needs_few_descriptors_and_names_what_it_cannot_open() {
    let directory = tempfile::tempdir().unwrap();
    for number in 0..300 {
        fs::write(
            directory.path().join(format!("a.log.{number}")),
            format!("file {number}\n"),
        )
        .unwrap();
    }
    let catalog =
        Catalog::new(vec![SourcePaths::Directory(directory.path().into())], None).unwrap();
    let set_limit = |limit| {
        setrlimit(
            Resource::Nofile,
            Rlimit {
                current: Some(limit),
                ..getrlimit(Resource::Nofile)
            },
        )
        .unwrap()
    };

    set_limit(0);
    assert!(
        catalog.list().problems[0]
            .error
            .to_string()
            .contains("Too many open files")
    );
    set_limit(32);
    let listing = catalog.list();
    assert_eq!(
        (listing.streams[0].generations.len(), listing.problems.len()),
        (300, 0)
    );

    let mut reader = listing.streams[0].generations[0].open_reader();
    set_limit(0);
    assert!(matches!(
        reader.read_at(0, &mut [0; 4]),
        Err(ReadError::Unreadable(_))
    ));
    set_limit(32);
    assert_eq!(reader.read_at(0, &mut [0; 4]), Ok(4));
}
