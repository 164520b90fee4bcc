# 1496: a span query dropped tied candidates, and marked its count `exact`

- **Found by** the independent test of the limits, run by a model.
- **Symptom.** 600,000 traces with one timestamp gave an exact count of 400,000 and a row without `partial`. The result was `truncated`, with a reason about listing.
- **Cause.** A join lists a limited number of winners with one match time, and a query that needs spans counts only the listed ones.
- **Fix.** If it has listed fewer candidates than it has counted, the count is inexact, and the rows are `partial`. The whole count would need pages within one match time.
- **Cost.** None.
- **Test.** tests/reproductions/scripts/limits/tied_span_candidates_give_wrong_exact_count.py.
