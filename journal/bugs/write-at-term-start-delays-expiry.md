# A write at the start of a term delayed expiry

- **Found by** a model-run independent test of the expiry fixes.
- **Symptom.** After one leader change, keys with a `ttl` of 120 s were present after 128 s. The manual allows about 1 s.
- **Cause.** Only the expiry pass dated a term's first stamp back. If a client's write with a `ttl` came first, the time since the previous stamp was not counted.
- **Fix.** `startExpiryClock` precedes every stamped proposal. It dates nothing back if the log has a stamp that this node has not seen applied, which already counts that time.
- **Elsewhere.** Every command with a stamp passes through `proposeCommand` or `proposeExpirations`.
- **Tests.** sim: `TestWriteAtStartOfTermDelaysNoExpiry`, and `TestInheritedStampIsCountedOnce` against an early removal.
- **Cost.** One scan of the unapplied entries in each term. A shard that inherits such a stamp still omits its time without a leader.
