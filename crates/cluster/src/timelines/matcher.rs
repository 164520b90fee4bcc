//! The parts of a [`MatchContext`] that the owners, the coordinator and the client must agree on.

use insitu_join::{Clocks, MatchContext};
use insitu_query::Micros;
use insitu_query::pattern::Pattern;
use insitu_query::time::Window;
use serde::{Deserialize, Serialize};

/// The fields are those of [`MatchContext`].
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Matcher {
    pub window: Window,
    pub settled_until: Micros,
    pub has_gaps: bool,
    pub clocks: Clocks,
}

impl Matcher {
    pub fn get_context<'a>(&'a self, pattern: &'a Pattern) -> MatchContext<'a> {
        MatchContext {
            pattern,
            window: self.window,
            settled_until: self.settled_until,
            has_gaps: self.has_gaps,
            clocks: &self.clocks,
        }
    }
}
