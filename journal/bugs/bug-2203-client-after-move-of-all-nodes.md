# Bug 2203: with registrars, a client found no node after a move of all of them

- **Found by** a model, while it tested the fix of bug 1583 with the manual's steps for changing every address.
- **Symptom.** "No coordinator is available", although the user had the new `inventory.signed`.
- **Cause.** The stored roster has a higher serial number than any charter, so the client used only its addresses.
- **Fix.** When no coordinator answers, the client also asks the registrars of the configured inventory for their roster.
- **Test.** `operations::pools::fleet_whose_addresses_all_change_starts_in_sequence_and_its_clients_find_it`.
