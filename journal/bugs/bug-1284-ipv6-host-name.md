# Bug 1284: a node whose host name has only an IPv6 address was unreachable

- **Found by** the independent test of the operator's tools, run by a model.
- **Symptom.** The agent printed `ready`, and every query named it `unreachable`.
- **Cause.** Without `listen`, only a literal IPv6 address made the agent bind IPv6.
- **Fix.** For a host name the agent binds one socket for both families, or IPv4 alone if the kernel lacks IPv6.
- **Test.** `host_name_listens_on_both_address_families`.
- **Rejected.** Resolving the name at the start: DNS may be down then, and the node's `/etc/hosts` may differ from its peers'.
- **Cost.** Such a node now accepts IPv6 connections, which a firewall for IPv4 does not filter. Its diagnostics show an IPv4 peer as `[::ffff:10.0.0.7]`.
