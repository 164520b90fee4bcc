# 1810: A silent node behind a forwarder was `unreachable` long before the stall timeout

- **Found by** the independent test of bad networks, run by a model.
- **Symptom.** After 10.4 s of `--stall-timeout 30s`, although nothing had refused a connection.
- **Cause.** A forwarder closes the link when its own connection times out. After any one error, 400 ms of silence lost the node for good.
- **Fix.** That shortcut now needs errors on most routes of the node's search. A connection's timeout no longer uses up one of the three detours. The forwarder is unchanged, since a refusal that it inserted could split a message, so this also holds with forwarders of 0.4.0.
- **Cost.** A killed agent is `stalled` after the stall timeout if most routes to it are silent.
- **Test.** The simulation's `silent_node_behind_a_forwarder_has_its_whole_stall_timeout`.
