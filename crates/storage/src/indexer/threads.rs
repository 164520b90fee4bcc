//! Runs the indexer's passes on one of two threads. Those that a query waits for have the normal priority, and the others
//! the medium one. A thread cannot raise its priority, so the indexer moves between them.

use super::Indexer;
use insitu_scheduler::start_wait;
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{Receiver, Sender, channel};

/// The calling thread must have the normal priority. The result disconnects when both threads have ended.
pub(super) fn start_threads(indexer: Indexer) -> io::Result<Receiver<()>> {
    let scheduler = indexer.shared.pool.scheduler.clone();
    let work = indexer.control.work.clone();
    let (end_sender, end) = channel();
    let (to_background, background_input) = channel();
    let (to_foreground, foreground_input) = channel();
    let _ = to_background.send(indexer);
    let create_job = |input, output, serves_demands| {
        let end_sender = end_sender.clone();
        move || {
            run_passes(input, output, serves_demands);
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
fn run_passes(input: Receiver<Indexer>, output: Sender<Indexer>, serves_demands: bool) {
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
            if demands.is_empty() == serves_demands {
                break;
            }
            indexer.serve_pass(&demands);
        }
        let _ = output.send(indexer);
    }
}
