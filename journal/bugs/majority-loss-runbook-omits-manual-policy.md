# The recovery of a lost majority omitted the manual policy

**Found by** an independent test of the core (model-labelled).

**How it showed.** Under `async_policy = "manual"`, 8 of 24 shards stayed unavailable after `dr recover`, until `dr force-async`. After `dr import`, a simulation showed the same, and
the status asked for another `dr import`.

**Cause.** A forced shard with voters in one site commits only in async, which that policy leaves to an operator. Neither the commands nor the runbook said so. An import counts as
unfinished until its shard commits, and that message replaced the one about the blocked switch.

**Fix.** The summary of both commands names `dr force-async`, and the runbook has the step. While a switch to async is blocked, `waiting_for` names that switch.

**Why the shard waits.** In sync, an entry commits only on a voter in each site (I2). That includes the change of configuration that would add such a voter. The policy promises
that no async state starts by itself, and a promotion's proof relies on that. A shard that has lost both secondary replicas waits in the same way.

**Rejected.** A draft let the leader add and promote a primary voter once a majority held the previous configuration, without its commit. That weakens Raft's rule of one uncommitted
configuration at a time, only to save one command. It also did not cover an import, which lacks a secondary voter: a promotion must know of those.

**Test.** `TestRecoveryUnderManualPolicyNamesForceAsync` follows the advice, and requires the return to sync and a proven verdict.

**Cost.** While async is blocked, the status does not name a failed import.
