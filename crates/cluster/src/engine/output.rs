//! The queue of a coordinator's messages to its client, and the lines that the client already has.
//!
//! Lines leave in numbered *groups* of frames, which a page of timelines refers to. So they can leave while their round
//! still waits for other nodes, and a later revision sends only the groups that the client lacks. A kept reply whose lines are one
//! group holds only a *reference* to it, so a query that waits for a late node needs no memory for its lines.

use bytes::Bytes;
use foldhash::quality::RandomState;
use foldhash::{HashMap, HashSet};
use insitu_protocol::timelines::TimelinePage;
use insitu_protocol::{Frame, FrameKind, Outgoing, ToClient};
use parking_lot::Mutex;
use std::hash::BuildHasher;
use tokio::sync::mpsc;

/// Only early groups and progress reports queue behind other messages.
const QUEUE_CAPACITY: usize = 128;
/// Less text waits for more, since it would compress badly.
const MIN_EARLY_TEXT_BYTES: usize = 32 << 10;
/// The most that leaves ahead of one page. It is wasted if the fetch exceeds its budget.
const MAX_EARLY_BYTES: usize = 4 << 20;
/// The most that a client keeps for later revisions.
const MAX_KEPT_BYTES: usize = 32 << 20;
/// The most that it keeps until the query ends, since references name it.
const MAX_REFERENCED_BYTES: usize = MAX_KEPT_BYTES / 2;

pub(crate) struct ResultWriter {
    sender: mpsc::Sender<Outgoing>,
    lines: Mutex<SentLines>,
}

#[derive(Default)]
struct SentLines {
    /// Those that the client has, the most recently used last.
    groups: Vec<Group>,
    group_count: u32,
    /// The hashes of the frames of `groups` and of `unsent_frames`.
    known_hashes: HashSet<u64>,
    /// The frames of the next early group, with their hashes.
    unsent_frames: Vec<(u64, Frame)>,
    early_bytes: usize,
    /// The hashes of the offered frames, by address and length. The bytes keep their address from being reused.
    offered_hashes: HashMap<(usize, usize), (u64, Bytes)>,
    hasher: RandomState,
}

struct Group {
    number: u32,
    frame_hashes: Vec<u64>,
    byte_count: usize,
    is_referenced: bool,
}

impl ResultWriter {
    pub fn create_queue() -> (ResultWriter, mpsc::Receiver<Outgoing>) {
        let (sender, receiver) = mpsc::channel(QUEUE_CAPACITY);
        let lines = Mutex::default();
        (ResultWriter { sender, lines }, receiver)
    }

    /// Waits while the client is behind.
    pub async fn send(&self, message: ToClient) {
        self.wait_until_empty().await;
        self.try_send(message);
    }

    /// Drops `message` if the queue is full.
    pub fn try_send(&self, message: ToClient) {
        self.sender.try_send(Outgoing::Message(message)).ok();
    }

    /// Returns once the last message is being written.
    pub async fn wait_until_empty(&self) {
        self.sender.reserve_many(QUEUE_CAPACITY).await.ok();
    }

    /// Lets the lines among `frames` leave ahead of the page that will probably have them.
    pub fn offer_lines(&self, frames: &[Frame]) {
        let lines = &mut *self.lines.lock();
        let mut new_frames = Vec::new();
        for frame in frames {
            if frame.header.kind == FrameKind::Binary
                || is_reference(frame)
                || lines.early_bytes >= MAX_EARLY_BYTES
            {
                continue;
            }
            let hash = lines.hash_frame(frame);
            if lines.known_hashes.insert(hash) {
                lines.early_bytes += frame.bytes.len();
                new_frames.push((hash, frame.clone()));
            }
        }
        if !self.try_send_group(lines, &mut new_frames) {
            new_frames.splice(..0, std::mem::take(&mut lines.unsent_frames));
            self.try_send_group(lines, &mut new_frames);
            lines.unsent_frames = new_frames;
        }
    }

    /// Takes `frames`, unless they are too small or the queue is full.
    fn try_send_group(&self, lines: &mut SentLines, frames: &mut Vec<(u64, Frame)>) -> bool {
        let text_bytes: usize = frames.iter().map(|(_, frame)| frame.get_text_bytes()).sum();
        let permit = (text_bytes >= MIN_EARLY_TEXT_BYTES).then(|| self.sender.try_reserve().ok());
        (permit.flatten())
            .map(|permit| permit.send(lines.add_group(std::mem::take(frames))))
            .is_some()
    }

    /// Replaces the frames of each of `replies` that is one of the client's groups by a reference. Call it between passes.
    pub fn replace_sent_lines<'r>(&self, replies: impl Iterator<Item = &'r mut Vec<Frame>>) {
        let lines = &mut *self.lines.lock();
        let referenced = lines.groups.iter().filter(|group| group.is_referenced);
        let mut referenced_bytes: usize = referenced.map(|group| group.byte_count).sum();
        for frames in replies.filter(|frames| !frames.iter().all(is_reference)) {
            let hashes = Vec::from_iter(frames.iter().map(|frame| lines.hash_frame(frame)));
            if let Some(group) = (lines.groups.iter_mut()).find(|it| it.frame_hashes == hashes)
                && referenced_bytes + group.byte_count <= MAX_REFERENCED_BYTES
            {
                referenced_bytes += group.byte_count;
                group.is_referenced = true;
                let mut reference =
                    Frame::new(frames[0].header.node, FrameKind::Text, Bytes::new());
                reference.header.partition = group.number;
                *frames = vec![reference];
            }
        }
        lines.offered_hashes.clear();
    }

    /// Sends those of `frames` that the client lacks, and then `page`. With `may_repeat`, the client keeps the lines.
    pub async fn send_page(&self, mut page: TimelinePage, frames: Vec<Frame>, may_repeat: bool) {
        let group = {
            let lines = &mut *self.lines.lock();
            let group = lines.assign_groups(&mut page.line_groups, frames, may_repeat);
            page.kept_groups = list_numbers(&lines.groups);
            group
        };
        if let Some(group) = group {
            self.wait_until_empty().await;
            self.sender.try_send(group).ok();
        }
        self.send(ToClient::Timelines(Box::new(page))).await;
    }
}

