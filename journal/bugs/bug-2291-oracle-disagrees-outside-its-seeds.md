# Bug 2291: two seeds outside CI's range disagree with the product

- **Found by** running further seeds of the property tests. In these two, the product is right and the oracle was too strict.
- **Seed 12 of `random_queries_equal_the_reference`.** A callee fails, its caller logs `Retrying after timeout` as an error, the callee reports status 200, and the caller then fails with `connection reset`.
  The product puts `first_error` on the last one, and marks it and the caller's first error with `?`. The oracle accepts the callee's recovery in `has_reported_success`, but takes the caller's error, which only
  announces that retry, for certainly unrecovered. Its other branch and `may_have_evidence` already let such an error go with its callee's.
- **Seed 32 of `random_calls_equal_the_reference`.** The count has 1 `certain` match of `span_duration<=250ms`, and the oracle expects at least 2. The span of the other states 0.25 ms, and its logged child has three events
  in one whole second. That child may be a second long, and its parent with it, so the match is `possible`, as docs/guide/calls.md says. With microseconds in those three lines, the product's is `certain`.
  `is_coarse` in `SpanBound::test_duration` looks only at the span's own events.
- **Fix, in part.** The oracle has both rules. A caller's error that announces the retry counts as possibly recovered only if the answer marks it with `?`. A span with a whole-second descendant need only be `possible` within a second of an upper bound.
- **Left.** Seeds 0 to 79 of all nine property tests were then run once. No line, count or coverage was wrong. But in seeds 16, 33, 37, 40, 41, 45, 60, 62, 63, 66, 68, 69 and 72, the oracle rejects a first error, a `?` or the gap of one.
  The logs there are random messages at random levels, so neither side has a truth to follow. They were not analysed, and some may come from the narrower words of 1444. In 37 and 62, the mark is on an error that the oracle takes for certainly recovered.
- **Test.** `known_issue_2291_first_errors_of_seed_37_satisfy_the_oracle`.
