# A salvage stopped a shard, and waited two minutes for a refused one

- **Found by** an independent model-run test of retries, as a command that seemed to hang after a promotion.
- **Symptom.** One unreadable block had the request IDs of two shards. `salvage` refused one, because its IDs were recent, and offered a token for the other.
  The confirmation failed after 121 s, and left that shard stopped at its plan. Neither the promotion nor the cut link was needed.
- **Cause.** A node discards a range only once every shard in it has a confirmed loss or a copy. The listing judged each shard alone.
- **Fix.** A survey names the shards that still need one of its ranges. The listing refuses a shard that depends on a refused one, directly or through others.
  With a node of an earlier release, or a sharing shard that no damaged leader lists, the confirmation still waits up to two minutes and then names this cause.
- **Elsewhere.** The calls that `salvage` and `dr import` send to read a replica had no deadline, so a node that became silent blocked them indefinitely.
  A survey can take any time, so keepalive pings now fail a call after 30 s of silence.
- **Tests.** recovery: `TestSalvageRefusesShardThatSharesRangeWithRefusedShard`. salvage: `TestSurveyFailsOnlyOnceNodeIsSilent`.
- **Cost.** An optional list at the end of a survey, which a command of an earlier release does not receive.
