//! The groups of lines that a client has from one coordinator. It decodes them as they arrive.

use compact_str::CompactString;
use foldhash::HashMap;
use futures::FutureExt;
use futures::future::{BoxFuture, ready, try_join_all};
use insitu_model::record::Line;
use insitu_protocol::runtime::{JobKind, Runtime, run_blocking};
use insitu_protocol::timelines::{TimelinePage, visit_lines};
use insitu_protocol::{Frame, NodeIndex, WireError};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tokio::sync::Semaphore;

/// A page's first bytes of text are decoded in less time than it takes to move them to another core's cache and back.
const MAX_INLINE_TEXT_BYTES: usize = 512 << 10;
/// While this many frames are decoded on other threads, the next one is decoded on the receiving thread.
const MAX_DECODING_THREADS: usize = 4;

type Decoding = BoxFuture<'static, Result<FrameLines, WireError>>;

pub(super) struct ReceivedLines {
    runtime: Arc<dyn Runtime>,
    /// By the number of their group.
    frames: BTreeMap<u32, Vec<Frame>>,
    /// The same for the frames that have arrived since the last page, which the next one usually has.
    decodings: BTreeMap<u32, Vec<Decoding>>,
    /// Of those frames.
    text_bytes: usize,
    threads: Arc<Semaphore>,
}

/// The lines of one frame.
#[derive(Default)]
struct FrameLines {
    /// By fingerprint.
    by_trace: HashMap<u64, Vec<Line>>,
    nodes: Vec<(CompactString, NodeIndex)>,
}

#[derive(Default)]
pub(super) struct PageLines {
    /// By fingerprint, in one part for each frame.
    pub(super) by_trace: HashMap<u64, Vec<Vec<Line>>>,
    /// Of the nodes that have lines.
    pub(super) node_indexes: HashMap<CompactString, NodeIndex>,
}

impl ReceivedLines {
    pub fn new(runtime: Arc<dyn Runtime>) -> ReceivedLines {
        ReceivedLines {
            runtime,
            frames: BTreeMap::new(),
            decodings: BTreeMap::new(),
            text_bytes: 0,
            threads: Arc::new(Semaphore::new(MAX_DECODING_THREADS)),
        }
    }

    pub fn add_frame(&mut self, group: u32, frame: Frame) {
        let decoding = self.start_decoding(frame.clone());
        self.decodings.entry(group).or_default().push(decoding);
        self.frames.entry(group).or_default().push(frame);
    }

    /// The lines of `page`. Drops the groups that it does not list as kept.
    pub fn take_lines(
        &mut self,
        page: &TimelinePage,
    ) -> BoxFuture<'static, Result<PageLines, WireError>> {
        let mut decodings = Vec::new();
        for group in BTreeSet::from_iter(&page.line_groups) {
            if let Some(started) = self.decodings.remove(group) {
                decodings.extend(started);
            } else if let Some(frames) = self.frames.get(group).cloned() {
                decodings.extend(frames.into_iter().map(|frame| self.start_decoding(frame)));
            } else {
                return ready(Err(WireError::Malformed)).boxed();
            }
        }
        let kept_groups = BTreeSet::from_iter(&page.kept_groups);
        self.frames.retain(|group, _| kept_groups.contains(group));
        self.decodings.clear();
        self.text_bytes = 0;
        async {
            let mut lines = PageLines::default();
            for frame in try_join_all(decodings).await? {
                lines.node_indexes.extend(frame.nodes);
                for (fingerprint, part) in frame.by_trace {
                    lines.by_trace.entry(fingerprint).or_default().push(part);
                }
            }
            Ok(lines)
        }
        .boxed()
    }

    fn start_decoding(&mut self, frame: Frame) -> Decoding {
        self.text_bytes += frame.get_text_bytes();
        if self.text_bytes > MAX_INLINE_TEXT_BYTES
            && let Ok(permit) = self.threads.clone().try_acquire_owned()
        {
            let job = run_blocking(&*self.runtime, JobKind::Compute, move || {
                let _permit = permit;
                decode_frame(frame)
            });
            return async { job.await.map_err(|_| WireError::Malformed)? }.boxed();
        }
        ready(decode_frame(frame)).boxed()
    }
}

fn decode_frame(frame: Frame) -> Result<FrameLines, WireError> {
    let mut lines = FrameLines::default();
    visit_lines(frame, |record| {
        if lines.nodes.last().is_none_or(|last| last.1 != record.node) {
            lines
                .nodes
                .push((record.line.key.node.clone(), record.node));
        }
        let part = lines.by_trace.entry(u64::from_le_bytes(record.fingerprint));
        part.or_default().push(record.line);
    })?;
    Ok(lines)
}
