# Bug 2291: two seeds outside CI's range disagree with the product

- **Found by** running further seeds of the property tests. In both, the product is right and the oracle is too strict. The oracle is unchanged, so the bug stays open.
- **Seed 12 of `random_queries_equal_the_reference`.** A callee fails, its caller logs `Retrying after timeout` as an error, the callee reports status 200, and the caller then fails with `connection reset`.
  The product puts `first_error` on the last one, and marks it and the caller's first error with `?`. The oracle accepts the callee's recovery in `has_reported_success`, but takes the caller's error, which only
  announces that retry, for certainly unrecovered. Its other branch and `may_have_evidence` already let such an error go with its callee's.
- **Seed 32 of `random_calls_equal_the_reference`.** The count has 1 `certain` match of `span_duration<=250ms`, and the oracle expects at least 2. The span of the other states 0.25 ms, and its logged child has three events
  in one whole second. That child may be a second long, and its parent with it, so the match is `possible`, as docs/guide/calls.md says. With microseconds in those three lines, the product's is `certain`.
  `is_coarse` in `SpanBound::test_duration` looks only at the span's own events.
- **Left.** Give the oracle both rules, each with a check that the answer has the mark, so that it stays as strict.
