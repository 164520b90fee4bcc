# 1423: Waiting queries delay new ones on a slow host (partly open)

- **Found by** the incident workload on 499 machines.
- **Symptom.** One healthy host was several times slower than the others. When an unindexed node finished, it got about 100 link calls of waiting queries in 8 s. They ran at the low priority
  for up to 16 s, each on its own thread. Meanwhile a new count took 0.2 to 0.7 s instead of 0.05, and much of that was neither CPU time nor a wait in the run queue.
- **Reproduction.** 24 agents, of which one has 1.2 GB of logs, a slowed core and three or four busy loops. A payment host is stopped for 20 to 30 s under a stall timeout of 50 s, so that 100 to 200 queries wait for it.
  Eight scans start shortly before it resumes. Pauses alone show nothing, since a stalled node ends the queries. The calls of the waiting queries must also exceed the node's CPU budget.
  In the worst run, the agent had 167 threads, old calls took 14 s, and new counts 1.3 s instead of 0.1.

## Causes

| Cause | Evidence | Change |
| --- | --- | --- |
| Every call of a completion starts a thread at once. The scheduler does not count one that waits for a lock, so it starts further ones | Up to ten times as much CPU time at the low priority as one thread gets on that host | A node runs these calls in turn, four at a time on one core, before they have a thread. A call returns its permit after 500 ms, so a slow disk or a wait for memory blocks no other |
| A network thread takes the lock of the low priority's queue to start a job, and its holder may wait long for the core | Samples of the thread's system call showed it in a futex for up to 0.25 s in 3 s, partly at an address that fits that lock | If that lock is held, the job enters the queue from its own thread |
| The memory pool's lock is shared in the same way | One stack dump: the network thread dropped a reservation, and a worker was in `evict_caches` | **None** |
| Once the budget is used up, new queries get the low priority too, and queue among the old ones | In the worst run, the normal priority's CPU time fell by two thirds | **None.** The budget protects the host's services |

## Results

Each row is one pair of simultaneous runs on two cores, beside other work with a load of 130 to 200. Times are ms on the slow host. **The runs vary more than the builds differ, so only the bound on threads is shown.**
All but the last two rows had a single permit of 100 ms, which slowed the completions and gained new calls nothing measurable. No pair of runs had the collapse of the worst run, so a gain there is not shown.

| Queries a second | Changes | Threads, before and after | Slowest new call | Slowest call of a completion |
| --- | --- | --- | --- | --- |
| 5, within the budget | The first | 34, 31 | 220, 232 | 336, 1,357 |
| 5 | The first | 126, 36 | 214, 569 | 5,734, 6,388 |
| 6.7, which alone is about the budget | The first | 67, 68 | 885, 1,529 | 4,918, 18,570 |
| 4 | The first | 67, 29 | 235, 449 | 3,892, 10,307 |
| 2, after 160 further queries | Both | 49, 38 | 821, 346 | 1,646, 6,811 |
| 3, after 130 further queries and with 20 scans | Both | 129, 45 | 200, 223 | 7,717, 13,487 |
| The same, on swapped cores | Both | 112, 41 | 363, 300 | 5,167, 13,535 |
| The same, with four permits of 500 ms. **Chosen** | Both | 155, 44 | 320, 307 | 10,062, 7,603 |
| The same, on swapped cores | Both | 159, 45 | 242, 338 | 8,711, 8,382 |

- **Cost.** None was measured with four permits. If each call waits over 500 ms, as for a slow disk, a node on one core starts only eight a second.
- **Test.** The simulation's `slow_host_runs_few_calls_of_completions_at_once`, which had 23 jobs at once before, and `start_of_a_low_priority_job_does_not_wait_for_the_lock_of_its_queue` in crates/scheduler.
