# Bug 707: filter and exclude tested another field or value

- **Found by** the independent test of the web UI in Chromium, run by a model.
- **Symptom.** A filter on a logged `path` gave 0 of 30 lines. `Alice` also listed `alice`, and `a || b` got no parentheses.
- **Cause.** `path` and `node` name the source, and `field:value` ignores letter case and also reads numbers and networks.
- **Fix.** A logged field with a canonical name gets its leading dot, and the test is an anchored regex. A group's link is checked as in bug 703, with the plain test first.
- **Test.** `links.test.js`: "filter and exclude test exactly the logged value" and "a group of lines opens exactly its lines".
- **Cost.** A query has at most 16 regexes, so the 17th filter in a row is a syntax error.
