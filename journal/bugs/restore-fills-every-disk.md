# A restore fills every disk, and all nodes exit at each start

- **Found by** a model-run independent test.
- **Symptom.** A restore of 400 MiB passed the check for free space on disks of 768 MiB. After its decision, all storage nodes of both sites exited with `no space left on device`, and again in each replay.
- **Cause.** The installation copies each part, the parts were freed only at a later trim, and no replica compared a step with its free space.
- **Fix.** A replica applies a step only if its disk has room, and frees the installed parts meanwhile. The growth of the index is reserved before the decision ([design](../design/job-space.md)).
  The disks of a cluster that dc4230ee had stopped, with 0 bytes free, served gets at once with the new binary and puts after 8 s. `verify` then matched in all 64 shards.
- **Tests.** `TestJobLargerThanFreeSpaceIsInstalled`, `TestRestartedNodeFreesPartsBeforeFurtherSteps` and `TestJobWithoutSpaceForItsRecordsIsRefused`.
- **Cost.** A job on a nearly full disk locks its shards for longer. The reservation can refuse a restore of small items that would barely have fitted. No format has changed.
