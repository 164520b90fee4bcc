//! The lock of a queue, which threads of all priorities take.
//!
//! A low-priority thread that holds it while it waits for a core blocks the others for hundreds of milliseconds. So it
//! is not `parking_lot`'s mutex, which passes ownership to a sleeping waiter, and its holder wakes no thread, which
//! could preempt it.

use crate::queue::Queue;
use std::ops::{Deref, DerefMut};
use std::sync::{Mutex, MutexGuard, PoisonError};

pub(crate) struct QueueLock(Mutex<Queue>);

/// Dropping it unlocks the queue, and then wakes the runners that have got a slot.
pub(crate) struct QueueGuard<'a>(Option<MutexGuard<'a, Queue>>);

impl QueueLock {
    pub fn new(queue: Queue) -> QueueLock {
        QueueLock(Mutex::new(queue))
    }

    pub fn lock(&self) -> QueueGuard<'_> {
        QueueGuard(Some(self.0.lock().unwrap_or_else(PoisonError::into_inner)))
    }

    pub fn try_lock(&self) -> Option<QueueGuard<'_>> {
        Some(QueueGuard(Some(self.0.try_lock().ok()?)))
    }
}

impl Deref for QueueGuard<'_> {
    type Target = Queue;

    fn deref(&self) -> &Queue {
        self.0.as_ref().expect("only `drop` takes the guard")
    }
}

impl DerefMut for QueueGuard<'_> {
    fn deref_mut(&mut self) -> &mut Queue {
        self.0.as_mut().expect("only `drop` takes the guard")
    }
}

impl Drop for QueueGuard<'_> {
    fn drop(&mut self) {
        let runners = self.take_granted_runners();
        self.0 = None;
        runners.iter().for_each(|runner| runner.grant_slot());
    }
}
