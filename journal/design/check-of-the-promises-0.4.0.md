# The last check of the promises before 0.4.0

A model that had written none of the code recorded what clients sent and received, on 68 real agents with growing, rotating logs and clocks off by up to 240 ms. Agents were killed and
restarted with old or empty state, paused, cut off and reset. Its checker shares no code with the product, and is not in the repository.

| Build | Queries | Faults | Also | Wrong |
| --- | --- | --- | --- | --- |
| f43eaff8 | 781 | Short pauses | | 7: [repeated and lost lines](../bugs/bug-equal-frames-lose-lines.md) |
| d9497481 | 6,518, of which 3,035 were refused | 442 | 14 joins, agents of 0.3.0, overload, followers | 0 |
| 1b2ea753 | 1,546 | 290 | 9 joins, agents of 0.3.0, followers | 0 |

It checked promises 1 to 4, and that refusals and truncations have a reason. It did not check promise 6, the effect on log writers, bounds on memory and time, clock steps, power loss, slow disks, context lines,
regions, or any interface but the command line.

An earlier check, of 9075c380, upgraded 68 and 24 agents from 0.3.0, rolled them back and upgraded them again, with no wrong answer in 2,047 queries. What 80d56be, f0cb4ee and 0.3.0 had stored opened whole.
The static binary, the package's binary and an install from a git URL, all of 1b5c382a, each ran the demo's query on two cores.

**What I learned.** The faults that it found were an hour old, and had passed the simulation and its oracle. They needed several queries and many short pauses at once, which no generated test had.
