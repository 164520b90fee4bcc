# Bug 1373: winston's `prettyPrint` had no level, and Postgres's CSV and JSON no duration

**Found by** the independent test with real loggers, run by a model.

**Symptom.** `level:error` and `duration_ms>0.2` were an exact 0.

**Cause.** Node's `util.inspect` prints no JSON, and the row for slow queries applied only to a text line's message.

**Fix.** An inspected object with `level` and `message` supplies its level and time. The row also applies to the message in `csvlog` and `jsonlog`.

**Test.** `a_record_that_node_has_inspected_has_its_level_and_time` and `a_slow_query_has_its_duration_in_the_csv_and_json_of_postgres`.

**Cost and attempts.** The other members of an inspected object are text, and no fields.
