//! A validated `[[source]]` table.

use crate::config::{OpenError, SourceConfig, StoreConfig};
use crate::pod_labels::PodLabels;
use insitu_formats::{Format, find_path_fields};
use insitu_logfiles::Stream;
use insitu_logfiles::{Access, SourcePaths};
use insitu_query::filter::SourceFields;
use regex::Regex;
use std::path::Path;
use std::path::PathBuf;
use std::sync::Arc;

pub struct Source {
    pub format: Arc<Format>,
    /// See [`SourceConfig::has_copies`].
    pub has_copies: bool,
    /// See [`insitu_logfiles::IdentityOptions::overwrites`].
    pub overwrites: bool,
    /// The directories below which it finds its files.
    pub roots: Vec<PathBuf>,
    /// That of its `group`.
    pub access: Access,
    /// The node's name and labels.
    node_fields: SourceFields,
    service: Option<String>,
    path_pattern: Option<Regex>,
    pub(crate) pod_labels: Option<Arc<PodLabels>>,
}

/// Each glob up to its last directory before a wildcard, or whole if it names a directory.
fn list_roots(paths: &SourcePaths) -> Vec<PathBuf> {
    let find_root = |glob: &String| {
        let literal = glob.split(['*', '?', '[', '{', '\\']).next()?;
        match literal == glob && std::path::Path::new(glob).is_dir() {
            true => Some(glob.into()),
            false => Some(literal[..=literal.rfind('/')?].into()),
        }
    };
    match paths {
        SourcePaths::Globs(globs) => globs.iter().filter_map(find_root).collect(),
        SourcePaths::Directory(directory) => vec![directory.clone()],
    }
}

impl Source {
    pub fn new(store: &StoreConfig, source: &SourceConfig) -> Result<Source, OpenError> {
        let path_pattern = source
            .path_pattern
            .as_deref()
            .map(Regex::new)
            .transpose()
            .map_err(|error| OpenError(format!("invalid path_pattern: {error}")))?;
        let mut format =
            Format::new(&source.format).map_err(|error| OpenError(error.to_string()))?;
        let has_service_group =
            |pattern: &Regex| pattern.capture_names().any(|name| name == Some("service"));
        if source.service.is_some() || path_pattern.as_ref().is_some_and(has_service_group) {
            format = format.with_configured_service();
        }
        Ok(Source {
            format: Arc::new(format),
            has_copies: source.has_copies,
            overwrites: source.identity.overwrites,
            roots: list_roots(&source.paths),
            access: Access::from_required_groups(source.group.as_deref().map(Arc::from).as_slice()),
            node_fields: SourceFields {
                node: store.node.clone(),
                labels: store.labels.clone(),
                ..SourceFields::default()
            },
            service: source.service.clone(),
            path_pattern,
            pod_labels: None,
        })
    }

    /// Whether `service` or a group of `path_pattern` may replace the service that a file's name gives.
    pub fn has_configured_service(&self) -> bool {
        let mut names = self.path_pattern.iter().flat_map(Regex::capture_names);
        self.service.is_some() || names.any(|name| name == Some("service"))
    }

    /// The fields of the file of `stream` at `path`. A `service` group of `path_pattern` overrides the
    /// configured service, which overrides the stream's name.
    pub fn create_fields(&self, stream: &Stream, path: &Path) -> SourceFields {
        let mut fields = self.node_fields.clone();
        fields.path = path.to_string_lossy().into_owned();
        let mut service = self.service.clone();
        let stream_path = stream.path.to_string_lossy();
        let path_fields = [&*stream_path, &fields.path]
            .into_iter()
            .map(find_path_fields)
            .find(|found| !found.is_empty());
        if path_fields.is_some() {
            let pod_fields = (self.pod_labels.as_ref()).and_then(|it| it.list_fields(&stream.path));
            fields.has_unknown_pod_labels = pod_fields.is_none();
            fields.labels.extend(pod_fields.unwrap_or_default());
        }
        for (name, value) in path_fields.unwrap_or_default() {
            fields.labels.entry(name.to_owned()).or_insert(value);
        }
        let original_path = insitu_logfiles::get_original_path(&stream.path);
        let original_path = original_path.to_string_lossy();
        if let Some(pattern) = &self.path_pattern
            && let Some(captures) = pattern
                .captures(&original_path)
                .or_else(|| pattern.captures(&fields.path))
        {
            for name in pattern.capture_names().flatten() {
                let Some(value) = captures.name(name).map(|group| group.as_str().to_owned()) else {
                    continue;
                };
                if name == "service" {
                    service = Some(value);
                } else {
                    fields.labels.insert(name.to_owned(), value);
                }
            }
        }
        fields.service = service.unwrap_or_else(|| stream.get_default_service());
        fields
    }
}
