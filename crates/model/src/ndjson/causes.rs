//! The JSON form of a template's row, and of the arguments of an analysis.

use super::events::JsonLine;
use super::{JsonTime, is_false};
use crate::causes::Analysis;
use crate::causes::histogram::Series;
use crate::causes::templates::TemplateRow;
use crate::display::EventParser;
use compact_str::CompactString;
use insitu_query::time::SECOND;
use insitu_query::{Level, Micros};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub(super) struct JsonPattern {
    template: String,
    count: u64,
    first_seen: JsonTime,
    last_seen: JsonTime,
    level: Option<Level>,
    services: Vec<CompactString>,
    #[serde(default, skip_serializing_if = "is_false")]
    possibly_old: bool,
    histogram: JsonSeries,
    example: Option<JsonLine>,
}

#[derive(Serialize, Deserialize)]
struct JsonSeries {
    start: JsonTime,
    step_seconds: Micros,
    counts: Vec<u64>,
}

impl JsonPattern {
    pub fn new(row: TemplateRow, parser: Option<&mut EventParser>) -> JsonPattern {
        JsonPattern {
            template: row.template,
            count: row.count,
            first_seen: JsonTime(row.first_seen),
            last_seen: JsonTime(row.last_seen),
            level: row.level,
            services: row.services,
            possibly_old: row.is_possibly_old,
            histogram: JsonSeries {
                start: JsonTime(row.series.start),
                step_seconds: row.series.step / SECOND,
                counts: row.series.counts,
            },
            example: row.example.map(|line| JsonLine::new(line, parser)),
        }
    }
}

impl From<JsonPattern> for TemplateRow {
    fn from(row: JsonPattern) -> TemplateRow {
        TemplateRow {
            template: row.template,
            count: row.count,
            first_seen: row.first_seen.0,
            last_seen: row.last_seen.0,
            level: row.level,
            services: row.services,
            series: Series {
                start: row.histogram.start.0,
                step: row.histogram.step_seconds.saturating_mul(SECOND),
                counts: row.histogram.counts,
            },
            example: row.example.map(Into::into),
            is_possibly_old: row.possibly_old,
        }
    }
}

/// Part of a summary's `query`.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct JsonAnalysis {
    #[serde(skip_serializing_if = "Option::is_none")]
    new_since: Option<JsonTime>,
    #[serde(default, skip_serializing_if = "is_false")]
    possible: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    baseline: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    sample: Option<u32>,
}

impl JsonAnalysis {
    pub fn new(analysis: Option<Analysis>) -> JsonAnalysis {
        match analysis {
            None | Some(Analysis::Graph) => JsonAnalysis::default(),
            Some(Analysis::Patterns {
                new_since,
                includes_possible,
            }) => JsonAnalysis {
                new_since: new_since.map(JsonTime),
                possible: includes_possible,
                ..JsonAnalysis::default()
            },
            Some(Analysis::Compare {
                baseline,
                sample_size,
            }) => JsonAnalysis {
                baseline,
                sample: Some(sample_size),
                ..JsonAnalysis::default()
            },
        }
    }

    /// For the query of `patterns` or `compare`. Only the latter has a `sample`.
    pub fn into_analysis(self) -> Analysis {
        match self.sample {
            Some(sample_size) => Analysis::Compare {
                baseline: self.baseline,
                sample_size,
            },
            None => Analysis::Patterns {
                new_since: self.new_since.map(|time| time.0),
                includes_possible: self.possible,
            },
        }
    }
}
