# Bug 2566: a timeline lacked an event whose only trace ID was past the field limit

- **Found by** the independent test of access and limits, run by a model.
- **Symptom.** 1 of 2 events, `complete` and `whole`.
- **Cause.** Only an event with several known IDs was checked for further ones.
- **Fix.** A lookup checks the text of each event at the limit for the requested IDs. For filters and patterns, such an event is also in doubt if it has no trace ID and a quoted name that starts with `trace`.
- **Cost.** An event at the limit that only mentions the ID is a gap too.
- **Tests.** The script.
