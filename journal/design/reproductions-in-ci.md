# Reproductions of open bugs in CI

**Problem.** About 260 scripts of independent tests showed the open bugs of 0.4.0, but nothing ran them. CI retries no test, and they had to fit into about 4 minutes.
Written to run three at a time, they chose loopback addresses by process ID, had fixed ports, and some judged durations.

| Choice | Why | Rejected |
| --- | --- | --- |
| Each script gets network, mount and PID namespaces | No port can collide, and no agent outlives its script | Allocating ports in 13 helper modules leaves a race between the probe and the bind |
| `INSITU_STALL_TIMEOUT=10s`, unless a script pauses or cuts off a node | Under load, a node that misses 700 ms makes a result `partial`, which most scripts accept as a fix | |
| A script that depends on a race or a memory figure only prints its outcome while its bug is open | Under load, the scripts of 1455, 1456, 1491, 1806, 1809, 1818 and 1908 sometimes passed on code that has their bugs. Others were marked from reading | Retries would hide a bug that shows in half of the runs |
| The scripts that write 4 to 8 GB need `INSITU_TEST_FULL_SIZE` | A first run of all five in parallel filled the disk. Two of them took over 250 s of CPU time | Smaller logs were not tried |
| Release 0.3.0 is built without optimization | 6 minutes of CPU time, beside CI's other builds | Skipping the scripts of upgrades |
| The README names each test, without a link | The first version had links, which broke the test of the package's docs: the package has no tests | |

**Result.** With 8 jobs on a machine with a load average of 80 to 750, four runs took 428 to 463 s, and no strict script had an unexpected outcome.
The scripts' durations add up to about 3,700 s, and the longest is about 180 s.

**Changed script.** That of 1491 sent 280 exports, of which a loaded debug build admitted as few as 121, so it never reached the limit of 256. It now sends more until that many run.

## Races in the scripts

One script's read-only remount failed in CI, since the agent had a file open for writing. Two whole runs at a load average of 200 to 1,400 then had only one failure,
so load alone finds little. Ten runs of each of the 88 newest strict scripts found two more, which do not need load.

| Script | Race | Now |
| --- | --- | --- |
| 2207, 2312 | `EBUSY` during a save | The remount is repeated until it succeeds |
| 2206, in 9 of 42 runs | A ping of the displaced machine flags results for a minute, which the script took for a fix | It waits until the flag has expired. The result is then wrong in 24 of 24 |
| 2343, in 1 of 10 | The unit's limit was removed before the agent had read its burst | It searches first, which narrows it. The other order is the open regression 2471 |
| 2041, at a load of 1,000 | Two queries held the memory for longer than the third may wait | That counts as a failed set-up if a `complete` query took as long. Any other truncation fails |
| 2142, 2143, 2153, by reading | Events left an alert's window of 5 or 6 s before a late evaluation | They are written again |
| 2348 and session-end.test.js, by reading | Sleeps in place of a follower's output, and a session of 5 s in which a page had to load | It waits for the lines, and the session has 30 s |

A longer limit for 2145 was tried and undone: at 20 s, release 0.4.0 passes too.
Runs of 179 scripts with a clock shifted to just before and after midnight showed no dependence on the time of day. The shift does not reach file times, so a dozen scripts that rely on those were not judged.
