# `--fields` showed an object as absent

- **Found by** the independent test of inputs, run by a model.
- **Symptom.** `--fields err` gave `-` for an event that `err:*` matches.
- **Cause.** A column has only the scalar values of its name, and nothing said so.
- **Fix.** A column that no returned line has gets the notice of `--by`, which names the members. Showing the object was rejected, since columns are also Loki's stream labels and a saved result's fields.
- **Cost.** One further request for such a column. A column that some lines have as a scalar gets no notice.
- **Test.** `cases/field-object-column-pino-error` of tests/reproductions.
