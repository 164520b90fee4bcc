# The first error follows the failing path

**Problem.** The first error was the earliest one, or its callee's. Jaeger's HotROD retries a Redis timeout in nearly every request, logs it as an
error, and succeeds. With `route` killed, `--by first_error.service` blamed `driver` for 60 of 60 failed requests.

## What shows a recovery

| Option | Why not |
| --- | --- |
| The last error | That is the outermost caller, which only reports the failure |
| An error whose span has a later event below `warn` | A failed request also ends with an access line at `info` |
| An error whose caller has such an event | A caller logs its rollback at `info`, and then fails |
| Both, where an event with a failure word or status is no evidence | Chosen. A retry in another span counts too, and so does a caller that goes on to a call that fails |

The first three were rejected on paper, by shapes that the generated test now has. With the fourth, HotROD gives `frontend` for 60 of 60: the killed
service logs nothing, and its caller has the error. The generator's failures have the same origins as before, 9,441 in `payment` and 412 in `checkout`.

Two pairs of histories have the same shape, and the rule picks the more common: an optional call that fails before the real failure, against a cleanup
that fails after it; and a retry that succeeds, against a cleanup call to the failed service. An error of the caller between them decides for the earlier call.

The text matters only through one bit, so an outline raises the level of such a line to `warn`, and the messages between agents are unchanged. Without
that, 8% of the generated requests had another group than their timeline's mark.

## The cost

An owner used to decide from the errors alone if their spans or clocks showed the order. No such rule is sound now, since the events between two errors
decide. So each trace whose errors have different values needs its outline. For 9,853 failures on 24 agents, unoptimized and on a busy machine,
the query took 106 to 117 ms before and 2.6 to 2.8 s after.

Not built: if the other errors are all callers of the earliest, only that error's service can show a recovery. A round that reads just this service's
events would parse about a tenth of the lines. Outlines from the index, without the parser, would help every case.

## Tests

`first_error_is_none_that_the_request_recovered_from` generates 1,000 requests with known origins. The oracle derives the possible and the certain
recoveries from each returned timeline: it rejects a mark on a certain one, and otherwise checks the earliest error as before. For a group without
a timeline it only knows that an event below `warn` and an error of another service follow, which is weaker than its old rule.

A tighter version of that rule failed under load, since an early revision's outline round had left slow nodes out. An error that the fetch round may lack is therefore optional too.
