# Lowering async_after

**Problem.** `settings set --async-after 24h`, reverted after 2 s, kept the cluster from leaving sync for two days while `settings show` printed 4 s.
The controller kept one number, the longest earlier lease, for twice its length. The secondary nodes really had been granted 24 h, so forgetting that
number would have broken I6: a node would have proved "no async before tomorrow" at a promotion.

| Option | Result |
|---|---|
| Cap the lease at some seconds, and treat the rest of `async_after` as a wait without a promise | Not built. It is the simplest, but an operator who sets a long `async_after` does it so that a stop time can prove no loss |
| Forget the long lease once every node has confirmed the new settings | Not built. One node that was down all along, an ordinary state with 30 nodes, would keep the fault although it was never granted anything |
| A durable limit for each node | Chosen |

A change of `async_after` records the old value for each member of a node set. A node is granted the lower of its limit and the setting, so an
unreachable node never counts as holding more than it had. A node shortens its persisted lease when it learns of new settings, and its report of
that removes the limit. A node that leaves a set gets a limit in the same way.

Two details are easy to miss:

- A grant of 24 h can be in flight while the node gives up its lease. The node therefore forgets its pending requests at that moment.
- The node also keeps the deadline on its monotonic clock. The first version shortened only the persisted one.

A node that took the long lease and then died still holds it. That wait is real, so it is an alarm that names the node, and removing the node ends it.
A new controller leader restarts the timer that forgets such a limit, but not the wait for async, which counts from the last grant.

The simulation's check of I6 now keeps each grant with its holder, and shortens it only to what the holder's synced disk still claims.
`TestShorterLeaseWaitsForEarlierGrants` changed the setting and then cut the link, so its holders could now release; it cuts the link first.
