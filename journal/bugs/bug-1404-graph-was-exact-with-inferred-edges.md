# 1404: `graph` was exact with a false edge

- **Found by** the independent test of the recorded faults, run by a model.
- **Symptom.** Two parallel calls without parent IDs gave `checkout>recommendations`, with `count.exact`.
- **Cause.** An inferred parent led only to a notice.
- **Fix.** It makes the count inexact, which is the caveat `inexact_count`. The status stays `complete`, since real tracers mostly log no parents, and `inferred_count` marks the edges.
- **Cost.** Most real graphs are inexact.
- **Tests.** tests/reproductions/scripts/recorded/graph_is_exact_with_inferred_edges.py.
