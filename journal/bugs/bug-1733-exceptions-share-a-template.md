# Bug 1733: all exceptions of Rails, and of ASP.NET Core, had one template

- **Found by** the independent test of an on-call engineer's work, run by a model.
- **Symptom.** `patterns --new-since` listed nothing for 20 new exceptions.
- **Cause.** The template took the first line even if it had only a tag or a category, and an exception only at the start of a line.
- **Fix.** It takes the first line with text of its own. An exception may follow indentation, tags or .NET's `--->`, and have `::` in its name.
- **Left.** A JSON record's exception in a field such as `exc_info` is still no part of its template.
- **Tests.** `variable_parts_are_masked`, and the new parts in `a_masked_message_has_the_template_of_its_messages`, which keeps the index's templates equal to a scan's.
