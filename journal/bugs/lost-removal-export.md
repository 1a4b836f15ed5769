# `dr reconcile` cannot replace the lost export of a consistent promotion

- **Found by** a model-labelled reading of the operator's tools, and reproduced in simulation.
- **Trigger.** The file of `dr promote --consistent` is lost before `apply`. The old site's disks are intact.
- **Symptom.** `dr reconcile` omits the removed writes and counts the disks as exported, which allows `node purge`. `apply` refuses the later writes, and names the lost file.
- **Cause.** The export starts at the end of the promoted log, which includes the removed entries.
- **Status.** Fixed: [the shards keep those writes](../design/removed-writes.md). Two earlier designs were not implemented.
  An export that starts at the first removed version needs the entry and the epoch before it, which the plan lacks if that entry had committed. Its transactions would also overlap the merged ones of the
  promotion's file, and the old site may never have committed some removed entries. A refusal in `node purge` needs a record that the file was applied, which the controllers lack, and returns no write.
- **Test.** `TestLostRemovalExportIsRegenerated`.
