//! Reserves the memory of long frames. Every thread of every query may meet one, so a buffer grows past
//! [`MAX_SHORT_BUFFER_BYTES`] only with a permit.

use insitu_memory::{MemoryPool, Purpose, Reservation};
use insitu_model::store::Work;
use insitu_scheduler::{PinGuard, pin_thread};

/// The largest read buffer that needs no permit.
pub const MAX_SHORT_BUFFER_BYTES: usize = 2 << 20;
/// A frame has up to 16 MiB, and parsing it can take twice as much again.
const LONG_FRAME_BYTES: u64 = 48 << 20;

/// Allows one buffer to be longer than [`MAX_SHORT_BUFFER_BYTES`]. Its thread keeps running, since others wait for it.
pub struct LongFramePermit {
    reservation: Reservation,
    _pin: PinGuard,
}

impl LongFramePermit {
    /// Waits for a permit. `None` if `work` is cancelled meanwhile.
    pub fn acquire(work: &Work) -> Option<LongFramePermit> {
        let budget = MemoryPool::get_process_pool().get_budget(Purpose::LongFrame);
        Some(LongFramePermit {
            reservation: budget.reserve_blocking(LONG_FRAME_BYTES, work)?,
            _pin: pin_thread(),
        })
    }

    /// Whether another thread waits for a permit.
    pub fn is_contended(&self) -> bool {
        self.reservation.get_budget().has_waiters()
    }
}
