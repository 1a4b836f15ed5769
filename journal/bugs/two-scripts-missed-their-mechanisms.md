# Two scripts no longer reached their mechanisms

**Found by** `test/mutation/run`: `candidate-voters` and `removed-leader-inquiry` survived. Both mechanisms are still needed.

| Script | Cause | Fix |
|---|---|---|
| `TestRolledBackVoterWaitsForPromotedThirdVoter` | Since 54da3ea a site without any shard majority counts as stopped. The rolled-back voter was never admitted, so it could not vote | The script confirms that no promotion took place, and requires the admission |
| `TestRemovedLeaderLearnsOfItsRemoval` | The removed leader added a node of the new layout under the replica ID that the real leader had given it. That replica answered with its term, and the deposed leader asked as a follower | The leader has a pending configuration, so it adds nobody. The script requires that it leads until its removal |

**Test.** Both mutations are caught again. Without the leader's inquiry, the second script ends as seed 15025047 did: a leader of term 2 whose members are all gone.
