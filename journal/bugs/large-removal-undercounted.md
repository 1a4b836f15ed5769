# A large removal was reported as ten keys

- **Found by** a promotion on 30 machines, and by a model-labelled test of the real programs.
- **Symptom.** The promotion removed 3,809,085 writes. Its report said `10 keys (4273 bytes)`, with a remark about uncounted shards in the next row. The status and the dashboard showed that
  number as the exported writes, without any remark, until an `apply`.
- **Cause.** The plan has the counts of the survey, which omits large shards. The ledger copied the count but not that fact, and the export, which reads every write, counted none.
  The error had been smaller while the survey read 32 MiB.
- **Fix.** The ledger knows that a count is partial, and the status then omits it. The export counts its writes, and the command records the result with the controllers.
  `dr promote` and `dr report` print that result, or `an unknown number of keys`.
- **Tests.** `TestLargeShardIsRemovedAndPutBack` compares each output with the dry run, after a failed export and after a complete one. `TestPartialCountOfRemovedWritesIsNotReported` covers the orders of events.
