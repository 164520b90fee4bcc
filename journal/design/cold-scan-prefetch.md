# Prefetching for a fresh install

**Problem.** A new agent on a week of logs should give the newest timelines within 5 s, and a complete answer within 10 minutes on 8 cores.
With a cold page cache, its threads waited for each read, and for the start of each of thousands of files in turn.

**Decision.** A scan that has read 2 MiB in sequence asks the kernel for its next read. The starts of a new stream's files are requested together,
and the first read of an unknown archive is small. A cold scan alone went from 1.4 to 1.5 ns a byte of wall time to 0.62.

## Figures

Two full-size hours and 165 thinned ones: 6.9 GB in about 3,650 files. The page cache was cold, the disk fast, and the agent had 8 cores of a loaded machine.
Times are from the agent's start, in single runs. "After" also has the [pipeline](indexer-pipeline.md).

| The flagship query | Before | After |
| --- | --- | --- |
| Newest 100 timelines | 9.7 s | 4.0 s, and 3.9 s in a repeat |
| Complete answer | 40.3 s, with 71 s of CPU | 13.8 s, with 51 s of CPU |

Both counted 1,050 traces. That was not compared with the reference.

**Extrapolated** by bytes, a full week of 280 GB takes about 9 minutes. No full week and no slow disk was measured.
