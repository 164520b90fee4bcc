# Bug 1356: `not path:/health` excluded nothing, without a notice

- **Found by** the independent test of the clients, run by a model.
- **Cause.** `path` is the file's, and the notice about `.path` came only with a count of 0.
- **Fix.** A `path:` test under `not`, or under an `or` of several fields, gets that notice if an event of the window has a field `path`.
- **Cost.** One more count for such queries, of at most 2 s.
- **Failed.** The list of field names always has `path`, so it cannot tell.
- **Test.** `language::negated_path_test_names_the_logged_field_that_it_hides`.
