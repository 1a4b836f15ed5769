# A few requests took gigabytes of memory

**Found by** a model-run independent test of the guards and the storage.

**Symptom.** Four loads exceeded a node's budget: gRPC transactions with two million empty writes, unread responses of gRPC batches, 3,000 snapshot
gets of 1 MiB, and keys of 4 KiB with a common prefix.

**Cause.** Each was charged by a size that does not bound its memory: the encoded request, the values of a response, the number of reads, or the bytes
of a block.

**Fix.** Each has its own bound.

- The server counts the list elements of a transaction or a batch in its encoding, and reserves their memory before it decodes them.
- A batch reserves the space of its results before it runs.
- A node runs 64 snapshot gets at once, and queues the others.
- A table block grows to 32 times its index key, up to 64 KiB.

**The same mistake elsewhere.** JSON documents already bound their elements, and current reads and scans their values. No other request of the KV
service has a list.

**Tests.** server: `TestGRPCListsAreCountedBeforeDecoding`, `TestUnreadBatchResponsesAreBounded`. sim: `TestSnapshotGetsLoadFewValuesAtOnce`. table:
`TestIndexOfLongCommonPrefixStaysSmall`.

**Cost.** One more copy and pass for each gRPC transaction or batch. A lookup among keys that share over 125 bytes reads a larger block. The format is
unchanged, and existing tables keep their index until they are merged.
