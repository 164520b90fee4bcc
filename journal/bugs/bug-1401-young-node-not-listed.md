# Bug 1401: a young Kubernetes Node without an agent was not listed

- **Found by** the independent review of the project's records, run by a model.
- **Symptom.** For up to `join_timeout`, results were `complete` without the Node whose pods were logging.
- **Cause.** Only a Node's age made it expected.
- **Fix.** A Node is also expected unless its condition `Ready` is false or unknown, which keeps ordinary pods away. The registrars read a young Node again only when their watch reports a change.
- **Cost.** A scale-up makes results `partial` between a Node's `Ready` and its agent's join. Listing every new Node at once would do that in every scale-up. A status without an exit code would call a result `complete` that a repetition changes. What is left is bug 2202.
- **Tests.** `operations::kubernetes::new_node_without_an_agent_is_missing_once_it_is_ready_for_pods`, and `sources/young_node_is_not_listed.py`.
