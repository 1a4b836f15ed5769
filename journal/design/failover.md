# The stall of a failover

## Problem

A leader whose disk hung stalled its shard for 1.8 s in the simulation, although its peers suspected it after 0.6 s. It still answered each
pre-vote with a probe, and the probe made the pre-candidate a follower before the other voter's grant arrived.

## Changes

| Change | Fault | Stall before | Stall after |
|---|---|---|---|
| A leader with a stalled disk steps down, if the other voters are a quorum | Disk hang, simulated | 1.8 s | 0.8 s, the worst of 25 seeds |
| A voter with a longer log than the first candidate campaigns at once, and a voter that almost suspects the leader grants pre-votes | Pause, simulated | Not measured alone | 0.7 s, the worst of 25 seeds |
| A refused connection shortens the timeout from 600 ms to 150 ms | Leader's process dies, simulated | 0.7 s, as for a power loss | 0.4 s |
| A node whose report went unanswered asks for no lease | Cut from the primary site only, simulated | 4.7 s | 4.3 s |

The simulation writes every 100 ms, which its figures include.

## Rejected

- **Suspect a peer at its first refusal.** When a whole site dies, the leaders would swap learners and transfer leadership towards nodes that
  are about to refuse too, and a new leader serves no read until async. 150 ms exceeds one heartbeat interval, which tells them.
- **A shorter heartbeat timeout.** Saturated nodes already exceed 600 ms; see [Overload](overload.md).
- **Withhold votes until every peer has checked a restarted node's disk.** Seed 7371 rolled a disk back to a point after the controller had
  last seen it, and restarted it while the only peer that knew better was cut off. The node cannot tell that from a plain restart. Waiting would
  make every primary restart during a link outage stop its shards until the heal. It waits 1 s, and the guarantees state the limit.
