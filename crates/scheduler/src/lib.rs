//! Shares a node's threads between queries, between users, and with the host. Knows nothing of logs.
//!
//! [`Scheduler::spawn`] runs a blocking *job* for a [`Work`], which is a query or the indexer, and
//! [`Scheduler::run_tasks`] spreads a job over more threads. Each such thread is a *runner*.
//!
//! - **Slices.** A new query's first slice of 3 ms starts at once, unless its user's other works fill all slots. For each
//!   further slice it needs one of a fixed number of *slots*, which it passes on in [`Work::report_progress`]. `queue` grants a slot to the user with the least
//!   recent CPU time, and then to that user's work with the least CPU time.
//!   Under overload, only a few jobs of short queries are under way, and the others wait before their start.
//! - **Priorities.** Each has its own threads, slots and lock. The indexer has the medium one, but one
//!   of its threads keeps the normal nice value, for content that queries wait for. A query starts at the process's nice
//!   value, and is *demoted* to the low priority once it or the node is past its `budget`. A thread cannot lower its
//!   nice value again, so a demoted thread joins the low-priority `threads`.
//! - **Liveness.** The `monitor` counts CPU time, and waiting for a core or a slot, as progress. So a work stands still
//!   only while all its runners are blocked. A blocked runner loses its slot.
//! - **Slow disks.** The monitor counts the time that a work waits for slow reads, and a user with a slow read per slot gets no slot.
//!
//! Code that runs in a job calls [`Work::report_progress`] about every millisecond, and [`start_wait`] before it waits
//! for another thread. On other threads, both only count.

mod budget;
mod cost_limit;
mod host_load;
mod monitor;
mod os_thread;
mod queue;
mod queue_lock;
mod runner;
mod scheduler;
mod tasks;
mod threads;
mod work;

pub use budget::{WORK_BUDGET, demote_long_work};
pub use cost_limit::{is_cost_exceeded, run_within_cost, try_charge_cost};
pub use host_load::{read_host_load, read_process_cpu_time};
pub use os_thread::{ThreadTimes, ThreadWatch, read_thread_times, set_kernel_slice};
pub use runner::{
    PinGuard, WaitGuard, get_current_work, get_thread_disk_wait, pin_thread, start_wait,
};
pub use scheduler::Scheduler;
pub use work::{Priority, Work};
