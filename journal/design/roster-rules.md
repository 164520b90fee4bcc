# Changing the roster's rules during an upgrade

## Problem

Twenty bugs (1582 to 1604, 1401, 1435, 1706, 1710) had two causes. Each caller inferred a machine's state from five fields in its own way, and the agent compared itself with the roster only once.
The fixes change what registrars accept, under two limits. A vote signs the *result* of `Batch::decide`, so registrars that disagree lose their majority, and one that is upgraded between two votes could sign two rosters.
Agents of 0.4.0 must apply every change, so there can be no new operation and no new field.

## Decision

`MemberState` is the one state of a name and a key. The registrars' rules for updates and leaves, the check of a certificate, `/ready`, `node leave` and the agent's loop match it.

| A new rule | Takes effect by | Bugs |
| --- | --- | --- |
| Refuses more | `Batch::review` removes the proposal before the ballot | 1587, 1604 |
| Gives other operations | The batch starts with `Proposal::Level4Rules`, which 0.4.0 cannot decode. The proposer adds that only if the operations differ, and only if a majority has said that it can | 1585, 1601 |
| Needs new evidence | A new `NodeFact`, which has a majority's attestations before it enters a batch | 1435, undone for bug 2302 |
| Needs a second entry for a name | The entry `NAME (new machine)` | 1589, 1710 |

## Rejected

- Marking every batch: a registrar of 0.4.0 would never vote beside two upgraded ones, so the fleet would tolerate no fault during the upgrade.
- A new `OperatorAction`: 0.4.0 decodes the batch, refuses the request, and votes for another result.
- Falling back to the old rules without an upgraded majority: that retires a name for good, where a refusal only delays a timer's command.
- A gap on every coordinator that has a pending charter: each `node publish` would make results `partial` for a moment. The node whose entry changes waits in its place.

A registrar reports an accepted batch to a starting one only until its roster has that change, since one of 0.4.0 could not decode the answer.

## Test

`crates/trust/tests/roster_rules.rs` has the table of state and request for both sets of rules.
