//! The parts of a [`MatchContext`] that the owners, the coordinator and the client must agree on.

use crate::tag_struct;
use insitu_join::{Clocks, CopyEvidence, MatchContext};
use insitu_query::Micros;
use insitu_query::pattern::Pattern;
use insitu_query::time::Window;

/// The fields are those of [`MatchContext`].
#[derive(Clone)]
pub struct Matcher {
    pub window: Window,
    pub settled_until: Micros,
    pub has_gaps: bool,
    pub clocks: Clocks,
    pub copy_free_nodes: Vec<u32>,
    pub logs_with_copies: Vec<(u32, u32)>,
    pub ambiguous_logs: Vec<((u32, u32), Window)>,
    pub deleted_times: Vec<Window>,
}
tag_struct!(Matcher {
    1: window,
    2: settled_until,
    3: has_gaps,
    4: clocks,
    5: copy_free_nodes,
    6: deleted_times,
    7: logs_with_copies,
    8: ambiguous_logs
});

impl Matcher {
    pub fn get_context<'a>(&'a self, pattern: &'a Pattern) -> MatchContext<'a> {
        MatchContext {
            pattern,
            window: self.window,
            settled_until: self.settled_until,
            has_gaps: self.has_gaps,
            deleted_times: &self.deleted_times,
            clocks: &self.clocks,
            ambiguous_logs: &self.ambiguous_logs,
            copies: CopyEvidence {
                copy_free_nodes: &self.copy_free_nodes,
                logs_with_copies: &self.logs_with_copies,
            },
        }
    }
}
