# Founding the controller group, and controllers that lose their disks

## Problem

An empty controller cannot tell the first start of a cluster from the loss of its disk. If it takes its place in the cluster file as a voter, it
forgets its votes and acknowledgments, and a committed state ID can be lost and reused. If a whole primary site is replaced, three empty
controllers would create a second, empty cluster that accepts writes. The same question returns after each promotion.

## Options

| Option | Result |
|---|---|
| Every controller derives the same first snapshot from the cluster file or the promotion | No messages, but a wiped voter derives its old identity again |
| A separate `init` command | Safe, but one more step for operators, and it does not cover promotion |
| One controller founds a group of one and adds the others | Its disk is a single point of failure while the cluster already serves |
| **One controller founds the group, and binds each voter to the disk ID that it heard** | Chosen. A later disk has another ID, so it joins as a new learner |

A bootstrap also needs a majority of the secondary storage nodes to answer as empty. That is the same evidence that a cold start needs, so it
delays nothing: `dev up` with 8 nodes is ready after 0.9 s. After a promotion a majority of the site's controllers suffices, with any disks. The one with the longest audit log founds the group; choosing the lowest ID let a wiped
controller erase the others' log.

## Rollbacks

Controllers exchange witnesses with every heartbeat, and all of them after each log write. A restarted one votes only after a majority has
checked it. `TestLosingDiskDoesNotRevertCommittedChange` is the schedule that needs the follower-to-follower heartbeats: the leader, which is the
only other holder of the change, is dead.

If all controllers are rolled back together, no witness among them shows it. Adopting the nodes' higher state ID was the first idea, but the
layouts and disk epochs would stay old. The leader stops acting instead. Its first version noticed the rollback only from reports that it
received as leader, and the simulation's I5 check caught it announcing the old state before that. Every controller now remembers the highest
state that any node has shown it.

Seed 8006671 needed only one rollback. The leader and that follower had committed a change while the third controller was cut off, and the leader then lost power.
The other two verified each other and overwrote the change, so no leader ever acted again. A script with the nodes cut off as well violated I5.

| Option | Judgment |
|---|---|
| A rebooted controller waits for every voter | One machine that does not boot after a power loss would stop the whole cluster |
| No pre-vote for a log that ends before the state that nodes report | Chosen. Such a log can never win legitimately. With a voter unheard, the controller first waits for any node |

A change that none of the reachable nodes knows can still be overwritten in that double fault.

## Cold start

Only secondary nodes with their original disks count as evidence that no promotion took place. Otherwise a fenced node that is wiped, together
with a node that missed the fence, would make a majority. For the same reason only voters vouch for having run continuously: the learners are in
the site that would have been promoted.

## Admission needs a challenge

A delayed report from a disk that was wiped before it was ever seen looks like a new disk, and would displace the current one. Each admission
therefore changes a challenge, which the node returns only after checking the controller's witness. It costs one round trip per start.
