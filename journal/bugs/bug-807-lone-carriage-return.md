# Bug 807: a lone CR was returned as LF

**Found by** the independent test of the documented limits, run by a model.

**Symptom.** In a file whose lines end in CR, an event of several lines did not have the file's bytes.

**Cause.** The reader translates line ends for the parser, and results took the parser's bytes.

**Fix.** Such an event is read again without translation.

**Test.** `an_event_keeps_the_carriage_returns_between_its_lines`, in crates/storage/tests/rotation/framing.rs.

**Cost and attempts.** One more read for each returned event of several lines in such a file.
