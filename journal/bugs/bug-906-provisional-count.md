# Bug 906: `stats -n 0` kept a provisional count in a terminal

- **Found by** the second independent test of the clients, run by a model.
- **Symptom.** Stdout had 5 for 100.
- **Cause.** The final revision of an aggregate was printed only if it had changed rows.
- **Fix.** A changed count is printed as it is for `search -n 0`.
- **Test.** `terminal::the_first_revision_is_printed_at_once_and_the_final_one_as_changes`.
