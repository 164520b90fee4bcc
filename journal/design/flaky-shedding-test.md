# A test of shedding that failed under load

`node_that_sheds_a_query_is_named` timed out in about half of the runs at a load average over 80. It waits for 30 queries to start. On a slow
machine the small node reported a backlog, so the coordinator throttled the user, and refused the queries that waited for over 2 s. That is the designed behaviour.

The first change counted refusals too. An independent check, run by a model, found that less strict: the test could pass with no query shed.
Now the coordinator's queue waits as long as the test does, all 30 must start as before, and some answer must name the node `overloaded`.
