# Each line of RabbitMQ's records was an event

- **Found by** the independent test with real software, run by a model.
- **Symptom.** 7 errors counted as 14.
- **Cause.** A repeated header joined only stack frames.
- **Fix.** It also joins lines with one microsecond, level and bracketed column. Coarse clocks give separate records one microsecond, so the first line must end in a colon, or that column be an Erlang process.
- **Cost.** One comparison for each text line.
- **Test.** crates/formats/tests/gate/inputs/record-envelope-repeated-microsecond.1.log.
