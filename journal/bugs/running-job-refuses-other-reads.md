# A restore of one prefix refuses the reads of all others

- **Found by** a model-run independent test, and listed as a known issue.
- **Symptom.** A shard that installed 500,000 request IDs refused every request for 3 to 12 s.
- **Cause.** A running job locked its whole shard, although it changes only the keys of its prefix.
- **Fix.** The leader and the store refuse only the gets and scans that overlap that prefix. **Writes stay refused:** a write between two steps would break the order of epochs in the history,
  on which snapshots, exports, the feed and a salvage rely ([jobs](../design/jobs.md)).
- **Tests.** `TestRunningJobRefusesOnlyReadsOfItsPrefix`. `TestKnownIssueImportOfRequestIDsLocksShard` now shows the put.
- **Cost.** Such a read waits for the steps before it, at most 32. No format has changed.
