# A lease against retired nodes

This analysis is model-labelled. The options were rejected by argument unless a test is named.

## Problem

Two voters that a partition hides from the operator are still a majority of their shard. After `dr recover`, they and the forced shard
[both paid out one balance](../bugs/retired-nodes-acknowledge-writes.md). A [notice](retirement-notice.md) cannot reach them, so they must stop by themselves. But a cluster must also serve without its controllers.

## Options

| A node serves with a lease from | Result |
|---|---|
| The controller leader only | Complete, but the loss of two controllers stops the cluster |
| That, or every member of the shard | Complete for `dr recover`. Without controllers, one dead node stops its shards, and one lost site all of them |
| That, or a majority of the primary site | Two nodes are that majority in a site of two or three, which is the reproduction |
| That, or a majority of each site | It stops a cluster that loses its controllers while it runs in one site |
| **That, or more than half of the nodes that the controllers last heard** | Chosen. The leader sends that number with each grant |

A node that reaches only a few peers would lose its lease and keep its leaderships, so a peer passes on the rest of its own grant. Only a grant of the controllers is passed on, because
its holder has the current node table. The leader grants only within 1 s of a majority's acknowledgment, so a deposed one grants nothing for longer.

## What no design avoids

Take a set of nodes that must serve without controllers, such as the primary site after the loss of the other.

| History | The set | The operator's side | Needed |
|---|---|---|---|
| A | Runs | Has failed | The set serves |
| B | Runs behind a partition | Runs `dr recover` | One of the two does not serve |
| C | Is destroyed | Runs `dr recover` | The recovery finishes |

The set receives the same messages in A and B, and the command in B and C. A refusal in B is therefore also one in C, where the only way to finish is the operator's statement that the nodes are dead. The command already requires that.
So each set that serves without controllers depends on that statement. The lease shrinks those sets from any two voters to most of the running nodes (`TestLimitRetiredMajorityOfNodesServes`).
A promoted site that has yet to hear a controller needs no lease, because a promotion needs no controller. The command [refuses to retire such nodes](../bugs/promoted-nodes-retired-without-lease.md) without that statement.

### Why a link cut without controllers stops the primary site

Cluster version 5 kept serving reads and async writes then. The primary site is the set of the table above, and in a site of two nodes it is exactly the two voters of the bug.
If it serves in A, it serves in B, and `dr recover` is safe there only if the operator's statement is true. So no design has both that availability and a safe recovery of a hidden site.

The other choice was built: a quorum size of half of the nodes, rounded up. The stored bound keeps it safe as long as `--confirm-powered-off` is true.
But the loss of either of two equal sites then needs that flag, as do any two nodes of four (`TestRetiredNodesServeNothingBehindPartition` failed with that refusal).
A flag that the common recovery needs is no longer checked, and a false one pays out a balance twice. The stop needs the loss of two controllers and of the link together, and loses nothing. It was kept.
At first the chosen design [needed the flag for half of the nodes too](../bugs/recover-refuses-half-of-nodes.md). It still can if they fail more than half a report interval apart.

## What the wait broke

The retirement starts the repairs, which used to follow the forced entry by milliseconds.

- A third voter copied the data during the wait, and the first survey still planned it as a log-only second voter. The shard was forced without one (`TestRandomRecoveries`, seed 12). The command now surveys again. It keeps the first proof of completeness, because the cluster can be in async by then.
- A third voter that had missed its removal copied the data too, and was then no candidate at all (`TestNodeOfOutdatedThirdVoterHostsSecondVoter`). Its assignment now starts a copy only while it has a leader.

`dr import` keeps its first plan.

## What a model-run independent test found

- **A regression, fixed.** A node that restarted without controllers had no quorum size, so four of six running nodes stopped serving. It now takes the largest one of its peers, and [at least its own stored bound](../bugs/restarted-minority-adopts-lower-quorum-size.md) (`TestRestartedNodesLearnQuorumSizeFromPeers`).
- **Fixed by a refusal.** The size is that of a node's last grant. Two of three primary nodes that were isolated during a link outage still served after the link had returned, as two of eight running nodes.

## The stored quorum size

Those two nodes are in history B above, so no rule of theirs can stop them without stopping a site that runs alone and loses its controllers. A fixed size of half of all nodes, or a time limit on a reduced size, would do just that.
So the command must know. The controllers store a lower bound of each node's size: a lower size is committed before it is granted, and a higher one after the node has acknowledged it.
`dr recover` and `dr import` count the dead nodes that are not [known to be stopped](../bugs/connection-reset-counts-as-stopped.md). If these reach the bound of one of them, the command refuses before the retirement, until `--confirm-powered-off` (`TestRecoveryRefusesMinorityWithEarlierQuorumSize`).
That also covers a hidden majority, and [nodes that were removed during the partition](../bugs/recover-ignores-removed-running-node.md). [Replaced stores](../bugs/recover-ignores-replaced-running-store.md) and [survivors without controllers](../bugs/recover-ignores-survivors-without-controllers.md) count too. `--confirm-data-loss` was not reused, because it would waive the checks of the logs too.

It costs one controller commit and one control copy whenever half of the number of running nodes changes, and a second run of the command after most running machines have lost power.

## Cost

`dr recover` and `dr import` take 7.5 s longer. Without controllers, a link cut stops reads after 5 s, and in async also writes, unless the controllers had seen it. So does the loss of half of the running nodes.
Each node then queries all others every 2 s. A request has no new work: the lease lowers a deadline that it already checked.
