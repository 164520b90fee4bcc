# A message's JSON added a second `unit`

- **Found by** the independent test of sources, run by a model.
- **Symptom.** `unit:payment.service` returned an entry of a log shipper.
- **Cause.** The alias was added after the message's fields.
- **Fix.** A member of the message loses its name if it is `_SYSTEMD_UNIT`, or another of the entry's fields that only journald writes.
- **Cost.** None.
- **Test.** `a_message_does_not_supply_the_unit_of_its_entry` in crates/formats/tests/formats/envelopes.rs.
