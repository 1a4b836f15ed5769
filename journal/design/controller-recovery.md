# Replacing the controllers

This analysis is model-labelled. The options were rejected by argument unless a test is named.

## Problem

The loss of two controller disks could only be repaired by stopping a healthy site. Until then a link cut failed every write, and a restarted node stayed out.
The record of a `dr recover` behind a cut link was lost with that site's controllers.

## Where the state comes from

| Option | Result |
|---|---|
| Force the Raft configuration of one survivor | It does not cover the loss of all six, and a lagging survivor knows less than the nodes |
| Use only what nodes already stored | Primary nodes lack the secondary node set and its guard, which a recovery behind a cut link needs. None has the ledger |
| Send each node the whole state | Witnesses change every 2 s, and the audit log has megabytes |
| Nodes store a control copy, and answer a query | Chosen. It travels in the directive of the change that it records, so a node that acts on a change has it |

The new group uses the bootstrap of a promotion. It needs a majority of the same controllers, so the two groups never both have a quorum, and its voters count
leases from their own start. The command therefore needs no fence.

## State IDs

A jump to unused IDs is wrong behind a cut link: a promotion computes the missing states from the secondary's knowledge, and would not name the new one. IDs follow
a fixed sequence, so continuing it is safe unless the group is behind. A silent node can be ahead by the next async state, so the group passes through that.
Until the leases have expired, its directives name the earlier state, which no node adopts. The status named it too, and so said `sync` for up to
`async_after` while two nodes acknowledged async writes. It now shows the required state. A stale status would hide the reason, and advise another recovery. A node that is further ahead stops the leader, and a second run adopts its state.

A change that reached only silent nodes is lost. To prevent that, every change would have to wait for a majority of the nodes, including the switch to async.

## Admission by peers

A restart with a verified disk is equivalent to a pause, except for the promise that a stopped site stays out after a promotion. Unfenced majorities keep that promise.

A rebooted disk is not admitted. It relies on the controllers' witness to trust its own record of a detachment, and on their reservation of an epoch.
For the same reason, two nodes that have detached attach only through the controllers: the evidence of the detachment is in their state.

Controllers that restart behind a cut link used to admit no node, even if all nodes had kept serving. A running majority of the site's nodes now counts as a site that has not stopped.

## Measurement

One run with 8 storage processes and 20,000 shards on a shared machine, at 500 requests/s: after all six controllers were wiped, the command took 0.9 s. No request failed,
the longest stall was 149 ms, and the mode stayed sync.

`TestRandomFaultsWithLostControllers` found that a removed controller with the lowest ID blocked the recovery. Every controller of the site now collects the answers, and the
node table decides which one creates the group. The test then passed 200 seeds.

An independent test on real processes found that three controllers on old copies counted as a quorum behind a cut link, because their logs ended with unapplied entries.

## Limits that this does not remove

Nodes expose rolled-back controllers by the state ID and the topology version, not yet by the version of the control copy. If only that is ahead, they keep their copy until the leader's version passes it.

| Test | Two histories that look the same |
|---|---|
| `TestLimitOneRunningNodeReadmitsOldPrimary` | Behind a cut link, two nodes restart, with or without a promotion. Peers of both sites would refuse both, and so every restart during an outage |
| `TestKnownIssueAsyncStateOfOneNodeIsForgotten` | All witnesses of the async state are down, or it never started. `TestSiteRestartsWithoutOneControllerAndOneNode` requires service in the second |
