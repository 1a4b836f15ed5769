# A second `dr import` deletes the secondary replica that the first one kept

- **Found by** an independent model-labelled test, on real processes.
- **Trigger.** During a catch-up, both primary nodes of a shard die and their disks are imported. A third primary node dies, and its disk is imported too. Then the primary site is lost.
- **Symptom.** 4 of 16 shards had no replica, and 32 of 128 sync writes were lost, in 2 of 2 runs. The report was true. Without the second import, nothing was lost.
- **Cause.** From reading: `chooseSecondaryReplica` requires the recovery number of the chosen log. The kept learner has the earlier one until its image arrives, so the second import omits it.
- **Fix.** `canFollowLog` also accepts a member of the chosen configuration with a lower recovery number, if its commit index precedes the end of the chosen log and no recorded recovery dropped that entry.
  An imported log starts after that index, so the learner continues only from an image.
- **Elsewhere.** `dr recover` uses the same function.
- **Cost.** None.
- **Test.** `TestSecondImportKeepsSecondaryCopy`.
