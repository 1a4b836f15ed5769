# A restore let versions fall

Found by a model-run independent test of backups.

## Symptom

A prefix was restored in place during an outage of the link, and a promotion dropped that. An unrelated key then got a lower version, and `dr reconcile apply` refused
the acknowledged writes of every shard. After a restore in place and one promotion, a new cluster from the same backup also had lower versions than its source.

## Cause

Every restore raised the terms of all shards by four generations' versions. A promotion skips only one generation, and a backup assumes that its cluster skips only by promotions.

## Fix

A cluster's own versions already increase, so a restore of its own backup raises nothing. That also ends the exhaustion of the versions after about 50 restores in place.
The file `restores` now names each target. An entry without one may be a restore in place by an earlier release, so the next restore skips four generations beyond it.

The backup of another cluster still needs the raise. If the target holds keys, a leader performs it only in sync, or if the shard has no replica in the other site. The raise is a
phase of its own, so that refusal precedes every change of a key or a request ID.

The link can still fail between that check and the commit of the raised term; see the README's known issues. Closing that needs the secondary site to store the term before
the election, where the promotion reads it. A larger skip in each promotion cannot do it, because the raise has no bound.

## The same mistake elsewhere

A revert and an import raise no term. The terms that a reboot skips are far below a forced recovery's skip.

## Test

`TestVersionsIncreaseAfterDroppedRestoreInPlace` and `TestRestoreRaisesVersionsOfUsedClusterOnlyInBothSites` in test/e2e/snapshots.
`TestRestorePassesPromotionsOfRecordedRestoreWithoutTarget` in internal/ops/backup.

## Cost

One more entry in each shard. Outside sync, a restore of another cluster's backup into a cluster with keys needs `--allow-async`. Earlier binaries refuse the new `restores` file.
