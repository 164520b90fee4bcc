# Bug 1268: a click on a difference opened no traces

- **Found by** the independent test of the clients, run by a model.
- **Symptom.** All 100 matches had `tenant=t0` on an event over a minute before the window. A click on that row gave a complete 0.
- **Cause.** `compare` reads whole timelines, but the link added a step, which sees only the lookback.
- **Fix.** The page counts the matches that have the value with `and not`, which sees the margin. If the added step gives fewer, the link gets a lookback of the margin, provided that this adds no other trace. Otherwise the row has no link, as for groups.
- **Test.** "a difference opens its traces although its event precedes the window" in `links.test.js`.
- **Cost.** Two to four counting queries for each of up to six rows, one at a time.
