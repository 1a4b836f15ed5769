# A resolved addition expires with an earlier value

- **Found by** `TestRandomInterleavingsBesideRevertsResolveInTheirOrder`, with a short `ttl`.
- **Symptom.** The old site put 7 with a `ttl`, expired the key, and recreated it with an addition of 10. Both became conflicts. `resolve --apply` reports both as `applied`,
  and the key is 17 and then absent, instead of 10. The simulator shows that for a multi-tag and a single-tag addition, in one call and in two consecutive calls.
  With a wait for the expiry between two calls, the key stays 10 (run with the multi-tag addition).
- **Cause.** No export has an expiry, so the resolution of the put stores the value again, for its exported `ttl`. A resolved addition adds to the current value and keeps its expiry.
  `apply` detects this from the addition's `HadTTL` (`checkExpiredCounters`, `readCounter`), because it knows that no client has changed the key. A resolution omits that check:
  the current value may be a client's, whose amount and expiry it must keep. A resolved put has a new version, like a client's, so the shard cannot distinguish the two.
- **Fix.** The shard leaves the conflict open as `counter_expiring` if the addition built on no value with a `ttl`, and the current value's `expires_at` precedes the entry's time. That needs no record and no read.
  The shard does not delete the value, because a wrong clock would then expire a client's key early. Such a clock can only miss the case, or refuse until the key has expired.
- **Test.** `TestResolvedAdditionWaitsForExpiryOfEarlierValue`.
- **Cost.** A second `resolve`, after the key has expired or been deleted.

## Rejected prototypes

| Change | Result in the simulator | Reason for the rejection |
|---|---|---|
| The resolver tracks the keys to which its call has given a `ttl`, and inserts a delete before an addition that read none | One call leaves 10, for both kinds of addition. Two calls still lose the addition | A resolution has no conditions, so the delete would erase a client's put between the two transactions (inferred, not run) |
| The shard refuses an addition that read no `ttl` if the current value has one | All four cases leave the addition open | It also refuses a counter whose `ttl` is valid, against the documented rule that the addition keeps the current expiry. `TestResolvedRemovalKeepsNewAdditions/ttl` and `TestDroppedResolutionOfEarlierExportKeepsTTLOfCounter` fail |

## Not tried

- The shard records which dropped write gave a key its expiry, and removes that value before a later addition that read no `ttl`. That needs a new record and a cluster version gate,
  in the commands and in the intents. It also needs the original order of the two writes, because an operator may resolve a later put first, and the work list has one version for all shards of a multi-tag transaction.
