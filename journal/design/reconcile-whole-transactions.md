# Reconcile restores whole transactions, however late

## Problem

Checks on real processes found three wrong results, each with exit code 0:

1. A primary node was rebuilt during a link cut, and had the longest log. The export read only that store, which had keys but no entries, so it had puts and no
   deletes. 37 of 100 transactions came back by half, although another disk had every entry.
2. A retry of a dropped debit was rejected after the promotion. Once its request ID had expired, `apply` executed the debit.
3. Writes that a leader and a log-only voter had committed were absent from an export without the leader's disk. The export ignored log-only replicas, and still released their disks.

Reading the code for the same classes found more:

- The keys of a compacted shard were filtered to the start of its log, but read at its applied index. A key that a later entry overwrote was in neither part if that entry had a conflict.
- The fallback after damage merged the writes of two stores key by key, also across a gap.
- A transaction of several commands could have a conflict in a later part, after the earlier ones were applied.
- The request ID was counted once for each line, so a client transaction of over 5,000 writes needed held writes.
- One unavailable shard stopped `apply` for all later shards. After its import, the same file put back the keys that later transactions had deleted.
- A reapplied transaction that a second promotion dropped lost its request IDs.

## The export

An exported value is absolute: it includes every earlier transaction on its key. So a transaction after a gap restores the missing ones in part, and the rule is one cursor for each shard that
never skips an entry. Each store offers steps, and the cursor takes the most exact one: replay entries, copy entries for another store to replay, or merge the keys.

| Question | Rejected | Chosen |
|---|---|---|
| How are two stores combined? | Keeping all open: each holds its write-ahead log in memory, and a site has 30 | One open store, and copied entries in memory. Only entries that no replica with data can replay by itself are copied |
| Where do the deletes of a merged transaction come from? | Omitting them, with a warning | The history, which images carry. Without it, the keys that the promoted shard has and the old disk lacks |
| What happens to entries that nothing can execute? | Omitting them: the operator would have no list of payments to check | They are exported as `unproven`. `apply` lists them and does not pass their position, so a better export still applies |

A wrong guess: the history was expected to be gone after an outage of an hour, which would have made the comparison the usual case. A test showed that the primary site keeps it back to
the secondary's last snapshot. The comparison remains for full disks, and for shards that were idle at the cut, where the export cannot prove that the history reaches its cursor.

The comparison cannot see a key that a client has deleted or replaced since the promotion. That client may have consumed a hold which the old site had also consumed. So any
client command in the shard is a conflict of such a transaction.

The promoted log can end in entries that the old site overwrote. A dropped transfer would then replace one key of such an entry and leave its other key. Undoing those entries was rejected:
reads have exposed them, and the plan does not have their keys. The export names their versions, and a conditional write of such a key is a conflict. A put over a key that such an entry
deleted is not detected.

The first version of that check took every retained entry as overwritten unless a log confirmed it. The composed recovery test refuted that in 5 of 250 seeds: after a write in flight at the cut
and a compaction, no log could. Any stored version of the entry's term, at its index or later, now confirms it too.

Another wrong guess was that a version names its generation. A restore skips the versions of four generations, so no export of a restored cluster applied, in 39 of 150 seeds. Version 2 refused
those too. The bound is now the first version of each shard's promotion term. A write above it follows a dropped restore, and is a conflict, because later writes of its key would get lower versions.

## Rejected retries

A successful retry changes the keys of the exported transaction, which versions and the tombstones of deletes already show for ever. Only a rejection leaves no trace.

| Option | Judgment |
|---|---|
| A conflict for every transaction with a request ID, once any ID has expired | The Go client always sends one, so nothing would apply after 10 minutes of traffic |
| Keep all request IDs of the first window after the promotion | By calculation 230 MB a node at the reference load, and it misses a retry after an hour |
| A tombstone for each rejected ID, at most 100,000 a shard | Chosen. Beyond the limit, only transactions with a condition or an addition are conflicts |

Tombstones are replicated state, and a binary of version 2 does not write them. An entry carries no cluster version, so the promotion appends a marker command to each shard from version 3 on.
For the same reason the old encoding of a reapplication keeps exactly its old conflicts. A cluster at version 2 cannot prove anything here, so `apply` refuses there unless writes are held.

The marker also keeps the tombstones of the previous generation, so an export survives one more promotion. That promotion may itself have dropped a rejection, so the shards in its report are conflicts.

## Large transactions

The reader keeps at most 16 MiB of a transaction, and otherwise reads its lines again. All parts first run as a dry run without values. A conflict in any of them makes every part a recorded conflict.

Applying to one shard, with 4 storage processes, one run each on a shared machine at a load average of up to 54:

| Export | Time | Peak memory of the command |
|---|---|---|
| One transaction of 500,000 keys, and of 1,000,000 | 11.7 s and 21.3 s | 99 and 98 MiB |
| 1,000,000 transactions | 25.7 s | 124 MiB |
| One transaction of 0.5, 1 and 2 GB | 8.5 s, 17.5 s and 30.2 s | 155, 150 and 156 MiB |

The list of conflicts, and a hash of each conflicting key of the current shard, still grow with their number.

## A store whose applied state does not open

Such a store was skipped, although its write-ahead log may have the only copy of acknowledged entries. It now counts as a set of log-only replicas that start before their first logged entry,
so the steps for third voters apply unchanged. Two facts are only in the applied state. The configuration comes from another log that reaches the first entry; without one, the shard counts as
uncovered. And an image may have replaced the entries, whose commit index would then be false. So a log is used only if it ends in the replica's current term, at or after the flushed index.
