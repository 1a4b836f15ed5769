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

The backup of another cluster still needs the raise. If the target holds keys, each shard raises its term in steps of half a promotion's skip, and starts a step only when the previous
term has committed in sync. A promotion then drops at most one step. Outside sync the restore is refused, unless the shard has no replica in the other site. The raise is a phase of its
own, so that refusal precedes every change of a key or a request ID.

The first attempt raised the term at once if the leader was in sync. A simulation that cut the link at that moment still lowered the versions.

## The same mistake elsewhere

A revert and an import raise no term. The terms that a reboot skips are far below a forced recovery's skip.

## Test

`TestVersionsIncreaseAfterDroppedRestoreInPlace` and `TestRestoreRaisesVersionsOfUsedClusterOnlyInBothSites` in test/e2e/snapshots.
`TestRestorePassesPromotionsOfRecordedRestoreWithoutTarget` in internal/ops/backup. `TestVersionsIncreaseAfterLinkCutDuringRaise` in test/sim.

## Cost

A restore of another cluster's backup into a cluster with keys takes at least nine elections in each shard instead of one, and outside sync it needs `--allow-async`.
One such restore of 2,000 keys into 20,000 shards on four nodes took 191 s, on a shared machine. Earlier binaries refuse the new `restores` file.
