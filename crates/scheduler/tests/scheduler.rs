//! Runs jobs on real threads. The assertions are on order, counts and CPU time, and not on wall time.

use insitu_scheduler::{Priority, Scheduler, Work, pin_thread, start_wait};
use rustix::process::getpriority_process;
use rustix::thread::{CpuSet, sched_getcpu, sched_setaffinity};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, channel};
use std::time::{Duration, Instant};

const TIMEOUT: Duration = Duration::from_secs(60);

fn wait_until(is_done: impl Fn() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !is_done() {
        assert!(Instant::now() < deadline, "timed out");
        std::thread::sleep(Duration::from_millis(1));
    }
}

fn spawn_job<T: Send + 'static>(
    scheduler: &Scheduler,
    work: &Arc<Work>,
    job: impl FnOnce(&Work) -> T + Send + 'static,
) -> Receiver<T> {
    let (sender, receiver) = channel();
    let job_work = work.clone();
    let run_job = move || _ = sender.send(job(&job_work));
    scheduler.spawn(work.clone(), run_job).unwrap();
    receiver
}

fn use_cpu(work: &Work, cpu_time: Duration) {
    while work.get_cpu_time() < cpu_time && !work.is_cancelled.load(Relaxed) {
        work.report_progress();
    }
}

fn create_low_work(user: &str) -> Arc<Work> {
    let work = Arc::new(Work::for_user(user));
    work.demote(Priority::Low);
    work
}

/// Low-priority jobs that use the CPU until they are dropped.
struct Scans(Vec<Arc<Work>>);

impl Scans {
    /// Returns once each has used `cpu_time`.
    fn start(scheduler: &Scheduler, user: &str, count: usize, cpu_time: Duration) -> Scans {
        let works = Vec::from_iter((0..count).map(|_| create_low_work(user)));
        for work in &works {
            spawn_job(scheduler, work, |work| use_cpu(work, Duration::MAX));
        }
        wait_until(|| works.iter().all(|work| work.get_cpu_time() >= cpu_time));
        Scans(works)
    }

    fn sum_cpu_time(&self) -> Duration {
        self.0.iter().map(|work| work.get_cpu_time()).sum()
    }

    /// The CPU time that the scans get while a job of `user` uses `cpu_time`.
    fn measure_share(&self, scheduler: &Scheduler, user: &str, cpu_time: Duration) -> Duration {
        let scans = self.0.clone();
        let result = spawn_job(scheduler, &create_low_work(user), move |work| {
            let sum_scans = || {
                scans
                    .iter()
                    .map(|scan| scan.get_cpu_time())
                    .sum::<Duration>()
            };
            use_cpu(work, Duration::from_nanos(1));
            let before = sum_scans();
            use_cpu(work, cpu_time);
            sum_scans() - before
        });
        result.recv_timeout(TIMEOUT).unwrap()
    }
}

impl Drop for Scans {
    fn drop(&mut self) {
        for work in &self.0 {
            work.is_cancelled.store(true, Relaxed);
        }
    }
}

#[test]
fn user_with_one_scan_gets_as_much_as_a_user_with_sixteen() {
    let scheduler = Scheduler::new(1, 0).unwrap();
    let scans = Scans::start(&scheduler, "heavy", 16, Duration::from_millis(5));
    let cpu_time = Duration::from_millis(400);
    let share = scans.measure_share(&scheduler, "light", cpu_time);
    assert!(cpu_time / 2 < share && share < cpu_time * 2, "{share:?}");
}

#[test]
fn short_query_runs_before_the_scans_of_its_own_user() {
    let scheduler = Scheduler::new(1, 0).unwrap();
    let scans = Scans::start(&scheduler, "a", 8, Duration::from_millis(40));
    let share = scans.measure_share(&scheduler, "a", Duration::from_millis(30));
    assert!(share < Duration::from_millis(15), "{share:?}");
}

