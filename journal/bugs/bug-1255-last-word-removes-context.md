# Bug 1255: a message's last word removed the logger's context

**Found by** the independent test of the kinds of fixed bugs, run by a model.

**Symptom.** Laravel's `Slow query {"request_id":…}` had no request ID.

**Cause.** The word `query` marked the object as a client's text.

**Attempt.** It does not if no colon or `=` follows it, the line has no other ID, and the file's first lines have their IDs in such objects.

**Undone.** That caused bug 1305, and was undone: a logged request body has the same bytes, and a client chooses its ID.

**Fix.** If most first lines end in an object, one with all the members that those share is the logger's. A body may have the ID's name by chance, so it takes two members, or Monolog's layout, whose last object is the context. Test: `an_object_with_the_members_of_every_context_is_the_loggers_after_any_word`.

**Cost.** A body that is logged in place of the context, and has all of its members, supplies an ID among those members. Bug 1385 narrowed the rule to that.

**What is left.** A context of only the ID in another layout, or first lines without the context.

**Closed** by [the profile](../design/id-profile.md). The ID counts if its slot is usual, and is undecided in a file without a profile. That reverses the fix of bug 1305 where a body has the logger's slot and all of its members. Test: `the_context_after_a_word_of_a_request_counts_in_the_usual_slot`.
