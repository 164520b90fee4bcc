# Bug 1731: ASP.NET Core's request ID was cut at its colon

- **Found by** the independent test of an on-call engineer's work, run by a model.
- **Symptom.** All requests of a connection were one trace, and the brief's pattern had a false `certain` match.
- **Cause.** An ID after a label went on past a colon only if all its groups were hex.
- **Fix.** A labelled request ID includes each further group that starts with a digit. A UUID or a longer ID is whole, so a status after its colon stays out.
- **Rejected.** Going on at `/` or `|`, which separate columns more often than they join an ID.
- **Test.** "A counter after a colon" in crates/formats/tests/formats/cases/ids.txt.
- **Also found.** The new cases changed the splices of `invariants_hold_on_spliced_lines`, which then showed that `{"time":12é` gave a field with the word `12`. A literal now includes the letters that follow it. A first attempt refused such a literal in the scanner alone, which then disagreed with the predicted pairs.
