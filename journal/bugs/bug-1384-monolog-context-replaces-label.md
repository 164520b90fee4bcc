# Bug 1384: an SDK's ID in Monolog's context replaced the line's labelled ID

**Found by** the independent test of the changes to the parsers, run by a model.

**Symptom.** `Correlation ID: OWN failed {"aws_request_id":…} []` left its request. No release had it.

**Cause.** The fix of bug 1246 let any request ID in those objects outrank a label.

**Fix.** Only the file's usual name does.

**Test.** `the_prevalent_request_id_decides_between_a_label_and_the_objects_of_monolog`.

**Former tests.** Commit 583c2e21 replaced or removed `the_prevalent_request_id_decides_between_a_label_and_the_objects_of_monolog`.
