# One behavior for each command

**Problem.** Each fix that needed a new format was gated by the cluster version, so its bug stayed below the gate: 16 of 67 known issues.
The binary ran at versions 2, 3 and 4, and each recovery command had a form for each.

**Options.** Only the last was built; the others were rejected by argument.

| Option | Consequence |
|---|---|
| Keep every version running | The 16 issues stay, and each new mechanism needs its predecessor beside it |
| A full stop for every upgrade | No mixed cluster at all, but an outage for each release |
| Run at 4 and 5, and finalize only with every process | A dead node or site during the upgrade would block the commands that recover from it |
| Run at 4 and 5, recover only at 5, and let one site finalize | Chosen |

**What one-site finalization needs.**

- Before, every process had the new binary at the finalization, so the version in a frame could lag. Now a node that has not heard of it could store a new entry in an old batch,
  or forward it to an earlier binary. A node therefore adopts the version of any frame of its cluster and generation.
- Every new promotion plan has version 5, and a node raises its log's version when it accepts one.
- A process on data of versions 1 to 3 cannot simply send version 5: an earlier binary stops at such a frame, so one mistaken restart would stop the whole cluster.
  It keeps the stored version, serves nothing, and the controller leader finalizes first.
- The fence stays available to the new command on nodes of version 4, because it must precede their restart: a disk that was current at the fence stays so.

**Earlier clients** are recognized by a tag bit that every client of version 4 sets. They get `invalid`, a code that all of them decode.

**Fixtures.** The released binaries write them; `test/e2e/upgrade/doc.go` has the command. Applying the interrupted export of version 2 again listed 24 conflicts,
because its merged transaction lacks deletes. A new export of the same disks applied without one.

**What failed.** The log writer started at the lowest version of the binary's range. Once that was 4, one upgraded node stopped a running cluster of version 3.
Only `TestEarlierClusterNeedsFullStop`, with the released binaries, showed it.
