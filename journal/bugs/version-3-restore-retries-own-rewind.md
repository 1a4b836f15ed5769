# Under cluster version 3, a restore took its own record for a client's retry

- **Found by** an independent model-run test of the [longer retention of request IDs](delayed-retry-outlives-request-id.md), on real processes.
- **Symptom.** With a `history_retention` below 19 minutes, `restore --overwrite` replaced the keys, and then failed with `a client repeated request ID=""`. No client ran.
- **Cause.** A shard with request IDs older than its history gets an inexact and an exact rewind. Both were in one command, and below version 4 the second counts as a retry of the first.
- **Fix.** Below version 4, the exact rewind has its own command. The shard's rule cannot change there, because earlier replicas apply the same log.
- **Elsewhere.** The version 4 rule excludes rewinds.
- **Test.** `TestVersion3RestoreFollowsExpiryOfHistory` in test/sim/recovery.
- **Cost.** Two more commands for such a shard.
