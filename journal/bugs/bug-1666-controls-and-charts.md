# 1666, 1667 and 1672 to 1679. Controls and charts did not do what they said

**Found by** the independent test of the web UI's charts, groups and graph, run by a model.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| 1666 | Search did nothing | The hidden builder had an invalid input | A hidden builder has no inputs |
| 1667 | The pattern differed from the rows | Rows were joined in order, whatever the operators' precedence | `followed by` continues the last step that is not negated. Two steps in any order with a bound give both orders, and a leading `but never` gets `{*}`. A bound that no pattern expresses is named, and blocks the search |
| 1672 | Two charts did not line up with the bars | They shared a row | Each has the whole width, above a time axis |
| 1673 | No figure of the whole window | Only groups had figures | Without `by`, one row has them |
| 1674 | Callees were cut, and edges ran behind boxes | A fixed width, and one curve for each edge | Names wrap, and an edge passes between the boxes of each column |
| 1675 | Too few completions, and joined words | The page filtered the 200 most frequent values | It asks again with the prefix, knows lists, comparisons and negations, and adds a space |
| 1676 | The graph lost input, and had no permalink or history | Its link had the previous URL | It submits the form, and has both. A sample is called one |
| 1677 | `earlier by` removed the bars, and omitted groups | The step had to divide the offset, and only present groups had rows | The step may be four times narrower. If none fits, the bars stay, with a notice. Ended groups have rows |
| 1678 | A phone cut the label and the builder's filter | Neither wrapped | Both do |
| 1679 | Negative percentiles left the chart | Its scale began at 0 | It begins at the lowest value |

**Cost.** One more query for the figures of the whole window.

**Tests.** `crates/server/tests/analysis.test.js`, and `onsets.test.js` for the label.
