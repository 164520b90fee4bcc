# Bug 1254: a JSON member inside a message, and pasted punctuation, found nothing

**Found by** the independent test of the kinds of fixed bugs, run by a model.

**Symptom.** `order_id:7731` missed Monolog's `placed {"order_id":7731} []`. So did a member with its comma, and the phrase `- upload failed`.

**Cause.** Only an object that ends the line was parsed. A header's separators are in no value.

**Fix.** Every object in a text message's first line adds its members, unless the line has that name. A member is also tried without its comma, and a phrase without its first separator, which the event's bytes must then have.

**Tests.** `the_members_of_an_object_inside_a_message_are_fields` and `pasted_text_may_have_the_punctuation_around_a_value`.

**Cost.** In the samples, 238 events gained fields. Such a phrase reads the events that have the rest of it.
