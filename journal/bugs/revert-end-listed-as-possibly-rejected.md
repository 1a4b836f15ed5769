# `apply` listed the end of a dropped revert as `possibly_rejected`

- **Found by** the model-written `TestRandomRecoveries`, seed 43001271 on commit e9ea2edf. It was not run on real processes.
- **Symptom.** A promotion dropped a finished revert, and one shard then had a salvage. 37 minutes later, `apply` listed the writes of the revert as `restore_dropped`, but its end in that shard as `possibly_rejected`.
  The manual promises `restore_dropped` for all of them. Only the reason was wrong: neither was applied.
- **Cause.** The end of a revert is exported as a request ID without a write. A shard that has lost its tombstones and expired request IDs refuses it like a client's request, before it checks the rules for reverts.
- **Fix.** `apply` reports that refusal as `restore_dropped`. The shard decides as before, so replicas of different releases still agree. The model is unchanged.
- **Elsewhere.** Any conflict of a revert's write or of a restore already was `restore_dropped`. A merged transaction with a client's write or request ID keeps `possibly_rejected`.
- **Cost.** None.
- **Test.** `TestEndOfRevertIsListedAsDroppedAfterSalvage`.
