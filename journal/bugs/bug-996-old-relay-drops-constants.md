# Bug 996: A relay of the previous release dropped the report of a constant

Found by the independent test of the fix of bug 802, run by a model.

**Symptom.** In a fleet that mixed f0cb4ee with this release, a result that lacked the lines of a request ID with over 100 traces was not flagged.

**Cause.** Nodes reported such constants in a new field of the output of `FindLinks`. A relay of f0cb4ee merges outputs, and drops the fields that it does not know.

**Fix.** A constant travels in the reply's frames, as a link to itself. Relays pass frames on unread.

**Test.** `constant_is_read_from_the_frames_if_a_relay_drops_it_from_the_output` in crates/cluster/src/operators/find_links.rs. Only the finder's script ran a real relay of f0cb4ee.

**Left.** A node that still runs f0cb4ee reports none of its own constants.
