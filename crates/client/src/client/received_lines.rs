//! The groups of lines that a client has from one coordinator and its relays. It decodes them as they arrive.

use compact_str::CompactString;
use foldhash::HashMap;
use futures::FutureExt;
use futures::future::{BoxFuture, ready, try_join_all};
use insitu_model::record::Line;
use insitu_protocol::delivery::Delivery;
use insitu_protocol::runtime::{JobKind, Runtime, run_blocking};
use insitu_protocol::timelines::{TimelinePage, visit_lines};
use insitu_protocol::timeouts::YOUNG_QUERY_AGE;
use insitu_protocol::{Frame, FrameKind, NodeIndex, WireError};
use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tokio::sync::Semaphore;
use tokio::time::Instant;

/// A page's first bytes of text are decoded in less time than it takes to move them to another core's cache and back.
const MAX_INLINE_TEXT_BYTES: usize = 512 << 10;
/// While this many frames are decoded on other threads, the next one is decoded on the receiving thread.
const MAX_DECODING_THREADS: usize = 4;

type Decoding = BoxFuture<'static, Result<FrameLines, WireError>>;

pub(super) struct ReceivedLines {
    runtime: Arc<dyn Runtime>,
    created: Instant,
    /// By the number of their group.
    frames: BTreeMap<u32, Vec<Frame>>,
    /// The same for the frames that have arrived since the last page, which the next one usually has.
    decodings: BTreeMap<u32, Vec<Decoding>>,
    /// Of those frames.
    text_bytes: usize,
    threads: Arc<Semaphore>,
    /// By their ID. Any later page may refer to them.
    deliveries: HashMap<u64, DeliveredFrames>,
    /// Of their text.
    delivered_bytes: usize,
}

struct DeliveredFrames {
    frames: Vec<Frame>,
    /// `None` until they have started, and empty once a group has taken them.
    decodings: Option<Vec<Decoding>>,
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
    /// Those that an earlier revision had too, in a query that is no longer young. They are not decoded yet.
    pub(super) repeated_frames: Vec<Frame>,
}

impl PageLines {
    pub(super) fn decode_repeated_frames(&mut self) -> Result<(), WireError> {
        for frame in std::mem::take(&mut self.repeated_frames) {
            self.add_frame_lines(decode_frame(frame)?);
        }
        Ok(())
    }

    fn add_frame_lines(&mut self, frame: FrameLines) {
        self.node_indexes.extend(frame.nodes);
        for (fingerprint, part) in frame.by_trace {
            self.by_trace.entry(fingerprint).or_default().push(part);
        }
    }
}

impl ReceivedLines {
    /// Beyond this much text from relays, the lines come from the coordinator, which knows when they can be dropped.
    pub const MAX_DELIVERED_BYTES: usize = 16 << 20;

    pub fn new(runtime: Arc<dyn Runtime>) -> ReceivedLines {
        ReceivedLines {
            runtime,
            created: Instant::now(),
            frames: BTreeMap::new(),
            decodings: BTreeMap::new(),
            text_bytes: 0,
            threads: Arc::new(Semaphore::new(MAX_DECODING_THREADS)),
            deliveries: HashMap::default(),
            delivered_bytes: 0,
        }
    }

    /// Fails if `frame` names a delivery that this client has not acknowledged.
    pub fn add_frame(&mut self, group: u32, frame: Frame) -> Result<(), WireError> {
        let (frames, mut decodings) = match frame.header.kind {
            FrameKind::Delivered => {
                let delivery = self.deliveries.get_mut(&Delivery::parse_reference(&frame)?);
                let DeliveredFrames { frames, decodings } = delivery.ok_or(WireError::Malformed)?;
                (
                    frames.clone(),
                    std::mem::take(decodings.get_or_insert_default()),
                )
            }
            _ => (vec![frame], Vec::new()),
        };
        if decodings.is_empty() {
            decodings.extend(frames.iter().map(|it| self.start_decoding(it.clone())));
        }
        self.decodings.entry(group).or_default().extend(decodings);
        self.frames.entry(group).or_default().extend(frames);
        Ok(())
    }

    pub fn add_delivery(&mut self, Delivery { id, frames }: Delivery) -> Result<(), WireError> {
        self.delivered_bytes += frames.iter().map(Frame::get_text_bytes).sum::<usize>();
        if self.delivered_bytes > Self::MAX_DELIVERED_BYTES {
            return Err(WireError::TooLarge(Self::MAX_DELIVERED_BYTES));
        }
        let decodings = None;
        match self.deliveries.entry(id) {
            Entry::Vacant(entry) => _ = entry.insert(DeliveredFrames { frames, decodings }),
            Entry::Occupied(_) => return Err(WireError::Malformed),
        }
        Ok(())
    }

    /// Starts to decode the delivery `id`, unless a group has already taken it.
    pub fn decode_delivery(&mut self, id: u64) {
        if let Some(mut delivery) = self.deliveries.remove(&id) {
            let frames = delivery.frames.iter().cloned();
            (delivery.decodings)
                .get_or_insert_with(|| frames.map(|it| self.start_decoding(it)).collect());
            self.deliveries.insert(id, delivery);
        }
    }

    /// The lines of `page`. Drops the groups that it does not list as kept.
    pub fn take_lines(
        &mut self,
        page: &TimelinePage,
    ) -> BoxFuture<'static, Result<PageLines, WireError>> {
        let (mut decodings, mut lines) = (Vec::new(), PageLines::default());
        for group in BTreeSet::from_iter(&page.line_groups) {
            if let Some(started) = self.decodings.remove(group) {
                decodings.extend(started);
            } else if let Some(frames) = self.frames.get(group).cloned() {
                if self.created.elapsed() < YOUNG_QUERY_AGE {
                    decodings.extend(frames.into_iter().map(|frame| self.start_decoding(frame)));
                } else {
                    lines.repeated_frames.extend(frames);
                }
            } else {
                return ready(Err(WireError::Malformed)).boxed();
            }
        }
        let kept_groups = BTreeSet::from_iter(&page.kept_groups);
        self.frames.retain(|group, _| kept_groups.contains(group));
        self.decodings.clear();
        self.text_bytes = 0;
        async move {
            for frame in try_join_all(decodings).await? {
                lines.add_frame_lines(frame);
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
