# Bug 1412: counts that were 5% short, or 1% high, and never explained

- **Found by** one run of the property test, and one rehearsal on 100 machines. Neither kept its output. See [the short count](../design/file-identity.md) and [the high ones](../design/real-machines.md).
- **Status.** Open, and not reproduced.
- **Later fixes, by reading.** Bug 1801 also followed a paused coordinator by 23 s, but it only lowers a count, so it does not explain the high ones. A wide segment of a clock's offsets remains their
  likely cause. The short count had no pause. Many faults of rotations have been fixed since, but without its seed none can be matched to it.
- **Tried again** on 0.4.0 and on the code after it, for 200 s each on a loaded machine: 3 agents, of which one at a time was paused for 2 to 17 s. After each pause came 8 rotations, by rename, `copytruncate`
  or compression, each followed by `stats` and by a `then` on a random coordinator. Half of the traces were reversed by 1.5 s, so a wide segment would have raised the count.
  All 224 counts of each build were `complete`, exact and right. A signal does not stop a process's monotonic clock, as the pause of a machine does, so that case was not covered.
