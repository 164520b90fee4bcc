# Paused exports interrupt every other query

- **Found by** the independent test of the limits, run by a model.
- **Symptom.** With 256 exports whose readers had paused, every new query of any user was "interrupted" at once, also `queries`. A coordinator had 821 MB, and `serve` 1,497 MB.
- **Cause.** A crowded node interrupted the oldest query with a limit, which was the one that was starting. Nothing limited one user's exports, or the queries that a coordinator kept for clients that did not read.
- **Fix.** A coordinator keeps 8 such queries. It drops any other after 3 s, and that client resumes from its cursor. A user may have 128 exports. The interrupted query is of the user with the most, and is never a new or an administrative one. `serve` has 128 open requests for one caller. The locators of a search's last page are reserved.
- **Cost.** An export that is resumed reads a new snapshot. A 129th export or request is refused.
- **Test.** `paused_exports_stop_no_other_query_and_lose_no_line` in the simulation's `limits`, and `limits/paused_exports_interrupt_all_other_queries.py` of tests/reproductions.
