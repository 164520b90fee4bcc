//! Divides jobs into slices, each of which one thread indexes in order.

use super::job::Job;
use crate::content::boundary::{find_cursor, guess_cursor};
use foldhash::HashMap;
use insitu_formats::Micros;
use insitu_index::build::Stop;
use insitu_model::store::Work;
use insitu_query::time::{DAY, MINUTE};
use std::sync::Arc;

/// A long plain range is indexed from its end, in steps of this many slices.
const STEP_SLICE_COUNT: u64 = 12;
/// More than a thread finishes in one pass.
const MAX_SLICES_PER_THREAD: usize = 32;
/// Short files that are this much older than the newest share their segments with others of their stream and day, whose
/// templates they have. The newer ones of all streams come first, because most queries are about them.
const MIN_GROUPED_AGE: Micros = 90 * MINUTE;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum SliceKind {
    /// Whole jobs.
    Jobs,
    /// The first part of one job.
    FirstPart,
    /// A later part, whose start is a guess that holds only if the previous slice ends there.
    LaterPart,
}

pub struct Slice {
    /// They agree in [`Job::get_class`].
    pub jobs: Vec<Job>,
    pub kind: SliceKind,
}

impl Slice {
    pub fn get_length(&self) -> u64 {
        self.jobs.iter().map(|job| job.length).sum()
    }

    pub fn needs_decoder_memory(&self) -> bool {
        let mut jobs = self.jobs.iter();
        jobs.any(|job| job.content.generation.needs_decoder_memory())
    }
}

pub struct Slicer<'a> {
    /// Shorter jobs share a slice up to this size, and a longer plain one is split at it.
    pub slice_bytes: u64,
    pub thread_count: usize,
    pub work: &'a Arc<Work>,
}

impl Slicer<'_> {
    /// The slices of the first of `jobs`, in their order of urgency.
    pub fn create_slices<'j>(&self, jobs: impl Iterator<Item = &'j Job> + Clone) -> Vec<Slice> {
        let mut slices: Vec<Slice> = Vec::new();
        let mut decoding_index = None;
        for group in self.group_jobs(jobs) {
            let (first, length) = (group[0], group.iter().map(|job| job.length).sum::<u64>());
            let has_capacity = slices.last().is_some_and(|slice| {
                slice.kind == SliceKind::Jobs
                    && slice.jobs[0].get_class() == first.get_class()
                    && slice.get_length() + length <= self.slice_bytes
            });
            let index = slices.len() - usize::from(has_capacity);
            // Two slices would wait for each other's paused decoders.
            if first.content.generation.needs_decoder_memory()
                && *decoding_index.get_or_insert(index) != index
            {
                continue;
            }
            if has_capacity {
                slices[index].jobs.extend(group.into_iter().cloned());
            } else if index >= MAX_SLICES_PER_THREAD * self.thread_count {
                break;
            } else if length <= self.slice_bytes || first.content.generation.is_compressed {
                slices.push(Slice {
                    jobs: group.into_iter().cloned().collect(),
                    kind: SliceKind::Jobs,
                });
            } else {
                slices.extend(self.split_job(self.take_newest_step(first)));
                // The rest of the file precedes the later jobs, and each split reads the log.
                if slices.len() > self.thread_count {
                    break;
                }
            }
        }
        slices
    }

    /// Each group has the position of its first job. See [`MIN_GROUPED_AGE`].
    fn group_jobs<'j>(&self, jobs: impl Iterator<Item = &'j Job> + Clone) -> Vec<Vec<&'j Job>> {
        let get_time = |job: &Job| job.content.generation.modified;
        let newest_time = jobs.clone().map(get_time).max().unwrap_or(0);
        let mut groups: Vec<Vec<&Job>> = Vec::new();
        // The index and the length of the last group with each key.
        let mut open_groups: HashMap<_, (usize, u64)> = HashMap::default();
        for job in jobs {
            let generation = &job.content.generation;
            let is_old = newest_time.saturating_sub(get_time(job)) >= MIN_GROUPED_AGE;
            if !(is_old || job.is_demanded) || generation.needs_decoder_memory() {
                groups.push(vec![job]);
                continue;
            }
            let key = (job.stream_id, job.time.div_euclid(DAY), job.get_class());
            match open_groups.get_mut(&key) {
                Some((index, length)) if *length + job.length <= self.slice_bytes => {
                    groups[*index].push(job);
                    *length += job.length;
                }
                _ => {
                    open_groups.insert(key, (groups.len(), job.length));
                    groups.push(vec![job]);
                }
            }
        }
        groups
    }

    /// The end of the plain `job` if that is long, because most queries are about recent events, or else all of it.
    fn take_newest_step(&self, job: &Job) -> Job {
        // Slices end at whole frames, so the last needs a margin.
        let step_bytes = STEP_SLICE_COUNT * self.slice_bytes - self.slice_bytes / 2;
        let mut job = job.clone();
        if job.length > 2 * step_bytes
            && let end = job.start.offset + job.length - step_bytes
            && let Some(start) = find_cursor(&job.content, end, self.work)
        {
            job.advance_to(start);
        }
        job
    }

    /// Slices from the start of the plain job `rest`.
    fn split_job(&self, mut rest: Job) -> Vec<Slice> {
        let mut slices: Vec<Slice> = Vec::new();
        let create_part = |job, is_first| Slice {
            jobs: vec![job],
            kind: match is_first {
                true => SliceKind::FirstPart,
                false => SliceKind::LaterPart,
            },
        };
        while self.thread_count > 1
            && slices.len() < STEP_SLICE_COUNT as usize
            && rest.length > self.slice_bytes
            && let end = rest.start.offset + self.slice_bytes
            && let Some(next_start) = guess_cursor(&rest.content, end, self.work)
            && next_start.offset > rest.start.offset
        {
            let part = Job {
                end: Some(end),
                stop: Stop::BeforeLastFrame,
                length: self.slice_bytes,
                ..rest.clone()
            };
            slices.push(create_part(part, slices.is_empty()));
            rest.advance_to(next_start);
        }
        if slices.is_empty() {
            slices.push(Slice {
                jobs: vec![rest],
                kind: SliceKind::Jobs,
            });
        } else if rest.length <= self.slice_bytes {
            slices.push(create_part(rest, false));
        }
        slices
    }
}
