# An expiry stamp ended the reads of a blocked shard's next leader

- **Found by** a model-run independent test of the Raft fixes.
- **Symptom.** Under the manual policy, a primary node restarted behind a cut link. No client had written, but 29 of 64 gets timed out, because the shards had keys with a `ttl`.
- **Cause.** The blocked leader still appended expiration commands. A successor that inherits an uncommitted command serves no read.
- **Fix.** Under the manual policy and the two-site rule, a leader that reaches no member in the other site proposes none. It could not commit them anyway.
  The first version applied to both policies. An idle shard without secondary replicas then never started async, and its keys did not expire.
- **Elsewhere.** One that is appended before the outage is detected still blocks reads, like a [waiting write](blocked-shard-under-manual-policy.md).
- **Test.** sim: `TestExpiryBlocksNoReadOfNewLeader` and `TestKeyExpiresInIdleShardWithoutSecondaryReplicas`.
- **Cost.** After such an outage, a due key is removed by the next pass, up to 1 s later.
