# Syslog's header hid the pairs in a JSON record's message

- **Found by** the independent test with real software, run by a model.
- **Symptom.** `order:o-1003` found 0 of 4.
- **Cause.** Only a record that was a whole line had its message searched for pairs.
- **Fix.** So has one behind a text header, in the journal or in a shipper's record.
- **Cost.** Under 1%.
- **Test.** `the_pairs_in_the_message_of_a_record_are_fields_inside_every_envelope` in crates/formats/tests/formats/envelopes.rs.
