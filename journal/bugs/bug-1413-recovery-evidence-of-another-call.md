# 1413, 1622, 1624, 1483: recoveries were proven by the wrong lines, or missed

- **Found by** the independent tests of recorded bugs, of traces and of limits, run by a model.
- **It showed** as a wrong first error without a mark: after a retry of another call (1413), a fallback at `warn` (1622), a successful retry before another failure of the same service (1624), or 65 recoveries (1483).
- **Cause.** Any service's line could announce the retry. Only lines below `warn` were progress. Only another service's error ended a recovery. The loop's limit returned its current error as decided.
- **Fix.** Evidence counts only in the failed span, on its route, or in a caller before another call fails. A fallback is progress. A reported success ends the service's earlier errors. The limit is one of work, and past it all remaining errors are candidates.
- **Cost.** Without span IDs, a retry that only a separate line of the service announces leaves both errors as candidates.
- **Test.** `retry_of_another_call_hides_no_first_error`, `call_trees::true_first_error_is_a_candidate`, and the four scripts.
