# Bugs 1901 and 1904: the identity of a shared file (open)

- **Found by** the independent test of faults, run by a model.
- **Symptom.** A file that one node reads locally and another through a mount counts twice (1901). New logs with equal first bytes give an `inventory` gap (1904).
- **Cause.** A local file's identity has the kernel's boot ID, and a mounted one's has not. A short file is compared by its longest start whose length is a power of two.
- **Considered for 1901.** Each local file could also report the identity that a mount gives it. That doubles the identities in every first round, and an owner must then apply to both.
- **Considered for 1904.** See [its file](bug-1904-equal-starts-give-false-gap.md).
