//! `insitu generate`: writes the synthetic fleet's logs.

use crate::ExitStatus;
use anyhow::Context;
use insitu_generator::{Fleet, FleetConfig, LogWriter, Rotation, get_current_time};
use insitu_query::Micros;
use insitu_query::time::{SECOND, parse_duration};
use jiff::Timestamp;
use std::num::NonZeroU32;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::AtomicBool;
use std::time::Instant;

#[derive(clap::Args)]
pub struct Arguments {
    /// Write DIR/NODE/SERVICE.log. An existing log is an error, and is never overwritten
    #[arg(long, value_name = "DIR")]
    logs: PathBuf,
    #[command(flatten)]
    fleet: FleetConfig,
    /// Write only the node with this index, such as 7, or the nodes in an inclusive range, such as 0-9
    #[arg(long, value_name = "INDEXES", value_parser = parse_node_range)]
    only: Option<Range<usize>>,
    /// The length of the history
    #[arg(long, value_name = "D", default_value = "1h", value_parser = parse_duration)]
    history: Micros,
    /// The start of the history in RFC 3339, instead of --history
    #[arg(long, value_name = "T", conflicts_with = "history")]
    since: Option<Timestamp>,
    /// The end of the history in RFC 3339 [default: now]
    #[arg(long, value_name = "T")]
    until: Option<Timestamp>,
    /// After the history, keep appending events in real time until killed
    #[arg(long)]
    live: bool,
    /// Rotate each log at every multiple of this duration since the epoch
    #[arg(long, value_name = "D", default_value = "1h", value_parser = parse_duration)]
    rotate: Micros,
    /// Shift the rotations, so that one is at this RFC 3339 time
    #[arg(long, value_name = "T")]
    rotate_at: Option<Timestamp>,
    /// Write only one in N of the requests that cannot match the flagship pattern
    #[arg(
        long,
        value_name = "N",
        default_value = "1",
        env = "INSITU_THINNING_FACTOR"
    )]
    thinning: NonZeroU32,
    /// How many rotated files of a log stay uncompressed
    #[arg(long, value_name = "N", default_value_t = Rotation::default().plain_file_count)]
    plain_files: u32,
    /// The compression level of the older rotated files, from 0 to 9
    #[arg(long, value_name = "N", default_value_t = Rotation::default().gzip_level)]
    gzip_level: u32,
}

fn parse_node_range(text: &str) -> Result<Range<usize>, std::num::ParseIntError> {
    let (first, last) = text.split_once('-').unwrap_or((text, text));
    Ok(first.parse()?..last.parse::<usize>()?.saturating_add(1))
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitStatus> {
    let fleet = Fleet::new(arguments.fleet)?;
    let writer = LogWriter {
        fleet: &fleet,
        directory: &arguments.logs,
        nodes: arguments.only.unwrap_or(0..fleet.nodes.len()),
        rotation: Rotation {
            interval_seconds: u32::try_from(arguments.rotate / SECOND)
                .context("--rotate is too long")?,
            phase_seconds: arguments.rotate_at.map_or(0, Timestamp::as_second),
            plain_file_count: arguments.plain_files,
            gzip_level: arguments.gzip_level,
        },
        thinning_factor: arguments.thinning,
    };
    let until = arguments.until.map_or(
        get_current_time() / SECOND * SECOND,
        Timestamp::as_microsecond,
    );
    let since = arguments
        .since
        .map_or(until - arguments.history, Timestamp::as_microsecond);
    let start = Instant::now();
    let byte_count = writer.write_history(since..until)?;
    println!(
        "wrote {:.3} GB for {} of {} nodes, from {} to {}, in {:.1} s",
        byte_count as f64 / 1e9,
        writer.nodes.len(),
        fleet.nodes.len(),
        Timestamp::from_microsecond(since)?,
        Timestamp::from_microsecond(until)?,
        start.elapsed().as_secs_f64()
    );
    if arguments.live {
        writer.write_live(until, &AtomicBool::new(false))?;
    }
    Ok(ExitStatus::Complete)
}
