# Snapshot times when clocks differ

## Problem

Epochs need no clock, but `--as-of` does. `TestChainsStayPrefixesWithClockSkew` builds the server with `-overlay`, which offsets `time.Now` by -5 to 5 s
for each process. Every snapshot was consistent, but the selection by time had two faults.

- The coordinator failed, and its successor's clock was 8 s behind. The time of the snapshot with epoch 12 then selected epoch 69. Two reads with one
  `--as-of` could differ, and a revert could select a state after the mistake.
- A replica with a slow clock refused the time of an existing snapshot as being in the future.

## Options

| Option | Judgment |
|---|---|
| Select the first snapshot that matches, not the last | One time that is far ahead hides all later snapshots |
| Always exceed the previous time | One clock that is years ahead determines all later times |
| Exceed it unless the clock is more than a minute behind | Chosen. Times advance by 1 ms until the clock catches up |
| Each replica compares a future time with its newest snapshot too | Tried. It failed in async, where the secondary site's catalog is stale |
| Only the coordinator refuses a future time | Chosen. The other replicas make the client try the next one |

## Measurement

With `-shards 20000 -rate 3000` on 8 nodes, the test passed in 586 s: 9 backups and 14 restores, in sync, with a node down, in async and in sync-recover.
The consistent promotion returned 18,718 keys in 10,709 shards to the snapshot.
