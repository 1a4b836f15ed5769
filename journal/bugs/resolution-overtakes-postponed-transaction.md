# A resolution overtakes a postponed transaction

- **Found by** a model-labelled test of the operator's tools, on real processes. It became reachable when [`apply` began to pass an unavailable shard](apply-waits-for-unavailable-shard.md).
- **Trigger.** A dropped transaction has a key in an unavailable shard, and a later write uses its key in a serving shard. The operator resolves that write with `--apply` before the transaction has returned.
- **Symptom.** The transaction was then `key_changed`, and its resolution came last: a put of 100 and a put of 5000 ended as 100. 7 of 9 pairs of writes ended wrong.
- **Cause.** A postponed transaction is in no work list, so neither `list` nor `resolve` knew of it. Only the manual said to wait.
- **Fix.** After a promotion that left a shard unavailable, `resolve --apply` refuses before any change while a shard has not resumed, an export is unapplied, or the status counts a postponed transaction. `dr accept-loss` ends the refusal.
- **First attempt.** The refusal did not end after an incomplete second export, because the status followed the largest one, and the first has all keys of the unavailable shard.
  An incomplete export now ranks below one of a later revision.
- **Rejected.** To refuse only until the shards have resumed leaves the same overtaking until the second `apply`. To refuse only the dependent conflicts needs a record of the postponed keys in the state machines.
- **Left.** The rule also delays unrelated conflicts. Only the last promotion is checked for unavailable shards.
- **Test.** `TestResolutionWaitsForPostponedTransaction`, `TestResolutionFollowsAcceptedLossOfPostponedTransaction`, `TestExportAfterResumptionSupersedesLargerOne`.
- **Cost.** One status request for each `resolve --apply` after such a promotion.
