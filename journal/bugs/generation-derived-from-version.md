# A generation was derived from the bits of a version

Found by a model-run independent test of key expiry and of backups.

## Symptom

In a cluster that was once restored, `dr reconcile apply` put an old value over a later write that had expired, and a rejoin sent all data across the link.

## Cause

A version adds the recovery number, shifted by 40 bits, to a million times the term. A restore raises the term far into those bits. Three places read them as the recovery number.

## Fix

`Version.GetRecoveryNumber` is deleted.

| Place | Now |
|---|---|
| The generation of an expired value's tombstone | The version is compared with the first version of each recovery that the shard's configuration records |
| The records that a rejoin sends without comparing them | Only the epoch selects them |
| A salvage's test of whether one replica descends from another | No recorded recovery may have dropped the entry, and the two versions must be closer than a recovery's skip |

A promotion below cluster version 4 has no record, and its replicas must agree with earlier binaries, so its tombstones keep the old rule ([consequence](apply-overwrites-expired-write-after-version-3.md)).

## The same mistake elsewhere

All other uses of a recovery number take it from a term.

## Test

`TestExpiredWriteIsConflictInRestoredCluster` in test/sim. `TestDeltaOfRestoredShardOmitsUnchangedRecords` and `TestRestoredShardDoesNotDescendFromDroppedEntry` in internal/storage/kv.

## Cost

A rejoin finds the writes of the promotion's own epoch through its sketch, which can take one more round trip.
