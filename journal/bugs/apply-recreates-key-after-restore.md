# `apply` recreated a key that a restore or a revert had left deleted

- **Found by** an independent model-run review, and confirmed with the operator's commands in the simulator.
- **Symptom.** A dropped put of a key was followed by a transaction that deleted it and a retained key. After a restore of a later backup, or a revert, `apply` brought back only the put.

| Cause | Fix | Test in sim/recovery |
|---|---|---|
| The command recorded the writes that it supersedes only after its keys. If it was interrupted, its keys made only some of those writes conflicts | The record precedes the keys | `TestApplyRespectsInterruptedRewind` |
| The record ended at the highest version in the backup, which misses a final delete whose request ID has expired | Exports have the epoch of each transaction, and the record that of the backup. Either comparison makes a conflict | `TestApplyRespectsRestoreOfFinalDeletes` |

- **Elsewhere.** The export of a consistent promotion has epochs too. A merged transaction has none, but one conflict stops all of it. An export of a promotion below cluster version 4 has only versions.
- **Cost.** An interrupted restore or revert already makes those writes `key_restored` conflicts. Exports and the command of cluster version 4 have one more field.
