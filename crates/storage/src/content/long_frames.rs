//! Limits how many threads of the process hold a long frame at a time.
//!
//! A frame has up to 16 MiB, and parsing it can take twice as much again. Every thread of every query may meet
//! one, so a buffer grows past [`MAX_SHORT_BUFFER_BYTES`] only with a permit. Permits are granted in order.

use insitu_model::store::Work;
use insitu_scheduler::{PinGuard, pin_thread, start_wait};
use parking_lot::{Condvar, Mutex};
use std::time::{Duration, Instant};

/// The largest read buffer that needs no permit.
pub const MAX_SHORT_BUFFER_BYTES: usize = 2 << 20;
const PERMIT_COUNT: u64 = 2;
/// If no permit is granted for this long, one more is. Its holders may be blocked by a hung disk or a slow client.
const GRANT_TIMEOUT: Duration = Duration::from_secs(2);
const PROGRESS_INTERVAL: Duration = Duration::from_millis(20);

struct Queue {
    next_ticket: u64,
    /// The tickets below this one have their permits.
    granted_end: u64,
    /// The permits that were granted beyond `PERMIT_COUNT`, and that the next releases repay.
    excess_count: u64,
    /// When the first waiter last changed.
    grant_time: Option<Instant>,
}

static QUEUE: Mutex<Queue> = Mutex::new(Queue {
    next_ticket: 0,
    granted_end: PERMIT_COUNT,
    excess_count: 0,
    grant_time: None,
});
static GRANTED: Condvar = Condvar::new();

impl Queue {
    fn grant_permit(&mut self) {
        self.granted_end += 1;
        self.grant_time = None;
        GRANTED.notify_all();
    }
}

/// Allows one buffer to be longer than [`MAX_SHORT_BUFFER_BYTES`]. Its thread keeps running, since others wait for it.
pub struct LongFramePermit {
    _pin: PinGuard,
}

impl LongFramePermit {
    /// Waits for a permit, and reports progress to `work` meanwhile, since the queue always advances.
    pub fn acquire(work: &Work) -> LongFramePermit {
        let _wait = start_wait();
        let mut queue = QUEUE.lock();
        let ticket = queue.next_ticket;
        queue.next_ticket += 1;
        while ticket >= queue.granted_end {
            if queue.grant_time.get_or_insert_with(Instant::now).elapsed() >= GRANT_TIMEOUT {
                queue.excess_count += 1;
                queue.grant_permit();
            } else {
                GRANTED.wait_for(&mut queue, PROGRESS_INTERVAL);
                work.report_progress();
            }
        }
        LongFramePermit { _pin: pin_thread() }
    }

    /// Whether another thread waits for a permit.
    pub fn is_contended(&self) -> bool {
        let queue = QUEUE.lock();
        queue.next_ticket > queue.granted_end
    }
}

impl Drop for LongFramePermit {
    fn drop(&mut self) {
        let mut queue = QUEUE.lock();
        match queue.excess_count.checked_sub(1) {
            Some(excess_count) => {
                queue.excess_count = excess_count;
                queue.grant_time = None;
            }
            None => queue.grant_permit(),
        }
    }
}
