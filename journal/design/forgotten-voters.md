# A rollback that erases a change of voters

## Problem

A rebooted replica awaited the voters of its own configuration, which is on the disk that it distrusts. Seed 8098301 lost a committed entry that way.
The first fix also awaited log-only learners. Four scripts in `test/sim/forgotten_voter_test.go` still failed with it:

| The rollback erases | Result |
|---|---|
| The promotion of a full learner | A log without a committed entry wins an election |
| The addition too | The same |
| A vote for a voter that the disk does not know | The deposed leader confirms a stale read |
| The whole replica, a third voter | The deposed leader creates it again, and commits another entry at a committed index |

The earlier belief was that a rollback across an addition, a copy and a promotion is too long to lack a witness. But a lagging follower receives all three in one batch.

## Decision

Check the sender's members, not the replica's own.

- **Entries.** Take the first committed entry that a candidate lacks. The candidate has every earlier one, so that entry's configuration is the candidate's latest or the
  one before. Either way it is on a majority of the voters that the candidate names. Only an uncommitted removal hides a member, so that member is named as a learner.
- **Terms.** A learner becomes a voter only after its addition has committed. A leader's first successor is therefore one of its members, and has a witness of the vote.

This deleted two special cases: the wait for log-only learners, and the excuse by which a learner collected no answers.

| Option | Judgment |
|---|---|
| Await every learner of the own configuration | Misses a lost addition, and one dead learner would stop its shards after a power loss |
| Skip terms after every reboot | The shortest proof, but each reboot would force an election in every shard of the node |
| Check the configuration entries of each append, and confirm no read before a commit | Built, and the stale read remained. A replica whose last commit is in the leader's term ends its comparison at the first probe, before any entry arrives |
| Name the members in every probe | Paid for every shard at each return of the link, without any reboot |
| **The replica asks the leader, with a pre-vote** (chosen) | One round trip for each replica after a reboot or a creation. Old binaries answer it too |

Two consequences were easy to miss. An unverified node detaches from no peer at all, since any may be a forgotten voter, and a second reboot would take the
detachment as evidence. And a node without replicas counts as verified at once, so a created replica is checked whatever the state of its disk.

## What a stress test found

A temporary fault left one witness of a member, drained a node or cut the link, isolated the pair, and then rolled the member back. It made up 3 of 11 faults, with
other disk damage as 2 more. With the three new checks removed, 4 of 400 seeds lost a committed entry. With them, none of 1,200 did.

But 5 of those 1,200 changed a published snapshot (I12), with no change of voters. The epoch is a third promise that a disk can forget. Two primary voters confirm a
snapshot without an entry, so the other site's answer, which covers entries in sync mode, says nothing about it.

Waiting for the absent voter would stop its shards after an ordinary power loss. An epoch in each pre-vote answer does not help while that voter is down. Unlike a
term, an epoch can be skipped without an election, so every unverified node now skips 65,536 (`TestRolledBackVoterSkipsForgottenEpochs`). Like the gap of terms,
this assumes that the erased interval does not itself contain a skip which no remaining voter has seen.

After that change, 1,200 seeds passed, including those five and 600 new ones.
