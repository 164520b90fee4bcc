# Bug 2521: deliveries and hedges congested a slow link to the client

**Found by** the independent test of line delivery, run by a model.

**How it showed.** With 72 healthy agents and `serve` behind 1 Mbit/s, a page of 1.5 MB gave no record in 70 s, while the link carried 8.7 MB. Before deliveries it took 13 s.

**Cause.** The relays' deliveries fill the link's queue, so the coordinator seems silent, and the client hedges every 50 ms. Each hedge sent the page again, through its relays and,
since those deliveries were late, through its coordinator. That caused the next hedges.

**Fix,** all in the client:

1. Only one attempt of a query subscribes.
2. After two relays of a query were late, the client subscribes to none for 5 minutes.
3. During those minutes, and once a delivery has started, the second hedge of a running attempt needs a silence of 2 s, and later ones 8 s.

| Tried | The script's queries |
| --- | --- |
| 1 and 2 alone | No answer in 5 of 5 runs. My guess that the hedges' subscriptions sustain the congestion was wrong: their coordinators' pages suffice |
| A backoff from the subscription on, of 1 s and doubling | 12 to 47 s in 9 runs |
| The same with 2 s and 8 s | 12 to 41 s in 10 runs. But two coordinators that stall before the fetch cost 2.8 s, which fails `nodes_that_stall_together_in_any_round_cost_one_wait` |
| The same from the first delivery on (chosen) | 12 to 50 s in 10 runs. Five concurrent queries at 10 Mbit/s took 9 to 15 s in one run |

**Cost.** On a slow link, a query can still carry its page up to four times, also without deliveries. If a coordinator and its replacement
both stall while the backoff applies, the query takes up to 2 s longer, and 8 s more for each further one. A failover's lines pass its coordinator.

**Tests.** `hedged_attempt_does_not_subscribe_again`, `late_deliveries_suspend_subscriptions` and `hedges_back_off_while_the_client_s_link_is_congested` in the simulation, and
`network/deliveries_congest_slow_client_link.py`. That script fails if two of three queries have no answer after the link has carried five times their page. It did in 2 of 2 runs without the fix, and in 0 of 3 with it.

**Open again.** Once it judged bytes, the script failed in a run of the whole suite on the fixed code: two of three queries had no answer after 70 s and 8.8 MB. So the fix only made the bug rarer, and the looser script had hidden that.
The script is unchanged, and is now expected to fail at times. Left to try: no hedge while the client receives any bytes of its query, or no deliveries at all, which showed no gain in time.
