# Kubernetes: joining by service account token, and pods' labels

## Problem

There was no image and no chart. A pool's join token in a Secret would have worked, but any pod that can read it could then take any free name, and nothing told the registrars that a Node was gone or had never got an agent. A filter on a pod's label matched nothing, and said `complete`.

## Who checks the token

A registrar judges a batch without I/O, so that all of them reach the same decision. The API server's answers change, so it cannot be asked there.

| Option | Result |
| --- | --- |
| Verify the JWT against keys in the signed inventory | Deterministic, but managed clusters rotate those keys, and the token of a deleted pod stays valid. Not built |
| The registrar that gets the request asks, and the others trust it | One machine could add or remove a node, which breaks an invariant of the roster. Not built |
| A controller pod that runs `node reconcile` | It needs an operator's credential in the cluster, and does nothing for joins. Not built |
| **Each registrar asks, and signs a claim; a majority's signatures are the evidence in the batch** | Chosen. The token is never stored. It costs four TokenReviews and three reads of the Node, twice for a first join |

Three claims exist: a Node has this agent, exists, or is deleted. Each names the Node's UID, which Kubernetes never reuses. So a delayed or replayed deletion cannot hit a later Node of that name, and needs no serial number.

- A watch of the Nodes' metadata only suggests what to check. The evidence is a consistent `GET`, and a 404 counts only if its `Status` names that Node. The mock's test has an empty list behind a proxy that answers 404, which terminates nothing.
- A valid token does not replace a member with another key, even on its own Node: otherwise a stolen one could remove that member. The price is an operator's step after a lost state directory.
- The applicant signs with its own key, so a member may change its address. Without that signature, a thief could have moved it, since its public key is in the roster.
- My first plan marked a deleted Node as having left. An agent whose Node is deleted and registers again within the pod collector's 40 s keeps running, and would have stayed missing. It now applies again, and succeeds once its token has the new UID.
- The chart's join token has a limit of 0 nodes. It can then last for ever, and admits nothing even if the pool later loses its `service_account`.
- A Node without an agent is `missing` only from `join_timeout` on. With 0, each scale-up would make every query partial for as long as the image's download takes.

## Labels

| Option | Result |
| --- | --- |
| The first labels seen | Cheap, since nothing is invalidated. But a label that a controller adds later would give an empty `complete` answer |
| Labels by time | The API server has no history, so the agent's own would have holes |
| **The current labels** | Chosen: it is what `kubectl logs -l` means. A change drops the shared layouts of the pods' files. The index has no labels, and the tuple cache already hashes a file's fields |

Unknown labels are an `ambiguous` gap, not an `unreadable` one, because that also makes the log's own matches `possible`: `not pod_labels.app:x` matches such a pod. The gap needs an event that passes the rest of the filter, so `namespace:shop pod_labels.app:x` is not affected by a static pod. A query that names no label pays one walk over its predicates.

## The logs of deleted pods

| Option | Result |
| --- | --- |
| The agent reads the links beside the kubelet's files | An earlier trial counted 14,000 of 12,000 lines, since the kubelet's gzip copy is another inode. The links also hold the uncompressed bytes of running pods |
| The agent reads only the links, mounted at `/var/log/pods` | No path changes. But while the sidecar is down, new files are missing from a `complete` answer |
| The agent makes the links | It would need a writable `/var/log` beside its credential and its port |
| **Links that no source reads mirror the kubelet's files, and move to a directory that is read once the kubelet has none of the container's** | Chosen. No line is ever in two read files, a running pod costs no space, and each failure of the sidecar is a `deleted` gap. It keeps no more of a container than the kubelet did, and `path` changes |

- The sidecar polls twice a second and has no state but the files, so it needs no recovery from a lost inotify event.
- The kubelet deletes a container's live file first. So a rotation that vanishes while the live file exists is retention, and its link goes too. Otherwise the link stays.
- My first test of event IDs passed with one line in each file, and failed with five: a dated generation's ID is a hash of its stream's path and its first line, and only for the others does the agent remember the inode. The hash now leaves out the component `.insitu-kept`, so the IDs need no state.
- Each source gets a second glob for the kept directory, and so keeps its format and its group. A group that reaches the pods in another way, as through `/var/log/containers`, is refused.
- A deleted pod's labels were dropped by the first listing without its files, which can fall between the deletion and the move. They now stay for at least 10 minutes.

On the real kubelet, a pod with a compressed rotation, a plain one and a live file had 10,001 lines with the same IDs before and after its deletion.

## The chart

- Agents use the Node's network, since the roster has their addresses. Registrars are behind headless Services, with volumes: three that all lose their state would start a second roster.
- One StatefulSet for all registrars would mount all three keys into each pod, so each has its own.
- `serve` prints its token at its start, and the agents read that output. Any user of the default group could have searched for it, hence `--hide-token`.
- Every result on the first real cluster ended with "no logs on insitu-registrar-1, …", hence `has_logs = false`.
- No Kubernetes client crate: four requests on the `hyper` that the alerts already use add no dependency.

## Measurements

`acceptance.sh` on Kubernetes 1.34.3, with two Nodes in namespaces and a debug build, on a machine with a load of about 90, one run: the cluster is up after 8 s, `helm install --wait` takes 10 s, and the whole script 173 s, or 210 s with the later checks. Of that, 50 s are the wait for a Secret's update, and 50 s that for `NotReady`.

In that later run, an agent had 15 MB of anonymous memory, a registrar 9 MB and the sidecar 2.5 MB.

What failed on the way: rustls refuses an API server whose certificate is its own authority, which Go accepts, so the test cluster has a separate one. While it did, each registrar logged 7 warnings a second for two waiting agents; it now logs one in 10 s.
