//! Runs the indexer's passes on one of two threads. Those that a query waits for have the normal priority, and so do
//! those that catch up with the live files on a saturated host. The others have the medium one. A thread cannot raise its priority, so the indexer moves between them.

use super::Indexer;
use insitu_scheduler::{ThreadTimes, read_thread_times, start_wait};
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::Duration;

/// A thread that waits this many times as long as it runs is starved. At the medium priority, two busy loops do that.
const STARVED_WAIT_FACTOR: u32 = 5;
/// Less CPU time may fit into one slice of the kernel.
const MIN_SAMPLE_CPU_TIME: Duration = Duration::from_millis(20);

/// Finds out whether the background thread mostly waits for a core.
#[derive(Default)]
pub(super) struct StarvationDetector {
    last_times: Option<ThreadTimes>,
    is_starved: bool,
}

impl StarvationDetector {
    /// Call it on the background thread.
    pub fn is_starved(&mut self) -> bool {
        self.add_sample(read_thread_times())
    }

    fn add_sample(&mut self, times: ThreadTimes) -> bool {
        let last_times = *self.last_times.get_or_insert(times);
        let cpu_time = times.cpu.saturating_sub(last_times.cpu);
        if cpu_time >= MIN_SAMPLE_CPU_TIME {
            self.is_starved =
                times.run_queue > last_times.run_queue + cpu_time * STARVED_WAIT_FACTOR;
            self.last_times = Some(times);
        }
        self.is_starved
    }
}

/// The calling thread must have the normal priority. The result disconnects when both threads have ended.
pub(super) fn start_threads(indexer: Indexer) -> io::Result<Receiver<()>> {
    let scheduler = indexer.shared.pool.scheduler.clone();
    let work = indexer.control.work.clone();
    let (end_sender, end) = channel();
    let (to_background, background_input) = channel();
    let (to_foreground, foreground_input) = channel();
    let _ = to_background.send(indexer);
    let create_job = |input, output, is_foreground| {
        let end_sender = end_sender.clone();
        move || {
            run_passes(input, output, is_foreground);
            drop(end_sender);
        }
    };
    scheduler.spawn_at_normal_nice(
        work.clone(),
        create_job(foreground_input, to_background, true),
    )?;
    scheduler.spawn(work, create_job(background_input, to_foreground, false))?;
    Ok(end)
}

/// Takes the indexer from `input`, and passes it to `output` when the next pass is for the other thread. Returns when the
/// indexer is cancelled on either.
fn run_passes(input: Receiver<Indexer>, output: Sender<Indexer>, is_foreground: bool) {
    let receive_indexer = || {
        let _wait = start_wait();
        input.recv()
    };
    while let Ok(mut indexer) = receive_indexer() {
        loop {
            if indexer.control.work.is_cancelled.load(Relaxed) {
                return;
            }
            let demands = indexer.control.list_demands();
            if indexer.is_background_pass(&demands) == is_foreground {
                break;
            }
            indexer.serve_pass(&demands);
        }
        let _ = output.send(indexer);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_long_sample_changes_the_verdict() {
        let mut detector = StarvationDetector::default();
        let samples = [
            (500, 9000),
            (501, 9100),
            (530, 9600),
            (531, 9600),
            (630, 9700),
        ];
        let verdicts = samples.map(|(cpu_ms, run_queue_ms)| {
            detector.add_sample(ThreadTimes {
                cpu: Duration::from_millis(cpu_ms),
                run_queue: Duration::from_millis(run_queue_ms),
            })
        });
        assert_eq!(verdicts, [false, false, true, true, false]);
    }
}
