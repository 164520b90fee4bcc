# Bug 420: three releases called 0.2.0

- **Found by** the independent test of operations, run by a model.
- **Symptom.** Operators could not tell releases apart. A second test found that the playbook therefore installed nothing.
- **Cause.** The version was not raised.
- **Fix.** It is 0.3.0. The client already names the nodes of another protocol version.
- **Test.** `operations::outdated_state::version_differs_from_earlier_releases`.
- **Cost.** None.
