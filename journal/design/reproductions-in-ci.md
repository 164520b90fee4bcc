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
