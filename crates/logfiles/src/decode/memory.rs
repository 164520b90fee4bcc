//! Limits the memory of the zstd and xz decoders of the process, each of which keeps a window of up to 128 MiB.

use insitu_scheduler::{get_current_work, start_wait};
use parking_lot::{Condvar, Mutex};
use rustix::io::Errno;
use std::collections::VecDeque;
use std::io;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::thread::ThreadId;
use std::time::{Duration, Instant};

/// One decoder that needs more runs alone.
const CAPACITY_BYTES: u64 = 64 << 20;
/// If no decoder advances for this long, one more may run. A holder may be paused, or wait for a slow client.
const IDLE_TIMEOUT: Duration = Duration::from_secs(2);
const PROGRESS_INTERVAL: Duration = Duration::from_millis(15);

/// What a decoder needs beside its window.
pub(super) const OVERHEAD_BYTES: u64 = 1 << 20;
/// A window's pages become resident only as it fills, so a decoder needs no reservation for this much content.
pub(super) const UNRESERVED_BYTES: u64 = 1 << 20;

pub(super) static DECODER_MEMORY: MemoryLimit = MemoryLimit::new(CAPACITY_BYTES);

pub(super) struct MemoryLimit {
    capacity_bytes: u64,
    state: Mutex<State>,
    changed: Condvar,
    use_count: AtomicU64,
}

struct State {
    /// The thread and the bytes of each reservation.
    holders: Vec<(ThreadId, u64)>,
    waiters: VecDeque<ThreadId>,
}

/// Holds its bytes until it is dropped.
pub(super) struct Reservation {
    limit: &'static MemoryLimit,
    holder: (ThreadId, u64),
}

impl MemoryLimit {
    const fn new(capacity_bytes: u64) -> MemoryLimit {
        MemoryLimit {
            capacity_bytes,
            state: Mutex::new(State {
                holders: Vec::new(),
                waiters: VecDeque::new(),
            }),
            changed: Condvar::new(),
            use_count: AtomicU64::new(0),
        }
    }

    /// Waits in order for `byte_count`, unless the calling thread has a reservation already. Fails with `ECANCELED`
    /// if its work is cancelled.
    pub fn reserve_bytes(&'static self, byte_count: u64) -> io::Result<Reservation> {
        let thread = std::thread::current().id();
        let work = get_current_work().unwrap_or_default();
        let _wait = start_wait();
        let mut last_use = (self.use_count.load(Relaxed), Instant::now());
        let mut state = self.state.lock();
        state.waiters.push_back(thread);
        let is_granted = loop {
            let reserved_bytes: u64 = state.holders.iter().map(|holder| holder.1).sum();
            let is_alone = state.holders.len() == 1;
            let may_exceed = last_use.1.elapsed() >= IDLE_TIMEOUT
                && (is_alone || reserved_bytes <= self.capacity_bytes);
            let fits = reserved_bytes == 0 || reserved_bytes + byte_count <= self.capacity_bytes;
            if state.waiters.front() == Some(&thread) && (fits || may_exceed)
                || state.holders.iter().any(|holder| holder.0 == thread)
            {
                break true;
            }
            if work.is_cancelled.load(Relaxed) {
                break false;
            }
            self.changed.wait_for(&mut state, PROGRESS_INTERVAL);
            work.report_progress();
            let use_count = self.use_count.load(Relaxed);
            if use_count != last_use.0 {
                last_use = (use_count, Instant::now());
            }
        };
        state.waiters.retain(|waiter| *waiter != thread);
        self.changed.notify_all();
        if !is_granted {
            return Err(Errno::CANCELED.into());
        }
        let holder = (thread, byte_count);
        state.holders.push(holder);
        Ok(Reservation {
            limit: self,
            holder,
        })
    }
}

impl Reservation {
    /// Tells the waiters that the decoder advances.
    pub fn mark_used(&self) {
        self.limit.use_count.fetch_add(1, Relaxed);
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let holders = &mut self.limit.state.lock().holders;
        if let Some(index) = holders.iter().position(|holder| *holder == self.holder) {
            holders.swap_remove(index);
        }
        self.limit.changed.notify_all();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn decoders_stay_within_the_capacity_and_a_larger_one_runs_alone() {
        static LIMIT: MemoryLimit = MemoryLimit::new(10);
        let used_bytes = AtomicU64::new(0);
        let decode = |byte_count| {
            let reservation = LIMIT.reserve_bytes(byte_count).unwrap();
            let total = used_bytes.fetch_add(byte_count, Relaxed) + byte_count;
            assert!(total <= byte_count.max(10), "{total} bytes are in use");
            for _ in 0..5 {
                reservation.mark_used();
                std::thread::sleep(Duration::from_millis(1));
            }
            used_bytes.fetch_sub(byte_count, Relaxed);
        };
        std::thread::scope(|scope| {
            for byte_count in [3, 25, 4, 3, 25, 9, 1, 3] {
                scope.spawn(move || decode(byte_count));
            }
        });
    }

    #[test]
    fn second_decoder_of_a_thread_and_an_idle_holder_cause_no_deadlock() {
        static LIMIT: MemoryLimit = MemoryLimit::new(10);
        let _first = LIMIT.reserve_bytes(10).unwrap();
        drop(LIMIT.reserve_bytes(10).unwrap());
        let other_thread = std::thread::spawn(|| LIMIT.reserve_bytes(10).is_ok());
        assert!(other_thread.join().unwrap());
    }
}
