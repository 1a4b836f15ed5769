# Key expiry

## Problem

A store that stays at 4 TB removes as many records as it creates. A client's delete costs a request, a log entry, a request ID and a response, so
`payment-retention` needs three writes for each record where `payment-lifecycle` needs two. Early expiry is data loss, so no clock fault may cause it,
and expiry must still proceed in one site.

## The clock

| Option | Why not, or why |
|---|---|
| Deadline in wall time, expiry limited to monotonic speed and to the agreement of both sites | A put under a slow clock gets a deadline that has already passed. A single site has no second clock |
| One logical clock for the cluster, merged by maximum | A restarted leader stamps a put too low, and a site that ran alone pulls the other forward. Both expire early |
| A local deadline on each replica, from a persisted uptime | Safe, but replicas then differ, so a rejoin could reuse no record with a deadline. A rebuilt replica restarts the ttl |
| **A clock for each shard, from its log** | Chosen. It adds the monotonic differences between stamps of one term, as the deduplication clock does |

One term has one leader process, so each difference is real time, and the sum between a put and a removal is at most the real time between them.
The request's fingerprint excludes the stamp, so a retry replays. `expires_at` is a second number that decides nothing.

The price is the time between two terms, which nobody counts. A shard that is idle for a month would lose that month at an election, so a leader with a
future deadline appends an empty expiration command after a quarter of the remaining time, from 5 s to 5 minutes. With 20,000 idle shards and long ttls that is 67 entries
a second. A new leader could instead claim the time since it applied the last stamp. That was not built: it fails in a rolling restart, the most common cause of elections.

A copy must not trust wall clocks either. So backups and exports of dropped writes carry the rest of the lifetime on the shard's clock, and a restore is late
by the age of its backup.

JSON Lines first had only `expires_at`, so that two exports of one snapshot were equal, and `import` trusted the slower of two wall clocks. That missed a third clock:
if the leader of the original put was slow, `expires_at` is in the past, and an import with correct clocks removed the key at once.

| Fix | Why not, or why |
|---|---|
| Store the original ttl in each value, and export that | Exports stay equal, but it costs up to 6 bytes a key, and every copy starts the whole lifetime again |
| **Return the remaining lifetime with each item, and refuse `expires_at` without a `ttl`** | Chosen. The command's decoder refuses it too, so no path can store a deadline from a wall clock alone. Two exports of one snapshot may now differ in `ttl` |

## The entry

The starting design had an entry with only a time, from which each replica derives the keys. The entry lists up to 256 keys instead, at about 40 bytes each
against 1,400 for a record's two writes:

- The index is then no part of the replicated state. Images do not carry it, and an outdated or damaged one cannot make replicas diverge.
- Only the leader scans it.
- A salvage replays the log over a partial state. With a time alone, one such entry would make every key of the shard unknown.

`dr reconcile` exports no dropped expiration, because the promoted shard repeats it. An expiry adds a tombstone to the generation that wrote the value, not to the
current one. Otherwise a dropped renewal would conflict with the expiry of the value that it renewed.

A restore and a revert write on the condition of the version that they listed, and an expiry in between would look like a client's delete. They pause removal with a lease.

Old Go clients reject trailing fields, and old servers an unknown hello. A new client sets the highest bit of its tags, which old servers return unchanged.

## Cost

Shares of the storage nodes' CPU at the peak of `payment-expiry --ttl 6s`, with 4 nodes and 256 shards, from one profile each on a busy machine. That ttl
was too short: many records expired before their update, so there were more removals for each write than in the built-in workload.

| | First version | With both changes |
|---|---|---|
| Applying expirations. Keys are sorted, and share the reads of their blocks | 14.4% | 8.9% |
| Listing due keys. A scan sorts only its own kind in the write buffer | 5.1% | 3.2% |
| Copying a command to stamp it | | 0.7% |

The guess that removal would be nearly free was wrong. Each replica looks up each expired key, because the undo record for snapshots needs the old record, and then
writes that, a tombstone and a deletion in the index. Dropping keys only in merges would avoid all four, but snapshots and incremental backups would then see no delete.

## Records of the time

A new leader counts the time since it applied the shard's last removal, write with a `ttl` or record of the time. If its node has restarted since, it loses the time from that entry
until the start. An idle shard with a future expiry therefore appends a record of about 20 bytes at a quarter of the time to its next expiry, from 5 s to 5 minutes.
So that a revert can count that time, it continues for up to `history_retention` after its last key with a `ttl` is deleted or replaced, or after a restart, at a quarter of the time
since then and within the same bounds. A shard that never had a `ttl` does no work.
