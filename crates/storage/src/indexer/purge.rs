//! Chooses the segments that still have the words of deleted or edited content beside those of other files.

use crate::snapshot::layout::Layout;
use foldhash::{HashMap, HashSet};
use insitu_index::SegmentUse;
use std::time::{Duration, Instant};

/// The average rate at which such segments are written again, so that short-lived logs do not wear the disk.
const BYTES_PER_SECOND: f64 = (256 << 10) as f64;

#[derive(Default)]
pub struct Purger {
    /// By segment ID, since when it has had obsolete content.
    obsolete_since: HashMap<u64, Instant>,
    resume_time: Option<Instant>,
}

impl Purger {
    /// The next of `uses` to write again, which has had obsolete content for `timeout`.
    pub fn choose_segment<'a>(
        &mut self,
        layout: &Layout,
        uses: &'a [SegmentUse],
        timeout: Duration,
        quota: u64,
    ) -> Option<&'a SegmentUse> {
        let now = Instant::now();
        let listed_ids = HashSet::from_iter(layout.files.iter().map(|it| it.content.generation.id));
        // Each append makes the extent of a file's last frame unused, but its content stays.
        let has_obsolete_content = |used: &&SegmentUse| {
            let mut extents = used.segment.header.extents.iter().enumerate();
            extents.any(|(index, extent)| {
                (used.extents.binary_search_by_key(&index, |it| it.1.index)).is_err()
                    && !(extent.chunk.is_last_frame && listed_ids.contains(&extent.generation))
            })
        };
        let ids = uses
            .iter()
            .filter(has_obsolete_content)
            .map(|used| used.segment.id);
        self.obsolete_since = ids
            .map(|id| (id, *self.obsolete_since.get(&id).unwrap_or(&now)))
            .collect();
        let due_segments = uses.iter().filter(|used| {
            (self.obsolete_since.get(&used.segment.id)).is_some_and(|&since| now - since >= timeout)
                && used.segment.reader.length <= quota
                && self.resume_time <= Some(now)
        });
        // Retention makes one segment of each stream obsolete every hour, so none may wait for the newer ones.
        let used = due_segments.min_by_key(|used| self.obsolete_since[&used.segment.id])?;
        let pause = Duration::from_secs_f64(used.segment.reader.length as f64 / BYTES_PER_SECOND);
        self.resume_time = Some(now + pause);
        Some(used)
    }
}
