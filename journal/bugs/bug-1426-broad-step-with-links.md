# Bug 1426: a broad step with linked IDs takes 7 to 10 s and 400 MB for 7.7 million traces on 128 machines, against a target of 2 s and 250 MB

- **Found by** the independent review of the project's records, run by a model.
- **Symptom.** At first, 1.3 million traces took 3.1 GB and 5 to 7 s.
- **Cause.** The bytes are spread over the IDs, the offers, the links and the join. The phases do not overlap, and every owner waits for the slowest host in each of three rounds.
- **Status.** Open. Filters and offers cut `{service:gateway}` on 128 machines from 1,060 MB in 0.4.0 to about 400, and its time from 9.4 s only to 6.5 and 9.7 s. [broad-links.md](../design/broad-links.md) has the designs, and what stands in the way.
- **Test.** `known_issue_1426_broad_step_with_links_meets_its_target_of_bytes` is expected to fail.
