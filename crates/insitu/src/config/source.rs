//! The `[[source]]` table.

use super::Name;
use anyhow::Context;
use insitu_formats::{Format, FormatConfig};
use insitu_logfiles::{IdentityOptions, Repeats};
use insitu_storage::{SourceConfig, SourcePaths};
use serde::Deserialize;
use std::collections::BTreeMap;
use std::path::Path;

/// The files of `journal = true`. Their directories start with a machine ID, unlike that of `systemd-journal-remote`.
const JOURNAL_GLOBS: [&str; 2] = [
    "/var/log/journal/[0-9a-f]*/*.journal",
    "/run/log/journal/[0-9a-f]*/*.journal",
];

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct SourceKeys {
    paths: Option<Vec<String>>,
    #[serde(default)]
    journal: bool,
    service: Option<String>,
    path_pattern: Option<String>,
    format: Option<String>,
    pattern: Option<String>,
    event_start: Option<String>,
    #[serde(default)]
    extract: Vec<String>,
    #[serde(default)]
    fields: BTreeMap<String, String>,
    timezone: Option<String>,
    date_order: Option<String>,
    has_copies: Option<bool>,
    group: Option<Name>,
    repeats: Option<Repeats>,
    #[serde(default)]
    overwrites: bool,
}

/// A source whose globs, patterns, format and time zone are valid. The default is every log file, in any format.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(try_from = "SourceKeys")]
pub struct SourceTable {
    /// `None` means every log file below the log directory.
    pub paths: Option<Vec<String>>,
    service: Option<String>,
    path_pattern: Option<String>,
    format: FormatConfig,
    has_copies: Option<bool>,
    group: Option<String>,
    identity: IdentityOptions,
}

impl TryFrom<SourceKeys> for SourceTable {
    type Error = String;

    fn try_from(keys: SourceKeys) -> Result<SourceTable, String> {
        let SourceKeys {
            paths,
            journal,
            service,
            path_pattern,
            format,
            pattern,
            event_start,
            extract,
            fields,
            timezone,
            date_order,
            has_copies,
            group,
            repeats,
            overwrites,
        } = keys;
        if journal && paths.is_some() {
            return Err("invalid paths: a source with `journal = true` has none, so give them a [[source]] of their own".into());
        }
        if journal && (pattern.is_some() || format.as_ref().is_some_and(|it| it != "auto")) {
            return Err(
                "`format` and `pattern` do not apply with `journal = true`; use `extract`".into(),
            );
        }
        let paths = paths.or_else(|| journal.then(|| JOURNAL_GLOBS.map(String::from).into()));
        if paths
            .as_ref()
            .is_some_and(|paths| paths.is_empty() || paths.iter().any(String::is_empty))
        {
            return Err("invalid paths: expected at least one glob, and no empty one".into());
        }
        for glob in paths.iter().flatten() {
            globset::Glob::new(glob).map_err(|error| format!("invalid paths: {error}"))?;
            if glob
                .split('/')
                .any(|component| globset::Glob::new(component).is_err())
            {
                return Err(format!(
                    "invalid paths: braces and brackets cannot contain `/`, so write {glob:?} as several paths"
                ));
            }
            if needs_shell_expansion(glob) {
                return Err(format!(
                    "invalid paths: `~` and variables are not expanded, so write {glob:?} as an absolute path"
                ));
            }
        }
        if let Some(path_pattern) = &path_pattern {
            regex::Regex::new(path_pattern)
                .map_err(|error| format!("invalid path_pattern: {error}"))?;
        }
        let format = FormatConfig {
            format,
            pattern,
            event_start,
            extract,
            fields,
            timezone,
            date_order,
        };
        Format::new(&format).map_err(|error| error.to_string())?;
        Ok(SourceTable {
            paths,
            service,
            path_pattern,
            format,
            has_copies,
            identity: IdentityOptions {
                repeats,
                overwrites,
                reads_all_journals: false,
                has_default_group: group.as_ref().is_some_and(|name| name.0 == "default"),
            },
            group: group.map(|name| name.0).filter(|name| name != "default"),
        })
    }
}

/// Whether `glob` starts with `~`, or has a component that starts with a variable. The agent's home directory and
/// environment are seldom those that the author meant.
fn needs_shell_expansion(glob: &str) -> bool {
    let is_variable = |component: &str| {
        matches!(
            component.as_bytes(),
            [b'$', b'_' | b'A'..=b'Z' | b'a'..=b'z', ..]
        )
    };
    glob.starts_with('~') || glob.split('/').any(is_variable) || glob.contains("${")
}

impl SourceTable {
    /// Makes the globs absolute: a relative one starts at `log_directory`, which is absolute.
    pub fn resolve(&self, log_directory: &Path) -> anyhow::Result<SourceConfig> {
        let paths = match &self.paths {
            None => SourcePaths::Directory(log_directory.to_owned()),
            Some(globs) => {
                let directory = log_directory.to_str();
                let prefix = globset::escape(
                    directory.with_context(|| format!("{log_directory:?} is not UTF-8"))?,
                );
                let resolve_glob = |glob: &String| -> String {
                    let path: std::path::PathBuf =
                        Path::new(&prefix).join(glob).components().collect();
                    let suffix = if glob.ends_with('/') && path.ends_with("*") {
                        "/"
                    } else {
                        ""
                    };
                    path.to_string_lossy().into_owned() + suffix
                };
                SourcePaths::Globs(globs.iter().map(resolve_glob).collect())
            }
        };
        let SourceTable {
            service,
            path_pattern,
            format,
            group,
            ..
        } = self.clone();
        Ok(SourceConfig {
            has_copies: self.has_copies.unwrap_or(true),
            identity: self.identity,
            group,
            paths,
            service,
            path_pattern,
            format,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wildcard_with_a_trailing_slash_selects_directories() {
        let root = tempfile::tempdir().unwrap();
        std::fs::create_dir(root.path().join("payment")).unwrap();
        for name in ["a.log", "payment/b.log"] {
            std::fs::write(root.path().join(name), format!("{name} failed\n")).unwrap();
        }
        for (glob, expected_count) in [("*", 1), ("*/", 2)] {
            let source: SourceTable = toml::from_str(&format!("paths = [{glob:?}]")).unwrap();
            let paths = source.resolve(root.path()).unwrap().paths;
            let catalog = insitu_logfiles::Catalog::new(vec![paths], None).unwrap();
            assert_eq!(catalog.list().streams.len(), expected_count, "{glob}");
        }
    }

    #[test]
    fn slash_in_braces_is_refused() {
        let result = toml::from_str::<SourceTable>("paths = ['{a/b,c}/*.log']");
        assert!(result.unwrap_err().to_string().contains("as several paths"));
    }
}
