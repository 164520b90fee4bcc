# Bug 811: a restore while no agent answers

- **Found by** the independent review of documented limits, run by a model.
- **Symptom.** A restored directory signed a conflicting inventory if no agent answered.
- **Cause.** Only an agent could show that a directory is outdated.
- **Fix.** A directory that the marker of bug 969 shows to be a copy signs nothing until an agent has answered, or the operator deletes the marker. It still renews credentials, whose expiry may be why no agent answers.
- **Rejected.** Refusing every change while no agent answers would prevent a fleet's first start.
- **Second fix.** A directory of an earlier release has no marker, but its `inventory.signed` is hard-linked into each node's directory. `cp -R`, `scp` and git split those links. `cp -a` and `tar` keep them, but also keep a
  modification time from before the copy's creation. Either sign gives the directory an invalid marker.
- **Cost.** Such a directory that was only moved to another file system since its last inventory has issue 1112.
- **Left.** A snapshot of the file system, and a copy whose marker is deleted before any command. A snapshot has the bytes and the metadata of the original at that time, and `user add` changes nothing on an agent, so nothing can
  reveal it. Conflicting inventories are flagged in results. `known_issue_1962_unrecognised_backup_forks_the_inventory` is expected to fail.
- **Tests.** `operations::replaced_files::restored_directory_signs_no_inventory_while_no_agent_answers` and `operations::outdated_state::backup_of_an_earlier_release_is_a_copy_but_its_original_is_not`.

## A stated assumption

Requiring `--groups` or `--all-groups` for every `user add`, and a flag for signing while no agent answers, would close this and 1112 without the marker. It would also break each
script that follows the manual's `insitu user add alice`. Requiring the flags only where the directory knows a group closes less than it seems, since the snapshot may predate the first group,
and still breaks that command in such fleets. So the marker stays, and docs/promises.md states the assumption.

## Third fix: the agents witness a limit

- **Found by** the independent test of the recorded bugs, run by a model: after a snapshot's rollback, a renewal lifted a limit although all agents answered.
- **Fix.** The claim that nothing can reveal it was wrong, since `user add` can change something on the agents. One that narrows a user's groups, limits a new user or removes a delegation now signs the next
  serial number, and gives it to the agents that it has compared the directory with. They spread it, and every earlier state of the directory is refused as outdated.
- **Rejected.** A required `--all-groups` for renewals misses a user who was added after the snapshot, and one whose groups were narrowed. Raising the number while no agent answers would make a fleet's first inventory look like a later one.
- **Left,** as bug 1962: no agent answers at either command.
- **Test.** `operations::outdated_state::agents_show_that_an_unrecognised_backup_lacks_a_narrower_credential`.
