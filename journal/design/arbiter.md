# Proving the verdict: the manual policy and the arbiter

## Problem

With `--no-evidence`, a primary destroyed in sync gave `possible-data-loss`, because the survivors cannot rule out the next async state. Every
`no-data-loss` verdict after a fire rested on a time or a state ID that an operator typed.

## One mechanism for both features

Both are a promise, `mode.Guard`: no async state starts unless a majority of the secondary site has prepared it, or (arbiter) the arbiter has recorded it.
The hard part is when the secondary site may believe the promise.

| Option | Result |
|---|---|
| Read the policy from the settings that survivors store | Unsafe. `settings set --async-policy automatic` behind a cut link gives a false proof. `WITHOUT_PREVIOUS_GUARD` in the model, and the `previous-guard` mutation |
| Refuse a weakening change unless the link is up | The link can fail between the check and the commit |
| Make the promise part of the lease | It expires 4 s after the cut, which is when it is needed |
| A guard with its own version, report field and majority rule | Sound, but repeats the intersection argument of the node sets |
| **A guard for each version of a node set** | Chosen. Nodes already persist sets, report their versions, and a promotion already picks the newest. The storage node needed no new logic. A switchover gives both sites a set, and so a guard |

The controllers keep honoring superseded guards until a majority holds a later version. Removed nodes do not count for that, unlike for changes of a set:
behind a cut link they have not heard of their removal. Announcing an async state reuses the prepared ID.

A guard that is added during async must not rule out that state, and a node can persist the set before the state ID. So the set carries the active state ID
at which it was sent (`WITHOUT_GUARD_START`).

## An arbiter that forgets

The starting design stores a generation, a state ID and a fence. That is not enough. If the primary records state 2 and burns, and the arbiter's disk is then
rolled back, no witness of the record survives.

| Option | Result |
|---|---|
| A disk ID | Detects an empty disk, not a rollback |
| A sequence number that the secondary site witnesses | The record that matters is written after the cut, so after the last witness |
| A new ID for every process | Safe, but any restart between the cut and the fence costs the proof |
| **A new ID unless the watermark in memory proves the disk current** | Chosen. Only a reboot or a real loss costs it |

The first thought was that only the fence must compare IDs. The primary must too: an arbiter that is fenced, gives its proof and restarts empty would let the
old primary record a state and write (`WITHOUT_ARBITER_ID`; the `arbiter-id` mutation). The price: an arbiter that reboots during a link outage, before the
switch, permits no switch until an operator forces it. A snapshot that includes memory defeats the watermark, and stays a stated limit.

## Smaller decisions

- A state is announced only after the leases have expired. Announcing at the first sign of an outage would hide the arbiter's round trip, but every 3 s flap
  would leave a record that no verdict can rule out. For the same reason a state that anyone has stored is always activated, unless the policy is manual.
- The arbiter is called over gRPC, not the peer transport. It belongs to no site and no topology, `dr fence` already speaks gRPC, and its certificate then needs no
  permission. A `node` certificate would let a machine in a third location read every key.
- The override is accepted only while a switch is blocked, and names one state ID. A flag that stays set would void later proofs silently.
- The first version took the lowest of all limits, so a guard overruled an operator who truthfully entered the forced state ID. A stated ID now exposes that state.
- Every poll makes the arbiter write. At first it wrote only changes, so with a full disk it looked healthy until the one request that mattered.
- A change of the policy or the address raises the topology version. Otherwise controllers that are all rolled back would forget the guard unnoticed.
- The guard proves nothing once a survivor knows that a switchover has made its site the primary, because that site's set is dropped without a majority.

## The model

With the shard, three guards and two async states, the search passed 12 million states without ending. The guard's property needs no shard: its limit is never
below an activated state. That took 30 million states and 183 s, with no violation. To keep the check short it is split into two runs: two changes around one
switch, and one change within two switches.

## Results

One run of each chaos scenario, with 8 nodes, 1,024 shards and 2,000 operations/s on a busy machine:

| Scenario | Result |
|---|---|
| `arbiter-promote-sync`, `manual-promote-sync`, `manual-promote-cut` | `no-data-loss`, `proven`; fence and promotion in 0.5 to 0.8 s |
| `arbiter-promote-cut`, `arbiter-rollback` | Async 4.0 s after the cut, no failed write; the report names state 2 |
| `arbiter-faults` | Longest stall 34 ms, no mode change |
| `arbiter-force`, `manual-force` | The override took 0.03 s and 1.2 s |

A blocked switch lasts far longer than any earlier stay in sync behind a cut link. In one run 16 of 64 shards then counted as unavailable, and the headline sent the
operator to the runbook for a lost majority. The likely cause is a change of leader just after the cut: a new leader cannot commit in its term without the secondary site.
The blocked switch now takes precedence in the headline.
