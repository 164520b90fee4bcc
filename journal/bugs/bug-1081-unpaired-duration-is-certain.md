# Bug 1081: a duration that rested on an unpaired request ID was `certain`

- **Found by** following a lead of an independent test, run by a model. On random logs whose request IDs equal trace IDs, the `certain` matches with one node down were compared with the complete answer.
- **Symptom.** 4 of 286 `certain` matches of `{alpha} and duration>3s` did not match on the complete logs. Six patterns without `duration` had none.
- **Cause.** A line with only a request ID is in the trace of that name unless a pair moves it, and the pair may be on the missing node. Only lines that match a step were tested for that, while all lines count for the duration.
- **Fix.** Those are tested too. A request ID whose pair is on a covered node stays `certain`, since further pairs only add traces.
- **Test.** `links::duration_of_an_unpaired_request_id_is_possible_while_its_pair_may_be_missing`.
- **Cost.** While there is a gap, such matches are `possible` even if the other lines are far enough apart: 235 stay `certain` above.
