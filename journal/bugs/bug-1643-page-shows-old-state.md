# Bug 1643: a waterfall showed an old state as current

- **Found by** the independent test of the web UI's results, run by a model.
- **Symptom.** A waterfall lacked a resumed node under `COMPLETE`.
- **Cause.** A trace that left the list was never read again.
- **Fix.** One that the page opened by itself gives way to the newest. A selected one is read by its ID.
- **Test.** `crates/server/tests/outages.test.js`.
- **Fixed with it:** [1644](bug-1644-fleet-details-are-stale.md), [1645](bug-1645-server-error-stays.md), [1646](bug-1646-count-and-bars-disagree.md), [1647](bug-1647-ended-query-still-waits.md), [1648](bug-1648-hung-server-looks-like-silence.md), [1649](bug-1649-line-dated-ahead-splits-figures.md), [1652](bug-1652-links-lose-their-event.md), [1654](bug-1654-search-ends-export.md), [1655](bug-1655-fleet-never-recovers.md), [1669](bug-1669-start-screen-shows-old-alert-state.md), [1671](bug-1671-failing-edge-looks-healthy.md).
