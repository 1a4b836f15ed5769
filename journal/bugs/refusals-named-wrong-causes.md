# Two refusals after a disaster named wrong causes

**Found by** seeds 2006513 and 2006029 of `TestRandomRecoveries` on 3e3ff17. Both refusals precede any change, and both stay. Their messages were wrong, and the model lacked them.

| Seed | How it showed | Cause | Fix |
|---|---|---|---|
| 2006513 | A revert after a promotion said that its time was "before the oldest snapshot" | The time was after the newest snapshot that had reached the promoted site. That site cannot exclude a later one before the time, and using its own newest could revert writes from before the time | The error states that condition, and advises an earlier time. The model requires the refusal if no promoted node knew a later snapshot |
| 2006029 | A consistent promotion blamed "a missing or restarted node", with all nodes up | A disk had been replaced in the last sync state, and a log listed a member that had no replica yet. `TestReplacedDiskJustifiesRefusalForMemberWithoutReplica` requires that refusal | The error and the manual name the replaced disk. The model accepts the refusal only with such a member, and then promotes without `--consistent` |

**Test.** `TestRevertExplainsTimeAfterLastReplicatedSnapshot`. Both seeds pass on 3e3ff17 with these changes, each through the new prediction.

**Not done.** In 2006029 the member was on the node whose disk was replaced, so the old disk cannot have succeeded that member. The proof could use that, and the refusal is therefore more cautious than necessary.

**Related.** Seed 22000044 of `TestRandomPromotions` on d9278ac reported I4. A salvage had lost the request IDs from "30" to "43", the simulated clients count their IDs, and the shard refused each with `partly_reverted`, as documented. The clients now choose IDs outside a lost range. The checker is unchanged.
