//! Sources as patterns over path components.

use crate::access::GroupSet;
use crate::binary::JournalScope;
use crate::config::CatalogConfig;
use crate::error::GlobError;
use crate::names;
use globset::{GlobBuilder, GlobMatcher};
use std::ffi::{OsStr, OsString};
use std::path::{Path, PathBuf};
use xxhash_rust::xxh3::xxh3_64;

#[derive(Clone, Debug, Hash, PartialEq)]
pub enum SourcePaths {
    /// Absolute globs. Rotated and compressed siblings are found without being listed, and a directory
    /// stands for every log file below it.
    Globs(Vec<String>),
    /// Every log file below this directory.
    Directory(PathBuf),
}

/// One glob, split at its slashes.
pub(crate) struct Pattern {
    pub source_index: usize,
    /// The source's named access group, if it has one.
    pub groups: GroupSet,
    /// The source states `group = "default"`.
    pub has_default_group: bool,
    pub root: PathBuf,
    pub directories: Vec<Component>,
    pub file: Component,
    /// The real path of a directory whose files this pattern does not select.
    pub excluded_directory: Option<PathBuf>,
    pub journal_scope: JournalScope,
}

pub(crate) enum Component {
    Literal(OsString),
    Glob(GlobMatcher),
    /// `*`. As a file name, it stands for log files only.
    Any,
    /// `**`
    Recursive,
}

impl Component {
    fn parse(text: &str) -> Result<Component, globset::Error> {
        Ok(match text {
            "*" => Component::Any,
            "**" => Component::Recursive,
            _ if text.contains(['*', '?', '[', '{', '\\']) => Component::Glob(
                GlobBuilder::new(text)
                    .empty_alternates(true)
                    .build()?
                    .compile_matcher(),
            ),
            _ => Component::Literal(text.into()),
        })
    }

    /// As in a shell, a wildcard does not match a leading dot.
    pub fn matches(&self, name: &OsStr) -> bool {
        let is_hidden = name.as_encoded_bytes().starts_with(b".");
        match self {
            Component::Literal(literal) => literal == name,
            Component::Glob(glob) => {
                (!is_hidden || glob.glob().glob().starts_with('.')) && glob.is_match(name)
            }
            Component::Any | Component::Recursive => !is_hidden,
        }
    }

    pub fn is_literal(&self, name: &OsStr) -> bool {
        matches!(self, Component::Literal(literal) if literal == name)
    }

    /// The name of the stream of the file with these `base_names`, if this component selects that stream.
    pub fn select_stream<'a>(&'a self, base_names: &'a [OsString]) -> Option<&'a OsStr> {
        let stream_name = base_names.last()?.as_os_str();
        let is_selected = base_names.iter().any(|name| self.matches(name));
        match self {
            Component::Literal(name) => is_selected.then_some(name),
            Component::Glob(_) => {
                (is_selected && !names::is_editor_file(stream_name)).then_some(stream_name)
            }
            _ => (is_selected && !names::is_excluded_name(stream_name)).then_some(stream_name),
        }
    }
}

/// `glob`, and its variants without the directories that may be empty, as in `/logs/{,old}/a.log`.
fn expand_optional_directories(glob: &str) -> Vec<String> {
    let mut variants = vec![String::new()];
    for text in glob.split_inclusive('/') {
        let is_optional = text.strip_suffix('/').is_some_and(|name| {
            // A wildcard does not stand for an absent directory.
            let component = Component::parse(&name.replace('*', "?"));
            matches!(component, Ok(Component::Glob(glob)) if glob.is_match(""))
        });
        let shorter = match is_optional {
            true => variants.clone(),
            false => Vec::new(),
        };
        variants.iter_mut().for_each(|it| it.push_str(text));
        variants.extend(shorter);
    }
    variants
}

impl SourcePaths {
    /// One hash for each glob or directory.
    pub(crate) fn list_hashes(&self) -> Vec<u64> {
        match self {
            SourcePaths::Globs(globs) => globs
                .iter()
                .map(|glob| xxh3_64(glob.trim_end_matches('/').as_bytes()))
                .collect(),
            SourcePaths::Directory(path) => vec![xxh3_64(path.as_os_str().as_encoded_bytes())],
        }
    }
}

