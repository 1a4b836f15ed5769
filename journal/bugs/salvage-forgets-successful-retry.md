# A salvage forgets the successful retry of a dropped transfer

The pinned request IDs have since [fixed this bug](resolve-repeats-addition-after-salvage.md), in another way than the design below.

- **Found by** seed 8028 of `TestRandomRecoveries`.
- **Symptom.** A retry succeeded after a promotion, its request ID expired, and a key of the home shard was salvaged. `apply` listed the transfer as `possibly_rejected`, and `dr conflicts resolve --apply` executed it again.
- **Cause.** If any key is lost, `Merger.DropUnknownRecords` deletes all tombstones, including the readable `possibleRetry` records. `apply` lists a transfer whose `Retries` are incomplete, but a resolution does not check that.
  From the source, `--apply` also repeats an addition within one shard, and a conflict that got another reason first, such as `dependent`. No test shows those.

## Design of the fix

**1. Keep the records that are readable.** A `possibleRetry` record proves an event whether or not its set is complete, and `FindRetries` already reads it without the header.
`DropUnknownRecords` should delete the header of each such set, and keep its records. `recordloss` needs those ranges for each promotion count.

A prototype did so for the first promotion, if no tombstone was unknown. The directed test then had no conflict and correct balances, in its only run. Nothing else was run with it.

That is not sufficient. `PartialState.lacksTombstones` makes all tombstones unknown after a replayed command that the merge cannot evaluate, and the damage can include the record itself.
The first case should spare the `possibleRetry` records too, since such a command can only have added one.

**2. Refuse the resolution if the evidence is lost.** `findPartConflict`, and the resolution within one shard, should refuse a transaction that has an addition and a request ID,
if a client has written since the promotion and a salvage has made its `Retries` incomplete. The conflict stays open with a new outcome, as with `restored`: the operator repeats in the application what the keys lack, and discards it.
A missing header cannot be the condition, because a promotion below cluster version 5 stores none. The salvage must set a flag in `reapply.Progress`.

**Why neither is implemented.** The first step alone leaves the bug with a narrower trigger. The second changes the replicated state and the outcomes that the random recoveries predict, so it needs new sweeps.

## The exemption in the model

`resolveTransfer` discards a conflict if its reason is `possibly_rejected`, its shard was salvaged since the last promotion, and the ledger has the transfer. The second step removes that.
The first version accepted any `uncertain` conflict after a salvage of any shard, which a model-labelled review found broader than the bug. It still does not require a retry.
