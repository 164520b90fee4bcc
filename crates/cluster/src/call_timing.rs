//! Where the time of one call on this node goes. It is measured and logged only at the level `debug`.

use crate::job_timing::JobTimes;
use crate::leaf::Leaf;
use insitu_protocol::Call;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tracing::Level;

/// Logs a `call` record when it is dropped. Concurrent calls of one query share their times.
pub(crate) struct CallTimer {
    leaf: Arc<Leaf>,
    query_id: u64,
    number: u32,
    operator_tag: u32,
    started: Instant,
    earlier_times: JobTimes,
    earlier_disk_wait: Duration,
}

impl CallTimer {
    pub fn start(leaf: &Arc<Leaf>, query_id: u64, call: &Call) -> Option<CallTimer> {
        tracing::enabled!(Level::DEBUG).then(|| CallTimer {
            leaf: leaf.clone(),
            query_id,
            number: call.number,
            operator_tag: call.task.tag,
            started: Instant::now(),
            earlier_times: *leaf.job_times.lock(),
            earlier_disk_wait: leaf.work.get_disk_wait(),
        })
    }
}

impl Drop for CallTimer {
    fn drop(&mut self) {
        let times = *self.leaf.job_times.lock();
        let to_micros = |duration: Duration| duration.as_micros() as u64;
        tracing::debug!(
            query_id = format_args!("{:016x}", self.query_id),
            number = self.number,
            operator = self.operator_tag,
            elapsed_us = to_micros(self.started.elapsed()),
            cpu_us = to_micros(times.cpu - self.earlier_times.cpu),
            run_queue_us = to_micros(times.run_queue - self.earlier_times.run_queue),
            disk_us = to_micros(self.leaf.work.get_disk_wait() - self.earlier_disk_wait),
            "call"
        );
    }
}
