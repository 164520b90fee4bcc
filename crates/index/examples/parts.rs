//! Prints the size of each part of an index: `cargo run -p insitu-index --example parts -- DIRECTORY`.

use insitu_index::parts::list_parts;
use insitu_index::segment::Segment;
use std::collections::BTreeMap;
use std::error::Error;

fn main() -> Result<(), Box<dyn Error>> {
    let directory = std::env::args().nth(1).ok_or("usage: parts DIRECTORY")?;
    let (mut sizes, mut log_bytes) = (BTreeMap::<&str, u64>::new(), 0);
    for entry in std::fs::read_dir(directory)? {
        let path = entry?.path();
        if path.extension() != Some("segment".as_ref()) {
            continue;
        }
        let segment = Segment::open(0, path)?;
        let chunks = segment.header.extents.iter().map(|extent| &extent.chunk);
        log_bytes += chunks.map(|chunk| chunk.get_length()).sum::<u64>();
        let mut end = segment.reader.length;
        for (start, name) in list_parts(&segment)?.into_iter().rev() {
            *sizes.entry(name).or_default() += end - u64::from(start);
            end = start.into();
        }
    }
    for (name, size) in sizes {
        let (megabytes, share) = (size as f64 / 1e6, size as f64 / log_bytes as f64);
        println!("{name:20} {megabytes:8.1} MB {:6.3}%", 100.0 * share);
    }
    Ok(())
}
