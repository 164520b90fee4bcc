# Bug 1278: `compare` ignored the fields after an event's first 256 values

- **Found by** the independent test of the record of requests, run by a model.
- **Symptom.** All failures had `provider=acme` after an array of 90 items. `compare` was complete and found no difference.
- **Cause.** `Features::add_event` took 256 values, array elements included, and set no flag.
- **Fix.** That limit is deleted. The parser limits an event's fields, the sample has a limit of 48 MiB, and the result flags both.
- **Test.** `compare_reads_the_fields_after_a_long_array`.
- **Cost.** Events with hundreds of distinct values reach the sample's limit sooner. The result is then `truncated`, and asks for a lower `--sample`.
