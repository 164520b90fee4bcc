# Which nodes a first revision does not wait for

**Problem.** A first revision must wait for a saturated payment host, and not for a slow disk, a missing index or a bad link. All four answer late.
The first design ([revisions.md](revisions.md)) timed the replies, and gossiped each node that took over 250 ms as slow for 30 s.

On 100 real machines that marked the healthy, saturated checkout host. Later queries waited 20 ms for it, so it was always late and stayed marked. Their first revisions
had no match, and the useful answer came with the passes that wait for the sick nodes too: p50 485 ms, 1 to 5 s for a tenth, 49 s at worst (tidy logs with a proxy).
A time does not say why it was long, and a wrong mark costs far more than a missing one.

**Decision.** Whoever can see the cause reports it, for one query only. The gossip, its probe, its expiry and the rules for recovery were deleted.

| Cause | Signal | Tried before |
| --- | --- | --- |
| Disk | The scheduler's monitor finds the thread in state `D`, without CPU time since its last sample, for 50 ms of one call | 30 ms of the whole query |
| Disk, indirectly | The query waits for a slot or a lock while some query has been in such a read for 60% of the last half second | No such rule: 103 of 120 counts waited 300 ms for a slow disk, behind the same user's earlier query. Then one read of 30 ms was enough, which probably marked both healthy saturated hosts when the scans started |
| Index | Over 24 MB of the window have none | Waiting for the first slice, which takes hundreds of ms on a busy host |
| Budget | The query has the low priority on a saturated host | A node that had resumed with a backlog cost 36 of 120 counts their 300 ms |
| Link | The least of three pings exceeds most peers' by 30 ms | Looking only at peers: a node with a detour is no peer, and was awaited in 13 of 120 queries |

The kernel's `TCP_INFO` would give a round trip without scheduling delays. Three pings do that too, and work in the simulation.

**A wrong mark must be cheap.** With a mark that lasted for the query, a healthy host's useful answer once took 40 s. So one reply within 300 ms clears it, once, and starts a prompt pass.
A pass also stops waiting for slow nodes as soon as another late node has finished. That rule at first needed half of the round's nodes to have answered, but an
incremental fetch asks only the late ones, so it never applied, and passes waited 58 s for a slow disk.

**Roles.** A relay behind a bad link had its first heartbeat end the hedge that had already overtaken it, and then delayed its whole group. Now an attempt that never answered ends instead.
A saturated host gets no role either. Its signal is the number of runnable threads per core, averaged over four pongs: the load average lags by a minute, and pressure
stall figures count the agent's own scans at low priority. These two were not measured apart.

**Cost.** A node that is slow for another cause, such as a CPU quota, is awaited for 300 ms by every query, where the gossip spared most of them.
In the simulation, one such node gives a useful answer after 303 to 321 ms in any role. The simulated incident, without a warm-up and with 96 queries, **misses 500 ms in half of them**
if its two slow nodes cannot report the cause. The tests bound the two cases by 400 and 700 ms.

| The two slow nodes | p50 | p90 | p95 | max (ms) |
| --- | --- | --- | --- | --- |
| Report their disks | 357 | 417 | 426 | 537 |
| Report nothing | 499 | 559 | 568 | 683 |
