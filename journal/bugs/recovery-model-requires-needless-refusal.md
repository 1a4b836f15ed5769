# The model of the random recoveries required a needless refusal

**Found by** `TestRandomRecoveries`, seed 92139.

**How it showed.** The revert of one account succeeded with 0 keys, and the model required a refusal to split a transaction.

**Cause.** The model was wrong. The ledger's only transfer was between two other accounts. The revert reads only the shard of its prefix, which had had no multi-tag transaction, so it could split none.

**Fix.** The step reverts an account that a transfer has written, and still requires the refusal. The manual now names the affected shards instead of the cluster.
