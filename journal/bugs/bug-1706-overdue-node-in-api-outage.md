# Bug 1706: while the API server was down, a known Node was never `missing`

- **Found by** the independent test of sources, run by a model.
- **Symptom.** Its agent could not join, and results were `complete` without it.
- **Cause.** The claim that a Node exists needed a new read by each registrar.
- **Fix.** If that read fails or takes a second, the registrar's own watch stands for it. That can only make a Node `missing`.
- **Cost.** A Node that is created during the outage is known to nobody.
- **Tests.** `sources/overdue_node_is_unlisted_in_api_outage.py`.
