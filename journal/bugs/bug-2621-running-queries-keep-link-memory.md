# One user's running export or span queries keep link memory (open)

- **Found by** the independent test of the limits, run by a model.
- **Symptom.** Beside one running export with 1.5 million linked IDs, another user's count was `truncated` to half of its window. Beside four span queries, patterns of 0.6 s took 23 s.
- **Cause.** A query keeps its IDs and links for all its pages and outlines. Nothing preempts a holder whose client reads, or limits one user's share.
- **Since bug 2625** the script sometimes passes, since its slow reader can block a write for 3 s. Of five counts in a row beside such an export, three were still `truncated`.
- **Considered, not built.** The report of bug 2625 could also end a running export, which its client would resume. But the resumed export has a later rank, waits for only half of its timeout, and then links what fits.
  Under steady queries it would repeat its join each time and could end `truncated`, and a second run of an export costs more than one of a count. A fix needs a holder that frees its links between pages and gets the same ones back.
- **Test.** `limits/export_keeps_link_memory.py` in tests/reproductions.
