# A client in a partition, and in a restart of all agents

**Problem.** In a partition, 104 of about 190 partial answers covered only the minority's rack. A restart of all agents ended 13 of 14 exports without a summary.

**Partition.** A coordinator whose first round finds over half of the nodes stalled or unreachable declines, with the message of a saturated one. Clients of 0.3.0 understand that.

| Option | Why not |
| --- | --- |
| Decline at once if most peers are suspects | A node's layer is a range of indexes, often its own rack. So half of a minority node's peers answer |
| The client judges the summary, and keeps it as a fallback | An export has sent its records by then |

The client returns to the decliner after three other candidates. At the end of its list, it would wait behind every dead node if the majority is really down. The simulation bounds that case by 1 s, for 59 dead nodes of 60.
The next coordinator is random, and the third must accept, so a minority of a third still answers about one in nine of its clients (computed).

**Restart.** Once the user has records, the client tries all coordinators every 500 ms until `--timeout`. A lost node stays lost in a resumed result, so the first agent to return would make it `partial`.
The client therefore discards, for 10 s, each attempt that reports more unreachable nodes than the result lacked before. If no agent returns, it writes a `truncated` summary that claims no range.

Both are tested in the simulation only.
