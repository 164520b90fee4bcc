# Concurrent patterns lose a proxy whose request IDs have several traces

- **Found by** the independent test of broad joins, run by a model.
- **Symptom.** With six clients and 1.25 links for each ID, 7 of 76 results were `truncated`, with a healthy proxy `missing`.
- **Cause.** A query reserves one link for each ID. If a node needed more while other queries held the rest, it left the query.
- **Fix, on owners.** That of bug 2543. The first wait is for twice the memory of the node's IDs, and the second for the most that a query may wait for. A repeated round takes over the memory of the abandoned set.
- **Fix, on the coordinator,** which sends the links of up to 250,000 IDs, also in the first, short range of a broad query. It takes a `budget` loss in `AddLinks` as a refusal too. It knows the number of links,
  so it waits for that many on the refusing node and then on each higher one with a comparable list, and repeats the rounds once.
- **What failed.** The owners' rule, twice the IDs and then everything on one node at a time, does not suit three links for each ID on several proxies: it uses up its waits (reasoned). And the vector of a set's
  times had up to twice the needed capacity, so a set could exceed what was awaited for it.
- **Cost.** As for bug 2543.
- **Test.** `queries_take_turns_for_the_links_that_the_coordinator_sends` in the simulation, and `traces/concurrent_patterns_with_retries_are_truncated.py` in tests/reproductions.
- **Measured.** Of the script's 12 results, 7 were not `complete` in each of two runs before, and 1 in each of two runs with the fix on owners.
- **Left.** With both fixes, the failures that were looked at named no node `missing`. But on a loaded machine 7 of 60 results were narrowed after a wait of 30 s, against 6 of 60 without the second fix, while later queries
  took 3 to 10 s. So the bug stays open. The waiters are ordered by their user's share first, which may let later queries overtake. A simulation with unequal shares did not show that, so the order is unchanged.
