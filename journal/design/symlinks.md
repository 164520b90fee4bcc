# Symlinks are resolved once, and never by the kernel

Bugs 1854 to 1856 had one cause: a check and its use each let the kernel resolve the path.

## Opening

| Option | Result |
| --- | --- |
| Keep a descriptor for each directory | Rejected: up to 20,000 descriptors, and a reader opens its file long after the listing |
| `cap-std` | Rejected: it confines paths below one directory, and the kubelet's links leave theirs |
| Resolve each link through an `O_PATH` descriptor, and open the real path with `RESOLVE_NO_SYMLINKS` | Chosen. One call for each open, as before. Before Linux 5.6, one for each component |

Behind another user's symlink, a real path is not enough, since that user can exchange two entries of their own directory. So the check returns the inode that it has seen, and only that one is read.

## What another user's link may lead to

The first rule was "only files that the link's owner owns". It closes an ordinary deployment, in which `current` belongs to the deploying user and the logs below it to the web server.
So a file also passes if every user can read it from a directory that the link's owner owns, who could as well copy it.

## Dangling links (1707)

A gap for each dangling link would make a Node `partial` after each pod's deletion, until the kubelet removes the link in `/var/log/containers`. It would also flag Debian's `/var/log/README` in a container.
So the deepest existing directory of the target decides: an empty one is a mount point, and one on a mount without logs is part of a container's image.
A missing directory beside other entries on a mount with logs still counts as deleted.

## Cost

Process CPU time in ms of a release build, for 5,000 files in 2,000 directories. Old and new ran alternately, three times, on a machine with a load of over 100, so the ranges are wide.

| Source | First listing, old | new | Listing after a change of a directory, old | new |
| --- | --- | --- | --- | --- |
| `pods/*/*/*.log` | 167-201 | 153-226 | 113-172 | 102-169 |
| 1,000 of root's links | 200-211 | 192-238 | 135-183 | 154-215 |
| All behind another user's link | 171-264 | 246-340 | 128-225 | 261-356 |

A listing without a changed directory makes the same calls as before, and took 8 to 21 ms in both.
