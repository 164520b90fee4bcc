# Bug 1907: a resumed export ended its ranges at the client's time

- **Found by** the independent test of the core, run by a model.
- **Symptom.** With a client 2 minutes behind, 34,000 returned lines lay after the end of their node's range.
- **Cause.** The ranges ended at the start that the client had stated.
- **Fix.** They end at the first coordinator's start, which the resumed query already carried.
- **Cost.** None.
- **Tests.** `ranges_of_a_resumed_query_do_not_depend_on_the_clock_of_the_client` in the simulation, and the script.
