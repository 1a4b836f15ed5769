# A rerun of `dr reconcile apply` named another key

**Found by** a model-run independent test of recovery.

**How it showed.** The first run named the key that a client had changed, and the rerun named the transaction's first key.

**Cause.** The shard stored the same conflict under each key of the transaction, and a rerun returned the first one.

**Fix.** The shard also stores the result of each command with a conflict, and a rerun returns that. The dry run of a large transaction now uses the position of each part, so it finds those records.

**Elsewhere.** A transaction with only request IDs left no record, so a rerun counted it as passed. The new record covers it.

**Test.** `TestRerunNamesSameConflictingKey`.

**Cost.** One more record for each conflict, from cluster version 4 on.
