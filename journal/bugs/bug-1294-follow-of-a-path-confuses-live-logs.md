# Bug 1294: `--follow` of a `path:` confused two live logs

- **Found by** the independent test of the fixes to exports and followers, run by a model.
- **Symptom.** With writers on `worker.log` and `worker.1.log`, `path:*/worker.log` printed both, and its negation neither, as `complete`. It was never released.
- **Cause.** The first fix of bug 1251 tested every file of a stream under the stream's path. A name does not tell a rotation from another writer's file.
- **Fix.** No name is guessed. A follower's requests have one ID, and a node tests each generation under the path at which that follower first saw it. A file that came and went between two requests has the path that its predecessor had and its successor has.
- **Cost.** With a `path:` filter, a node keeps each follower's paths in memory, 100,000 in all, and beside the snapshot bounds in its state directory.
- **Limit.** A file that the follower first sees after its rotation has only its new path, if its successor is empty or its node had not answered before.
- **Test.** `follow::path_filter_tells_two_live_logs_of_one_name_apart`.
