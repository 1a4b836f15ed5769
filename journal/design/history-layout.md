# The layout of history

A read at a snapshot needs replaced values for an hour, and an incremental backup needs the keys that changed. The write path must not pay for either.

## On the store alone

`go test ./internal/storage/kv -run '^$' -bench Apply -benchtime 500000x`: 1,333 shards, 700 bytes a value, a 34 MiB cache, an epoch every 4,000 writes.
CPU µs per put including flushes and compactions, as the median of three runs. The variants ran at the same time on a shared machine. No variant expires
anything in that time. The engine did not yet have its resident filters, which make the lookup of an absent key cheaper.

| Variant | Ascending new keys | Random new keys | Reference mix | Uniform overwrites |
|---|---|---|---|---|
| No history | 10.6 | 10.1 | 10.1 | 10.4 |
| Versioned keys, write side only | 12.1 | 12.3 | 11.7 | 11.9 |
| Undo records | 21.5 | 21.6 | 21.5 | 38.6 |
| Undo records and key gaps | 12.2 | 23.0 | 17.9 | 38.8 |
| The same, with a change record for each command | 13.8 | 26.1 | 20.9 | 43.5 |

Bytes written per put in the reference mix: 818 without history, 865 with versioned keys, 986 with undo records.

**Versioned keys win on the write side.** That prototype only appended the epoch to the key and kept the change list, so it is a lower bound, and was not
committed. A whole implementation turns every get and condition into a seek, which the write buffer's hash index cannot answer. It needs a lookup for each
changed key at expiry, because Pebble has no compaction filter; it makes scans step over 3,600 versions of a hot key; and it needs a second key range for the
data of the first release. Undo records leave the current state, its reads and old data as they are, a conditional write has read the old value anyway, and
expiry is blind deletes. That is why they were chosen. Unconditional overwrites pay for it with a read and a second copy.

The change list stays in the shard's record until it has 256 bytes, because each batch writes that record anyway. That saves 1.6 to 4.7 µs a put.

## Key gaps were a mistake

Each shard remembered up to three intervals without keys, so that an ascending sequence needed no lookup, and learned a new one with a scan. The table shows
the gain with one sequence. On 60 machines, learning took 17% of a primary node's CPU: a scan first moves the write buffer into Pebble, on the
apply worker, before the acknowledgment. The lookups took another 18% there, before the resident filters. Gaps were removed.

With resident filters and without gaps, the same benchmark gives 17.3 µs for ascending new keys against 11.6 without history, and 20.9 against 11.5 for the
reference mix. One ascending sequence is therefore slower than it was with gaps.

## On a cluster

Eight nodes, 2,667 shards and 8,000 writes/s of the reference mix, with resident filters and key gaps, against the same binary without rounds. The machine had a
load average of 40 to 80 on 32 cores, so latency and throughput varied by more than any effect. Server CPU per write in three alternating pairs:

| | Without rounds | With |
|---|---|---|
| Reference mix | 277, 317, 315 µs | 232, 385, 379 µs |
| Peak: 4 nodes, 20,000 shards | 58, 61, 62 µs | 66, 66, 72 µs |

A profile of the reference mix put 4% of the CPU in reading and recording replaced values. The target of 10% is not shown to be met. The next step is to read
replaced values when the write buffer moves its sorted changes, with one iterator and after the acknowledgment.

That step was examined and not built. The layout stayed, and [write-buffer.md](write-buffer.md) has what replaced it.

## One command can replace 10 GiB

A transaction may delete 10,000 keys of 1 MiB, and its batch held a copy of each value. With 4,200 such keys, the store alone reached 15.8 GiB and then failed the
assertion that a change list has at most 4 GiB. The entry is committed by then, so every replica would fail again at each restart.

| Option | Judgment |
|---|---|
| Refuse the command | It needs a new status in every interface, and a read of all values before the first write. dd09ec1 accepts such a command |
| Expire the shard's history | Simple, but a mass deletion is when the history is needed |
| **Commit the undo records ahead of the batch, once that has 8 MiB** | Chosen. Such a record equals the current value, so a scan only has to drop the duplicate |

The same test then peaked at 1.4 GiB, and the command took 7.6 s. On four nodes, a deletion of 600 MiB took 0.9 s and raised the largest resident size from 440 to
638 MiB. Each figure is one run on a shared machine. With every undo record committed ahead, 150 seeds each of the random faults and promotions passed.

Two cases remain:

- No change lists such a record before its command commits. Applying the command again overwrites or deletes it. If a promotion or a forced recovery drops the command
  instead, the record stays on the disk. The store's model test, which drops entries at a crash, finds that with a limit of zero, and nothing else.
- The undo of a consistent promotion holds all restored values of one shard in one batch, so it has the same limit of 4 GiB.
