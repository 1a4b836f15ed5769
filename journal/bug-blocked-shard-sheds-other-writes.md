# A blocked shard makes its node shed other writes (open)

- **Found by** a model-run independent test of the last corrections. The previous release has it too.
- **Symptom.** Under the manual policy, 402 writes waited in a shard without secondary replicas. Its leader refused 91 of 100 puts to other shards, at 20 per second.
- **Cause.** The limiter takes the blocked writes for a growing queue. Each completion sets the limit of 256 requests again, which they exceed.
- **Fix.** None was attempted. The [byte window's exemption](bug-blocked-shard-fills-byte-window.md) covers every write behind a cut link, where the count must still be limited.
- **Test.** overload: `TestKnownIssueBlockedShardShedsOtherWrites`.
