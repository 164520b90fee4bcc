# Bug 706: context was not in file order

- **Found by** the independent test of the web UI in Chromium, run by a model.
- **Symptom.** A ten-line file came out as 0,1,3,4,6,2,7,8,9,5.
- **Cause.** The page reversed the records, which are in time order.
- **Fix.** It sorts the lines of each generation by offset.
- **Test.** `links.test.js`: "context is in file order".
