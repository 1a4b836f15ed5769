# A cluster from copied disks served a token that it never issued

- **Found by** a model-run independent test of the backup and recovery fixes.
- **Symptom.** After one async state, `get --snapshot` with a token from after the copies exited 0 with an older value.
- **Cause.** A node served every token unless its catalog had another snapshot of the same epoch, and an async state skips epochs.
- **Fix.** A node serves only a snapshot that it can prove (`epoch.Lineage`). The catalog alone would refuse valid tokens too, because a coordinator can answer and stop before
  another node has the record. So the claims of a round now carry its time, and each member stores that with the epoch, in the write that the round already waits for.
  The catalog also keeps its records for as long as their history is held.
- **Open.** A node of cluster version 3 still serves such a token, and no client can see that: `TestKnownIssueEarlierNodeServesLostSnapshot`.
- **Elsewhere.** Gets, scans, exports, backups and reverts pass one check. Disks that are copied while they are written can lack writes that were in progress during their last round; that was not tested.
- **Test.** e2e: `TestCopiedDisksRefuseLaterToken`. epoch: `TestClaimedRoundStaysKnownWithoutCatalogRecord`.
- **Cost.** About 40 bytes in each node's log for each round. Earlier binaries ignore the two message fields and the records, so the fix needs no finalized upgrade.
  They also send no time: the token of such a coordinator that stops right after its round fails with `snapshot_expired` on the other nodes.
