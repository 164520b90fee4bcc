# 1444: the oracle of first errors was weaker than the product

- **Found by** a review of the tests, by a model.
- **It showed** as rules in the oracle that repeated the product's words for a fallback or a success, and as a check of cleanups that was exact only without clock skew.
- **Cause.** Each new rule of the product had got a matching exception in the oracle.
- **Fix, in part.** The oracle has no fallback, and a service's own progress excuses a group only if it may report a success. A gap of `--by first_error` needs two errors in different groups. `cleanup_is_not_taken_for_a_recovery` is exact under the default bound again, with events that the bound orders. The generated call trees have failed retries, and bound the candidates from both sides by the true times.
- **Cost.** The failed retries showed three wrong first errors, which are fixed. A retry that had only begun counted as a recovery, although its span failed later. And a span that only the timing put above a recovered call lost its own error, if that announced a retry or was followed by progress. Those errors are candidates now. The first errors of real-stack and train-ticket did not change.
- **Test.** `call_trees::true_first_error_is_a_candidate`, which also passed with 400,000 requests, and the property tests.
- **Left.** The oracle still judges the recoveries of random logs by loose words, and allows one that 0.4.0 did not have: a service's own success. Narrowing the words to `retrying` and a status of 200 passed the seeds of CI, but rejected a mark in seed 41 of `random_revisions_are_right_for_their_coverage`, for a cause that is not known. Seed 12 of `random_queries_equal_the_reference`, which CI does not run, rejects a `first_error`: it is on an error after a retry, although the oracle sees no recovery from that retry. Which side is wrong is not known.
- **A second attempt,** not kept. With `RETRY_HINT` narrowed to the words `retry` and `retrying`, seeds 5, 9 and 41 rejected a mark: the loose hint also matches the field `retry_count`, and so hides recoveries that the oracle has no rule for.
  With only `SUCCESS_HINT` narrowed, so that a number or `true` counts only after `status`, `code`, `completed` or `HTTP/`, those three seeds passed. The other users of the oracle have not been run with that.
  Seed 12 is a missing rule of the oracle (bug 2291).
- **A third attempt** keeps that narrower `SUCCESS_HINT`. Without a timeline, the oracle still accepts the group of an error that was certainly recovered from: `known_issue_1444_oracle_rejects_the_group_of_a_recovered_error`.
