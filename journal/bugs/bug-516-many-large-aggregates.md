# Bug 516: many large aggregates at once took an agent past 256 MB

- **Found by** the review of the project's own records, run by a model.
- **Symptom.** Two agents with 500,000 lines each, nearly all in groups of their own. One query peaks at about 160 MB, and 32 at once at up to 617 MB.
- **Causes.**
  1. No budget counted the aggregate between slices, the reply that a node keeps for hedges, or the coordinator's merged aggregate and its rows.
  2. A scan waited for its permit in the middle of a task. That freed its slot, so each waiting query started all its helper threads, and each of those held a batch and a partial aggregate. This was the larger part, and hid the gain of an earlier attempt at the first cause.
- **Fix.** One rule for all three waits: a holder that cannot grow discards what it has, waits with nothing, and computes again. So no two queries can wait for each other, on one node or across nodes, and answers stay exact.
  A node reserves its aggregate and its reply until that is sent, and keeps the reply only if the cache has room. A coordinator reserves its merged aggregate and rows, and receives and drops replies while it waits.
  Only one scan at a time may have over about 25,000 groups. Rows are no longer copied into a second vector, and a template's vectors start with one element.

| Highest agent with 32 queries, MB (dev build) | `stats --by ip,plan` | `stats --by ip` | `… --top 10` | `patterns` |
| --- | --- | --- | --- | --- |
| Reservations only | 605 | 460 | 617 | 426 |
| And a scan that lacks its permit is discarded | 339 | 270 | 334 | 382 |
| And one huge scan at a time, smaller rows and templates | 273 | 219 | 317 | 240 |
| And later calls of a huge query wait before they start | 263, 249 | | 239 | |
| And the fixes of bugs 1091 to 1106 | 268 | 210 | | 225 |

- **Replies in transit.** A caller read the replies of all its callees at once, and each channel has a window of 1 MiB or more. With 48 nodes of 7 MB each, four queries and short pauses of the coordinator, that reached 900 MB.
  A callee now offers an output of 256 KiB or more, and sends it once its caller has reserved a part of 16 MiB. The same test peaks at 175 MiB. A reservation ends after 500 ms without progress, in a task of its own, so neither a stalled sender nor a cycle of relays blocks it.
  That costs such a reply one round trip for each hop. Agents that run f0cb4ee still send at once.
- **Scans that start together.** heaptrack on 24 such queries showed 170 MB at the peak. Only 13 MB were groups. 110 MB were the parsed values of whole blocks and their copies in batches, which each thread held while it waited for its next slice.
  An aggregate now takes them after each read of 256 KiB. A run that meets a damaged index is repeated, as for templates, since it has counted a part of that block.

| Peak with 32 queries at once, MiB (dev build, busy machine, two runs) | Before | After |
| --- | --- | --- |
| `stats --by user,level --top 10` | 184, 194 | 168, 166 |
| The same by four fields | 257, 236 | 170, 167 |
| `stats` by four extracted fields | 275, 283 | 159, 159 |

- **Rejected.** A coordinator that stops reading while it waits: its nodes would hold their replies, and block the query whose memory it waits for. One permit for all large scans: one slow scan would block every query with a few thousand groups.
- **Cost.** A query that has waited may scan again. A long scan with over 25,000 groups delays another such scan on its node by one slice. 32 such queries at once take two to several times as long in all. Where one `patterns` took 9 s on a busy machine, only 3 of 32 finished within 4 minutes, probably since their first scans ran before any repeated one. A reply that neither side can keep ends the early revisions, which would otherwise never cover all nodes at once.
- **Tests.** `host::many_large_aggregates_wait_within_the_memory_bound`, and `aggregates` in the simulation. `replies_in_transit_stay_within_the_memory_bound` and `scans_that_start_together_stay_within_the_memory_bound`.
- **A failure of the first test.** On a busy machine it once measured 268 MiB, against 194 to 211 MiB in 12 other runs. Pausing the agent so that 6 or more of its queries start together gives 272 to 307 MiB,
  so that was the open part of this bug. These did not bring that case under the bound: asking for the permit within a batch (246 to 297 MiB; the values were parsed before any batch), purging at once
  (272 to 295), two running scans (339), four arenas (290), and small or no thread caches (184 to 281). For a time the test ran alone, which an independent review, run by a model, found weaker. It runs beside other tests again, and measured 170 to 203 MiB in 12 runs at a load of over 100 on 32 cores.
