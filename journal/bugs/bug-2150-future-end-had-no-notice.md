# 2150: an end in the future had no notice

- **Found by** the second independent test of clients and connectors, run by a model.
- **Symptom.** 12 lines on the page, and 104 in its export.
- **Cause.** A line of up to a minute ahead moved the end to a time that had not passed.
- **Fix.** The page says so, as it does for a removed end. An earlier end would leave out a line that is on disk, and waiting would delay the answer by up to a minute.
- **Cost.** The counts can still differ until that end.
- **Tests.** crates/server/tests/ends.test.js.
