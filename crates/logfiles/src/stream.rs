//! One log file with its predecessors, as one listing saw it.

use crate::error::Problem;
use crate::generation::Generation;
use crate::names::{list_base_names, strip_compression};
use crate::service::derive_service;
use insitu_streams::order::FileNaming;
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

#[derive(Clone, Debug)]
pub struct Stream {
    /// That of the newest file by name.
    pub source_index: usize,
    /// The name without rotation and compression suffixes.
    pub path: PathBuf,
    /// Oldest first as far as names tell. Loggers differ in how they number files, so a caller that can parse
    /// the content sorts them, stably, by the time of their first event.
    pub generations: Vec<Arc<Generation>>,
    pub naming: FileNaming,
    /// Shared by the listings that differ only in growth.
    pub(crate) default_service: Arc<OnceLock<String>>,
}

impl Stream {
    /// The file's name without extension, rotation or pod suffix. In the kubelet's layouts, the pod's name
    /// without its suffix.
    pub fn get_default_service(&self) -> String {
        self.default_service
            .get_or_init(|| derive_service(&self.path))
            .clone()
    }

    /// Whether `problem` is a rotation of this stream whose last write lies between those of `older` and `newer`.
    pub fn is_rotation_between(&self, problem: &Problem, [older, newer]: [&Generation; 2]) -> bool {
        let is_between = |time| older.modified < time && time <= newer.modified;
        let Some(name) =
            (problem.path.file_name()).filter(|_| problem.modified.is_some_and(is_between))
        else {
            return false;
        };
        let paths = [&older.path, &newer.path].map(Path::new);
        let is_copy = |path: &&Path| {
            strip_compression(path.as_os_str()) == strip_compression(problem.path.as_os_str())
        };
        paths
            .iter()
            .any(|path| path.parent() == problem.path.parent())
            && !paths.iter().any(is_copy)
            && (list_base_names(name).iter()).any(|base| Some(&**base) == self.path.file_name())
    }
}
