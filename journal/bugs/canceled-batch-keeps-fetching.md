# A canceled batch of large gets kept fetching

- **Found by** a lead of a model-run independent test of the clients.
- **Symptom.** An HTTP batch had 10,000 gets of 1 MB values, and its client disconnected after 0.3 s. A get of one byte through the same node then took 5.5 s, and 7.9 s after four such batches.
  Without the disconnect the batch took 8.7 s, and gets beyond its limit of 32 MiB failed as `overloaded` or `timeout` instead of `limit_exceeded`.
- **Cause.** `RunBatch` sent all gets at once, and discarded the values afterwards. A leader cannot be told to drop a get, and it serves the large gets of a shard in order.
- **Fix.** A batch has 512 gets in flight, and sends none after its cancellation or its limit. After 50 ms without an answer the window doubles, so an unavailable shard does not hold back the others. All gets share one deadline.
- **Real processes.** One run each on a loaded machine: the small get took 0.34 s and 0.15 s, and the whole batch 2.4 s. The primary nodes used 1.3 s of CPU for it instead of 9.2 s.
- **Tests.** client: `TestCanceledBatchStartsNoGetBeyondItsWindow`, `TestUnansweredGetsDelayOthersOfBatchBriefly`.
- **Cost.** A batch needs one round trip for each 512 gets. Unavailable shards delay its other gets by about 250 ms.
- **Elsewhere.** Canceled node scans are already stopped. A write cannot be taken back, and the writes of a batch are limited in size.
