//! What the node half of an operator works with: its session, its range, and the way to its caller.

use super::{Leaf, Operator, Reply};
use crate::liveness::Contact;
use crate::resources::aggregate_memory::AggregateMemory;
use crate::session::Session;
use insitu_memory::{Purpose, Reservation};
use insitu_model::coverage::GapReason;
use insitu_model::store::SnapshotReport;
use insitu_protocol::{Block, CallMode, FeatureLevel, Frame, Value};
use insitu_query::time::Window;
use std::sync::Arc;
use tokio::sync::mpsc::UnboundedSender;

/// A reply is copied into its message.
pub(super) const COPIES_PER_REPLY: usize = 2;

/// What the node half of an operator works with.
#[derive(Clone)]
pub(crate) struct NodeCall {
    pub session: Arc<Session>,
    pub number: u32,
    /// The reply must use nothing of a higher level.
    pub feature_level: FeatureLevel,
    pub mode: CallMode,
    /// The node ignores its events outside it.
    pub range: Window,
    pub contact: Arc<Contact>,
    pub notifications: UnboundedSender<Notification>,
}

pub(crate) enum Notification {
    Frame(Frame),
    Advanced,
    Overloaded,
    Reservation(Reservation),
}

impl NodeCall {
    /// The block of an operator that reads no log.
    pub fn build_block(&self, output: impl Value) -> Block {
        let report = SnapshotReport {
            snapshot_time: self.session.resources.runtime.get_time(),
            ..SnapshotReport::default()
        };
        self.session
            .leaf
            .build_block(self.mode, &output.into(), report)
    }

    /// Runs `read` on a blocking thread with the call's range, and adds what the store could not cover.
    pub async fn read_store<O: Operator>(
        &self,
        operator: O,
        read: impl FnOnce(&O, &Leaf, Window) -> Result<Reply<O::Output>, GapReason> + Send + 'static,
    ) -> Result<Block, GapReason> {
        const { assert!(!O::OUTPUT_SIZE.is_measured(), "use `read_measured`") };
        self.session
            .leaf
            .call_store(self.build_store_job(operator, read))
            .await
    }

    /// Like [`Self::read_store`], and reserves the reply until it has been sent. Without that memory it discards the reply,
    /// waits, and runs `read` again.
    pub async fn read_measured<O: Operator>(
        &self,
        operator: O,
        read: impl FnOnce(&O, &Leaf, Window) -> Result<Reply<O::Output>, GapReason>
        + Clone
        + Send
        + 'static,
    ) -> Result<Block, GapReason> {
        let budget = self.session.resources.get_budget(Purpose::AggregateReply);
        let mut memory = AggregateMemory::new(&budget, self.session.get_rank());
        loop {
            let job = self.build_store_job(operator.clone(), read.clone());
            let block = self.session.leaf.call_store(job).await?;
            if !O::OUTPUT_SIZE.is_measured() {
                return Ok(block);
            }
            let byte_count = COPIES_PER_REPLY * block.output.len();
            if memory.try_grow(byte_count) {
                self.hold_until_sent(memory.into_reservation(byte_count));
                return Ok(block);
            }
            drop(block);
            memory.wait_for_memory().await?;
        }
    }

    fn build_store_job<O: Operator, Read>(
        &self,
        operator: O,
        read: Read,
    ) -> impl FnOnce(&Leaf) -> Result<Block, GapReason> + use<O, Read>
    where
        Read: FnOnce(&O, &Leaf, Window) -> Result<Reply<O::Output>, GapReason>,
    {
        let mode = self.mode;
        let range = self.range;
        move |leaf: &Leaf| {
            let window = operator.get_window(leaf).intersect(range);
            leaf.wait_for_index(operator.get_read_window(leaf, range));
            let reply = read(&operator, leaf, range)?;
            leaf.check_cancellation()?;
            let report = leaf.get_snapshot().get_report(window);
            let mut block = leaf.build_block(mode, &reply, report);
            for (_, report) in block.reports.iter_mut().filter(|_| mode != CallMode::Later) {
                report.ids = leaf.get_id_presence(range);
                leaf.report_deleted_logs(report);
            }
            Ok(block)
        }
    }

    /// Adds `frame` to the reply, and lets it leave before the rest.
    pub fn add_early_frame(&self, frame: Frame) {
        self.notifications.send(Notification::Frame(frame)).ok();
    }

    /// Reserves up to `byte_count` until the reply has been sent.
    pub async fn reserve_reply_memory(&self, byte_count: u64) -> Result<(), GapReason> {
        let budget = self.session.resources.get_budget(Purpose::Reply);
        let reservation = budget
            .reserve_at_most(self.session.get_rank(), byte_count)
            .await?;
        self.hold_until_sent(reservation);
        Ok(())
    }

    pub fn hold_until_sent(&self, reservation: Reservation) {
        self.notifications
            .send(Notification::Reservation(reservation))
            .ok();
    }

    /// See [`Update::advanced`].
    pub(super) fn announce_advance(&self) {
        self.notifications.send(Notification::Advanced).ok();
    }
}
