//! The parameters that determine every line.

use crate::{GeneratorError, Micros};
use clap::{Args, ValueEnum};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use std::path::Path;

pub const FULL_SIZE_GIGABYTES_PER_DAY: f64 = 40.0;
const DEFAULT_NODE_COUNT: usize = 24;
const DEFAULT_CLOCK_SKEW_MS: u32 = 480;

#[derive(Clone, Debug, PartialEq, Args, Serialize, Deserialize)]
pub struct FleetConfig {
    /// The same seed and fleet parameters give the same lines on every machine
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// The size of the whole fleet. Up to 8 nodes run 4 services, and more run 70
    #[arg(long = "nodes", value_name = "N", default_value_t = DEFAULT_NODE_COUNT)]
    pub node_count: usize,
    /// The average log volume of one node
    #[arg(long, value_name = "GB", default_value_t = FULL_SIZE_GIGABYTES_PER_DAY)]
    pub gigabytes_per_day: f64,
    /// Multiplies the rates of payment retries and checkout failures
    #[arg(long, value_name = "FACTOR", default_value_t = 1.0)]
    pub failure_scale: f64,
    /// The largest difference between two nodes' clocks
    #[arg(long, value_name = "MS", default_value_t = DEFAULT_CLOCK_SKEW_MS)]
    pub clock_skew_ms: u32,
    /// Start the tutorial's three incidents at this RFC 3339 time
    #[arg(long, value_name = "TIME", value_parser = parse_timestamp)]
    pub incident_start: Option<Micros>,
    /// Departures from the default logs
    #[arg(long = "variant", value_name = "NAME", value_delimiter = ',')]
    pub variants: Vec<Variant>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Variant {
    /// Every service writes the same JSON format
    JsonOnly,
    /// Plain text with 4,096 more message templates
    ManyTemplates,
    /// One line per span instead of three
    OneLinePerSpan,
    /// Lines of about 150 bytes
    ShortLines,
    /// Lines of about 5 KB
    LongLines,
    /// One endless trace with about 500,000 events per full-size hour
    HotTrace,
    /// Payment logs ten times as much in the last 6 minutes of each hour
    Burst,
    /// The gateway is a proxy that logs only request IDs
    Proxy,
    /// Wide events, thousands of changing templates, free-text errors, and access and Postgres logs
    Realistic,
}

fn parse_timestamp(text: &str) -> Result<Micros, jiff::Error> {
    Ok(text.parse::<Timestamp>()?.as_microsecond())
}

impl Default for FleetConfig {
    fn default() -> FleetConfig {
        FleetConfig {
            seed: 1,
            node_count: DEFAULT_NODE_COUNT,
            gigabytes_per_day: FULL_SIZE_GIGABYTES_PER_DAY,
            failure_scale: 1.0,
            clock_skew_ms: DEFAULT_CLOCK_SKEW_MS,
            incident_start: None,
            variants: Vec::new(),
        }
    }
}

impl FleetConfig {
    pub fn has_variant(&self, variant: Variant) -> bool {
        self.variants.contains(&variant)
    }

    pub(crate) fn validate(&self) -> Result<(), GeneratorError> {
        let parameters = [
            ("nodes", self.node_count as f64, 1.0..=10_000.0),
            ("gigabytes-per-day", self.gigabytes_per_day, 0.0..=10_000.0),
            ("failure-scale", self.failure_scale, 0.0..=10_000.0),
            (
                "clock-skew-ms",
                f64::from(self.clock_skew_ms),
                0.0..=3_600_000.0,
            ),
        ];
        match parameters
            .into_iter()
            .find(|(_, value, range)| !range.contains(value))
        {
            None => Ok(()),
            Some((name, value, range)) => Err(GeneratorError::InvalidConfig(format!(
                "{name} is {value}, but must be from {} to {}",
                range.start(),
                range.end()
            ))),
        }
    }
}

/// Describes a directory of generated logs, so that a benchmark can rebuild their model.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    pub config: FleetConfig,
    pub since: Micros,
    /// The end of the history. Live traffic continues from here.
    pub until: Micros,
    /// The uncompressed size of the history.
    #[serde(default)]
    pub byte_count: u64,
}

impl Manifest {
    /// Of the file in the log directory.
    pub const FILE_NAME: &str = "fleet.json";

    pub fn load(log_directory: &Path) -> Result<Manifest, GeneratorError> {
        let path = log_directory.join(Manifest::FILE_NAME);
        std::fs::read(&path)
            .and_then(|bytes| Ok(serde_json::from_slice(&bytes)?))
            .map_err(GeneratorError::with_path(&path))
    }

    pub(crate) fn save(&self, log_directory: &Path) -> Result<(), GeneratorError> {
        let path = log_directory.join(Manifest::FILE_NAME);
        std::fs::File::create(&path)
            .and_then(|file| Ok(serde_json::to_writer_pretty(file, self)?))
            .map_err(GeneratorError::with_path(&path))
    }
}