impl Pattern {
    pub fn parse_sources(config: &CatalogConfig) -> Result<Vec<Pattern>, GlobError> {
        let mut patterns = Vec::new();
        for (source_index, source) in config.sources.iter().cloned().enumerate() {
            let groups = GroupSet::from_iter(source.group);
            match source.paths {
                SourcePaths::Directory(root) => {
                    let directories = vec![Component::Recursive];
                    patterns.push(Pattern {
                        source_index,
                        groups,
                        has_default_group: false,
                        root,
                        directories,
                        file: Component::Any,
                        excluded_directory: None,
                        journal_scope: JournalScope::All,
                    });
                }
                SourcePaths::Globs(globs) => {
                    for glob in globs {
                        // Unlike other last components, `*` enters no directory unless a slash follows it.
                        let recursive_glob = glob.ends_with("/*/").then(|| format!("{glob}**"));
                        let globs = std::iter::once(&glob).chain(&recursive_glob);
                        for variant in globs.flat_map(|glob| expand_optional_directories(glob)) {
                            let pattern = Pattern::parse(source_index, groups.clone(), &variant);
                            patterns.push(pattern.map_err(|cause| GlobError {
                                glob: glob.clone(),
                                cause,
                            })?);
                        }
                    }
                }
            }
        }
        for pattern in &mut patterns {
            let options = config.sources[pattern.source_index].identity;
            pattern.has_default_group = options.has_default_group;
            if !options.reads_all_journals {
                pattern.journal_scope = JournalScope::for_pattern(pattern);
            }
        }
        if let Some(directory) = &config.private_directory {
            let real_path = directory
                .canonicalize()
                .unwrap_or_else(|_| directory.clone());
            for pattern in &mut patterns {
                let prefix = pattern.get_literal_prefix();
                let is_named = prefix.starts_with(directory) || prefix.starts_with(&real_path);
                pattern.excluded_directory = (!is_named).then(|| real_path.clone());
            }
        }
        Ok(patterns)
    }

    fn parse(source_index: usize, groups: GroupSet, glob: &str) -> Result<Pattern, String> {
        if !glob.starts_with('/') {
            return Err("the path is not absolute".to_owned());
        }
        let components = glob
            .split('/')
            .filter(|text| !matches!(*text, "" | "."))
            .map(Component::parse);
        let mut directories: Vec<_> = components
            .collect::<Result<_, _>>()
            .map_err(|error| error.kind().to_string())?;
        let file = directories.pop_if(|last| !matches!(last, Component::Recursive));
        Ok(Pattern {
            source_index,
            groups,
            has_default_group: false,
            root: "/".into(),
            directories,
            file: file.unwrap_or(Component::Any),
            excluded_directory: None,
            journal_scope: JournalScope::All,
        })
    }

    /// The path up to the first wildcard.
    pub fn get_literal_prefix(&self) -> PathBuf {
        let mut prefix = self.root.clone();
        for component in self.directories.iter().chain([&self.file]) {
            let Component::Literal(name) = component else {
                break;
            };
            prefix.push(name);
        }
        prefix
    }

    /// Whether this selects the file at `path`, as far as names tell.
    pub fn matches_path(&self, path: &Path) -> bool {
        let relative_path = path.strip_prefix(&self.root);
        relative_path.is_ok_and(|it| self.matches_names(&self.directories, &Vec::from_iter(it)))
    }

    fn matches_names(&self, directories: &[Component], path_names: &[&OsStr]) -> bool {
        match (directories, path_names) {
            (_, []) => false,
            ([], [name]) => (self.file.select_stream(&names::list_base_names(name))).is_some(),
            // The file component has matched a directory.
            ([], [name, ..]) => !matches!(self.file, Component::Any) && self.file.matches(name),
            ([Component::Recursive, rest @ ..], [_, rest_names @ ..]) => {
                self.matches_names(rest, path_names) || self.matches_names(directories, rest_names)
            }
            ([first, rest @ ..], [name, rest_names @ ..]) => {
                first.matches(name) && self.matches_names(rest, rest_names)
            }
        }
    }

    /// Whether this may select files below `directory`, as far as names tell.
    pub fn may_enter(&self, directory: &Path) -> bool {
        let Ok(names) = directory.strip_prefix(&self.root) else {
            return self.root.starts_with(directory);
        };
        let components = self.directories.iter().chain([&self.file]);
        (components.zip(names))
            .take_while(|(component, _)| !matches!(component, Component::Recursive))
            .all(|(component, name)| component.matches(name))
    }
}
