# Bug 1288: text output hid the message of a CSV row

- **Found by** the independent test of the clients, run by a model.
- **Symptom.** `time,declined,ERROR,bob` was shown as `bob`. A JSON field `service` was hidden although the source takes the service from another.
- **Cause.** The client parses a line again without its file's header or its source's config, and took the message for a thread's name.
- **Fix.** A line with a word in a cell before the level's cell is shown whole. NLog and zap have the level first, and do not change. A `service` field that differs from the line's service is shown.
- **Cost.** `time|thread|LEVEL|text` is shown whole too.
- **Second fix.** The web inspector listed no field of a CSV or IIS row. If a line's text alone has no fields, it now asks the line's node, with `fields` and `search --fields` over that millisecond.
  That costs two small queries for each such line that is opened. The test is "the inspector lists the columns of a CSV row, and filters by them" in `links.test.js`.
- **Test.** `fidelity::text_output_has_the_message_of_a_table_row` and `fidelity::text_output_has_a_service_field_that_is_not_the_service`.