impl SentLines {
    fn hash_frame(&mut self, frame: &Frame) -> u64 {
        let compute_entry = || (self.hasher.hash_one(&frame.bytes), frame.bytes.clone());
        let entry = self.offered_hashes.entry(get_location(frame));
        entry.or_insert_with(compute_entry).0
    }

    /// Records that the client gets `frames`, each of which comes with its hash.
    fn add_group(&mut self, frames: Vec<(u64, Frame)>) -> Outgoing {
        let (frame_hashes, frames): (Vec<_>, Vec<_>) = frames.into_iter().unzip();
        self.group_count += 1;
        self.groups.push(Group {
            number: self.group_count,
            frame_hashes,
            byte_count: frames.iter().map(|frame| frame.bytes.len()).sum(),
            is_referenced: false,
        });
        Outgoing::Lines {
            group: self.group_count,
            frames,
        }
    }

    /// Sets `line_groups` to the groups that hold exactly `frames`. Returns the one that is new.
    fn assign_groups(
        &mut self,
        line_groups: &mut Vec<u32>,
        frames: Vec<Frame>,
        may_repeat: bool,
    ) -> Option<Outgoing> {
        let (references, frames): (Vec<_>, Vec<_>) = frames.into_iter().partition(is_reference);
        let referenced_numbers =
            HashSet::from_iter(references.iter().map(|it| it.header.partition));
        let hash_frame = |frame: Frame| (self.hash_frame(&frame), frame);
        let mut frames = Vec::from_iter(frames.into_iter().map(hash_frame));
        self.offered_hashes.clear();
        let mut missing_hashes = HashSet::from_iter(frames.iter().map(|(hash, _)| *hash));
        let used_groups = Vec::from_iter(self.groups.extract_if(.., |group| {
            let hashes = &group.frame_hashes;
            referenced_numbers.contains(&group.number)
                || (hashes.iter().all(|hash| missing_hashes.contains(hash))
                    && hashes.iter().all(|hash| missing_hashes.remove(hash)))
        }));
        let unused_count = self.groups.len();
        self.groups.extend(used_groups);
        // Two replies of a node can be equal, and the test above needs a group without repeated hashes.
        frames.retain(|(hash, _)| missing_hashes.remove(hash));
        let new_group = (!frames.is_empty()).then(|| self.add_group(frames));
        *line_groups = list_numbers(&self.groups[unused_count..]);

        let mut kept_bytes: usize = self.groups.iter().map(|group| group.byte_count).sum();
        self.groups.retain(|group| {
            let is_kept = group.is_referenced || (may_repeat && kept_bytes <= MAX_KEPT_BYTES);
            kept_bytes -= if is_kept { 0 } else { group.byte_count };
            is_kept
        });
        let hashes = self.groups.iter().flat_map(|group| &group.frame_hashes);
        self.known_hashes = hashes.copied().collect();
        self.unsent_frames.clear();
        self.early_bytes = 0;
        new_group
    }
}

/// Whether `frame` stands for the group whose number is its `partition`. A node's text has no partition.
pub(super) fn is_reference(frame: &Frame) -> bool {
    frame.header.kind == FrameKind::Text && frame.header.partition != 0 && frame.bytes.is_empty()
}

fn get_location(frame: &Frame) -> (usize, usize) {
    (frame.bytes.as_ptr().addr(), frame.bytes.len())
}

fn list_numbers(groups: &[Group]) -> Vec<u32> {
    groups.iter().map(|group| group.number).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The hashes of the frames in the groups of a page that has one frame for each of `texts`, in increasing order.
    fn list_page_hashes(lines: &mut SentLines, texts: &[&'static str]) -> Vec<u64> {
        let build_frame = |text: &&'static str| Frame::new(0, FrameKind::Text, Bytes::from(*text));
        let mut numbers = Vec::new();
        lines.assign_groups(&mut numbers, texts.iter().map(build_frame).collect(), true);
        let groups = (lines.groups.iter()).filter(|group| numbers.contains(&group.number));
        let mut hashes = Vec::from_iter(groups.flat_map(|group| group.frame_hashes.clone()));
        hashes.sort_unstable();
        hashes
    }

    #[test]
    fn each_page_has_each_of_its_frames_once() {
        let pages: [&[&str]; 5] = [
            &["a"],
            &["a", "b"],
            &["a", "b", "b"],
            &["b", "b"],
            &["c", "a", "c"],
        ];
        for (first, second) in pages.iter().flat_map(|first| pages.map(|it| (*first, it))) {
            let mut lines = SentLines::default();
            for texts in [first, second, first] {
                let hash_text = |text: &&'static str| lines.hasher.hash_one(Bytes::from(*text));
                let mut expected = Vec::from_iter(texts.iter().map(hash_text));
                expected.sort_unstable();
                expected.dedup();
                assert_eq!(
                    list_page_hashes(&mut lines, texts),
                    expected,
                    "{first:?}, {second:?}"
                );
            }
        }
    }
}