#[test]
fn blocked_jobs_lose_their_slots_and_report_no_progress() {
    let scheduler = Scheduler::new(1, 0).unwrap();
    let hung_work = create_low_work("a");
    let (_sender, never) = channel::<()>();
    let (started_sender, started) = channel();
    spawn_job(&scheduler, &hung_work, move |work| {
        use_cpu(work, Duration::from_millis(10));
        started_sender.send(()).unwrap();
        never.recv()
    });
    started.recv().unwrap();
    let scans = Scans::start(&scheduler, "b", 1, Duration::from_millis(50));
    let progress = hung_work.progress.load(Relaxed);
    wait_until(|| scans.sum_cpu_time() > Duration::from_millis(150));
    assert_eq!(hung_work.progress.load(Relaxed), progress);
}

#[test]
fn loop_that_reports_nothing_makes_progress_and_is_demoted() {
    let scheduler = Scheduler::new(1, 5).unwrap();
    let nice = getpriority_process(None).unwrap();
    let work = Arc::new(Work::default());
    let result = spawn_job(&scheduler, &work, move |_| {
        while getpriority_process(None).unwrap() != (nice + 5).min(19) {}
    });
    result.recv_timeout(TIMEOUT).unwrap();
    assert!(nice == 19 || work.progress.load(Relaxed) > 0);
}

#[test]
fn polling_in_a_wait_is_no_progress() {
    let scheduler = Scheduler::new(1, 0).unwrap();
    let result = spawn_job(&scheduler, &Arc::default(), |work| {
        let _wait = start_wait();
        std::thread::sleep(Duration::from_millis(20));
        let progress = work.progress.load(Relaxed);
        (0..50).for_each(|_| std::thread::sleep(Duration::from_millis(1)));
        work.progress.load(Relaxed) - progress
    });
    assert_eq!(result.recv_timeout(TIMEOUT), Ok(0));
}

#[test]
fn work_is_demoted_at_its_budget_and_the_next_starts_at_normal_priority() {
    let scheduler = Scheduler::new(2, 5).unwrap();
    let nice = getpriority_process(None).unwrap();
    let read_nice_after = |work: &Arc<Work>, milliseconds, is_pinned: bool| {
        let result = spawn_job(&scheduler, work, move |work| {
            let _pin = is_pinned.then(pin_thread);
            use_cpu(work, Duration::from_millis(milliseconds));
            getpriority_process(None).unwrap()
        });
        result.recv_timeout(TIMEOUT).unwrap()
    };
    let work = Arc::new(Work::for_user("a"));
    assert_eq!(read_nice_after(&work, 20, false), nice);
    assert_eq!(read_nice_after(&work, 130, false), (nice + 5).min(19));
    assert_eq!(work.get_priority(), Priority::Low);
    assert_eq!(read_nice_after(&work, 0, false), (nice + 5).min(19));
    assert_eq!(read_nice_after(&Arc::default(), 20, false), nice);
    assert_eq!(read_nice_after(&Arc::default(), 130, true), nice);
}

#[test]
fn tasks_run_once_on_several_threads_until_one_breaks() {
    let scheduler = Scheduler::new(4, 0).unwrap();
    let counts = Vec::from_iter((0..1000).map(|_| AtomicUsize::new(0)));
    let started_count = AtomicUsize::new(0);
    let flow = scheduler.run_tasks(&counts, 3, |count| {
        count.fetch_add(1, Relaxed);
        started_count.fetch_add(1, Relaxed);
        wait_until(|| started_count.load(Relaxed) >= 3);
        ControlFlow::Continue(())
    });
    assert!(flow.is_continue() && counts.iter().all(|count| count.load(Relaxed) == 1));
    let flow = scheduler.run_tasks(&counts, 3, |count| {
        count.fetch_add(1, Relaxed);
        ControlFlow::Break(())
    });
    assert!(flow.is_break() && counts[3..].iter().all(|count| count.load(Relaxed) == 1));
}

