# Detached replicas

## Problem

Membership decided whether a copy was kept. Three simulations showed the result: a salvaging import deleted both secondary replicas before that site had
a new one; `node remove` in async gave up the site's only copy of sync writes; and the first chunk of an import deleted the voter that proved the import complete.

## Options

| Option | Result |
|---|---|
| Keep more members in each forced configuration | The earlier approach. A replica cannot follow a salvaged image, so it cannot be a member |
| A durable detached state, with its own log record and rules in each recovery command | Not built. A node that is down never learns of its removal, so every reader must be safe without the flag anyway |
| The leader withholds the release, and the flag is only in memory | Chosen. No log record changes, and recoveries read such a replica as they always did |

A store has one log and one applied state for each shard. A new member on the same node therefore exists only in memory until its image is durable. If a crash follows,
the old replica has a newer committed state, which is harmless. An imported image has uncommitted entries, so the import logs its intent first.

The rules that keep a lagging learner as a member remain. A member needs only the later entries and can be a source of repairs, whereas a detached replica costs a copy.

## What the model found

`spec/detachment.pml` has 977,919 states, and takes 7 s of CPU with its compilation. Its first version violated I8. One recovery makes a suspended learner the voter, and a second one
takes back the omitted replica. That replica then replicates up to the suspension, and a promotion from it misses no voter. So an omitted replica never returns as a partner.
Likewise, a recovery keeps voters in both sites only if the other logs show that they can vote.

## Limits

- A node that starts on an empty directory passes the test of `node remove` only if another replica of its site is catching up. A site whose disks are all lost could otherwise
  never get a copy without an operator, and it looks the same as one whose volumes are not mounted.
- A forced configuration records the stores that it omits, and `node remove` presumes a detached replica on those. Presuming one on every node asked for needless confirmations.
- The simulation checks each deletion and removal, and scripted tests catch the removal of either rule. Random schedules rarely reach them: 100 seeds of forced recoveries
  passed with immediate deletion, and 150 seeds of operator errors without the test of `node remove`.

## An empty directory that replaces a site's last copy

This analysis is model-labelled. In async, both secondary nodes of a shard start on empty directories, or one does while the other is down.

1. In one history their disks are destroyed. Only an admission lets them hold a copy again, and the runbook promises that without a confirmation.
2. In the other their volumes are not mounted. The primary site is lost before the refill, and the promotion needs the earlier disks.

The controllers receive the same reports in both. They used to retire the earlier store, so a promotion ignored its sync writes. If a lagging learner took part, the shard continued from that, and `dr import` skipped it.

| Action | Result |
|---|---|
| Always wait, as `node remove` does | Tried on `test/sim/disks` with `-short`. `TestWipedSecondaryPairRefillsAfterForcedAsync` and `TestTransferFinishesAfterItsImageIsRevoked` fail. A destroyed site would need a new confirmation |
| Wait while the site's other replica is down, or while another of its nodes can take a copy | Not built. It does not cover a site that starts without any volume |
| Let a promotion read every replaced store | Not built. A store that was replaced months ago would hide that a shard has no replica |
| Admit the directory, and keep the earlier store promotable until the next sync state | Chosen. It serves both histories, and needs one field in the node table |

The earlier store takes part like a rolled-back disk: its logs enter the plan, but it supports no verdict and is no part of a majority. The confirmation of its retirement therefore need not wait.
A node that answers with the new disk makes the fence and the promotion refuse, unless each shard's best log shows that the earlier store cannot be ahead.

A node answers with one store. If each of its two has the only copy of some shard, those of the other one return through `dr import`, which reads any store.
