# Regular leader changes stopped key expiry

**Found by** a model-run independent test of key expiry.

**Symptom.** The primary nodes restarted in turn, every 6 s. Keys with a `ttl` of 56 s were present after three times that long.

**Cause.** The expiry clock counts only between two stamped entries of one term. An idle shard stamps every quarter of the remaining time, so a shorter term counted nothing.

**Fix.** Every replica notes when it first sees the latest stamp applied. A new leader dates its first stamp back to that instant, on its own monotonic
clock, and then appends a current one. The earlier stamp was made before that instant, so the clock still never outruns real time.

**The same mistake elsewhere.** The deduplication clock also omits the time between terms. There that only keeps request IDs longer, which is safe.
A node that has restarted since the last stamp counts from its start, so restarting all voters of a shard together still delays its keys.

**Test.** sim: `TestKeyExpiresDespiteRegularLeaderChanges`. The simulation's check that no key expires early is unchanged.

**Cost.** One more entry of about 20 bytes for each leader change of a shard with a `ttl`, and one read of memory for each follower a second. No format changes.
