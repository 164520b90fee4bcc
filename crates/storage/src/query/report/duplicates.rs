//! Finds the records that a logger writes to two files, as winston does with `error.log` and `combined.log`. Each
//! copy is an event, so one failure would match `times 2` without a notice.

use crate::query::node_snapshot::NodeSnapshot;
use foldhash::HashMap;
use insitu_model::store::{StepScan, TupleRun, get_log_id};
use insitu_query::Micros;
use insitu_query::pattern::StepMask;
use insitu_query::time::Window;
use parking_lot::Mutex;
use std::cmp::Reverse;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use xxhash_rust::xxh3::xxh3_64;

const MAX_SAMPLE_COUNT: usize = 1024;
/// Each comparison of two streams costs a search of one microsecond.
const MAX_COMPARISON_COUNT: usize = 3;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Sample {
    fingerprint: u64,
    time: Micros,
    steps: StepMask,
    stream_index: u32,
}

/// Keeps the tuples with the smallest fingerprints, so that a copy is sampled whenever its original is.
pub struct DuplicateFinder<'a> {
    snapshot: &'a NodeSnapshot,
    /// Exclusive.
    fingerprint_bound: AtomicU64,
    samples: Mutex<Vec<Sample>>,
}

impl<'a> DuplicateFinder<'a> {
    pub fn new(snapshot: &'a NodeSnapshot) -> DuplicateFinder<'a> {
        let has_several_streams = (snapshot.files.last()).is_some_and(|file| file.stream_index > 0);
        DuplicateFinder {
            snapshot,
            fingerprint_bound: AtomicU64::new(if has_several_streams { u64::MAX } else { 0 }),
            samples: Mutex::default(),
        }
    }

    pub fn add_run(&self, run: &TupleRun) {
        let mut bound = self.fingerprint_bound.load(Relaxed);
        if bound == 0 {
            return;
        }
        let stream_index = self.snapshot.files[get_log_id(run.stream) as usize].stream_index;
        for tuple in &run.tuples {
            if tuple.fingerprint >= bound {
                continue;
            }
            let mut samples = self.samples.lock();
            samples.push(Sample {
                fingerprint: tuple.fingerprint,
                time: tuple.time,
                steps: tuple.steps,
                stream_index,
            });
            if samples.len() == MAX_SAMPLE_COUNT {
                let (_, median, _) = samples.select_nth_unstable(MAX_SAMPLE_COUNT / 2);
                self.fingerprint_bound
                    .fetch_min(median.fingerprint, Relaxed);
                samples.truncate(MAX_SAMPLE_COUNT / 2);
            }
            bound = self.fingerprint_bound.load(Relaxed);
        }
    }

    /// Compares the events of the streams with the most equal tuples, and adds a notice for equal bytes.
    pub fn report_duplicates(self, steps: &[StepScan]) {
        let mut samples = self.samples.into_inner();
        samples.sort_unstable();
        samples.dedup();
        let mut candidates: HashMap<[u32; 2], Vec<Sample>> = HashMap::default();
        for &[first, second] in samples.array_windows() {
            let streams = [first.stream_index, second.stream_index];
            if (first.fingerprint, first.time, first.steps)
                == (second.fingerprint, second.time, second.steps)
            {
                candidates.entry(streams).or_default().push(first);
            }
        }
        let mut candidates = Vec::from_iter(candidates);
        candidates.sort_by_key(|(streams, samples)| (Reverse(samples.len()), *streams));
        for (streams, samples) in candidates.into_iter().take(MAX_COMPARISON_COUNT) {
            let step = &steps[samples[0].steps.trailing_zeros() as usize];
            if let Some([first, second]) =
                self.snapshot
                    .find_equal_events(streams, step, samples[0].time)
            {
                self.snapshot.findings.lock().add_notice(&format!(
                    "{first} and {second} hold the same records, which a pattern counts twice; \
                     add a `path:` filter to its steps, or remove one file from the sources"
                ));
            }
        }
    }
}

impl NodeSnapshot {
    /// The paths of both `streams`, if they have an event with the same bytes that matches `step` at `time`.
    fn find_equal_events(
        &self,
        streams: [u32; 2],
        step: &StepScan,
        time: Micros,
    ) -> Option<[String; 2]> {
        let window = Window {
            since: time,
            until: time.saturating_add(1),
        };
        let files_by_hash: Mutex<HashMap<u64, [Option<String>; 2]>> = Mutex::default();
        self.visit_matches(&step.filter, 0, window, &|file, located| {
            let mut files_by_hash = files_by_hash.lock();
            if let Some(side) = streams.iter().position(|&index| index == file.stream_index)
                && files_by_hash.len() < MAX_SAMPLE_COUNT * 16
            {
                let paths = files_by_hash.entry(xxh3_64(located.event.raw)).or_default();
                paths[side] = Some(file.get_stream_path());
            }
        });
        let mut paths = files_by_hash.into_inner().into_values();
        paths.find_map(|[first, second]| Some([first?, second?]))
    }
}
