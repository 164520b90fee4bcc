# Bug 2862: a printed exception absorbed the lines after it

- **Found by** the independent test of log layouts, run by a model.
- **Symptom.** Ten access lines between a printed exception and another error's frames were one `error`.
- **Cause.** The second part of the fix of 2668 allowed any text between a line that names an exception and a frame.
- **Fix.** That part is removed, so 2668 is open for a message of several lines.
- **Test.** `on-call/printed_exception_absorbs_later_lines.py`.
