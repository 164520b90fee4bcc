# Healthy nodes that are late

**Problem.** On 499 machines the first revision had a p99 of 1.4 s, and the useful answer one of 37 s. Over half of the first revisions lacked a healthy node on a host with 10 to 20% steal time.
Each later pass then lacked other ones. On 100 machines, one healthy gateway was missing for up to 20 s although its calls took 10 to 140 ms.

The logs of those runs lack the health of the nodes that were cut. So the causes are read from the times of rounds and calls, and each is reproduced alone in the simulation.
A slow call now logs its cause.

| Cause | Evidence | Change |
| --- | --- | --- |
| A silence of 50 ms ended every wait | Rounds ended long before 300 ms, while the node's call ran | The first pass waits four times the median of the first round |
| 300 ms is too short among hundreds | Half of the nodes answered in 65 ms, and healthy ones in up to 400 | Ten times the median, up to 1 s |
| Later passes cut like the first | Five revisions in a row lacked different nodes | They wait 2 s for a node that has never been sick |
| Passes backed off after four revisions | Revisions at 1, 3, 5, 8 and 19 s | Not while the query is urgent and no healthy node works. Nearly empty revisions do not count |
| Waiting queries filled the 48 MB for kept replies | Two coordinators had 48 and 63 queries of about 9 MB, and their passes repeated the count | A completion leaves a third of it. This has no test |
| A node that says `slow` in each call was cut in each pass | The gateway | After a prompt reply, the next pass waits for it |
| Three pings in one busy moment made a link slow for 15 s | Healthy thin nodes were slow without a cause of their own | A higher estimate is checked after 0.5 s |
| A prompt reply cleared `slow` beside another slow call | Rounds waited 300 ms for the slow disk, in 2 of the 5 slowest of 60 queries | It stays slow |

**None of this has been measured on many machines here.**

## What failed

- **The simulation of a heavy tail shows no gain.** It has since been [replaced](cheap-later-passes.md), and had 500 nodes whose calls take 9 ms at p50, 150 at p99 and 500 at p99.9, with 2% of the hosts three times slower.
  With evenly spread matches and 200 queries, the useful answer's p50, p90 and p99 were 702, 1,039 and 1,837 ms before, and 729, 1,033 and 1,915 with the first five changes.
  The slowest of 500 such calls takes about 450 ms, twice in a pass, so both are near that model's floor. It lacks the priorities, the memory limit and the coordinator's CPU time.
  The test now puts the matches on the slow hosts, which was not compared.
- **Waiting for every silent node in a later pass** made a healthy node wait for a slow link that no ping had measured: 330 ms against a limit of 300. A second silence now ends the wait.
- **Scaling in a fleet of three** took the only working node for the median. It applies from 16 nodes on.

## Left to try

- A pass asks for the links of all winners again if one has changed.
- A query's calls lose the normal priority after 100 ms of CPU time. One count of 113 ms then took 4.4 s.
- A lossy host without added delay still becomes a coordinator or a relay. Its connections' retransmission counts would show it.
- A paused node is announced only by the end of a query, which can be 60 s later.
