//! Prints how fast one core parses each file that is given, from memory.
//!
//! `cargo run --release -p insitu-formats --example throughput -- FILE...`

use insitu_formats::{EventReader, Format, FormatConfig, ReadState};
use std::error::Error;
use std::hint::black_box;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::{Duration, Instant};

const RUN_COUNT: usize = 15;

fn main() -> Result<(), Box<dyn Error>> {
    let format = Format::new(&FormatConfig::default())?;
    for path in std::env::args().skip(1) {
        let bytes = std::fs::read(&path)?;
        let format = format.for_file(&bytes);
        let mut runs: Vec<_> = (0..RUN_COUNT).map(|_| time_read(&format, &bytes)).collect();
        runs.sort();
        let [best, median] =
            [0, RUN_COUNT / 2].map(|index| bytes.len() as f64 / 1e6 / runs[index].0.as_secs_f64());
        let event_bytes = bytes.len() / runs[0].1.max(1);
        println!("{path}: {event_bytes} B/event, median {median:.0} MB/s, best {best:.0} MB/s");
    }
    Ok(())
}

/// Returns the elapsed time and the event count.
fn time_read(format: &Arc<Format>, bytes: &[u8]) -> (Duration, usize) {
    let start = Instant::now();
    let mut event_count = 0;
    EventReader::new(format.clone(), 0, ReadState::default()).read(bytes, true, |event| {
        black_box(event);
        event_count += 1;
        ControlFlow::Continue(())
    });
    (start.elapsed(), event_count)
}
