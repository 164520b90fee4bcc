# Bug 1297: an export lost a healthy node that runs f0cb4ee

- **Found by** the independent test of resumed queries, run by a model. It was a regression of the fix of bug 1223, and was never released.
- **Symptom.** An export of 60,000 traces, each the request ID of 10 others, was `truncated`, with a `budget` gap on the node with those pairs.
- **Cause.** The round before the fetch asks for the pairs of all winners. An agent of f0cb4ee leaves the query if they exceed its reply.
- **Fix.** That round is removed, also for bug 1311.
- **Cost.** Bug 1223 is open again.
- **Test.** `export_asks_an_earlier_release_only_for_the_links_of_a_page`.
