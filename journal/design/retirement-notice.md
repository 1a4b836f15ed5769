# Nodes tell a retired store of its retirement

## Problem

Both primary replicas of a shard hung in async, `dr recover` retired them, and they resumed. They were still a majority of their last configuration, and only a controller
could tell them otherwise. In a simulation that cut them off from the controllers alone, they committed writes that no other node would ever hold.

## Options

Only the last was built.

| Option | Result |
|---|---|
| A node that has paused waits for a controller | A pause without a controller quorum would stop healthy shards |
| Compare the recovery tokens of the forwarder and the leader | Reads carry no token, and a client can call the retired node directly |
| Any node answers the heartbeat of a retired store with a notice | Chosen. It needs no new format |

The notice takes a round trip, in which the two could still commit. So after a pause of 2.8 s, a leader serves nothing until each voter has echoed again, for 100 to 300 ms at most.
Waiting for the voter's full timeout was tried first. It also prevented the append that `TestAppendOfRemovedLeaderAfterBarrierIsNotRetained` needs to check a promotion.

## Nodes that reach only each other

They get no notice. So a pause of 2.8 s also ends a node's serving deadline, until [a process that has not paused answers its query](controller-recovery.md).

Nodes that never paused, and reach only each other and a client, served it until the [serving lease](serving-lease.md).
