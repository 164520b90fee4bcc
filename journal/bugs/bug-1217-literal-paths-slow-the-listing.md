# Bug 1217: many literal paths in a large directory slowed each listing

- **Found by** the independent test of the repairs, run by a model.
- **Symptom.** With 300 literal paths, 5,000 other logs and a subdirectory, a query after a new file took 7 to 8 s instead of 1 s. It was never released.
- **Cause.** The fix of 1212 compiled all earlier streams of the directory for each pattern.
- **Fix.** A pattern takes only the names that it matches, and a literal path needs none.
- **Test.** `each_pattern_compiles_only_the_stems_that_it_selects` in crates/logfiles/src/discovery/unmatched.rs counts the compiled names. The finder's script now measures 0.6 to 1.3 s.
