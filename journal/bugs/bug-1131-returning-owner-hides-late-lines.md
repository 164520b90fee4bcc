# Bug 1131: the return of a shared file's owner hid late lines

- **Found by** the independent test of followers, run by a model.
- **Cause.** The owner's count at its return took them for left out, although the other reader had counted the file before.
- **Fix.** The shortest counted length holds, and the second count does not mark its minutes as fetched.
- **Test.** `follow::late_line_of_a_shared_file_is_printed_although_its_owner_returns`.
