# Bug 124: a `compare` row's filter lacked quotes

- **Found by** the independent test of the clients, run by a model.
- **Symptom.** `3ds_flow=challenge` is a phrase, and matched 0 of 250 events.
- **Cause.** Names and values were quoted by one rule of thumb. It also let `5xx` stand for a range, and `1.10` for `1.1`.
- **Fix.** Quotes are left out only if the parser reads the filter as it reads the quoted one.
- **Test.** `fidelity::the_filter_of_a_difference_selects_the_events_with_its_value`.
