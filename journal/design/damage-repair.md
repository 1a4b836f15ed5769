# Damage in a node's files

## Problem

Any checksum error moved the whole store aside. One flipped bit on each primary partner, in different values, took the majority of every shard that
they shared. Nothing read cold data, so damage was most likely found during a rebuild, when the other copy was already gone.

## What a damaged replica does

| Option | Judgment |
|---|---|
| Remove the replica and add a new one | Needs a configuration change, which the two-voter majority of async cannot commit without it. Loses entries that only it holds |
| Keep it, but never let it lead | Deadlocks when it has the longest log and the third voter is cut off |
| **Keep it as a full Raft member, rank it as degraded, and replace only its applied state** | Chosen. The membership planner already moves leadership and votes away from degraded members |

A follower stops applying while it pulls, so that any source's snapshot is new enough. Raft counts entries as applied when they are queued. When the
store refuses one, they are put back, and a running checkpoint is corrected; otherwise it would release log batches that the state never got.

## Pebble 2.1.7

- Corruption in a blob file panics in `reportCorruption` when the file is opened or rewritten. A file wrapper now verifies each block first, and returns
  an error that Pebble does not take for corruption. That replaced the reading of crash reports.
- **Wrong guess:** that this made rewrites safe. A cluster with four garbled sectors and half its keys deleted crashed with `Release called on a
  BufferPool with in-use buffers`: every read error during a rewrite panics. The input is now verified when the output is created. A damaged file is never
  rewritten; its live values are written again and a compaction drops it.
- A blob file that is missing at open panics too, so it is checked for, and still costs the store.
- `Get` returns an empty value and no error for an unreadable blob. Only its closer has the error.
- A range deletion does not help with a bad table block, because compactions still read it. `Excise` does, but it also removes readable keys, staged
  snapshots and the keys of open snapshots. Staging under another key prefix fails when the block spans both. So shards are copied once as proof, the range
  is excised, and they are copied again. Shard records in the range are ingested from memory in the same step.

## Scrub

A scan by key would be served from the block cache, and reads blob files at random. The scrub reads files instead, and only a finding starts a scan of the
keys. With 512 random bytes in a blob file and a table of both running partners (100 MB, 64 shards), 10 and 14 repairs ended within 15 s, without any read
by a client. Damage near the end of a table made a third node repair all 64 shards twice, within 30 s. All 4,000 keys were readable afterwards.

## Damage that no key depends on

Seeds 8015756 and 8001852 ended with a leader whose keys were all readable, and whose history was not. A snapshot includes the history, so the two intact
replicas behind the trimmed log could not be filled, and the shard stayed out of sync until an operator confirmed an empty loss. With the roles
exchanged, that salvage would have deleted a key which the follower could read.

| Option | Judgment |
|---|---|
| The leader confirms an empty salvage by itself | No help for a follower. It needs every member, and makes all of them copy the shard |
| A snapshot omits unreadable history | Its header has the history's bounds, and is sent before the damage is met. The source stays damaged |
| **The replica drops its own history or archive** | Chosen. Neither is replicated state, so it needs no log entry, and the replica is then an ordinary source |

It waits 15 s for a copy, which would keep the history. It does not run while an undo is in the log.

## Log and manifests

No peer can supply a node's votes, and a second log would double the writes. CRC-32C locates a single flipped bit, so that is corrected on reading, with no
format change. Random damage passes as one bit with probability 4096/2^32 in a sector, and must then still have the right sequence. Tables are not corrected
this way, because a peer's copy involves no guess.

## Open

- If the only copy of a shard has one unreadable value, no snapshot can be taken, so no second voter can be filled. The simulation reached this by
  destroying the primary site while the learner was empty, which `salvage.md` has since solved.
- A copy replaces the archive too. In seed 6009392 that removed the last copy of an entry that two intact replicas lacked, before further damage.
- An unreadable index or filter costs two copies of every shard in the table's range, and their entries wait in memory during the second.
