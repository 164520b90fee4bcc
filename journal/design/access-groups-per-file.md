# Access groups belong to files

**Problem.** Groups were worked out after the listing, from one more catalog for each group, and applied to whole streams. Bugs 402 to 407
and 413 all follow from that: the catalogs disagreed on what a file is, and none but the full one had stored state.

**Design.** The one walk records every source that selects a file, with three strengths: matched by name or link, inferred as a rotation,
and ambiguous where another source finds a log of its own in the same file. The catalog's state keeps each generation's groups by its ID.
The filter for a limited user is then a function of the listing, without a system call.

| Option | Why not |
| --- | --- |
| Split streams by group during the walk | The stream's path seeds event IDs, and a generation's earlier groups are known only after its ID |
| Let the history overrule a source that matches the file | The kubelet creates a log before the link that puts it in a group, so it would stay outside |
| Treat every inferred rotation as ambiguous | With a catch-all source, each archive in a date directory would be a permanent gap |

**Format.** The history follows the old content of `files.state`, so both releases read the other's file.

**Cost.** A limited query lists once instead of once plus twice for each group. An `olddir` without an archive's name, which a source
without a group also matches, needs both groups unless the agent saw its files before they moved.

**Found on the way.** While any directory was unreadable, no stream's state was removed, so a file that was renamed to another stream lost its ID
and with it its groups. Only the streams whose files may still exist are kept now. `a_renamed_file_keeps_its_group_while_another_directory_is_unreadable` shows it.
A file that was unreadable for one listing lost them too, with its write times: `a_renamed_file_keeps_its_group_and_its_id_while_it_is_unreadable`.
