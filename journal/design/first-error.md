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

Two pairs of histories have the same shape: an optional call that fails before the real failure, against a cleanup
that fails after it; and a retry that succeeds, against a cleanup call to the failed service. An error of the caller between them decides for the earlier call.

The first version picked the more common of each pair, which blamed a cleanup in a `complete` result.

| Option | Why not, or why |
| --- | --- |
| Words for a cleanup, such as `refund` | A missing word gives a wrong answer without a flag |
| Flag every recovery | Flags each of HotROD's requests |
| Require evidence of the recovery, and flag the rest | Built. A missing word costs only a gap |

The evidence is a retry, a fallback, or a success in the failed span. An equal first line of two calls was at first meant to prove a retry, but a
service logs `request received` for each operation, so such a line counts only with a route or a method. A test then showed another case: with unmeasured
clocks, a caller's own failure ranked behind the error of its cleanup call, as if that were its cause. It is a candidate now.

On a loaded machine, HotROD's `driver` was still blamed for 4 of 19 requests that failed at `route`. Its `Search successful` had the millisecond of the caller's next events, which a
timeline puts first. The success of an announced retry now counts before the other services' events of its timestamp.

An outline has no text. It carries this evidence and the line's `traceparent` values, and raises the level of a line without progress to `warn`. Without
that, 8% of the generated requests had another group than their timeline's mark.

## The cost

An owner used to decide from the errors alone if their spans or clocks showed the order. No such rule is sound now, since the events between two errors
decide. So each trace whose errors have different values needs its outline. For 9,853 failures on 24 agents, unoptimized and on a busy machine,
the query took 106 to 117 ms before and 2.6 to 2.8 s after.

It now uses the [outlines of calls](calls.md), which owners evaluate side by side. Half of their cost was the regexes for evidence, on every line. So a node first reads
evidence only from events at `warn` or above. An owner notes when the stitcher asks for any other, and only those traces are read again.

| 15,542 failures on 24 agents and 16 cores | Time | CPU | Network |
| --- | --- | --- | --- |
| Lines without text, stitched by the coordinator | 2,190 to 2,500 ms | 12.4 s | 153 MB |
| Outlines on owners | not taken on a quiet machine | 8.4 s | 43 MB |
| Evidence on demand | 307 to 322 ms | 4.4 s | 29 MB |

Not built: if the other errors are all callers of the earliest, only that error's service can show a recovery, and a round could read just this service's
events. But whether its events on another node follow the error depends on the fitted clocks, and so on the whole tree. The groups would no longer always be
what the timelines mark. Outlines from the index, without the parser, would help every case.

## Tests

`cleanup_is_not_taken_for_a_recovery` has both histories of each pair, with and without each kind of evidence. The oracle accepts the gap only on an error that
may have been recovered from, and then checks the answer as if it were `complete`.

`first_error_is_none_that_the_request_recovered_from` generates 1,000 requests with known origins. The oracle derives the possible and the certain
recoveries from each returned timeline: it rejects a mark on a certain one, and otherwise checks the earliest error as before. For a group without
a timeline it only knows that an event below `warn` and an error of another service follow, which is weaker than its old rule.

A tighter version of that rule failed under load, since an early revision's outline round had left slow nodes out. An error that the fetch round may lack is therefore optional too.

## Candidates

**Problem.** The fitted clocks and the nesting by time chose among close errors without a mark. On HotROD, 12 of 24 failures of `customer` blamed `frontend`.

| Option | Result |
| --- | --- |
| Only clocks and logged parents decide | Rejected on paper: real-stack's callees name a client span without events, so 351 of its 1,091 first errors would be undecided |
| Nesting by time decides too | A caller's single last line on a slow clock lies within its callee, with the bytes of an ordinary call |
| Also a proven root: by its ID, as the only span without a parent, or by certain times | Built |

The generated test refuted three versions. A recovery dropped the last error of a caller that a rounded timestamp had put before the retry's success. Two recoveries
together dropped the only real failure. And a root by time, which had only to begin first, was the callee of a root that logs one line.

| Logs, without clock measurements | Traces with errors | Decided before | Decided after | Changed |
| --- | --- | --- | --- | --- |
| real-stack | 1,091 | 1,091 | 1,091 | 0 |
| train-ticket | 56 | 56 | 56 | 0 |
| HotROD, with an unknown customer and a killed `route` | 68 | 68, of which 12 wrong | 68 | Those 12 |

**What stays assumed.** `timeout`, `retrying`, `charged` in one span, then an error elsewhere: either the failed call was retried with success, which is ordinary, or another call of that span was,
which logs nothing. The lines are equal, so a flag for the second would flag every recovery. No setting decides it.
