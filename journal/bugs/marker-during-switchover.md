# During a switchover, sync started before the learners had the marker

**Found by** a model-run independent review, as a suspicion. A simulation confirmed it.

**Symptom.** A switchover fell to async. The cluster returned to sync although a reachable learner had received nothing.

**Cause.** A leader waited for the members outside the primary site. A switchover exchanges the sites before it moves the leaders, so those were the members of the leader's own site.

**Fix.** A leader outside the primary site waits for the reachable members of both sites.

**Elsewhere.** The floor had a [similar mistake](floor-during-switchover.md). The lag and the status use the leader's own site.

**Test.** `TestMarkerWaitsForLearnerDuringSwitchover`.

**Cost.** A slow learner delays sync during a switchover, as it does otherwise.
