# Bug 1666: Search did nothing

- **Found by** the independent test of the web UI's charts, groups and graph, run by a model.
- **Symptom.** A click on Search had no effect.
- **Cause.** The hidden builder had an invalid input.
- **Fix.** A hidden builder has no inputs.
- **Test.** `crates/server/tests/analysis.test.js`.
- **Fixed with it:** [1667](bug-1667-builder-pattern-differs-from-rows.md), [1672](bug-1672-charts-do-not-line-up.md), [1673](bug-1673-whole-window-has-no-figure.md), [1674](bug-1674-graph-cuts-off-callee.md), [1675](bug-1675-completion-offers-too-few-values.md), [1676](bug-1676-graph-loses-input.md), [1677](bug-1677-earlier-by-removes-histogram.md), [1678](bug-1678-phone-cuts-label.md), [1679](bug-1679-negative-percentiles-leave-chart.md).
