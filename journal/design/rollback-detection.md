# How far rollback detection goes

## Problem

I9 says that a rolled-back disk takes no part until it is rebuilt. A disk cannot know that it is old, so detection needs a witness: a peer or the
controller that saw a higher log sequence. In 24 of 10,000 simulation seeds a node restarted on an older disk while every such witness was
unreachable, and served after `witnessTimeout` (1 s).

With voters A, X and Y: A and X commit an entry that Y lacks, A is rolled back, and X is unreachable. A and Y now see exactly what they would see if
A had only crashed and the entry had never existed. No rule can serve in the second case and wait in the first.

## The last batch

Seed 11,009 then lost a committed entry although its other holder was reachable. A leader sends an entry before its own sync, and counts its own
acknowledgment without sending another frame. Nobody has a witness of that batch. The rolled-back leader restarted before its followers had elected a
successor, and the lagging follower's vote arrived first. The wrong assumption was that every promise of a disk travels in a frame.

| Option | Cost |
|---|---|
| Send a frame after each sync and before the client's answer, as the controllers do | One more packet per round and peer on the write path, and it may be lost |
| Every election needs all reachable voters | A voter that reaches only one of the others can never win |
| **A restarted replica votes only for a log at least as long as those of the voters that it hears** (chosen) | One cross-site round trip in the first election, and only if no successor exists yet |

The disk is not rebuilt in this case, and need not be: the entry returns by ordinary replication, as after a crash before the sync.

The first version compared only after a leader's restart. A follower has the same gap if its leader crashes before saving the witness, and a script
lost a write that way too. The first version also dropped pre-vote requests, which would deadlock three replicas that all wait for answers. Granting them
instead let the shorter log raise the term until the wait had expired. They are now rejected, with the last entry. `TestLeaderThatLostItsLastBatchDefersToLongerLog` and its counterpart for a follower fail without the comparison.

## The first answer for an unreachable holder

The first release built only the first option. The costs are from reading the protocol, not from measurements.

| Option | What it detects | Cost |
|---|---|---|
| **Wait for the controller, and 1 s for the peers** (chosen then) | Every rollback that the controller or any reachable neighbor saw. Neighbors hear a heartbeat every 100 ms, and the controller a report several times a second | None |
| Wait for every voter of the shard | Also those that only an unreachable voter saw | A node that restarts during a link outage keeps its shards down until the link returns |
| The same, but a node logs that it has detached from a silent peer, and attaches again only after the controller has stored that log position | The same | Long outages work again. A node and a peer that fail together, or a node that is down when the link fails, still need an operator. The controller is on the path of every reconnection |
| A restarted replica's vote counts only in a unanimous election | Also a lost last batch whose other holder is unreachable | After a site-wide power loss, one machine that does not boot keeps all its shards down, although each has a majority |

The waiting options turn ordinary double faults into outages that need an operator, and those are the faults that the product exists for. What they add
needs three things at once: a rollback, so short or so isolated that neither the controller nor a reachable neighbor saw past it; a commit in that interval
which the third voter lacks; and the loss of the only other holder. A restored snapshot is older than 100 ms. A shorter rollback is a disk that ignores
`fdatasync`, which Raft excludes as well. Promotion has the same boundary: its report lists the restarted nodes whose disks it assumes intact.

That was wrong in three ways. A script on real processes lost a sync write with clean status and `verify`. The 1 s timer started before the replay of
the log, so a loaded node did not wait at all. And the simulation turned every rollback without a reachable peer into an empty disk, which also hid that no
test needed the controllers' committed witnesses.

## Waiting without an operator

The table's mistake was to treat the options as alternatives. Each removes another class of needless waits, and together they leave only the ambiguous case.

| Fault | What ends the wait |
|---|---|
| A process restarts, even as the link fails | The watermark: the last durable sequence in a shared mapping, one atomic store per batch |
| A machine reboots during a link outage | Its own log says that it had detached, and attaching needs a controller commit |
| The link fails while a machine is off | The secondary voter had detached from it, and left its witness with the controllers |
| A site loses power in sync, and one machine stays off | Every commit included the other site, which answers |
| Both sites lose power and a voter stays off; or power and link fail together | Nothing. This is the ambiguous case, and needs the voter or `node trust-disk` |

The cost is the controller on the path of each reconnection. A node does not detach while no controller answers, so an outage of the controllers alone
changes nothing.

What the design had to get right, mostly found by writing out schedules:

- An unverified node must not detach from a voter that it still waits for. A second reboot would take that as evidence. For the same reason the watermark
  has a flag, set only when every replica has seen a commit.
- A watermark can be true and stale: the disk moves to another machine, runs there, and an old copy returns. Each admission therefore commits a witness.
- Entries are not all that a disk forgets. With an excused voter, a replica could vote twice in one term. Refusing to follow any leader was the first idea,
  but a replica whose group had moved on would wait for ever. Raising the term by 1,024 costs one election and needs no further state.
- Waiting for learners as well would cover a forgotten swap, but one absent learner would stop its shards after a power loss. Sending configuration entries
  after the leader's sync gives every swap a witness instead, for one local sync per change.
- A voter that has deleted its replica never answered a pre-vote. The old timeout hid that.

What failed in tests: detaching from a peer that was merely unhealthy kept a node with a hung apply queue from learning of its removal, so only silence
counts. Quarantining at the first evidence would take from a promotion the best disk that is left, so a node now keeps a rolled-back disk, without serving,
until a controller admits it.

The simulation has no exemption any more. It checks that every new leader holds the last committed entry, and that a rolled-back store never sends a Raft
message to a peer that can expose it.

Random rollbacks with random absent witnesses proved too weak: with the wait removed, 300 seeds of mostly disk faults still passed. The loss needs a commit
on exactly two replicas inside the lost interval. `rollBackLastCommit` arranges that, and the same mutation then fails 3 of 100 such seeds.

## An empty directory is no answer

At first a rebooted replica stopped waiting for every surveyed node, so that the admission of a new disk could not deadlock. A model-labelled review
lost a sync write that way twice: when the only other holder started without its volume, and when an operator asked to remove it, because the request alone started
a survey. The wait now ends only if that node has a quarantined store, which shows that the volume is mounted and the store is gone. Always waiting was the
simpler option, but then every rollback in a power loss of the whole cluster would need an operator. A new, empty disk in that situation does need `node trust-disk`.
