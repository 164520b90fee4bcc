# Bug 1349: the stacks of a wrapped Go error were split in a container

**Found by** a review of the parsers, run by a model.

**Symptom.** With pkg/errors and `%+v`, each wrapping message and its stack were events without the level or IDs.

**Cause.** No text could follow a stack frame.

**Fix.** After `runtime.goexit` in an event with a timestamp, text belongs to it if another frame follows within 50 ms.

**Test.** `the_stacks_of_a_wrapped_go_error_are_one_event_in_a_container`.

**Cost and attempts.** A last message without a stack equals any other output, and stays an event of its own.
