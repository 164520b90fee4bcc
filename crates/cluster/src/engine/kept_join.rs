//! The coordinator's last join, which stands while the late nodes add no tuple.

use super::pass::Pass;
use crate::operators::join_partition::{Join, borrow_batches, join_in_jobs};
use bytes::Bytes;
use insitu_join::JoinResult;
use insitu_model::coverage::GapReason;
use insitu_protocol::{Frame, encode};

/// No memory is reserved for a kept result.
const MAX_KEPT_WINNERS: usize = 2_048;

pub(super) struct KeptJoin {
    encoded_join: Bytes,
    /// They share their bytes with the kept replies.
    batches: Vec<Frame>,
    result: JoinResult,
}

impl<'a> Pass<'a> {
    /// [`join_in_jobs`] on the coordinator, unless an earlier pass has joined the same input.
    pub fn join_once(
        &self,
        join: Join,
        mut batches: Vec<Frame>,
    ) -> impl Future<Output = Result<JoinResult, GapReason>> + use<'a> {
        let context = self.context;
        let may_keep = self.is_repeatable() && self.request.operation.get_aggregate().is_none();
        let is_completion = self.is_completion();
        batches.sort_by_key(|batch| batch.header.node);
        async move {
            let encoded_join = encode(&join);
            let kept = context.kept_join.lock().take().filter(|kept| {
                kept.encoded_join == encoded_join
                    && borrow_batches(&kept.batches) == borrow_batches(&batches)
            });
            let result = match kept {
                Some(kept) => kept.result,
                None => join_in_jobs(context.session, join, batches.clone(), is_completion).await?,
            };
            if may_keep && result.winners.len() <= MAX_KEPT_WINNERS {
                *context.kept_join.lock() = Some(KeptJoin {
                    encoded_join,
                    batches,
                    result: result.clone(),
                });
            }
            Ok(result)
        }
    }
}
