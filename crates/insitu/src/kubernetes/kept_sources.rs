//! Makes each source of the kubelet's logs read the kept ones too, so that they have the same format and access group.

use anyhow::ensure;
use insitu_logfiles::get_kept_directory;
use insitu_storage::{SourceConfig, SourcePaths};
use std::path::Path;

/// Whether `glob`, which does not start with `pod_directory`, can lead to a file in it.
fn may_reach_pod_logs(glob: &str, pod_directory: &Path) -> bool {
    let reaches = |directory: &Path| {
        let mut pairs = Path::new(glob).iter().zip(directory);
        let matches_name = |pattern: &str, name| {
            globset::Glob::new(pattern).is_ok_and(|it| it.compile_matcher().is_match(name))
        };
        let decision = pairs.find_map(|(pattern, name)| match &*pattern.to_string_lossy() {
            "**" => Some(true),
            pattern => (!matches_name(pattern, name)).then_some(false),
        });
        decision.unwrap_or(true)
    };
    reaches(pod_directory) || reaches(&pod_directory.with_file_name("containers"))
}

pub fn add_kept_paths(sources: &mut [SourceConfig], pod_directory: &Path) -> anyhow::Result<()> {
    let escape = |path: &Path| globset::escape(&path.to_string_lossy());
    let (prefix, kept_prefix) = (
        escape(pod_directory),
        escape(&get_kept_directory(pod_directory)),
    );
    let mut has_kept_path = false;
    for source in sources {
        let globs = match &source.paths {
            SourcePaths::Globs(globs) => globs.clone(),
            SourcePaths::Directory(directory) => vec![escape(directory)],
        };
        for glob in globs {
            let rest =
                (glob.strip_prefix(&prefix)).filter(|it| it.is_empty() || it.starts_with('/'));
            if let (Some(rest), SourcePaths::Globs(globs)) = (rest, &mut source.paths) {
                globs.push(format!("{kept_prefix}{rest}"));
                has_kept_path = true;
            } else {
                ensure!(
                    source.group.is_none() || !may_reach_pod_logs(&glob, pod_directory),
                    "a kept log would lose the group of {glob:?}; select the pods of a group with `paths` that start with {prefix}"
                );
            }
        }
    }
    ensure!(
        has_kept_path,
        "no source would read the kept logs; add one whose `paths` start with {prefix}"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::config::SourceTable;

    #[test]
    fn group_that_a_kept_log_would_lose_is_refused() {
        for (glob, is_accepted) in [
            ("/var/log/pods/bank_*/*/*.log", true),
            ("/var/log/*.log", true),
            ("/var/log/audit/**/*.log", true),
            ("/var/log/containers/*_bank_*.log", false),
            ("/var/log/*/bank_*/*/*.log", false),
            ("/var/**/bank_*/*/*.log", false),
            ("/var/log", false),
        ] {
            let texts = [
                format!("paths = [{glob:?}]\ngroup = 'bank'"),
                "paths = ['/var/log/pods']".into(),
            ];
            let mut sources = texts.map(|text| {
                let table: SourceTable = toml::from_str(&text).unwrap();
                table.resolve(Path::new("/")).unwrap()
            });
            let result = add_kept_paths(&mut sources, Path::new("/var/log/pods"));
            assert_eq!(result.is_ok(), is_accepted, "{glob}");
        }
    }
}
