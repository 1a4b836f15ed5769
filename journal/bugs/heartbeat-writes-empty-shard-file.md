# A heartbeat made a backup write an empty shard file

**Found by** a model-run independent test, by reading the code.

**How it showed.** In a unit test, a [heartbeat](sorting-export-looks-dead.md) before a summary without pages gave the shard a file without items. Readers skip the file of a shard without keys and request IDs, so it was only superfluous.

**Cause.** The writer decided from the first response whether the shard needs a file.

**Fix.** It decides from the first response that has a page or the summary.

**Test.** `TestHeartbeatsOfEmptyShardWriteNoFile`.
