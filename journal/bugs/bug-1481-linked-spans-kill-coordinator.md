# One span query with linked request IDs kills its coordinator

- **Found by** the independent test of the limits, run by a model.
- **Symptom.** `graph` of 80,000 requests on 64 nodes with sidecar proxies took the coordinator past 1 GiB, and failover did the same to six more agents.
- **Cause.** Each node with linked lines gets the members of a page as its argument. The coordinator cloned and encoded them for each node and each of 16 pages, and
  the calls to owners and relays had a copy for each target. A round had up to 256,000 traces, whatever their links, and `MemberSearch` three entries for each.
- **Fix.** Nodes with the same ranks share one `MemberList`, which is encoded once. From feature level 4 on, a call has each argument once, and its other targets refer to that
  (`shared_arguments`). A round of outlines has at most 131,072 members, and fewer if their copies in one node's messages would exceed 24 MB, as in a fleet with an agent of 0.4.0.
- **Rejected.** Members in the task reach nodes without linked lines too, and change the task of the fetch that starts before the link round. A new field of `Target` would be dropped by a
  forwarder of 0.4.0, which would silently lose linked lines, so the reference is inside the argument's bytes.
- **Result.** The script peaks at 190 MB in a debug build, against 135 MB for its control.
- **Left.** Each node with linked lines still receives all members of a page. A page of timelines is not shortened for its links, of which it may have a million.
- **Test.** The script in tests/reproductions measures the memory. `shared_arguments` has a unit test, and `linked_spans` in the simulation checks answers at both feature levels. Its byte counts show little, since compression hides the copies.
