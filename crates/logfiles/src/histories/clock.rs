//! The simulated times that replace the kernel's in the listings of this thread.

use crate::stamp::{FileId, Stamp};
use std::cell::RefCell;
use std::collections::HashMap;

/// Milliseconds since the Unix epoch.
#[derive(Clone, Copy)]
pub(crate) struct FileTimes {
    pub born: i64,
    pub modified: i64,
    pub changed: i64,
}

pub(crate) struct Clock {
    pub time: i64,
    pub files: HashMap<FileId, FileTimes>,
}

thread_local! {
    pub(crate) static CLOCK: RefCell<Option<Clock>> = const { RefCell::new(None) };
}

/// In microseconds, if this thread simulates the clock.
pub(crate) fn get_time() -> Option<i64> {
    CLOCK.with_borrow(|clock| Some(clock.as_ref()?.time * 1000))
}

pub(crate) fn replace_times(stamp: Stamp) -> Stamp {
    let times = CLOCK.with_borrow(|clock| clock.as_ref()?.files.get(&stamp.get_file_id()).copied());
    // Whole seconds would pass for the times of a file system with a coarse clock.
    let to_nanos = |time: i64| time * 1_000_000 + 1000;
    times.map_or(stamp, |times| Stamp {
        born: Some(to_nanos(times.born)),
        modified: to_nanos(times.modified),
        changed: to_nanos(times.changed),
        ..stamp
    })
}
