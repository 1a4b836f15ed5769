# The reservation of a restore refused all puts and deleted the history

- **Found by** a model-run independent test of [an earlier fix](restore-fills-every-disk.md).
- **How it showed.** A restore of 40 MiB with a `ttl` into 4,096 shards was refused on disks with 426 of 512 MiB free. Meanwhile unrelated puts failed with `disk_full`, and a snapshot expired.
- **Cause.** The estimate assumed items of 8 bytes, so it was up to 12 times the data. It raised the one level that also refuses puts and trims the history.
- **Fix.** Replicas count the items of each staged part. The reservation sets only `Report.LacksJobSpace`, which refuses only job commands ([design](../design/job-space.md)).
- **Test.** `TestJobWithoutSpaceForItsRecordsIsRefused` and `TestJobReservesSpaceOnlyForItsItems`.
- **Cost.** One bit of the heartbeat from cluster version 6 on, and one more decoding of each part. Puts can take the space of a decided job, which then waits for space.
  One sum for all jobs then [refused other jobs too](job-without-space-refuses-other-jobs.md).
