//! What a roster says about one machine.

use crate::signature::PublicKey;
use crate::{Inventory, Node, Termination};

/// How long a machine may go on logging after `insitu node leave`, in microseconds.
pub const SHUTDOWN_DURATION: i64 = 15 * 60_000_000;
/// Follows the name of a machine that cannot join, because a retired node has that name. No host name has a space.
const REUSED_NAME_SUFFIX: &str = " (new machine)";

/// The state of the machine with one name and one key. Each `u32` is the index of the node.
#[derive(Clone, Copy, Debug)]
pub enum MemberState<'a> {
    /// It has never joined, or the record of its termination has expired.
    Unknown,
    /// Like `Unknown`, but the autoscaler lists its name.
    Expected,
    Active(u32, &'a Node),
    /// It may return without a token.
    Terminated(&'a Termination),
    /// No machine can have its name.
    Retired,
    /// Another machine has its name.
    Superseded,
}

/// The name under which a roster expects a machine whose own `name` is that of a retired node.
pub fn format_reused_name(name: &str) -> String {
    format!("{name}{REUSED_NAME_SUFFIX}")
}

/// The inverse of [`format_reused_name`]. Any other `name` is unchanged.
pub fn strip_reused_name(name: &str) -> &str {
    name.trim_end_matches(REUSED_NAME_SUFFIX)
}

impl Node {
    /// The value of the field `node` in the machine's events.
    pub fn get_machine_name(&self) -> &str {
        match self.is_expected() {
            true => strip_reused_name(&self.name),
            false => &self.name,
        }
    }
}

impl Termination {
    /// A machine that has left logs until it has shut down.
    pub fn get_gap_end(&self) -> Option<i64> {
        let extension = if self.has_left { SHUTDOWN_DURATION } else { 0 };
        (self.node.retired).map(|end| end.saturating_add(extension))
    }
}

impl Inventory {
    /// `key` is `None` for a fixed node.
    pub fn get_member_state(&self, name: &str, key: Option<&PublicKey>) -> MemberState<'_> {
        let entry = (self.find_index(name)).map(|index| (index as u32, &self.nodes[index]));
        let entry = entry.filter(|(_, node)| !node.is_vacant());
        if entry.is_none_or(|(_, node)| node.is_expected())
            && let Some(record) = key.and_then(|key| self.find_termination(name, key))
        {
            return MemberState::Terminated(record);
        }
        match entry {
            None => MemberState::Unknown,
            Some((_, node)) if node.retired.is_some() => MemberState::Retired,
            Some((_, node)) if node.is_expected() => MemberState::Expected,
            Some((index, node)) if node.get_key() == key => MemberState::Active(index, node),
            Some(_) => MemberState::Superseded,
        }
    }
}
