# `apply` repeated or overwrote diverged entries

- **Found by** a model-run independent test.
- **Symptom.** After a cold start without the link, `apply` booked transfers twice and replaced an acknowledged addition by an exported sum. `resolve --apply` added payments that the counter had.
- **Cause.** A success up to `LastDiverged` did not count as an execution. No addition commuted in such a shard, and a returned part renumbered a diverged key, which hid its writer.
- **Fix.** A diverged success makes the request present. A diverged entry counts like the command of a client: additions commute with it, every other write conflicts, and its key is never renumbered. An unconditional put must conflict too, because it would replace a write whose retry is then skipped.
- **Elsewhere.** The crashes of sim/recovery then found four faults in that fix. An addition replaced a diverged counter with a `ttl`, and is now a conflict. A dry run took an addition for a replacement of its key.
  An addition was `key_diverged` because the conflict of an earlier one had left its counter absent, or because the retry of that had created it.
- **Test.** sim/transactions: `TestDivergedAdditionIsBookedOnce`, `TestTransferOfRetainedEntriesIsPresent`. sim/reconcile: `TestDryRunListsPutOfDivergedKey`, `TestDroppedAdditionKeepsUncommittedCounterWithTTL`, `TestDryRunPredictsAdditionsInDivergedShard`, `TestAdditionFollowsRetryThatCreatedItsCounter`.
- **Cost.** After such a cold start, an unconditional put of a diverged key is now `key_diverged`.
