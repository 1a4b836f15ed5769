# The runbook for a lost majority omitted the manual policy

**Found by** an independent test of the core (model-labelled).

**How it showed.** Under `async_policy = "manual"`, 8 of 24 shards stayed unavailable after `dr recover`, until `dr force-async`.

**Cause.** A forced shard with voters in one site commits only in async, which that policy leaves to an operator. The runbook did not say so.

**Fix.** The runbook has the step. The behavior is unchanged, because a promotion's proof relies on no async state starting by itself. No test was added.
