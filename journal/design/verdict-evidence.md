# Evidence that machines can supply for a verdict

## Problem

Used as an operator would use it, the first release said `no-data-loss` falsely in four ways, and `possible-data-loss` needlessly in one. The simulation had
missed them because it gave only true evidence, dropped the stop time when two clocks were wrong, and rolled back one disk at a time.

| Case | Result then |
|---|---|
| Two secondary partners restart from copies that are 8 s old | A sync write is gone, and the new controller quarantines the chosen replicas |
| The fence reaches primary nodes in state 2 | It accepts state ID 1 |
| The secondary's clocks are 5 s ahead | The true stop time hides 461 lost writes |
| The operator copies a stale state ID, or the time from a refusal | 7,627 writes are lost |
| One secondary node has long been down | `possible-data-loss` in sync |

Only the chosen options were built. The costs of the others come from reading the protocol.

## Limits and observations

Evidence either lowers the highest state ID that a write can carry (a limit), or shows that a state existed (an observation). Observations can only refute or
widen. That makes it safe to take them from clients: a false one costs a `no-data-loss` verdict, and `--no-evidence` always promotes.

A node stores only the highest reported ID, so an absurd report would hide every true one, and spoil every later verdict of the generation. A node therefore ignores
an ID beyond its next async state. A node that lags may ignore a true one, but the majority that prepared the previous state does not.

A report has a connection of its own. In the hello it would have changed a fixed-size frame that released clients send, and clients seldom connect to the secondary.
The first design reported only IDs that are not sync. A sync ID matters too when a member is missing, so a client now reports every change.

## Disks

The wrong first idea was that a controller's witness vouches for a disk. It is up to 2 s old, and a peer's 100 ms, so it exposes an old copy but cannot exclude a
short rollback. A disk is now current only by the node's own proof, or because the fence found it so; no log changes after a fence. The price: a secondary
host that reboots between the loss and the fence gives `possible-data-loss` unless the operator attests its disk. A peer that heard the node after the stop time could
vouch for it. That is not built.

| A rolled-back disk is | Consequence |
|---|---|
| Treated as absent, as before | Two partners take their shards down, although they hold all but seconds of them |
| **Used, but proves nothing** (chosen) | The shards continue. The promotion must drop the old generation's witnesses, or they quarantine the disks afterwards |

If the current disks do not intersect every majority, a prepared state may be forgotten. The plan then assumes one more cycle of states. A majority that is rolled back
by more than one cycle, with no secondary controller left, is not covered.

## Clocks

Monotonic ages alone put the lease on the clock of the machine that runs the fence. That machine is probably in the secondary site, with the same wrong time server.
So each grant also carries the controller's wall time, and a lease ends at its earliest reading on the three clocks. Refusing a stop time when the clocks differ
would be as safe, but proves less: a lease often outlasts the stop by 3.5 s.

## A node that has long been down

A swap commits without the voter that it replaces, so that voter cannot know that it was not replaced.

| Option | Cost |
|---|---|
| The controller lists absent nodes, and a majority of the secondary persists their return | Every leader must enforce the list and confirm that the node votes nowhere: a second protocol like the recovery marker |
| Remove the absent learner | Its return needs a full copy instead of a delta |
| **Mark it as suspended in the Raft configuration** (chosen) | Two entries for each of its shards. If the voter dies before the learner returns, the shard waits for async |

The verdict stays `possible-data-loss` if the node failed less than about 2 s before the primary. `spec/suspension.pml` shows that the resumption must commit before a swap.

## Found by a later review

The review is model-labelled. Each case failed as a scripted simulation before its fix (`test/sim/evidence_test.go`).

| Schedule | Result before | Change |
|---|---|---|
| A fence is refused because the primary is in state 2, or serves after the stated stop time. The primary is destroyed, and the operator repeats the command | Accepted | The fence first stores the primary's state ID and the time on the survivors |
| `async_after` is lowered from 1 h, the nodes release their leases, and both secondary disks are rolled back to before that | A true stop time ruled out state 2, in which a write was lost | Only a current disk's lease limits the state. Any lease still refutes a stop time |
| Clients are idle from state 2 until state 4 | Their true ID was refused | Accepted as no evidence. Raising the limit to 4 was rejected: with an outdated 2 and a true 5, it gives a false no-data-loss |
| A client reports generation 2^32-1 | The increment wrapped to the generation of an absent record, and the node panicked | The absent record is checked first |

A true sync ID is still refused if a server is in a later state in which no client wrote.
