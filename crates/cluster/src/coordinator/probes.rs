//! Finds the nodes that stall after their reply, while a call still waits for another node.
//!
//! Nodes tend to stall together. Without probes, the next call would be the first to notice them, and would
//! wait for a whole stall timeout again. A probe takes the same tree as that call, whose waits then continue
//! the probe's.

use super::{Coordinator, is_flat};
use crate::fanout::{CallControl, Tree};
use crate::protocol::{Call, Task};
use crate::timing::run_until;
use std::sync::Arc;
use tokio::time::sleep;

impl Coordinator<'_> {
    /// Probes all live nodes once per hedge delay, for as long as the call of `control` has a silent node.
    pub(super) fn probe_while_silent(
        &self,
        control: &Arc<CallControl>,
    ) -> impl Future<Output = ()> + use<> {
        let (session, control, probe_control) = (
            self.session.clone(),
            control.clone(),
            self.probe_control.clone(),
        );
        let (targets, lost) = (
            self.coverage.list_live_nodes(),
            self.coverage.list_lost_nodes(),
        );
        let call = Call {
            number: self.call_count,
            task: Task::Probe,
            targets,
            silences: Vec::new(),
            is_delayed: false,
        };
        let is_flat = is_flat(&session);
        async move {
            loop {
                control.wait_for_silence().await;
                let (call, lost, probe_control) =
                    (call.clone(), lost.clone(), probe_control.clone());
                let (mut tree, ended) = (Tree::new(&session, is_flat), session.ended.clone());
                // A probe outlives the call, so that no silence goes uncounted between two calls.
                session.agent.spawn(async move {
                    run_until(tree.gather(&call, &probe_control, &lost), ended.cancelled()).await;
                });
                sleep(session.timing.hedge_delay).await;
            }
        }
    }
}
