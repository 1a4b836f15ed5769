# A finished switchover left majorities in the old site

- **Found by** a model-run independent test of the core.
- **Symptom.** A node of the new primary site died during a switchover. No shard counted as unprotected, and stopping the old site stopped 127 of 256 shards.
- **Cause.** A site gives up a voter only after the other has gained one. The dead node's shards kept three current voters, two of them in the old site, and so got no third voter.
- **Fix.** A shard is protected only if its current voters in the primary site of its layout are a quorum. The existing rules then add a third voter there, and demote an old one.
- **Elsewhere.** The status, the third voter and the end of a switchover all use that one predicate.
- **Test.** `TestSwitchoverMovesMajorityDespiteDeadNode`.
- **Cost.** A shard counts as unprotected while a switchover moves its voters.
