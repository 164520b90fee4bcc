# Bounds on a clock's offset between its pings

**Problem.** Overlapping intervals of offsets were intersected for all time. That gave a loaded machine the precision of its best ping, but it was wrong for any clock that moved by less than a round trip
(bug 1802), after the last ping (1805) and around slews (1815). The new rule had to keep one narrow period for steady clocks, since every owner gets the periods of every node.

| Option | Verdict |
| --- | --- |
| The hull of the two pings around a time | Sound for one change, but each slow ping widens 30 s, and a query keeps only six periods |
| Widen the last estimate by a fixed 100 ppm | 1.5 ms for each hop and ping period, where steady clocks had 0.25 ms |
| Assume that the offset is monotonic between two fast pings | Says nothing after the last ping, so it needs a rate as well |
| Measure offsets between oscillators | Those drift by up to 100 ppm where the disciplined clocks do not, and the stored history would change |
| **Widen each ping by the drift that the last 16 allow, and by the movements that both nodes observe** | Chosen |

- `MovementMeter` adds up how far the wall clock moves against `CLOCK_MONOTONIC_RAW`, in each direction, beyond its usual rate. Pongs and calls carry the two totals. Between two readings, the clock stayed within them, even if it went away and back.
- `ClockSamples` intersects the widened pings, but never to less than the best round trip. A pause of a virtual machine, or a step on an agent of 0.4.0, is observed by nobody, and a ping of the usual speed then stands alone.
- A ping that needs over 500 ppm contradicts the earlier ones, which then bound nothing after it.
- Stored segments keep their format, and only ever widen.

**What the generated test found.** It runs three clocks on a route, with drift, steps of 5 ms to 1 h, slews, pauses, load and round trips of up to 130 ms. My first version failed on 160 of 15,000 seeds.

- The hull of two pings misses a clock that drifts one way and is stepped the other.
- A step of years must not join the times on its two sides, or all of history gets both offsets. Steps of over 2 minutes separate them.
- A usual rate that is the mean since the agent's start absorbs part of a slow slew. It now follows within 10 minutes.
- Merging the two periods with the least widening merged the present into a step's hull. The cost is now the duration times the logarithm of the widening.
- Seven seeds remained. In each, the coordinator was paused and had no steady peer to show it, which the promises state.

**A wrong guess.** I let the width of the latest estimate decide on extra pings. It grows on a slow host, which then got 104 messages for each query in the simulation, where 45 are allowed. The best recent ping decides, as before.

**Result.** With 30% of all messages up to 50 ms late, steady clocks keep one period of under 2 ms over two hops (`steady_clocks_keep_one_narrow_period_on_a_loaded_link`).
