# Bug 1368: a logger's retention changes the service

- **Found by** the independent test of real loggers, run by a model.
- **Symptom.** Under `*.log`, once winston had deleted `payment.log`, its other files had the services `payment3` to `payment7`, and `service:payment` counted 0.
- **Cause.** A file with a number in its stem joined a stream only while the file without the number existed.
- **Fix.** It stays in the stream that it was in, and new files of that sequence join it. In a first listing, the counters must be consecutive and start above 1, and the last file must be created within 2 s of the last write to the one before it.
- **Rejected.** Joining all such files by name. `php7.log` and `php8.log` are two services.
- **Cost.** Instances `worker1.log` and `worker2.log` that once lay beside `worker.log` keep the service `worker` after that is deleted. Name them in `paths` to separate them.
- **Left.** A sequence that the agent first sees without that evidence, as after a copy. Instances leave the same files.
- **Tests.** `counted_files_keep_their_service_after_the_first_is_deleted`, `counted_files_that_were_written_in_turn_have_one_service` and `known_issue_1368_counted_files_with_unrelated_times_have_one_service` in crates/logfiles/tests/files/names.rs.
- **Second fix.** The rest is an `ambiguous` gap, only for a `service:` test that passes the stem and not the file's own service, while the file without a number is absent and neither the config nor the first events name a service.
  Other queries stay `complete`. The test is in crates/storage/tests/store/stem_services.rs, and replaces the expected failure.
- **Former tests.** Commit 783f7096 replaced or removed `known_issue_1368_counted_files_with_unrelated_times_have_one_service`. The list of bugs names `known_issue_1368_numbered_file_has_the_service_of_its_deleted_first_file`.
