# A revert restarted a ttl after a leader change

Found by a model-run independent test of the fixes to restore and revert.

## Symptom

A key with a `ttl` of 40 s was deleted. After 45 s the primary nodes restarted in turn, or one stopped and another key got a `ttl`. The reverted key then lasted 40 s more.

## Cause

A shard without a deadline appended no stamp, so only the memory of its nodes had the time since the delete.

## Fix

The leader keeps stamping until the highest deadline that it has indexed, for at most `history_retention` after its index became empty. The interval is a quarter of the time since
then, from 5 s to 5 minutes, and a restart loses at most one interval. A restarted node does not know the highest deadline, and stamps for the whole period.

## The same mistake elsewhere

`restore`, `import` and `dr reconcile apply` promise only a lower bound of the lifetime.

## Test

`TestExpiryClockOfReplacedValueSurvivesRestart` in test/sim.

## Cost

By calculation, up to about 30 entries of 20 bytes within an hour, in a shard that had a `ttl` and has none now, after a restart or an early delete. No format changes.
