# Simultaneous restores of two copies repeated versions

Found by a model-run independent test of backups.

## Symptom

Two copies of a backup were restored into two clusters in the same second. A condition with a version of one cluster then held in the other.

## Cause

Without a shared record, the first term depended only on the backup and the time in seconds.

## Fix

The term also gains the target's random cluster ID, without its constant lowest bit, modulo 100. Two such restores start at the same term with a probability of 1 in 100, instead of always.

No rule can exclude it: the two commands share nothing, and 2^64 cluster IDs do not fit into disjoint ranges below 2^53. A wider spread would make it rarer, but would give up
that a restore has higher versions than one that is 100 s older. Terms cannot grow faster than one a second either, or restores within 12 days could overlap after a forced recovery.
So 100 offsets are the maximum, and the test requires all of them together with that order. Clusters that start a few terms apart can still reach each other's versions after as many elections.
`--known-version` remains the way to be certain, and the manual requires it for these restores.

## The same mistake elsewhere

Restores from one directory are separated by its record.

## Test

`TestSimultaneousRestoresStartAtDifferentTerms` in internal/ops/backup. `TestLimitSimultaneousRestoresShareVersions` shows what remains.

## Cost

Restores that are less than 100 s apart have no order. The first modulus was [too large](later-restore-has-lower-versions.md).
