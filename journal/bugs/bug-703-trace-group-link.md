# Bug 703: a group of traces opened other traces

- **Found by** the independent test of the web UI in Chromium, run by a model.
- **Symptom.** "payment 111" listed 989 traces.
- **Cause.** The link added `and {field:value}`, which any event of a trace satisfies. A group is the value of one chosen event.
- **Fix.** The page repeats the row's request with each of up to three filters, and links to the first that gives this group, with its count, and nothing else. The link has the absolute window that the row counted.
- **Rejected.** A pattern that is exact by construction: the language cannot say "the first error" or "the latest matching event". `and not {other values}` leaves out every trace whose error spread. Only the owners know a group, so listing one needs a new request option, which is a feature.
- **Test.** `links.test.js`: "a group of traces opens exactly its traces, or has no link".
- **Cost.** A row without such a filter has no link: on real-stack, "checkout" under "Where errors begin" for `{level>=error}`. Each row costs a count query for each filter, and two more for one that fits, one at a time and for at most 30 s in all.
- **Equal counts are no proof.** The added step changes match times and groups, so a trace whose value lies before the lookback cancelled against one of another group. Two more counts rule that out: `P and not {filter}` must have all other traces, and `P or` the new query no further one. The test is "a group of traces does not open as many other traces".
