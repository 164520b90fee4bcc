# Bug 1594: new registrars started a second roster

- **Found by** the independent test of operations, run by a model.
- **Symptom.** Three new registrars that were cut off at their start voted for a first roster, and were ready but unlisted.
- **Cause.** A registrar without a roster asked only the charter's current registrars.
- **Fix.** It also needs the answers of a majority of the former ones, or of all that are not retired, and takes their roster.
- **Cost.** A new fleet whose registrars were changed before its first start votes only once the former ones run or are retired. The agent's log names them.
- **Tests.** `member_states::new_registrars_that_are_cut_off_start_no_second_roster`, and `operations/new_registrars_start_second_roster.py`.
