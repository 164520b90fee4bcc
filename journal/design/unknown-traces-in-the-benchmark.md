# The benchmark's checker and `unknown-` traces

**Problem.** Under overload, `insitu-bench load` rejected 8 answers. In the four that were inspected, an early revision named a trace `unknown-…`.

**Cause, by reading.** The promises keep a counted match whose nodes all miss the fetch round, and name it by its fingerprint. The oracle has that rule.
The benchmark's checker looked each result up by its ID, so it rejected every such answer, right or wrong.

**Fix.** An `unknown-` result must have the time of a match that is not otherwise returned. Each event with that match's ID must be on a node that the fetch lost, and none may be in the timeline.
A unit test has the accepted case and three rejected ones.

**Not shown.** Five overloads of 24 agents on one or two cores, with 570 queries, gave neither such a result nor a wrong one. The traces there touch most nodes, so one always answers.
The four answers that were not inspected are unexplained.
