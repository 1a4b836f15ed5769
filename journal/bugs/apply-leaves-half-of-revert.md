# `apply` left half of a dropped revert

- **Found by** an independent model-run test on real processes. The last two cases below came from a review of the first fix.
- **Symptom.** Behind a cut link, a revert undid a transfer between two keys. After `apply`, one key had its reverted value and the other did not: 1000 and 250, of a total of 1000.
- **Cause.** A revert writes a shard in commands of 256 KiB that ignore transactions, and `apply` treated each as a transaction of its own.

| Case | Fix |
|---|---|
| One command had a conflict | The shard refuses the first command if a later one can have a conflict: after a client's command, any conflict, or a restore or revert since the promotion. `apply` refuses it if the export shows another cause |
| `apply` was interrupted, and writes were resumed | The shard holds its writes between the commands, `dr resume-writes` names it, and backups and reverts refuse those snapshots |
| The end of a revert of another prefix made an interrupted revert count as finished | The end names its prefix, and finishes only the writes under it |
| The conflict came from an earlier run with another file | The shard stores that it had a conflict. After one of a write of a restore or a revert, it refuses all later ones |
| The writes were refused, but the end finished the retained start. The retry of a present write then executed twice | The same rule refuses the end |

- **Elsewhere.** Merged and removed transactions carry the same request IDs. No dropped restore is reapplied. A promotion in the middle of a revert, or of its reapplication, still retains a part of it, and the export has the rest.
  Prefixes are compared by their first 215 bytes.
- **Test.** sim: `TestRevertIsReappliedWholeOrNotAtAll`, `TestInterruptedApplyOfRevertIsListedUntilCompleted`, `TestRevertIsRefusedAfterConflictOfEarlierRun`, `TestEndOfRefusedRevertIsRefused`.
  kv: `TestShardStartsNoRevertThatCanConflict`, `TestShardRefusesClientsUntilLastWriteOfRevert`.
- **Cost.** The refusals are conservative: a conflict of an unrelated key stops a revert of several commands, and the later writes of its keys. The command format of cluster version 4 has one more flag,
  a shard up to three more records, and `dr resume-writes` one more query of each shard.
