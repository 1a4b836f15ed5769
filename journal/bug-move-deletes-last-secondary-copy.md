# A drain or a repair deletes the last secondary copy of a shard

- **Found by** an independent model-labelled test, on real processes.
- **Trigger.** Both secondary nodes of a shard drain, and the link fails for 14 s before the copies end. Or both are down beyond `repair_after`, and return. Or one drains
  behind such a cut while the other is behind. The primary site is then lost during the catch-up.
- **Symptom.** The returning nodes deleted their replicas, and 116 of 256 sync writes were lost in each case. When the remaining log showed the drained node as suspended,
  the report said that the lost sync state was retained. Without the drain or the repair, nothing was lost.
- **Cause.** `planRemoval` removes an unreachable learner outside the layout without `isSitePopulated`, and a third voter makes the secondary voter such a learner.
  `assessShard` assumes that a current disk still has every replica that it has held.
- **Elsewhere.** From reading only: the same rule removes a primary replica whose successor is still log-only.
- **Status.** Open, and no fix was attempted.
- **Test.** `TestKnownIssueLinkCutDuringDrainDeletesSecondaryCopies`.
