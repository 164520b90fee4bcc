# Fixes that are not merged

None has passed the whole CI or an independent test. Apply each with `git apply -3`, and delete it once it is merged.

| Patch | Bugs | Before merging |
| --- | --- | --- |

`finds` has the scripts of the independent tests of the clients (901 to 914) and of operations (916 to 921), each run by a model.
