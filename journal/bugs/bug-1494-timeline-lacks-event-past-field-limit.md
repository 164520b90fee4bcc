# Bug 1494: a timeline that lacked an event past the field limit was `whole`

- **Found by** the independent test of limits, run by a model.
- **Symptom.** A batch's error listed 91,000 items and then its trace IDs. `trace ID` lacked it, and was `complete`.
- **Cause.** Only selections by a filter checked the events at the limit. A lookup by ID did not.
- **Fix.** After a lookup, a node reads the ranges that have such an event. One whose text has a requested ID that its fields lack is an `unreadable` gap.
- **Cost.** That read, only in windows with such an event. The ID must be a word of letters, digits and `-`.
- **Test.** `limits/timeline_lacks_event_past_field_limit.py` of tests/reproductions.
