//! The state that a channel's handler works with.

use crate::resources::Resources;
use crate::session::table::Sessions;
use std::sync::Arc;

#[derive(Clone)]
pub(super) struct Agent {
    pub resources: Arc<Resources>,
    pub sessions: Arc<Sessions>,
}
