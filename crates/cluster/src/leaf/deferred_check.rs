//! Compares this node's changed files with its index while the query's rounds go on. See `engine::checks`.

use super::Leaf;
use insitu_model::coverage::GapReason;
use insitu_model::store::DeferredCheck;
use std::sync::atomic::AtomicBool;
use std::sync::{Arc, OnceLock};
use tokio::sync::OnceCell;

#[derive(Default)]
pub(crate) struct CheckState {
    /// The first round has said that its coordinator waits for a confirmation.
    pub may_defer: AtomicBool,
    /// Set with the snapshot, if the store has deferred its check.
    pub(super) deferred: OnceLock<DeferredCheck>,
    result: OnceCell<Result<(), GapReason>>,
}

impl CheckState {
    pub(super) fn is_deferred(&self) -> bool {
        self.deferred.get().is_some()
    }
}

impl Leaf {
    pub(super) fn start_check(self: &Arc<Self>) {
        if self.check.is_deferred() && !self.check.result.initialized() {
            let leaf = self.clone();
            self.resources
                .spawn(async move { _ = leaf.wait_for_check().await });
        }
    }

    /// Fails with [`GapReason::Damaged`] if the open snapshot has the index of an edited file.
    pub async fn wait_for_check(self: &Arc<Self>) -> Result<(), GapReason> {
        let Some(check) = self.check.deferred.get().cloned() else {
            return Ok(());
        };
        let run_check = move |leaf: &Leaf| {
            let has_passed = check();
            leaf.check_cancellation()?;
            has_passed.then_some(()).ok_or(GapReason::Damaged)
        };
        *(self.check.result)
            .get_or_init(|| self.call_store(run_check))
            .await
    }
}
