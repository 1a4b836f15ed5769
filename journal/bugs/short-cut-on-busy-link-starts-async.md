# A cut of 3 s on a busy link started async

**Found by** a model-run independent test of the byte window. The previous release has it too.

**Symptom.** Writes used half of the link or more. After a cut of 3 s they stalled for 5.5 s, and async started.

| Cause | Fix |
|---|---|
| The backlog crossed twice. A leader's first probe had all entries since it had detected the cut, and was rejected for lack of the earlier ones. On a full link, 34 writes completed in the two seconds after the heal | A probe above 4 KiB is sent empty, unless its previous entry is known to match or a rejection has named it |
| The controller allowed 1.5 s beyond the last lease, but the backlog of a busy link needs about as long as the cut | Each decrease of the blocked shards restarts that time, up to two thirds of what `async_after` leaves of `max_write_stall` |
| The allowed silence of a peer followed the largest write. A backlog of small ones leaves in frames of 256 KiB, so shards on a thin link counted as blocked again and again | It follows the largest recent frame to that peer |

**Tests.** sim: `TestShortCutOnBusyLinkStaysInSync`, `TestBacklogOfShortCutCrossesLinkOnce`; mode: `TestDrainLastsWhileBlockedShardsDecrease`.

**Real processes.** Six nodes and one cut of 3 s, at load averages of 54 to 100. Each figure is the longest stall of one run.

| Link, its use, value size | Before | First two fixes | All three |
|---|---|---|---|
| 100 Mbit/s, 60%, 100 KB | Async, 5.3 s | Sync, 5.7 s | |
| 100 Mbit/s, 80%, 4 KB | Async, 5.4 and 5.6 s; about 400 refusals | Sync, 5.6 s | |
| 100 Mbit/s, 95%, 100 KB | | | Sync, 6.5 s |
| 20 Mbit/s, 60%, 700 bytes | | | Sync, 5.8 s |
| 20 Mbit/s, 90%, 4 KB | | Async, 7.8 s; 368 refusals | Sync, 7.5 s; 383 refusals |

**Cost.** After a short cut, writes can stall for 8 s instead of 5.5 s before async starts. A large backlog needs one more round trip.
Under a load that fills frames, a link that passes heartbeats but no data is recognized up to 2.5 s later.

**Elsewhere.** Retries of a large probe were already empty. Outside the two-site rule a returning member pulls its backlog.
