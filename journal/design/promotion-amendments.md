# Amending a disproved verdict

## Problem

An operator gave the time of a link cut as the stop time. The verdict was `no-data-loss`, and stayed so after disks with state ID 2 had returned and
rejoined. The async write was in a quarantine directory that nothing pointed to.

## Where amendments are stored

| Option | Judgment |
|---|---|
| Rewrite the plan by another Paxos round | A plan is final, which is what makes `dr promote` safe to rerun |
| Only in the controllers | `dr report` and clients' evidence must work without them |
| A record beside the plan, on the promoted nodes and in the controllers, merged as a set | Chosen. Amendments only add state IDs, so they need no order |

A node exchanges its record only when it has an addition or the status summary differs from it, so there is no steady traffic.

An amendment applies to every shard. A returning disk shows that a state existed, not which shards wrote in it. It can therefore amend a true verdict,
if the primary entered async and acknowledged nothing. The export then shows no committed write.

## The rejoin guard

A check in `dr rejoin` alone misses the order in which the command runs first and the disks return later. The controller therefore judges each disk
when it appears. To spare the common case, a fence without evidence after a loss in sync, no export is needed if all disks of the old site return below
the lowest possibly missing state.

## Found on the way

Once the old site had returned, `dr report` found no promoted node: the old nodes' witnesses condemned disks that the promotion had adopted although
they were rolled back. Witnesses now apply only within their generation.

## A state that no node used

The independent check saw a proven `no-data-loss` amended. Behind a cut link, the controllers had committed async just as the fence stopped every storage node,
and a returning controller showed that state. Controllers and the history now amend nothing if every storage node of both sites answered with a current disk.
A complete fence of the primary site alone would not do: during a switchover, missing nodes of the promoted site can be a shard's majority. With such a
node, or with attested evidence, an unused state still amends the report. Disks and clients always do.
