# Bug 1347: the inspector's `filter` opened no traces

- **Found by** the independent test of the clients, run by a model.
- **Symptom.** On a pattern's page, `filter` on a timeline's event outside the window gave a complete 0, although all 20 traces had the value.
- **Cause.** The link added a step, which sees only the window and the lookback. A timeline has the margin.
- **Fix.** For such an event the link is `P and not (P and not {F})`, which is the complement of `exclude`.
- **Rejected.** A longer lookback, as for bug 1268, can add other traces, and does not reach past `until`. The new form for every event would double the query with each click.
- **Test.** "a filter keeps the traces of an event that precedes the window" in `links.test.js`.
