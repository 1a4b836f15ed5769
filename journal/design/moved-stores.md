# What a copy of a store must do before it votes

This analysis is model-labelled. The options were rejected by argument unless a test is named.

## Problem

The [original of a copied directory](../bugs/original-of-copied-directory.md) has the same disk and watermark after a move as after a plain stop. No rule of the promotion can report
`no-data-loss` for the stop and refuse it for the move. So the two histories must differ in something else: another survivor's disk, or the operator's evidence.

## Options

| Option | Result |
|---|---|
| Trust the disks if one node ran throughout | The first fix. An isolated node has seen nothing, and without such a node every restart costs the verdict |
| Trust a node that saw the primary site fall silent | A partition looks the same, and the site can move behind it |
| Trust the disks if the stop time is within their leases | The simulator moved a site, wrote and lost both sites within one lease |
| A copy waits until the operator confirms that the original is deleted | Exact, but each move of a volume needs a command, and the verdict rests on one more statement |
| Every reboot counts as a move | It needs no host identity, but a power loss then passes through async, and under the manual policy needs an operator |
| A copy is rebuilt like an empty disk | No cluster could start from copies of all its disks |
| **A copy waits until half of its site has stored the move, or until an async state has started** | Chosen |

## Why it holds

- **Half of the site.** Every majority then has a node whose table exposes the original. Those nodes can move later themselves, so the survivors may know only the first move
  that concerns one of them. One known original therefore makes every stopped survivor unverified.
- **An async state.** Each kind of evidence for `no-data-loss` rules out the async state after the survivors' sync state, and so all writes of such copies. Without that evidence, the copies can have prepared any number of states,
  so the report names every later one. That applies only if most of the node set was stopped for over 2 s, because a running node would have been asked to prepare them.

The location is a hash of the directory's inode and birth time, the host name, the machine ID, the DMI UUID and the peer address. A process that finds a watermark keeps the location in it,
so a new container on the same host is no move. The store keeps that location [for the next reboot](../bugs/reboot-after-address-change-counts-as-move.md).

Two cases have no such evidence: [a move under the manual policy, and one before the finalization](../bugs/false-verdict-after-site-move.md).

## Cost

The move of a whole secondary site passes through async, also if the cluster was stopped for it. Under the manual policy it needs `dr force-async`. The move of one node costs one controller commit and one round of reports.

## What remains

A clone of a whole machine with all of those properties looks like a reboot (`TestKnownIssueCloneOfMachineCountsAsReboot`). The first fix covered that case if no isolated node ran.

That is a known issue and no limit, because a clone has its own boot ID. In an attempt in the simulation, each power loss changed the location. After a plain power loss of both sites, the cluster then passed through async, and under the manual policy it served no shard without an operator.
Without the change it returned in the same sync state under both policies. An ordinary fault would become an outage to close a case that needs three, so it was not kept.

The simulation's two exemptions for cloned disks are gone: the refusal checker no longer reads the watermark, and no original is rebooted when its witnesses are lost.
