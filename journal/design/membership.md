# Membership

**Problem.** Fifty nodes were added to thirty as the manual said, and two minutes later results were still `complete: 30/30`. A ping carried only a serial
number, and its receiver pinged back for the inventory, at the address in its own older inventory, where the sender did not exist. Serial numbers were also
all that was compared, so a restored operator's directory dropped running nodes, and confirmed a revocation that no node had.

## Spreading

Each end of a ping channel remembers the other's version, and sends its inventory once if that is older. An adoption wakes all pings, and any two nodes have
a common peer, so two hops reach the fleet. The agent prints `ready` after both hops, or after 1 s for each. Adding 50 nodes one by one to 30 real agents on
one machine, `ready` took 74 ms (median, at most 93), and the first query through a random old node, from a client with the first inventory, was complete all 50 times.

Not built: a new node that contacts every node itself, which is 2,000 handshakes for each node added.

## Comparing inventories

| Option | Result |
| --- | --- |
| A hash chain of ancestors | Not built. It also detects a reverted address, but existing inventories have no chain, and two branches can never be joined again |
| A newer inventory must keep every node, retirement and revocation (chosen) | Needs no new field, and any branch that loses nothing wins |

The operator's commands compare the directory with a sample of agents before they change it, so a branch arises only while no agent answers. A wrong guess: `node pull`
first asked only the nodes of the restored directory. With one old node and one node of the stray branch, that was a tie, and the stray branch won. It now
also asks the nodes that the answers name.

## A node that knows better than the coordinator

It could refuse the query, but during the milliseconds in which an inventory spreads, a query would then lose most of the fleet. It answers, and adds an `inventory` gap.

## Clones, shares, clocks and silence

All four ride on pings, so a query carries nothing for them while all is well.

- Shared files could be found by comparing the returned lines, which misses counts, or by file identities in each reply, which costs every query. A common peer compares
  the identities instead. Inode and content alone would flag every machine from one disk image, so a local file's identity includes the boot ID.
- A node compares its clock with the median of its peers, not with the coordinator: otherwise a wrong coordinator would name every other node. Peers' times advance
  by the monotonic clock, so a step shows in the next query and not at the next ping.

## What the simulation found

- The old machine of a moved node is pinged by nobody, so it learned of the move up to 15 s late. Worse, a client with an old inventory could make it the coordinator,
  and it then answered for the node from its own logs. Peers now send it a last ping, and it refuses to coordinate.
- An export that resumed on a coordinator with a newer inventory claimed the new node, whose lines the first part lacked. It also called a node
  missing that was retired after it had given lines to the first part.
- With real processes, a moved node's new machine was taken for a clone, because a peer had just pinged the old address. A pong now counts only for the address that it came from.
- A node that could not send took all its peers for suspects, and a query on it then named them all as stalled within 20 ms. A ping now makes a suspect only if another peer answers meanwhile.
- A ping that failed at once on an old channel cleared a suspect. Only the timing of the first pings had hidden that.
