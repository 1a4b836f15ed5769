# A transient read error counted as permanent damage

**Found by** a model-run independent test of power loss and disk faults. The cases of the conversion and of the history came from a model-labelled review.

**Symptom.** The devices of a promoted site failed reads with `EIO` for one second. `salvage` then deleted 220 intact keys, or a shard stayed stopped until a
restart, or a starting node quarantined its intact store and took the majority with it.

**Cause.** One failed read was recorded as a fact about the stored bytes, and nothing read them again.

**Fix.** `disk.ErrReadFailed` tells such a failure from a wrong checksum, and each decision to drop data follows a new read.

| Place | Now |
|---|---|
| Unreadable blocks | Read again every 2 s, by each survey of a salvage, by a local repair, and before a discard. A recovered block cancels a staged salvage with a loss |
| A replica that stopped at an entry | The local repair reads it again and resumes. A failed step of a request ID filter is repeated, or the resumed entry would apply twice |
| Startup | `disk.ReadRetrier` reopens the store. It quarantines after six failures in 15 s, and counts none while most files of the device fail |
| An unreadable sector of the log | The same rule. Before, that node exited at every start and was never rebuilt |
| Conversion | The same retrier repeats the scan of the unreadable ranges |
| An overwrite | Reads the replaced records before its first change, and waits instead of dropping the shard's history |

**The same mistake elsewhere.** Every use of `ErrCorrupt` was read. `TrimArchive` dropped the whole archive after one failed read, and so did the automatic
discard of an unreadable archive block. Both now wait. An unreadable filter or copy of an index only causes a rewrite. The offline commands decide nothing
without a confirmation.

The new task changed the schedule of `TestSalvageTakesOnlyUnchangedKeysFromLaggingReplica`, which then showed a needless loss that 2 of 100 seeds had before:
a salvage ignored the history of a replica that lacked only a leader's empty entry. It now uses it.

**Tests.** sim: `TestTransientReadErrorLosesNothing`. kv: `TestRequestIDSurvivesTransientReadError`, `TestHistorySurvivesTransientReadError`,
`TestArchiveSurvivesTransientReadError`. legacy: `TestTransientReadErrorDropsNoRecord`. daemon: `TestOnlyLastingReadFailureQuarantinesStore`.

**Cost.** A store with an unreadable sector is quarantined 15 s later. A put over a key in an unreadable sector stops that replica until its repair, as a
conditional put always did. Each write looks up its key once more in the batch's cache. No format changes.
