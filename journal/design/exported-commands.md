# Exports keep the command and its outcome apart

This analysis is model-labelled.

## Problem

An export has two readers. `apply` installs the outcome of a transaction, and `resolve --apply` executes its command again. Both were given a guess:

- The history rebuilt a command without an addition from its keys and values. A key and a version do not identify a write, and the rebuilt unit was no command.
- An addition had the expiry of its sum, whether it had set or inherited that. A resolution had none.
- An entry without an effect was a rejection, also if it was a replay.

## The history

| Option | Judgment |
|---|---|
| Delete the intermediate value when its own command deletes the key | It repairs one shape, and the unit stays no command |
| Record every command | Every put copies its key and request ID, and a hot key keeps every value |
| Record every command with several operations | A conditional put, the usual way to store a payment, pays for a record |
| **Record those, except for one write with a condition on its own key** | Chosen. Two bits in the list of changes give the kind of that condition, so the key still describes the command |

A record keeps the value of a put that its command overwrites. Commands of one write that share a key and an epoch stay one unit, because their earlier values are not stored.

Replicas start to record when each learns of cluster version 6, so their histories can differ in that epoch. The history is not replicated state. A replica that lacks a value which a step of a removal names fails with `ErrCorrupt`, and continues from an image.

## Expiries

`SetStoredExpiries` completes the writes of a command or a resolution, from the log and for the history. It gives each addition an `ExpiryOrigin`.

A version in the export's header would not reach the work list, a stored removal, or an entry that is exported again. So the origin belongs to the write, and its zero value means an earlier release. Reusing `HadTTL` would have left that case undistinguished.

## Data of earlier releases

| Ambiguity | Result |
|---|---|
| A history lists a key twice in one command, and a later transaction of the epoch has replaced it | The conflict `value_unknown` |
| An addition with an expiry | `apply` is unaffected. `--apply` fails with `value_unknown`, unless the counter has the same expiry |
| A dropped resolution without an expiry meets a value with a `ttl` | The conflict `value_unknown` |
| An effect record without a write | It counts as a rejection, which gives a conflict |

An export that version 5 has written from a history has only the revived put. To suspect every put that another transaction follows within its epoch would block most new accounts and their transfers, so such a file is applied as written.

## Cost

`BenchmarkApply` with `-benchtime=600000x`, three alternating runs on a busy machine, in µs of CPU for each command and replica:

| Workload | dc4230ee | With the records |
|---|---|---|
| `reference` | 5.6, 5.8, 5.8 | 6.1, 5.8, 6.5 |
| `insert-if-absent` | 5.5, 5.5, 5.4 | 5.3, 5.5, 5.7 |
| `insert-pair`, two puts | 8.3, 8.1, 8.7 | 10.3, 10.3, 10.9 |

The record of two puts also takes 117 bytes on disk while the history lasts. A transaction with an addition already paid both. The others have since got a [compact record](plain-command-records.md).

## Tests

`test/sim/transactions/reconcile_commands_test.go` draws arbitrary commands on eight keys. It compares the keys with the old site's, resolutions with a model of the commands, and the exports from the history with those from the log.
