# 2149: the page hid lines that are dated over a day ahead

- **Found by** the second independent test of clients and connectors, run by a model.
- **Symptom.** `COMPLETE, 0 lines` without the command's notice, also under `Whole retention`.
- **Cause.** `until=now` suppressed the notice, and the search for later lines has a start, so it left them out.
- **Fix.** The page shows that search's notice. Without a start, it finds those lines and removes its end.
- **Cost.** The chart of `Whole retention` then reaches to those lines.
- **Tests.** crates/server/tests/ends.test.js.
