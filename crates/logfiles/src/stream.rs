//! One log file with its predecessors, as one listing saw it.

use crate::generation::Generation;
use crate::service::derive_service;
use insitu_streams::order::FileNaming;
use std::path::PathBuf;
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
}
