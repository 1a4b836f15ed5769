# An operator could not list the shards of a node without buffer memory

**Found by** a model-run independent test.

**How it showed.** `twinkv shard list` was refused while other callers had all buffer memory.

**Cause.** `ListShards` reserved its memory itself, without the overdraft of the operator.

**Fix.** The context of an operator's call has that overdraft of 16 MiB. It covers a list with the members of 13,000 shards.

**Test.** `TestOnlyOperatorCallReservesBeyondFullMemory`.
