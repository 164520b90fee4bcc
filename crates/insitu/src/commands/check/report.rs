//! The text that `insitu check` prints for one source, and the faults that make it fail.

use super::sample::StreamSample;
use crate::output::style::{escape_text, format_bytes, format_quantity, format_variant};
use insitu_formats::LineFormat;
use insitu_logfiles::{Loss, Problem, SkippedFile, SourcePaths};
use insitu_storage::{Source, SourceConfig};
use std::fmt::{self, Display, Formatter};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

const MAX_LISTED_FILES: usize = 8;

pub struct SourceReport {
    pub config: SourceConfig,
    pub source: Source,
    pub samples: Vec<StreamSample>,
    /// Files and directories that could not be listed.
    pub problems: Vec<Problem>,
    pub skipped: Vec<SkippedFile>,
    pub losses: Vec<Loss>,
    /// The streams that have rsyslog's copy of the journal that this source reads.
    pub journal_copies: Vec<PathBuf>,
    /// Each with the access groups that it needs.
    pub files_in_doubt: Vec<(PathBuf, Vec<String>)>,
    /// Each stream that another source reads instead, with that source's number.
    pub shadowed_streams: Vec<(PathBuf, usize)>,
}

impl SourceReport {
    fn sum_counts(&self, get_count: impl Fn(&StreamSample) -> u64) -> u64 {
        self.samples.iter().map(get_count).sum()
    }

    /// Why queries would miss some or all of the source's events.
    pub fn find_errors(&self) -> Vec<String> {
        let problems = self
            .problems
            .iter()
            .chain(self.samples.iter().flat_map(|sample| &sample.problems));
        let mut errors: Vec<_> = problems
            .map(|problem| format!("{}: {}", escape_path(&problem.path), problem.error))
            .collect();
        let mut formats = self
            .samples
            .iter()
            .flat_map(|sample| sample.format_counts.keys());
        if self.samples.is_empty() && !self.shadowed_streams.is_empty() {
            return errors;
        }
        let cause = if self.samples.is_empty() {
            "no readable log file with content matches the paths"
        } else if self.sum_counts(|sample| sample.event_count) == 0 {
            "the files hold no event"
        } else if self.config.format.pattern.is_some()
            && !formats.any(|(_, format)| *format == LineFormat::Regex)
        {
            "the pattern matches no line"
        } else if self.sum_counts(|sample| sample.timestamp_count) == 0 {
            "no event has a timestamp, so time windows use the times of writing; set `fields` or `pattern`"
        } else {
            return errors;
        };
        errors.push(format!("the source is not searchable: {cause}"));
        errors
    }

    fn write_stream(&self, output: &mut Formatter<'_>, sample: &StreamSample) -> fmt::Result {
        let generations = &sample.stream.generations;
        let size = format_bytes(
            generations
                .iter()
                .map(|generation| generation.file_size)
                .sum(),
        );
        let names = generations.iter().rev().take(MAX_LISTED_FILES);
        let names: Vec<_> = names
            .map(|file| escape_path(file.path.file_name().unwrap_or_default().as_ref()))
            .collect();
        let ellipsis = if generations.len() > MAX_LISTED_FILES {
            ", …"
        } else {
            ""
        };
        let format_share = |count: u64| format_share(count, sample.event_count);
        let formats = sample
            .format_counts
            .iter()
            .map(|(&(envelope, format), &count)| {
                let envelope = envelope.map(|envelope| format!(" in {}", format_variant(envelope)));
                format!(
                    "{}{} {}",
                    format_variant(format),
                    envelope.unwrap_or_default(),
                    format_share(count)
                )
            });
        writeln!(output, "  {}", escape_path(&sample.stream.path))?;
        writeln!(
            output,
            "    files    {} ({size}): {}{ellipsis}",
            generations.len(),
            names.join(", ")
        )?;
        writeln!(
            output,
            "    format   {}",
            formats.collect::<Vec<_>>().join(", ")
        )?;
        if sample.service_count < sample.event_count {
            let source_fields = self
                .source
                .create_fields(&sample.stream, &sample.stream.path);
            writeln!(
                output,
                "    service  {}",
                escape_text(&source_fields.service)
            )?;
        }
        writeln!(
            output,
            "    {:<8} {}: timestamp {}, level {}, service {}, trace ID {}",
            if sample.is_whole { "read" } else { "sampled" },
            format_quantity(sample.event_count, "event"),
            format_share(sample.timestamp_count),
            format_share(sample.level_count),
            format_share(sample.service_count),
            format_share(sample.trace_id_count),
        )?;
        if !sample.profile_fields.is_empty() {
            let pairs = (sample.profile_fields.iter())
                .map(|(key, name)| format!("{key} = {}", toml::Value::from(&name[..])));
            let table = Vec::from_iter(pairs).join(", ");
            writeln!(
                output,
                "    profile  fields = {{ {} }}",
                escape_text(&table)
            )?;
        }
        if sample.undecided_count > 0 {
            let settings = sample
                .deciding_settings
                .iter()
                .map(|key| format!("`{key}`"));
            let advice = settings.reduce(|list, key| format!("{list} or {key}"));
            writeln!(
                output,
                "    warning: {} with several readings{}",
                format_quantity(sample.undecided_count, "event"),
                advice.map_or(String::new(), |keys| format!("; set {keys}"))
            )?;
        }
        for example in &sample.examples {
            writeln!(output, "    event    {}", example.join("\n             "))?;
        }
        Ok(())
    }
}

