# Expiry blocks reads while the arbiter blocks async

- **Found by** a model-run independent test of the last corrections.
- **Symptom.** The arbiter and the link were down, and a primary node restarted. Without any client write, 17 and 29 of 64 gets timed out.
- **Cause.** The [earlier fix](expiry-stamp-blocks-reads.md) assumes that an expiration starts async under the automatic policy.
- **Fix.** A new leader [serves the keys that no inherited command changes](blocked-shard-under-manual-policy.md). Only the keys that the one waiting expiry step removes stay unreadable.
  Withholding expirations with an arbiter too would keep the keys of an idle shard without secondary replicas from expiring.
- **Test.** sim: `TestExpiryWithoutArbiterBlocksNoReadOfOtherKeys`.
