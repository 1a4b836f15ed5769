# An earlier restore record made versions repeat

Found by a model-run independent test of the fixes to restore and revert.

## Symptom

A binary of cluster version 3 had restored a backup once. Two copies of it then always restored with the same versions, at any time.

## Cause

The first term was the maximum of the usual one and a bound from the record. That bound had no offset by time or by target.

## Fix

The recorded term now counts as a known version, and the offset is added afterwards.

## The same mistake elsewhere

The check whether a target's versions are high enough outside sync ignored that bound. A recorded restore into the source cluster, as with `--known-version`, set none. Both now use it.

## Test

`TestCopiesOfRecordWithoutTargetGetDifferentTerms` and `TestRestorePassesPromotionsOfRecordedRestoreWithoutTarget` in internal/ops/backup.

## Cost

None.