impl Display for SourceReport {
    fn fmt(&self, output: &mut Formatter<'_>) -> fmt::Result {
        let paths = match &self.config.paths {
            SourcePaths::Globs(globs) => escape_text(&globs.join(", ")).into_owned(),
            SourcePaths::Directory(directory) => escape_path(directory),
        };
        let zone_origin = if self.config.format.timezone.is_some() {
            ""
        } else {
            " (this host's)"
        };
        writeln!(output, "source {paths}")?;
        writeln!(
            output,
            "  time zone {}{zone_origin}, for timestamps that state none",
            self.source.format.get_zone_name()
        )?;
        for sample in &self.samples {
            self.write_stream(output, sample)?;
        }
        if self.sum_counts(|sample| sample.ambiguous_date_count) > 0 {
            writeln!(
                output,
                "  warning: the order of day and month is inferred in dates like 03/04/2024; set `date_order`"
            )?;
        }
        for name in self.source.format.list_configured_names() {
            let is_missing = |sample: &StreamSample| sample.missing_names.contains(name);
            if !self.samples.is_empty() && self.samples.iter().all(is_missing) {
                let name = escape_text(name);
                writeln!(
                    output,
                    "  warning: no sampled event has `{name}`, which `extract` or `fields` names"
                )?;
            }
        }
        for SkippedFile { path, cause, .. } in &self.skipped {
            let path = escape_path(path);
            writeln!(output, "  warning: {path} is not read, because {cause}")?;
        }
        for losses in self.losses.chunk_by(|left, right| left.path == right.path) {
            let (path, error) = (escape_path(&losses[0].path), losses[0].error.to_string());
            let gaps = format_quantity(losses.len() as u64, "gap");
            writeln!(
                output,
                "  warning: {path} has {gaps}; {}",
                escape_text(&error)
            )?;
        }
        for path in &self.journal_copies {
            let path = escape_path(path);
            writeln!(
                output,
                "  warning: {path} is read too, and rsyslog copies the journal to it, so its messages count twice; read only one of the two"
            )?;
        }
        for (path, groups) in &self.files_in_doubt {
            let (path, groups) = (escape_path(path), groups.join(", "));
            writeln!(
                output,
                "  warning: {path} may be a rotation or a copy of another group's log, so it needs the groups {groups}; set `group` on its source, also to \"default\", or add it to the `paths` of its log's source"
            )?;
        }
        for (path, number) in &self.shadowed_streams {
            let path = escape_path(path);
            writeln!(
                output,
                "  warning: source number {number} reads {path}, so only the `group` of this one applies to it"
            )?;
        }
        let errors = self.find_errors();
        if errors.is_empty()
            && !self.samples.is_empty()
            && self.sum_counts(|sample| sample.trace_id_count) == 0
        {
            writeln!(
                output,
                "  warning: no event has a trace ID, so trace queries skip this source; `fields` names one"
            )?;
        }
        errors
            .iter()
            .try_for_each(|error| writeln!(output, "  error: {error}"))
    }
}

fn escape_path(path: &Path) -> String {
    escape_text(path.as_os_str().as_bytes()).into_owned()
}

/// A percentage that is 0% only for none and 100% only for all.
fn format_share(count: u64, total: u64) -> String {
    match count * 100 / total.max(1) {
        0 if count > 0 => "<1%".into(),
        percent => format!("{percent}%"),
    }
}
