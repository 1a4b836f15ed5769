# Consistent promotion and reapplication

Pins and sync bounds have since been replaced; see [the consistent point](consistent-point.md).

## Problem

A promotion during catch-up kept 248 credits without their debit. Clients resumed at once, and replaying the export by hand made the imbalance worse.

## Decisions

| Question | Chosen | Rejected, without building it |
|---|---|---|
| When is the export made? | Between the two Paxos phases, into a file named after the ballot. Every accepted plan then has a durable export | After the undo: the removed values are gone. One file name: an earlier ballot's plan can still win after a later run has overwritten its file |
| How does the undo come first? | It is appended in the same log record as the forced configuration | The first leader proposes it: every later leader would need to know whether that had happened |
| Where do retained versions end? | The change list notes the first version of each epoch, about 6 to 12 bytes for each shard and epoch with a write | Deriving it from values fails for deletes and overwrites |
| Which writes were sync? | Each node records its highest epoch when it leaves a state that may have been sync | An entry in every shard at the switch to async, which is the worst moment for 20,000 entries |
| Which were acknowledged as in both sites, outside sync? | A pin follows the request in the log, and the response waits for it. Ordinary writes no longer claim both sites there | Protecting every shard after its marker: one current shard would block the promotion. Waiting for the complete snapshot: such requests would fail throughout a catch-up |
| How is "unchanged since" decided? | Writes return with their original versions, and every newer version is higher | The previous version of each key: the old site has trimmed those entries |
| How is "once" kept? | One position for each shard, and a record for each key with a conflict | Request IDs expire after 10 minutes, and are optional |

Keeping a write of both sites and returning to a snapshot can contradict each other. The write wins, the report says `consistent: false`, and the
command demands held writes.

## Catch-up order

`TestConsistentPromotionDuringCatchUp`, 20,000 shards, 8 nodes on a shared machine with a load average of 40 to 110. 96 senders alternate between a payment and a
2 KiB key of a chain, also during the catch-up. The outage lasts 30 s. The figures count chain keys.

| Version | Backlog | Acknowledged | Copied | Kept | Kept of backlog | Served after |
|---|---|---|---|---|---|---|
| 12 slices, lowest epoch first | 53,050 | 58,726 | 49,654 | 16,568 | 31% | 2.2 s |
| A result names the epoch of the next entry | 49,789 | 56,752 | 41,766 | 8,954 | 18% | 3.6 s |
| The same, with a 20 s outage | 47,721 | 61,508 | 49,089 | 39,910 | 84% | 1.4 s |
| Also after a slice of the archive | 51,179 | 58,538 | 45,173 | 26,136 | 51% | 1.6 s |
| | 83,109 | 131,504 | 107,340 | 94,957 | All | 1.5 s |
| | 57,970 | 70,181 | 54,297 | 27,593 | 48% | 2.1 s |
| | 40,041 | 47,584 | 36,852 | 18,301 | 46% | 2.3 s |
| Shards at epoch zero are sliced too | 45,851 | 56,818 | 45,532 | 38,609 | 84% | 1.8 s |
| | 53,130 | 57,630 | 43,537 | 40,144 | 76% | 2.1 s |
| Small slices share a notice | 51,975 | 64,895 | 50,319 | 43,786 | 84% | 2.3 s |

The first guess was that a shard with three entries must overshoot to prove its epoch. That is true, but the larger cause was a bug: epoch zero meant
"within a site", so a shard that had never been written was pulled whole. A dump of each shard's epoch showed 4,053 untouched shards after half of the
catch-up. Slicing all shards then made a learner send 7,126 pulls in a test that allows 4,000, so small slices now share a notice.

Applying both exports took 6.5 to 8.4 s for 115,000 to 122,000 transactions, without a conflict.

With the write buffer and scatter width 4, the test (`-shards 20000 -chains 96 -link-mbit 130`) destroyed the primary only after every key was copied. It waits
for `secondary_snapshot`, which stayed at the time of the cut until the last 5% of the catch-up. The first guess was that the order of epochs was lost to the
larger slices, but the old slice size changed nothing. The promotion is unaffected. These three runs omit that wait, and end before the exports are applied:

| Backlog | Acknowledged | Copied | Kept | Kept of backlog | Served after |
|---|---|---|---|---|---|
| 39,393 | 45,508 | 28,560 | 25,647 | 65% | 4.3 s |
| 33,288 | 43,362 | 30,081 | 24,593 | 74% | 1.9 s |
| 26,661, after a write to every shard | 47,697 | 40,053 | 28,923 | All | 4.0 s |

So the status understates what a promotion keeps. The probable cause, from the code: a node reports the minimum over all its replicas, and a learner gets no notice
of small slices, whereas the promotion takes the better replica of each shard. This is open.

## A pin without a request

In three of three runs of the independent check, a promotion was not consistent although no request had required both sites after the snapshot. One that was
answered in sync had left its index behind, and the shard's next ordinary write in async got the pin. The simulation accepts a refused consistent promotion,
so it saw nothing. A leader now appends a pin only for a request that still waits.

## A pin that only a missing replica has

In seed 10401812 the chosen log had a write but not its pin, and the voter with both was down. The promotion removed the write.

| Option | Judgment |
|---|---|
| Allow it, since the report names the state as possibly missing and the export has the write | Removes a surviving write that both sites had acknowledged |
| Flag the write's own entry | Does not cover a read, whose pin comes any time later |
| Let the response wait until the learner has the pin too | Would make either replica enough, but fails such requests while the learner lags. Not built |
| Treat every command of a shard with missing members as pinned | Built in 364c970, and replaced. With one secondary node down, no promotion under load was consistent |
| A pin before the write, and no protection by a read's pin that no survivor has | Chosen. Such a read has lost a replica in each site. The report names the state, and the export has the writes |

A flag in the command would change the fingerprint of a retry, so the pin is a no-op of the write's epoch. It replaces the pin after the write, and sync needs none.
An ordinary write no longer gets `both_sites` from a later pin.

364c970 had also closed a second gap, unnoticed. A sync write's bound may exist only on its voter, while the learner receives the write in async. So the catalog now
has the state ID in which each round started. While any disk of the site is missing or unproven, a shard's first removed write must be from a round that started after
the last possible sync state. That also covers a write which requires both sites, is accepted in sync and is answered in async. The first version judged the snapshot
instead of the removed writes, and refused in `TestRemovalExportUsesOtherReplica`, whose idle cluster returns to a snapshot from sync. A pin for each shard and
epoch in sync would add about a third to the entries of the reference load, and was not built.

The first real-process test failed in 4 of 9 runs, in which the killed node held the only lagging shard. That node may have finished the catch-up, and sync
may have started unseen, so nothing can be removed. The test now kills another node. Avoiding this would need the secondary site's consent to enter sync.

A member that joined in async, and that no surviving log names, can hold a read's pin without the report's sentence. Its state ID is still named as possibly missing.

## When a refusal occurs

- A write lacks its proof only after a further fault, such as a partition or a dead node in the primary site, or the loss of that site within a second after the link returned.
- The floor is uncertain if a missing node alone completed it for a shard, if most secondary nodes are missing, rolled back or rebooted, or if only the lost site of a switchover had reached it.

A later promotion keeps held writes unless a surviving node has received the result of `dr resume-writes`.
