# 1661. The mark reported rises that did not happen, and missed real ones (also 1662, 1663)

**Found by** the independent test of the web UI's charts, groups and graph, run by a model.

**How it showed.** 16 of 69 calm hours had a mark. In two weeks, a tenfold rise was `2.14× at 06:00:00` instead of 10:10 (1662), and a label zoomed to a window that ended now (1663).

**Cause.** The test took lines to be independent, searched only the bars, and found one rise.

**Fix.** See [the design](../design/rise-mark.md).

**Cost.** A window whose bars are wider than a minute takes one more count query, of up to 11,000 buckets. A rise needs three buckets.

**Test.** `crates/server/tests/rise.test.js` has 2,868 seeded calm charts, and `onsets.test.js` the page.
