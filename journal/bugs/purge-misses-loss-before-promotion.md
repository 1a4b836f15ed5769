# A purge missed a recovery from before a promotion

Found by a model-run independent test of the fixes to recovery and backup.

## Symptom

All secondary controllers were down during a `dr recover`, and the primary controllers then lost their disks. After the promotion and the rejoin, `node purge` deleted the only copies of 21 acknowledged writes.

## Cause

The purge took the audit log as complete. A promoted site has only the events that its own or a rejoining controller received.

## Fix

The promotion's event lists the current stores, as the surviving storage nodes knew them. Any other store of the fenced generation needs a confirmation.

## The same mistake elsewhere

A trimmed audit log and a store of an older generation were already refused.

## Test

`TestPurgeKeepsStoreThatWasReplacedBeforePromotion` and `TestPurgeKeepsStoreFromBeforeVersion3Promotion` in internal/ops/quarantine, and `TestPromotionEventListsCurrentStores` in test/sim.

## Cost

A store that was replaced harmlessly before a promotion needs the confirmation too. A promotion under a controller binary of cluster version 3 lists no stores, so every store from before it does.
