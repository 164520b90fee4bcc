# 2146: an earlier small rise hid the incident, or got its factor

- **Found by** the second independent test of clients and connectors, run by a model.
- **Symptom.** 5× at 10:20 hid 100× at 10:57. 4× before 100× was labelled 16×.
- **Cause.** A range whose baseline had an accepted onset was dropped, and a rise's ratio ran over later rises.
- **Fix.** Such a range is tested again against the rate since that onset, and the time after a rise's end is searched with a baseline of its own. Each rise is fitted again, up to the next onset.
- **Cost.** Of 490 generated charts with one rise, 3 have a second mark, against 0. The search takes a quarter longer.
- **Tests.** crates/server/tests/marks.test.js, and the generated cases at the end of rise.test.js.
