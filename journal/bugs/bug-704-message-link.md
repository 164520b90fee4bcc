# Bug 704: a message opened other lines, or none

- **Found by** the independent test of the web UI in Chromium, run by a model.
- **Symptom.** "POST /checkout 200, 22,289" listed 0 lines.
- **Cause.** The filter was the template's longest phrase, which need not occur in the line, and may occur in others.
- **Fix.** The page tries that phrase and then regexes made from the template. It links to the first for which `patterns` gives only this template, with the same count. Beside a pattern, the rows count lines, so they now open lines.
- **Test.** `links.test.js`: "a message opens exactly its lines". On five sample sets with `*`, 28 of 30 rows got a link.
- **Cost.** A row without such a filter has no link. Each row costs up to five more `patterns` queries, one at a time and for at most 30 s in all.