#[test]
#[should_panic(expected = "in a helper")]
fn panic_of_a_helper_reaches_the_caller() {
    let caller = std::thread::current().id();
    let started_count = AtomicUsize::new(0);
    let _ = Scheduler::new(2, 0).unwrap().run_tasks(&[(); 2], 2, |()| {
        started_count.fetch_add(1, Relaxed);
        wait_until(|| started_count.load(Relaxed) == 2);
        assert!(std::thread::current().id() == caller, "in a helper");
        ControlFlow::Continue(())
    });
}

#[test]
fn job_that_waits_for_a_saturated_core_makes_progress() {
    const TICK_COUNT: u64 = 50;
    let mut one_core = CpuSet::new();
    one_core.set(sched_getcpu());
    let scheduler = Scheduler::new(1, 19).unwrap();
    let work = create_low_work("a");
    std::thread::scope(|scope| {
        for _ in 0..2 {
            scope.spawn(|| {
                sched_setaffinity(None, &one_core).unwrap();
                while !work.is_cancelled.load(Relaxed) {
                    std::hint::spin_loop();
                }
            });
        }
        spawn_job(&scheduler, &work, move |work| {
            sched_setaffinity(None, &one_core).unwrap();
            while !work.is_cancelled.load(Relaxed) {
                std::hint::spin_loop();
            }
        });
        let deadline = Instant::now() + TIMEOUT;
        let mut cpu_times = Vec::new();
        while work.progress.load(Relaxed) < TICK_COUNT && Instant::now() < deadline {
            cpu_times.push(work.get_cpu_time());
            std::thread::sleep(Duration::from_millis(1));
        }
        work.is_cancelled.store(true, Relaxed);
        assert!(work.progress.load(Relaxed) >= TICK_COUNT);
        // Most of the progress came while the job did not run.
        cpu_times.dedup();
        assert!((cpu_times.len() as u64) < TICK_COUNT / 2, "{cpu_times:?}");
    });
}

#[test]
fn helpers_that_end_at_once_are_not_replaced_after_the_last_task() {
    let (sender, receiver) = std::sync::mpsc::channel();
    std::thread::spawn(move || {
        let scheduler = Scheduler::new(32, 0).unwrap();
        for _ in 0..200 {
            let _ = scheduler.run_tasks(&[(); 32], 32, |()| std::ops::ControlFlow::Continue(()));
        }
        sender.send(()).unwrap();
    });
    receiver.recv_timeout(Duration::from_secs(60)).unwrap();
}

#[test]
fn medium_priority_has_its_own_nice_value_and_slots() {
    let scheduler = Scheduler::new(1, 10).unwrap();
    let normal_nice = getpriority_process(None).unwrap();
    let scans = Scans::start(&scheduler, "scanner", 1, Duration::from_millis(1));
    let work = Arc::new(Work::for_user("indexer"));
    work.demote(Priority::Medium);
    let result = spawn_job(&scheduler, &work, |work| {
        use_cpu(work, Duration::from_millis(150));
        getpriority_process(None).unwrap()
    });
    assert_eq!(
        result.recv_timeout(TIMEOUT).unwrap(),
        (normal_nice + 5).min(19)
    );
    drop(scans);
}

#[test]
fn job_at_the_normal_nice_value_keeps_it_although_its_work_is_demoted() {
    let scheduler = Scheduler::new(1, 10).unwrap();
    let work = create_low_work("indexer");
    let (sender, receiver) = channel();
    let job_work = work.clone();
    let run_job = move || {
        use_cpu(&job_work, Duration::from_millis(50));
        sender.send(getpriority_process(None).unwrap()).unwrap();
    };
    scheduler.spawn_at_normal_nice(work, run_job).unwrap();
    assert_eq!(receiver.recv().unwrap(), getpriority_process(None).unwrap());
}
