//! Notices the first write to a followed file after a listing, which no later listing shows if the file is deleted.
//!
//! An open descriptor would show the final size too, but would keep the file's volume from being unmounted.

use foldhash::HashSet;
use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::path::Path;

/// What is known of the writes to one file since its last listing.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub enum WriteState {
    /// It was written, or it could not be watched.
    #[default]
    Unknown,
    /// Has the descriptor of a watch that has not fired.
    Unwritten(i32),
}

/// One inotify instance, if the kernel has granted it. Each watch fires once, so a busy writer costs one event per listing.
pub struct WriteWatches(Option<OwnedFd>);

/// The watches that have fired. `None` if events were lost.
pub struct FiredWatches(Option<HashSet<i32>>);

impl WriteWatches {
    pub fn open() -> WriteWatches {
        WriteWatches(inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK).ok())
    }

    pub fn take_fired_watches(&self) -> FiredWatches {
        let (mut descriptors, mut has_overflow) = (HashSet::default(), false);
        if let Some(instance) = &self.0 {
            let mut buffer = [MaybeUninit::uninit(); 4096];
            let mut reader = inotify::Reader::new(instance, &mut buffer);
            while let Ok(event) = reader.next() {
                has_overflow |= event.events().contains(ReadFlags::QUEUE_OVERFLOW);
                descriptors.extend(
                    event
                        .events()
                        .contains(ReadFlags::MODIFY)
                        .then(|| event.wd()),
                );
            }
        }
        FiredWatches((!has_overflow).then_some(descriptors))
    }

    /// Watches the file at `path`, which a listing has found with `size` bytes.
    pub fn watch_file(&self, path: &Path, size: u64) -> WriteState {
        let flags = WatchFlags::MODIFY | WatchFlags::ONESHOT;
        let descriptor = (self.0.as_ref()).and_then(|it| inotify::add_watch(it, path, flags).ok());
        descriptor
            .filter(|_| std::fs::metadata(path).is_ok_and(|metadata| metadata.len() == size))
            .map_or(WriteState::Unknown, WriteState::Unwritten)
    }
}

impl FiredWatches {
    pub fn update_state(&self, state: &mut WriteState) {
        if let WriteState::Unwritten(descriptor) = state
            && (self.0.as_ref()).is_none_or(|fired| fired.contains(descriptor))
        {
            *state = WriteState::Unknown;
        }
    }
}
