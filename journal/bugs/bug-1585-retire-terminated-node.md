# Bug 1585: a terminated node could not be retired

- **Found by** the independent test of operations, run by a model.
- **Symptom.** `node retire` did not know a stolen machine once `node reconcile` had terminated it, and the machine returned without a token.
- **Cause.** The command and the registrars looked only at the entries, and not at the records.
- **Fix.** The registrars give the record its entry back and retire that, in one change that agents of 0.4.0 can apply. The command reads the roster again, and succeeds only if the name is retired.
- **Cost.** It needs a majority of upgraded registrars. The node's `deleted` gap becomes a `retired` one, as for a member.
- **Tests.** `each_request_leads_from_each_state_to_the_expected_one`, and `operations/terminated_node_cannot_be_retired.py`.
